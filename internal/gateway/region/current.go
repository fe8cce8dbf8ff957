package region

import (
	"context"
	"errors"
	"strings"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
)

func (s *standing) promoted() uint64 {
	if s == nil {
		return 0
	}
	return s.Promoted
}

// Promoted returns the term in which this region last took over from another. That is zero if it has had no other, as a nil Region,
// and otherwise at least one, so that no clock has to tell whether a cursor of the feed is from before its first promotion.
func (r *Region) Promoted() uint64 {
	if !r.HasOthers() {
		return 0
	}
	return max(r.standing.Load().promoted(), 1)
}

// retryEvery paces work that fails because the primary is changing.
const retryEvery = 100 * time.Millisecond

// Current returns once this region has every write to a repository, and every change of rights, that was acknowledged before the call.
func (r *Region) Current(ctx context.Context, repo string) error {
	return r.acrossSwitch(ctx, func(s *standing) error {
		if s.leads() || !copying.IsShared(repo) {
			return nil
		}
		return r.copier.CatchUp(ctx, &s.Record, strings.Clone(repo))
	})
}

// AwaitCopy is a gateway.AwaitCopy. A copy that a promotion has cut short is adopted as it is, and so is blocked.
func (r *Region) AwaitCopy(ctx context.Context, repo string) error {
	return r.acrossSwitch(ctx, func(s *standing) error {
		if s == nil {
			return gateway.ErrCopying
		} else if s.leads() {
			return r.copier.Adopt(ctx, strings.Clone(repo))
		}
		return r.copier.CatchUp(ctx, &s.Record, strings.Clone(repo))
	})
}

// acrossSwitch repeats some work while it fails because the primary is changing.
func (r *Region) acrossSwitch(ctx context.Context, work func(*standing) error) error {
	for began := time.Now(); ; {
		s, err := r.settled(ctx)
		if err == nil {
			err = work(s)
		}
		if !errors.Is(err, link.ErrSwitching) || time.Since(began) > holdTime || wake.After(ctx, retryEvery) != nil {
			return err
		}
	}
}

// Copier returns the part of the region that copies repositories.
func (r *Region) Copier() *copying.Copier { return r.copier }
