package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/git"
)

// pageUpdates ends a page early, so that a run of huge pushes cannot fill memory.
const pageUpdates = 10_000

// Event is one accepted write. Those of one entry share its position.
type Event struct {
	Position uint64    `json:"position"`
	Op       string    `json:"op"`
	Pusher   string    `json:"pusher"`
	Time     time.Time `json:"time"`
	Updates  []Update  `json:"updates"`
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
func EventsOf(entry *pb.Entry, format pb.ObjectFormat, all bool) (events []Event) {
	size := git.Format(format).Size()
	for _, v := range entry.Pushes {
		event := Event{
			Position: entry.Position, Op: strings.ToLower(strings.TrimPrefix(v.Push.Op.String(), "OP_")),
			Pusher: v.Push.Pusher, Time: time.UnixMilli(v.Push.TimeMs).UTC(), Updates: []Update{},
		}
		for _, u := range protocol.AppliedUpdates(v) {
			event.Updates = append(event.Updates, Update{u.Ref, hexID(u.Old, size), new(hexID(u.New, size))})
		}
		audited := all && v.Outcome.Verdict == pb.Verdict_ACCEPTED && v.Push.Op != pb.Op_OP_DELIVERED
		if len(event.Updates) > 0 || audited {
			events = append(events, event)
		}
	}
	return events
}

var errCursor = problem(http.StatusGone, "the cursor is not of this repository's present generation: start again from 0")

func (s *Server) events(c *call) error {
	after, afterErr := c.number("after")
	generation, generationErr := c.number("generation")
	all, allErr := c.flag("all")
	limit, err := c.limit(MaxPage)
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
	page := EventPage{Generation: state.Meta.Generation, Position: state.Position, Events: []Event{}, Next: max(after, state.Born-1)}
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
			for _, event := range EventsOf(entry, state.Meta.Format, all) {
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
