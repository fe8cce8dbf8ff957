package handlers

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
)

// pageUpdates ends a page early, so that a run of huge pushes cannot fill memory.
const pageUpdates = 10_000

var errCursor = problem(http.StatusGone, "the cursor is not of this repository's present generation: start again from 0")

func (s *Server) events(c *call) error {
	after, afterErr := c.number("after")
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
	switch err := c.readable(state); {
	case err != nil:
		return err
	case c.query("generation") != "" && generation != state.Meta.Generation, after != 0 && after < state.Born:
		return errCursor
	case after > state.Position:
		return problem(http.StatusGone, "the cursor is past the repository's position, which is %d", state.Position)
	}

	// Reading stops at state's position, so a delete meanwhile lets no later generation in.
	page := types.EventPage{Generation: state.Meta.Generation, Position: state.Position, Events: []types.Event{}, Next: max(after, state.Born-1)}
	updates := 0
	room := func() bool { return page.Next < state.Position && len(page.Events) < limit && updates < pageUpdates }
	for room() {
		entries, err := router.Entries(c.Context(), s.Cluster, place, page.Next, min(uint64(limit), state.Position-page.Next))
		if errors.Is(err, router.ErrTrimmed) {
			return s.trimmed(c.Context(), place, page.Next)
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			if !room() {
				break
			}
			for _, event := range types.EventsOf(entry, state.Meta.Format, all) {
				page.Events, updates = append(page.Events, event), updates+len(event.Updates)
			}
			page.Next = entry.Position
		}
	}
	return reply(c, http.StatusOK, page)
}

// trimmed tells a reader where history begins, which is past gone.
func (s *Server) trimmed(ctx context.Context, place router.Place, gone uint64) error {
	last, err := router.LastTrimmed(ctx, s.Cluster, place, gone)
	if err != nil {
		return err
	}
	e := problem(http.StatusGone, "events up to position %d are no longer kept: list the references, and resume from there", last)
	e.Resume = &last
	return e
}
