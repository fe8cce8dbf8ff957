package types

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// Gap is the op of an event which says that the repository's events up to its position are no longer kept.
	Gap = "gap"
	// Reset is the op of an event which says that earlier events may have been undone.
	Reset = "reset"
	// Copy is the op of a write by which a follower took in any number of its primary's.
	Copy = "copy"
	// Table is the op of a write to one of the server's own tables, such as that of Git LFS's files. Its event has no updates.
	Table = "table"
	// Rename is the op of an event that gave the repository another name.
	Rename = "rename"
	// RegionPusher is whom history names for such a write, and for the reset of a promotion.
	RegionPusher = "region"
)

// IsReset reports whether e begins a timeline.
func (e Event) IsReset() bool { return e.Op == Reset }

// Stored returns the name that the event's repository is stored under.
func (e FeedEvent) Stored() string { return cmp.Or(e.StoredName, e.Repository) }

// Named returns the event of a stored name under a name that clients know, unless that is empty.
func (e FeedEvent) Named(name string) FeedEvent {
	if stored := e.Stored(); name != "" && name != stored {
		e.Repository, e.StoredName = name, stored
	}
	return e
}

// nameAfter returns the name that a write left its repository with, or "" for the stored one.
func nameAfter(v *pb.Voted) string {
	if meta := v.Outcome.Meta; meta != nil || v.Push.Name == protocol.AnyName {
		return meta.GetNaming().GetName()
	}
	return v.Push.Name
}

// isBookkeeping reports whether a write is one that no client could notice, such as that of an alias.
func isBookkeeping(v *pb.Voted) bool {
	return v.Push.Op == pb.Op_OP_DELIVERED || v.Push.Op == pb.Op_OP_NAME && nameAfter(v) == v.Push.Name || protocol.IsBare(v.Outcome.Meta) ||
		protocol.IsAlias(v.Outcome.Meta)
}

// EventsOf returns the events of an entry: its reset and those that changed references or, with all, every one.
func EventsOf(entry *pb.Entry, all bool) []Event { return EventsIn("", entry, all) }

// EventsIn is EventsOf for a repository whose stored name is known, which its first rename needs.
func EventsIn(repo string, entry *pb.Entry, all bool) (events []Event) {
	for _, e := range FeedEventsOf(repo, entry) {
		if all || len(e.Updates) > 0 || e.IsReset() {
			events = append(events, e.Event)
		}
	}
	return events
}

// resetOf returns the event of an entry's reset, if it has one. A repository that is being created has nothing to undo.
func resetOf(repo string, entry *pb.Entry) (events []FeedEvent) {
	e := FeedEvent{Repository: repo, Event: Event{Op: Reset, Position: uint64(protocol.ShownEntry(entry)) - 1, Updates: []Update{}}}
	reset := entry.NewTimeline
	if reset != nil {
		e.Generation, e.Time, e.Reopened = reset.Generation, time.UnixMilli(cmp.Or(reset.TimeMs, entry.TimeMs)).UTC(), true
	}
	for _, v := range entry.Pushes {
		if protocol.Resets(v) && v.Push.Op != pb.Op_OP_CREATE && !protocol.IsBare(v.Outcome.Meta) {
			reset, e.Generation, e.Time = v.Push.NewTimeline, generationOf(v), time.UnixMilli(v.Push.TimeMs).UTC()
			e.Pusher, e.IssuedBy = v.Push.Pusher, v.Push.Issuers
			if v.Outcome.Meta.GetUncrossed() { // It has no present name, and was last heard of by this one.
				e = e.Named(nameAfter(v))
			}
		}
	}
	if e.Generation == 0 {
		return nil
	}
	e.ID, e.Timeline = FormatCursor(protocol.MarkBefore(entry)), fmt.Sprintf("%016x", reset.Id)
	return []FeedEvent{e}
}

func generationOf(v *pb.Voted) uint64 {
	return cmp.Or(v.Outcome.Meta.GetGeneration(), v.Push.Generation)
}

// FeedEventsOf returns every event of an entry. Their parent is the state before them, which may have had no event.
func FeedEventsOf(repo string, entry *pb.Entry) []FeedEvent {
	events := resetOf(repo, entry)
	id, parent := FormatCursor(protocol.MarkAfter(entry)), FormatCursor(protocol.MarkBefore(entry))
	for _, v := range entry.Pushes {
		if v.Outcome.Verdict != pb.Verdict_ACCEPTED || isBookkeeping(v) {
			continue
		}
		event := Event{
			Position: uint64(protocol.ShownEntry(entry)), Op: strings.ToLower(strings.TrimPrefix(v.Push.Op.String(), "OP_")),
			Pusher: v.Push.Pusher, IssuedBy: v.Push.Issuers, Time: time.UnixMilli(v.Push.TimeMs).UTC(), Updates: []Update{}, Options: v.Push.Options,
			OnBehalfOf: v.Push.OnBehalfOf, ID: id, Parent: parent,
		}
		switch {
		case v.Push.Op == pb.Op_OP_NAME:
			event.Op, event.RenamedFrom = Rename, cmp.Or(v.Push.Name, repo)
			if settings := v.Push.Meta.GetSettings(); settings != nil {
				event.Settings = changeOf(v.Push.OldSettings, settings)
			}
		case v.Push.Op == pb.Op_OP_UPDATE && len(v.Push.Updates) == 1 && protocol.IsTable(v.Push.Updates[0].Ref):
			event.Op = Table
		case protocol.IsVerbatim(v.Push) && v.Push.NewTimeline.GetPromotion(): // The history before it is this cluster's own.
		case protocol.IsVerbatim(v.Push):
			event.Op = Copy
		case v.Push.Replace != nil:
			event.Head, event.Settings = EscapeRef(v.Outcome.Meta.Head), changeOf(v.Push.OldSettings, v.Outcome.Meta.Settings)
			event.Restored = v.Push.NewTimeline != nil && !v.Push.NewTimeline.Promotion
		case v.Push.Op == pb.Op_OP_CONFIGURE || protocol.IsUnfinished(v.Push.Meta):
			event.Head, event.Settings = EscapeRef(v.Push.Meta.GetHead()), changeOf(v.Push.OldSettings, v.Push.Meta.GetSettings())
		}
		for i, u := range protocol.Changes(v) {
			if protocol.IsTable(u.Ref) {
				continue
			}
			size := max(len(u.Old), len(u.New))
			update := Update{Ref: EscapeRef(u.Ref), Old: HexID(u.Old, size), New: new(HexID(u.New, size))}
			if i < len(v.Forced) && v.Forced[i] != pb.Forced_FORCED_UNKNOWN {
				update.Forced = new(v.Forced[i] == pb.Forced_FORCED_YES)
			}
			event.Updates = append(event.Updates, update)
		}
		events = append(events, FeedEvent{Event: event, Repository: repo, Generation: generationOf(v)}.Named(nameAfter(v)))
	}
	return events
}
