package copying

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
)

const (
	// ownersTurn is how long a reader leaves a copy to the gateway that owns its shard, unless a large pack is on its way there.
	ownersTurn = 2 * time.Second
	// A reader looks at the copy after firstLook, and then ever more rarely, down to every lastLook.
	firstLook, lastLook = 5 * time.Millisecond, 200 * time.Millisecond
)

// CatchUp leaves the copying to one gateway, so that the objects cross once however many have readers.
// It fails with ErrOutside for a repository that this follower may not have.
func (cp *Copier) CatchUp(ctx context.Context, s *terms.Record, repo string) error {
	owner := cp.crew.Load().ownerOf(repo)
	owns := owner == "" || owner == cp.config.Name
	if owns && !cp.bringing.has(protocol.FamilyOf(repo)) { // A large pack outwaits a broken link, which a reader must not.
		return cp.sync(ctx, repo)
	}
	source, err := cp.Peek(ctx, repo)
	if err != nil {
		return err
	} else if owns || isOutside(cp.Region.Self().Prefixes, source) {
		return cp.sync(ctx, repo)
	}
	for began, pause := time.Now(), firstLook; ; pause = min(pause*3/2, lastLook) {
		state, place, err := router.Current(ctx, cp.Cluster, repo)
		copied := summarize(repo, state)
		if err != nil || isSame(copied, source) {
			return err
		}
		// A copy that is further on may have passed that state, or may be of a history that a snapshot of the primary has undone.
		if HasCrossed(copied, s.Term, source.Shown) && source.Generation != 0 {
			wanted := markOf(source)
			if marks, err := cp.marksBeside(ctx, contents{state: state, place: place}, wanted); err == nil && slices.ContainsFunc(marks, wanted.EqualVT) {
				return nil
			}
			return cp.sync(ctx, repo)
		}
		if c := cp.crew.Load(); c == nil || time.Since(began) > ownersTurn && !c.isCopying(protocol.FamilyOf(repo)) {
			return cp.sync(ctx, repo)
		}
		done := cp.wanted.add(repo)
		err = wake.After(ctx, pause)
		if done(); err != nil {
			return err
		}
	}
}

// Peek returns the primary's state of a repository, as of some time after the call.
func (cp *Copier) Peek(ctx context.Context, repo string) (*regionpb.Summary, error) {
	return cp.peeks.Do(ctx, repo, func() (*regionpb.Summary, error) {
		s, err := cp.Region.MayCopy()
		if err != nil {
			return nil, err
		}
		answer := new(regionpb.Changes)
		if err := cp.Peers.Ask(cp.life, s, "changes", repo, &regionpb.ChangesRequest{Have: &regionpb.Summary{Repo: repo}, Peek: true}, answer); err != nil {
			return nil, err
		}
		return cmp.Or(answer.Summary, new(regionpb.Summary)), cp.Region.MatchRights(cp.life, answer.Rights)
	})
}
