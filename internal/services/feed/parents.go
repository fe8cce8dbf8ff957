package feed

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

// An event's parent is the id of the event that its reader should have had before it. That is often not the entry before:
// a webhook's progress is saved in an entry with no event, and a webhook hears of no change of settings or of a table.
//
// Invariant: a parent names a state that led to the event, and the reader is owed no event between the two. So where the earlier
// event cannot be found, any state since will do. That costs its reader a request to the repository's feed, and hides no gap.

// maxLookBack bounds the entries that are read in search of one parent.
const maxLookBack = 4096

// lastIn returns the id of an entry's last event in a chain, and whether it has any.
func lastIn(chain feedpb.Chain, entry *pb.Entry) (*pb.Mark, bool) {
	for _, e := range slices.Backward(types.FeedEventsOf("", entry)) {
		switch {
		case e.IsReset():
			return protocol.MarkBefore(entry), true
		// A webhook is not called for a copy or a purge, but its receiver must not take the references for unchanged.
		case chain == feedpb.Chain_CHAIN_EVENTS, len(e.Updates) > 0, e.Op == "create":
			return protocol.MarkAfter(entry), true
		}
	}
	return nil, false
}

// parentsOf returns History.Parents for consecutive entries. Earlier yields those before them, newest first, and is read only if one has an event.
func parentsOf(chain feedpb.Chain, entries []*pb.Entry, earlier iter.Seq[*pb.Entry]) (parents []*pb.Mark) {
	if chain == feedpb.Chain_CHAIN_NONE {
		return nil
	}
	var previous *pb.Mark
	searched := false
	for _, entry := range entries {
		parent := new(pb.Mark)
		if last, has := lastIn(chain, entry); has {
			if !searched {
				previous, searched = lastBefore(chain, entries[0], earlier), true
			}
			parent, previous = cmp.Or(previous, parent), last
		}
		parents = append(parents, parent)
	}
	return parents
}

// lastBefore returns the id of the last event before an entry, or else that of the earliest state that is known to be since.
func lastBefore(chain feedpb.Chain, next *pb.Entry, earlier iter.Seq[*pb.Entry]) *pb.Mark {
	for entry := range earlier {
		if protocol.ShortID(entry.Id) != protocol.ShortID(next.Parent) { // Not every entry crosses from another region.
			break
		} else if last, has := lastIn(chain, entry); has {
			return last
		}
		next = entry
	}
	return protocol.MarkBefore(next)
}

// entriesBack yields the entries up to a number, newest first. It ends quietly where they cannot be read, as events must not wait for their parents.
func entriesBack(ctx context.Context, cluster router.Cluster, place router.Place, through uint64) iter.Seq[*pb.Entry] {
	return func(yield func(*pb.Entry) bool) {
		for left, count := min(through, maxLookBack), uint64(1); left > 0 && count > 0; {
			count = min(count, left)
			entries, err := router.StoredEntries(ctx, cluster, place, through-count, count)
			if err != nil && !errors.Is(err, router.ErrTrimmed) {
				return
			} else if uint64(len(entries)) < count { // Some are trimmed, or they are too large for one answer.
				count /= 2
				continue
			}
			for _, entry := range slices.Backward(entries) {
				if !yield(entry) {
					return
				}
			}
			through, left, count = through-count, left-count, 2*count
		}
	}
}

// setParent gives a parent to the first of an entry's events, and to those that share its position. Any that follow a reset have that as theirs.
func setParent(events []types.FeedEvent, parent *pb.Mark) {
	for i := range events {
		if parent.Position > 0 && events[i].Position == events[0].Position {
			events[i].Parent = types.FormatCursor(parent)
		}
	}
}
