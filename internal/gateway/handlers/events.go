package handlers

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// pageUpdates ends a page early, so that a run of huge pushes cannot fill memory.
const pageUpdates = 10_000

var errCursor = problem(http.StatusGone, "the cursor is not of this repository's present generation: start again from 0")

func (s *Server) listEvents(c *call) error {
	cursor, afterErr := c.number("after")
	generation, generationErr := c.number("generation")
	all, allErr := c.flag("all")
	limit, err := c.limit(types.MaxPage)
	if err := cmp.Or(afterErr, generationErr, allErr, err); err != nil {
		return err
	}
	state, place, err := s.state(c.Context(), c.repo)
	if err != nil {
		return err
	}
	if err := c.readable(state); err != nil {
		return err
	}
	after, present, err := router.IndexOf(c.Context(), s.Cluster, place, protocol.Position(cursor))
	switch {
	case err != nil:
		return err
	case c.query("generation") != "" && generation != state.Meta.Generation:
		return errCursor
	case !present:
		return abandoned(place, protocol.Position(cursor))
	}
	next, err := s.eventsAfter(c.Context(), place, state, after)
	if err != nil {
		return err
	}

	// Reading stops at state's position, so a delete meanwhile lets no later generation in.
	page := types.EventPage{Generation: state.Meta.Generation, Position: shown(state), Events: []types.Event{}}
	page.Next = page.Position // Any entry that follows the cursor is read.
	updates := 0
	hidden := func(u types.Update) bool {
		// A slice names a commit that only a hidden reference may reach, and its event outlives it.
		return strings.HasPrefix(u.Ref, types.SliceRefs) || protocol.HidesFromReaders(state.Meta.Settings, types.UnescapeRef(u.Ref))
	}
	room := func() bool { // No page ends at a position that would be refused as a cursor.
		return next < state.Position && (len(page.Events) < limit && updates < pageUpdates || place.Timelines.InDoubt(next))
	}
	for room() {
		reading, err := router.Entries(c.Context(), s.Cluster, place, next, min(uint64(limit), state.Position-next))
		if errors.Is(err, router.ErrTrimmed) {
			return s.trimmed(c.Context(), place, next)
		} else if err != nil {
			return err
		}
		for _, entry := range reading.Entries {
			if !room() {
				break
			}
			for _, event := range types.EventsOf(entry, all) {
				if event.Position <= cursor { // The cursor is that of the entry's reset.
					continue
				}
				if !c.admin() {
					event.Options, event.Settings = nil, nil // Pushers put secrets for CI in options.
					if protocol.HidesFromReaders(state.Meta.Settings, types.UnescapeRef(event.Head)) {
						event.Head = ""
					}
				}
				if c.admin() || leaveOut(&event, hidden) {
					page.Events, updates = append(page.Events, event), updates+len(event.Updates)
				}
			}
			next, page.Next = entry.Position, uint64(protocol.ShownEntry(entry))
		}
	}
	if !c.token.Allows(c.repo, auth.Write) { // A writer needs the old values to undo a push.
		page.Events, err = s.withholdUnreached(c, page.Events)
		if err != nil {
			return err
		}
	}
	return reply(c, http.StatusOK, page)
}

// abandoned answers a cursor that is not of the repository's history.
func abandoned(place router.Place, cursor protocol.Position) error {
	next := place.Timelines.After(cursor)
	switch {
	case next == nil:
		return problem(http.StatusGone, "the cursor is past the repository's position, which is %d", place.Shown())
	case !next.Reopened: // It is another cluster's, from before a restore.
		return errCursor
	}
	e := problem(http.StatusGone, "the repository was reopened or handed over at position %d, and pushes may be lost: list the references, and resume from there", protocol.StartOf(next))
	e.Resume = new(uint64(place.Shown()))
	return e
}

// eventsAfter returns the entry after which a page begins. The feed reaches back past an undelete,
// which keeps the references, and never to an earlier repository of the name.
func (s *Server) eventsAfter(ctx context.Context, place router.Place, state *pb.State, after uint64) (uint64, error) {
	if after >= state.Born {
		return after, nil
	}
	switch first, created, err := router.FirstEntry(ctx, s.Cluster, place, state); {
	case err != nil:
		return 0, err
	case !created && after < first-1:
		return 0, s.trimmed(ctx, place, first-2)
	case created && after != 0 && after < first:
		return 0, errCursor
	default:
		return max(after, first-1), nil
	}
}

// trimmed tells a reader where history begins, which is past gone.
func (s *Server) trimmed(ctx context.Context, place router.Place, gone uint64) error {
	last, err := router.LastTrimmed(ctx, s.Cluster, place, gone)
	if err != nil {
		return err
	}
	resume, err := router.ShownAt(ctx, s.Cluster, place, last)
	if err != nil {
		return err
	}
	retention, err := router.Retention(ctx, s.Cluster, place)
	if err != nil {
		return err
	}
	e := problem(http.StatusGone, "events up to position %d are no longer kept: list the references, and resume from there", resume)
	e.Resume, e.KeptSince = new(uint64(resume)), time.Now().Add(-retention).UTC()
	return e
}
