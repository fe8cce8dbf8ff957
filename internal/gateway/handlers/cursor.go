package handlers

import (
	"context"
	"errors"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file finds the entry after which a page of a repository's feed begins.

var errCursor = problem(http.StatusGone, "the cursor is not of this repository's present generation: start again from 0")

// start is where a reader has asked to go on: from a position, or from the very entry that mark names.
type start struct {
	position protocol.Position
	mark     *pb.Mark
}

func (c *call) start() (start, error) {
	if !c.params.Has("cursor") {
		after, err := c.number("after")
		return start{position: protocol.Position(after)}, err
	} else if c.params.Has("after") {
		return start{}, invalid("give either cursor or after, and not both")
	}
	mark, err := types.ParseCursor(c.query("cursor"))
	if err != nil {
		return start{}, invalid("%v", err)
	}
	return start{protocol.Position(mark.Position), mark}, nil
}

// indexOf returns the number of the last entry that a reader has had, or else an answer of 410.
func (s *Server) indexOf(ctx context.Context, place router.Place, state *pb.State, from start) (uint64, error) {
	index, present, err := router.IndexOf(ctx, s.Cluster, place, from.position)
	// A handover may have given one position to two pushes, which their ids tell apart.
	isInDoubt := place.Timelines.InDoubt(index) && place.Timelines.Shown(index) == from.position
	if (present || isInDoubt) && from.mark != nil {
		present, err = router.Includes(ctx, s.Cluster, place, state, index, from.mark.Id)
	}
	isTrimmed := errors.Is(err, router.ErrTrimmed)
	switch {
	case present || err != nil && !isTrimmed:
		return index, err
	case from.mark == nil:
		return 0, abandoned(place, from.position)
	}
	isUndone := !from.mark.Regional                                     // Only the region that made a copy knows which state it had.
	if isUndone && from.mark.Position <= state.Meta.Origin.GetShown() { // It may be of another region, whose entries have other numbers here.
		copied, found, disowned, err := s.Region.Copier().FindCopied(ctx, place, state, from.mark)
		if found || err != nil {
			return copied, err
		}
		isUndone = disowned
	}
	switch {
	case isTrimmed:
		return 0, s.trimmed(ctx, place, index)
	case !isUndone:
		return 0, problem(http.StatusGone, "this region cannot go on from the cursor's event, which is from before a switch: %s", listAgain)
	}
	e := problem(http.StatusGone, "the cursor's event is not in the repository's history, so pushes that you have seen may be undone: %s", listAgain)
	e.Undone = true
	return 0, e
}

const listAgain = "list the references, and go on from that listing's cursor"

// abandoned answers a position that is not of the repository's history.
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

// checkNotVoid keeps all but the operator from the entries of a history that this region gave up for its primary's.
// Those are no longer the repository's, and may be another owner's: a forced promotion can lose a transfer, and the pushes after it.
func (c *call) checkNotVoid(state *pb.State, after uint64) error {
	if after >= state.Meta.Origin.GetVoidThrough() || c.token.Allows(auth.Everything, auth.Admin) {
		return nil
	}
	e := problem(http.StatusGone, "this region cannot go on from there, as some of those events were undone in a switch: %s", listAgain)
	e.Resume = new(shown(state))
	return e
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
