package ancestry

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/knownissue"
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
	if !slices.ContainsFunc(Commits(list), func(id []byte) bool { return slices.Contains(line[1:], git.IDOf(id)) }) {
		err = errors.New("a fresh list passes by the branch's commits")
	}
	knownissue.Expect(t, "clients10-pull-merge-makes-pushers-resend", "a fresh list passes by", err)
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
