package land_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

func TestALandingReadsEachCommitSinceItsBaseOnlyAFewTimes(t *testing.T) {
	const merges = 300
	b := newBranch(t, git.SHA1, files{"a": "1"})
	tree := b.header(b.tip).Tree
	var starts []git.ID
	for range merges {
		b.tip = b.commitTree(tree, b.tip)
		starts = append(starts, b.tip)
	}
	base := b.tip
	for _, start := range starts { // Every topic begins before the base, so the walk for each merge goes all the way back.
		b.tip = b.commitTree(tree, b.tip, b.commitTree(tree, start))
	}
	mine := b.commit(base, files{"b": "1"})
	b.store.Cache = nil // What it answers is not counted.
	b.store.Lookups.Store(0)
	b.land(mine)
	const commits, landings = 3 * merges, 2 // One with a cache, and one without.
	require.Less(t, int(b.store.Lookups.Load()), 10*commits*landings)
}
