package ancestry

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/store/db"
)

func extend(store *gittest.Store, line []git.ID, label string, count int) []git.ID {
	tree := store.Add(gittest.Tree())
	for range count {
		line = append(line, store.Add(gittest.Commit(tree, 1, fmt.Sprint(label, len(line)), line[max(0, len(line)-1):]...)))
	}
	return line
}

// requireCovers checks that whoever has a commit of the line has a listed one that is at most twice as far from the tip.
func requireCovers(t *testing.T, list *db.StoredAncestors, line []git.ID) {
	t.Helper()
	require.LessOrEqual(t, len(list.Ids), 30)
	last := -1
	for _, id := range list.Ids {
		at := slices.Index(line, git.IDOf(id))
		require.GreaterOrEqual(t, at, 0, "it is not an ancestor")
		distance := len(line) - 1 - at
		require.LessOrEqual(t, distance, 2*(last+1))
		last = distance
	}
	require.Equal(t, len(line)-1, last)
}

func TestTheListCoversTheLineAndCostsOnlyWhatIsNew(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	line := extend(store, nil, "a", 3000)
	list, err := Follow(store, nil, "main", line[len(line)-1], 100)
	require.NoError(t, err)
	require.Nil(t, list)
	list, err = Follow(store, nil, "main", line[len(line)-1], MaxDistance)
	require.NoError(t, err)
	for i := range 300 {
		requireCovers(t, list, line)
		count := 1 + i%3*i%20
		line = extend(store, line, "a", count)
		store.Lookups.Store(0)
		list, err = Follow(store, list, "main", line[len(line)-1], count)
		require.NoError(t, err)
		require.Equal(t, count, int(store.Lookups.Load()))
	}
}

func TestNothingThatWasForcedAwayStaysListed(t *testing.T) {
	for _, kept := range []int{0, 1, 500, 997, 999} {
		store := gittest.NewStore(t, git.SHA1)
		line := extend(store, nil, "a", 1000)
		before, err := Follow(store, nil, "main", line[999], MaxDistance)
		require.NoError(t, err)
		line = extend(store, line[:kept], "b", 2)
		after, err := Follow(store, before, "main", line[len(line)-1], MaxDistance)
		require.NoError(t, err)
		require.False(t, Extends(after, before))
		for _, id := range after.Ids {
			require.Contains(t, line, git.IDOf(id))
		}
	}
}

func TestALimitedWalkStopsAtALargeCommit(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	line := extend(store, nil, strings.Repeat("a", maxLimitedBytes), 5)
	store.Lookups.Store(0)
	list, err := Follow(store, nil, "main", line[4], 16)
	require.NoError(t, err)
	require.Nil(t, list)
	require.Equal(t, 1, int(store.Lookups.Load()))

	list, err = Follow(store, nil, "main", line[4], MaxDistance)
	require.NoError(t, err)
	requireCovers(t, list, line)
}
