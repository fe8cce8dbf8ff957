package ancestry

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/store/db"
)

func TestThePlainPullOfAnOldCloneLeavesTheBranchsCommitsListed(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	merge := func(first, second git.ID) git.ID {
		return store.Add(gittest.Commit(store.Add(gittest.Tree()), 1, "merge", first, second))
	}
	line := extend(store, nil, "main", 300)
	tip, own := line[299], extend(store, slices.Clone(line[:1]), "own", 100)[100]
	list, err := Follow(store, nil, "main", tip, MaxDistance)
	require.NoError(t, err)

	pulled := extend(store, append(slices.Clone(line), merge(own, tip)), "after", 2)
	list, err = Follow(store, list, "main", pulled[302], MaxDistance)
	require.NoError(t, err)
	requireCovers(t, list.ThroughTips, pulled)

	// The merge of an older commit that is listed leads nowhere else.
	later := extend(store, slices.Clone(pulled), "later", 2)
	later = append(later, merge(later[304], line[0]))
	list, err = Follow(store, list, "main", later[305], 3)
	require.NoError(t, err)
	requireCovers(t, list.ThroughTips, later)

	list, err = Follow(store, nil, "main", pulled[302], MaxDistance)
	require.NoError(t, err)
	requireSideCovers(t, list, line[1:], 3)
}

// requireSideCovers checks that whoever has one of the newer commits of a side, which begins at a distance, has a listed one at most twice as far.
func requireSideCovers(t *testing.T, list *db.StoredAncestors, side []git.ID, distance int) {
	t.Helper()
	for behind := 0; 2*(distance+behind) < len(side); behind++ {
		has := side[len(side)-2*behind-distance-1 : len(side)-behind]
		require.True(t, slices.ContainsFunc(Commits(list), func(id []byte) bool { return slices.Contains(has, git.IDOf(id)) }), "%d behind", behind)
	}
}

func TestAFreshListKeepsTheLongSidesOfMergesUntilTheyAreFarOrForcedOff(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	merge := func(line []git.ID, second git.ID) []git.ID {
		return append(slices.Clone(line), store.Add(gittest.Commit(store.Add(gittest.Tree()), 1, "merge", line[len(line)-1], second)))
	}
	follow := func(list *db.StoredAncestors, line []git.ID) *db.StoredAncestors {
		list, err := Follow(store, list, "main", line[len(line)-1], MaxDistance)
		require.NoError(t, err)
		require.LessOrEqual(t, len(Commits(list)), 60)
		return list
	}
	branch := extend(store, nil, "main", 300)
	own := extend(store, slices.Clone(branch[:1]), "own", 400)
	line := merge(own, branch[299])
	for i := range 10 { // Each topic is nearer than the pull, and none may take its place.
		line = merge(line, extend(store, slices.Clone(line), fmt.Sprint("topic", i), 3)[len(line)+2])
	}
	list := follow(nil, line)
	requireSideCovers(t, list, branch[1:], 11)

	line = extend(store, line, "later", 40)
	list = follow(list, line)
	requireSideCovers(t, list, branch[1:], 51)
	require.Empty(t, follow(list, extend(store, slices.Clone(line), "much later", 5000)).Sides)
	for _, id := range Commits(follow(list, own)) {
		require.Contains(t, own, git.IDOf(id), "it was forced off")
	}
}

func TestAFastForwardToABranchThatMergedTheTipListsThatBranch(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	line := extend(store, nil, "main", 10)
	develop := extend(store, slices.Clone(line), "develop", 300)
	list, err := Follow(store, nil, "main", line[9], MaxDistance)
	require.NoError(t, err)
	for range 50 {
		hotfix := extend(store, slices.Clone(line), "hotfix", 1)[len(line)]
		list, err = Follow(store, list, "main", hotfix, 1)
		require.NoError(t, err)

		develop = append(develop, store.Add(gittest.Commit(store.Add(gittest.Tree()), 1, "merge", develop[len(develop)-1], hotfix)))
		line = develop
		list, err = Follow(store, list, "main", line[len(line)-1], MaxDistance)
		require.NoError(t, err)
		requireCovers(t, list, line)
		require.Contains(t, Commits(list), hotfix.Bytes())
		require.LessOrEqual(t, len(Commits(list)), 40)
		develop = extend(store, slices.Clone(line), "develop", 20)
	}
}
