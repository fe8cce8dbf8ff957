package types

import (
	"strings"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// Event is one accepted write. Those of one entry share its position.
type Event struct {
	Position uint64 `json:"position"`
	Op       string `json:"op"`
	Pusher   string `json:"pusher"`
	// IssuedBy has the subjects by whose tokens the pusher's token or key was made, from the first admin's down.
	IssuedBy []string  `json:"issued_by,omitempty"`
	Time     time.Time `json:"time"`
	Updates  []Update  `json:"updates"`
	// Head is set if the write changed the default branch.
	Head string `json:"head,omitempty"`
}

// EventPage is the events of some whole entries, in order. It is empty only at the end of the feed.
type EventPage struct {
	Generation uint64 `json:"generation"`
	// Position is where the feed ends for now.
	Position uint64  `json:"position"`
	Events   []Event `json:"events"`
	// Next is the following page's after.
	Next uint64 `json:"next"`
}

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
			event.Updates = append(event.Updates, Update{EscapeRef(u.Ref), HexID(u.Old, size), new(HexID(u.New, size))})
		}
		audited := all && v.Outcome.Verdict == pb.Verdict_ACCEPTED && v.Push.Op != pb.Op_OP_DELIVERED
		if len(event.Updates) > 0 || audited {
			events = append(events, event)
		}
	}
	return events
}
