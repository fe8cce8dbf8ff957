package types

import (
	"strings"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// EventsOf returns the events of an entry: those that changed references or, with all, every one.
func EventsOf(entry *pb.Entry, lineage uint64, format pb.ObjectFormat, all bool) (events []Event) {
	size := git.Format(format).Size()
	for _, v := range entry.Pushes {
		event := Event{
			Position: uint64(protocol.PositionIn(lineage, entry.Position)), Op: strings.ToLower(strings.TrimPrefix(v.Push.Op.String(), "OP_")),
			Pusher: v.Push.Pusher, IssuedBy: v.Push.Issuers, Time: time.UnixMilli(v.Push.TimeMs).UTC(), Updates: []Update{},
		}
		if v.Push.Op == pb.Op_OP_CONFIGURE {
			event.Head = EscapeRef(v.Push.Meta.GetHead())
		}
		for _, u := range protocol.Changes(v) {
			event.Updates = append(event.Updates, Update{Ref: EscapeRef(u.Ref), Old: HexID(u.Old, size), New: new(HexID(u.New, size))})
		}
		audited := all && v.Outcome.Verdict == pb.Verdict_ACCEPTED && v.Push.Op != pb.Op_OP_DELIVERED
		if len(event.Updates) > 0 || audited {
			events = append(events, event)
		}
	}
	return events
}
