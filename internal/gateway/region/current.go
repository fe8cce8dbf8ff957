package region

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
)

const (
	// ownersTurn is how long a reader leaves a copy to the gateway that owns its shard, unless a large pack is on its way there.
	ownersTurn = 2 * time.Second
	// A reader looks at the copy after firstLook, and then ever more rarely, down to every lastLook.
	firstLook, lastLook = 5 * time.Millisecond, 200 * time.Millisecond
)

// Current returns once this region has every write to a repository, and every change of rights, that was acknowledged before the call.
func (r *Region) Current(ctx context.Context, repo string) error {
	return r.acrossSwitch(ctx, func(s *standing) error {
		if s.leads() || !isShared(repo) {
			return nil
		}
		return r.catchUp(ctx, s, strings.Clone(repo))
	})
}

// AwaitCopy is a gateway.AwaitCopy. A copy that a promotion has cut short is adopted as it is, and so is blocked.
func (r *Region) AwaitCopy(ctx context.Context, repo string) error {
	return r.acrossSwitch(ctx, func(s *standing) error {
		if s == nil {
			return gateway.ErrCopying
		} else if s.leads() {
			return r.Adopt(ctx, strings.Clone(repo))
		}
		return r.catchUp(ctx, s, strings.Clone(repo))
	})
}

// acrossSwitch repeats some work while it fails because the primary is changing.
func (r *Region) acrossSwitch(ctx context.Context, work func(*standing) error) error {
	for began := time.Now(); ; {
		s, err := r.settled(ctx)
		if err == nil {
			err = work(s)
		}
		if !errors.Is(err, errSwitching) || time.Since(began) > holdTime || wake.After(ctx, lastLook/2) != nil {
			return err
		}
	}
}

// catchUp leaves the copying to one gateway, so that the objects cross once however many have readers.
func (r *Region) catchUp(ctx context.Context, s *standing, repo string) error {
	owner := r.crew.Load().ownerOf(repo)
	owns := owner == "" || owner == r.config.Name
	if owns && !r.copying.has(protocol.FamilyOf(repo)) { // A large pack outwaits a broken link, which a reader must not.
		return r.sync(ctx, repo)
	}
	source, err := r.peek(ctx, repo)
	if err != nil {
		return err
	} else if owns {
		return r.sync(ctx, repo)
	}
	for began, pause := time.Now(), firstLook; ; pause = min(pause*3/2, lastLook) {
		state, _, err := router.Current(ctx, r.Cluster, repo)
		if copied := summarize(repo, state); err != nil || isSame(copied, source) || hasCrossed(copied, s.Term, source.Shown) && source.Generation != 0 {
			return err
		}
		if c := r.crew.Load(); c == nil || time.Since(began) > ownersTurn && !c.isCopying(protocol.FamilyOf(repo)) {
			return r.sync(ctx, repo)
		}
		done := r.wanted.add(repo)
		err = wake.After(ctx, pause)
		if done(); err != nil {
			return err
		}
	}
}

// peek returns the primary's state of a repository, as of some time after the call.
func (r *Region) peek(ctx context.Context, repo string) (*regionpb.Summary, error) {
	return r.peeks.do(ctx, repo, func() (*regionpb.Summary, error) {
		s, err := r.mayCopy()
		if err != nil {
			return nil, err
		}
		answer := new(regionpb.Changes)
		if err := r.ask(r.life, s, "changes", repo, &regionpb.ChangesRequest{Have: &regionpb.Summary{Repo: repo}, Peek: true}, answer); err != nil {
			return nil, err
		}
		return cmp.Or(answer.Summary, new(regionpb.Summary)), r.matchRights(r.life, answer.Rights)
	})
}
