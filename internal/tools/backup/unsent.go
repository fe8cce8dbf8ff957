package backup

// An unsent fork is in one region only. A follower's feed is the primary's, so it never names the follower's forks,
// and a follower lists the primary's but cannot read them.

import (
	"context"
	"errors"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

// Each search lists every repository, so the next waits restPerSearch times as long as it took.
const restPerSearch = 100

var errOnlyAtPrimary = errors.New("only the primary's region has these unsent pushes: save them with a run at the primary, or purge the fork there")

func isUnsent(name string) bool {
	_, unsent := protocol.CutUnsent(name)
	return unsent
}

// checkElsewhere is for a repository that this cluster does not have. It fails for an unsent fork of the primary's that the backup lacks,
// and returns the tombstone of one that was deleted there.
func (t *Transfer) checkElsewhere(ctx context.Context, f folder, name string) (tombstone types.Summary, _ error) {
	if !isUnsent(name) {
		return tombstone, nil
	}
	listed, err := t.list(ctx, name, false)
	if err != nil {
		return tombstone, err
	}
	there, found := listed[name]
	if !found {
		listed, err = t.list(ctx, name, true)
		return listed[name], err
	}
	saved, err := f.manifest(name)
	if isLoss(err) || err == nil && (saved.Generation != there.Generation || saved.Position < there.Position) {
		err = errOnlyAtPrimary
	}
	return tombstone, err
}

// watchUnsent has this region's unsent forks saved when they appear, change or go, until ctx ends.
func (f *follower) watchUnsent(ctx context.Context) {
	seen := map[string]uint64{}
	for rest := checkpointGap; wake.After(ctx, rest) == nil; {
		began := time.Now()
		found, err := f.unsentPositions(ctx)
		if rest = max(checkpointGap, restPerSearch*time.Since(began)); err != nil { // The feed's reader reports an outage.
			continue
		}
		for name := range seen {
			if found[name] == 0 {
				f.feed.Owe(name)
			}
		}
		for name, position := range found {
			if seen[name] != position {
				f.feed.Owe(name)
			}
		}
		seen = found
	}
}

func (f *follower) unsentPositions(ctx context.Context) (map[string]uint64, error) {
	found := map[string]uint64{}
	for repo, err := range f.Client.ReposBy(ctx, types.ListReposParams{Prefix: f.Prefix, Partial: true}, atPrimary(false)) {
		if err != nil {
			return nil, err
		} else if isUnsent(repo.Name) {
			found[repo.Name] = repo.Position
		}
	}
	return found, nil
}
