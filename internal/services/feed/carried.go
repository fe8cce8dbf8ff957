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

// rereadCarried is reread for positions from before this cluster took the repository over. Its copies have carried their entries.
func (d debt) rereadCarried(ctx context.Context, cluster router.Cluster) (lag, error) {
	origin, last := d.state.Meta.Origin, d.state.Position
	if !origin.Follows {
		last = origin.HeldAt
	}
	after, err := router.SearchEntries(ctx, cluster, d.place, last, func(e *pb.Entry) bool {
		reached := protocol.ReachedBy(d.state, e)
		return reached != nil && reached.Position <= uint64(d.After)
	})
	// Found has the entries that follow the lag's start with none missing, unless a reset says so. Next is the first after a missing one.
	var found []*pb.Entry
	var firstIn uint64 // The entry that carries the first of them.
	through, next := d.After, protocol.Position(origin.Shown)+1
	for err == nil && after < last && len(found) < maxUpdates {
		var page []*pb.Entry
		page, err = router.StoredEntries(ctx, cluster, d.place, after, min(last-after, maxUpdates))
		for _, stored := range page {
			after = stored.Position
			for _, e := range protocol.HistoryIn(d.state, stored) {
				if at := protocol.ShownEntry(e); at == through+1 || at > through && slices.ContainsFunc(types.EventsOf(e, false), types.Event.IsReset) {
					found, through, firstIn = append(found, e), at, cmp.Or(firstIn, stored.Position)
				} else if at > through {
					next = min(next, at)
				}
			}
		}
	}
	if len(found) == 0 {
		return lag{After: d.After, Through: next - 1, events: []types.FeedEvent{gapEvent(d.place.Repo, next-1)}}, err
	}
	earlier := d.carriedBefore(found[0], entriesBack(ctx, cluster, d.place, firstIn))
	h := &feedpb.History{Repo: d.place.Repo, Entries: found, Parents: parentsOf(feedpb.Chain_CHAIN_CALLS, found, earlier)}
	if d.hears != nil {
		h.Entries = withPushes(found, d.hears)
	}
	return lag{After: d.After, Through: through, events: eventsOf(h)}.past(d.After), err
}

// carriedBefore yields what some stored entries have of the history before a carried one. Both go from newer to older.
func (d debt) carriedBefore(next *pb.Entry, stored iter.Seq[*pb.Entry]) iter.Seq[*pb.Entry] {
	return func(yield func(*pb.Entry) bool) {
		before := protocol.ShownEntry(next)
		for carrier := range stored {
			for _, e := range slices.Backward(protocol.HistoryIn(d.state, carrier)) {
				if at := protocol.ShownEntry(e); at < before {
					if before = at; !yield(e) {
						return
					}
				}
			}
		}
	}
}

// positionSince returns the After of a lag that has a time in its place.
func (d debt) positionSince(ctx context.Context, cluster router.Cluster) (after protocol.Position, _ error) {
	last, err := router.SearchEntries(ctx, cluster, d.place, d.place.Position, func(e *pb.Entry) bool {
		reached := protocol.ReachedBy(d.state, e)
		older := e.TimeMs < d.SinceMs && (reached != nil || e.Position == d.place.Position)
		if older {
			after = protocol.Position(reached.GetPosition())
		}
		return older
	})
	if err != nil {
		return 0, err
	} else if last == d.place.Position {
		after = d.Through
	}
	return d.beforeCarriedSince(ctx, cluster, last, after)
}

// beforeCarriedSince lowers an After that is right if the entries up to last are older than the lag. This region's clock says so,
// but may be behind. Those that a copy carries have the primary's time, so it reads back to one that is older by that.
func (d debt) beforeCarriedSince(ctx context.Context, cluster router.Cluster, last uint64, after protocol.Position) (protocol.Position, error) {
	var isOwed bool
	var uncarried uint64 // The position that the entries just read have reached without carrying anything.
	for ; last > 0; last-- {
		stored, err := router.Entry(ctx, cluster, d.place, last)
		if errors.Is(err, router.ErrTrimmed) {
			break
		} else if err != nil {
			return 0, err
		}
		reached := protocol.ReachedBy(d.state, stored)
		if reached != nil && reached.Position < uncarried { // There was no webhook yet.
			break
		}
		uncarried = max(uncarried, reached.GetPosition())
		for _, e := range slices.Backward(protocol.HistoryIn(d.state, stored)) {
			switch {
			case e.TimeMs >= d.SinceMs:
				isOwed, uncarried = true, 0
			case isOwed:
				return protocol.ShownEntry(e), nil
			default:
				return after, nil
			}
		}
	}
	if isOwed {
		after = protocol.Position(uncarried)
	}
	return after, nil
}
