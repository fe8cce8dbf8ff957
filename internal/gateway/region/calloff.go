package region

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"quorate/internal/auth"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

// A planned switch that cannot end is called off by the region that yielded:
//  1. The successor declines: unless it is opening, it records that it follows that region again, in a term after the one that it was to begin.
//  2. That region records that it is the primary of this term. It has copied nothing, as the successor never led.

// callOffAfter is how long a switch may take. It is under holdTime, so that the requests that wait are still served.
const callOffAfter = 20 * time.Second

// awaitsSuccessor reports whether the region that this one follows has, by its own last word, not begun the term.
func (r *Region) awaitsSuccessor(s *standing) bool {
	said := r.lastWordOf(s.Primary).hello
	return !s.leads() && said != nil && !said.Refuses && said.Term != s.Term
}

// callOff makes a region that has yielded the primary again.
func (r *Region) callOff(ctx context.Context, s *standing) error {
	declined := new(regionpb.Yield)
	if err := r.peers.Ask(ctx, &s.Record, "decline", "", &regionpb.Yield{Term: s.Yielded, Lineage: lineage{Ancestry: s.Ancestry}.encode()}, declined); err != nil {
		return err
	}
	slog.Warn("the switch is called off, and this region is the primary again", "successor", s.Primary)
	defer r.peers.Hurry()
	return r.changeSoon(ctx, s.Term, func(own *terms.Record) { own.Resume(termIn(declined.Term, own.Self, declined.Lineage)) })
}

// decline is the successor's side of that. It may be repeated.
func (r *Region) decline(ctx context.Context, from string, next uint64, q *regionpb.Yield) (*regionpb.Yield, error) {
	declined := new(regionpb.Yield)
	err := r.change(ctx, func(own *terms.Record) error {
		if !own.Decline(from, q.Term, termIn(next, own.Self, q.Lineage), r.draw()) {
			return link.ErrSwitching
		}
		declined.Term, declined.Lineage = own.Term, lineage{Ancestry: own.Ancestry}.encode()
		return nil
	})
	if errors.Is(err, auth.ErrNotEverywhere) { // Its nodes may be why it cannot go on. Control has the record, so no gateway can open.
		err = nil
	}
	return declined, err
}
