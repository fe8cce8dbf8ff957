package types

import (
	"cmp"
	"strings"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// Gap is the op of an event which says that the repository's events up to its position are no longer kept.
const Gap = "gap"

// EventsOf returns the events of an entry: those that changed references or, with all, every one.
// Zero is the position that clients are told for the entry number zero.
func EventsOf(entry *pb.Entry, zero protocol.Position, all bool) (events []Event) {
	for _, e := range FeedEventsOf("", entry, zero) {
		if all || len(e.Updates) > 0 {
			events = append(events, e.Event)
		}
	}
	return events
}

// FeedEventsOf returns every event of an entry.
func FeedEventsOf(repo string, entry *pb.Entry, zero protocol.Position) (events []FeedEvent) {
	for _, v := range entry.Pushes {
		if v.Outcome.Verdict != pb.Verdict_ACCEPTED || v.Push.Op == pb.Op_OP_DELIVERED {
			continue
		}
		event := Event{
			Position: uint64(zero) + entry.Position, Op: strings.ToLower(strings.TrimPrefix(v.Push.Op.String(), "OP_")),
			Pusher: v.Push.Pusher, IssuedBy: v.Push.Issuers, Time: time.UnixMilli(v.Push.TimeMs).UTC(), Updates: []Update{}, Options: v.Push.Options,
			OnBehalfOf: v.Push.OnBehalfOf,
		}
		if v.Push.Op == pb.Op_OP_CONFIGURE || v.Push.Meta.GetHead() == protocol.RestoringHead {
			event.Head, event.Settings = EscapeRef(v.Push.Meta.GetHead()), changeOf(v.Push.OldSettings, v.Push.Meta.GetSettings())
		}
		for i, u := range protocol.Changes(v) {
			size := max(len(u.Old), len(u.New))
			update := Update{Ref: EscapeRef(u.Ref), Old: HexID(u.Old, size), New: new(HexID(u.New, size))}
			if i < len(v.Forced) && v.Forced[i] != pb.Forced_FORCED_UNKNOWN {
				update.Forced = new(v.Forced[i] == pb.Forced_FORCED_YES)
			}
			event.Updates = append(event.Updates, update)
		}
		events = append(events, FeedEvent{Event: event, Repository: repo, Generation: cmp.Or(v.Outcome.Meta.GetGeneration(), v.Push.Generation)})
	}
	return events
}
