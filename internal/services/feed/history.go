package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
)

// readHistory returns the first of the entries from after one position through another, which must not be past the place.
// They are committed, so one replica's word is enough.
func readHistory(ctx context.Context, cluster router.Cluster, place router.Place, after, through uint64, chain feedpb.Chain) (*feedpb.History, error) {
	reading, err := router.Entries(ctx, cluster, place, after, through-after)
	h := &feedpb.History{Repo: place.Repo, Entries: reading.GetEntries(), Name: protocol.NameIn(reading.GetState().GetMeta())}
	if !errors.Is(err, router.ErrTrimmed) {
		h.Parents = parentsOf(chain, h.Entries, entriesBack(ctx, cluster, place, after))
		return h, err
	}
	state, place, err := router.Current(ctx, cluster, place.Repo)
	if h.Name = protocol.NameIn(state.GetMeta()); err != nil {
		return h, err
	}
	if h.LostThrough, err = router.LastTrimmed(ctx, cluster, place, after); err != nil {
		return h, err
	}
	shown, err := router.ShownAt(ctx, cluster, place, h.LostThrough)
	h.LostShown = uint64(shown)
	return h, err
}

// readSpan reads a span for a session. It asks the node's own replica first, and needs no quorum unless the group has been reopened or handed over.
func (s *Service) readSpan(ctx context.Context, span *feedpb.Span, chain feedpb.Chain) *feedpb.History {
	config := s.Map.Config(s.Map.Group(span.Repo))
	place := router.Place{Repo: span.Repo, Position: span.Through, Nodes: protocol.NodesOf(config)}
	if i := slices.Index(place.Nodes, s.Self.Node); i > 0 {
		place.Nodes = slices.Concat(place.Nodes[i:], place.Nodes[:i])
	}
	h, err := &feedpb.History{}, error(nil)
	if protocol.ReopeningID(config) != 0 {
		var current router.Place
		_, current, err = router.Current(ctx, s.Cluster, span.Repo)
		place.Position, place.Reopening = current.Position, current.Reopening
	}
	if through := min(span.Through, place.Position); err == nil && span.After < through {
		h, err = readHistory(ctx, s.Cluster, place, span.After, through, chain)
	}
	if err != nil {
		return &feedpb.History{Failed: true}
	}
	if place.Position < span.Through {
		h.End = &place.Position
	}
	return h
}

func eventsOf(histories ...*feedpb.History) []types.FeedEvent {
	events := make([]types.FeedEvent, 0, len(histories))
	for _, h := range histories {
		if h.LostThrough > 0 {
			events = append(events, gapEvent(h.Repo, protocol.Position(h.LostShown)).Named(h.Name))
		}
		for i, entry := range h.Entries {
			own := types.FeedEventsOf(h.Repo, entry)
			if len(own) > 0 && own[0].IsReset() {
				own[0] = own[0].Named(h.Name)
			}
			if i < len(h.Parents) {
				setParent(own, h.Parents[i])
			}
			events = append(events, own...)
		}
	}
	return events
}

// gapEvent says that a repository's events up to a position are lost.
func gapEvent(repo string, through protocol.Position) types.FeedEvent {
	gap := types.Event{Op: types.Gap, Position: uint64(through), Time: time.Now().UTC(), Updates: []types.Update{}}
	return types.FeedEvent{Repository: repo, Event: gap}
}
