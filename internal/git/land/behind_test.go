package land_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

func TestALandingReadsEachCommitSinceItsBaseOnlyAFewTimes(t *testing.T) {
	const merges = 300
	b := newBranch(t, git.SHA1, files{"a": "1"})
	base, tree := b.tip, b.header(b.tip).Tree
	for range merges { // Every topic begins at the base, so the walk for each merge goes all the way back.
		b.tip = b.commitTree(tree, b.tip, b.commitTree(tree, base))
	}
	mine := b.commit(base, files{"b": "1"})
	b.store.Lookups.Store(0)
	b.land(mine)
	const commits, landings = 2 * merges, 2 // One with a cache, and one without.
	require.Less(t, int(b.store.Lookups.Load()), 10*commits*landings)
}
