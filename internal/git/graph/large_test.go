package graph_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
)

func TestAWalkKeepsLittleOfEachLargeCommit(t *testing.T) {
	store, long := gittest.NewStore(t, git.SHA1), strings.Repeat("x", 1<<20)
	var tips []git.ID
	for date, field := range []string{"\n\n", "\ncommitter ", "\nauthor "} {
		commit := gittest.Commit(store.Add(gittest.Tree()), 100+date, "message", tips...)
		commit.Data = []byte(strings.Replace(string(commit.Data), field, field+long, 1))
		tips = []git.ID{store.Add(commit)}
	}
	nodes, _, err := graph.Difference(store, tips, nil, 10)
	require.NoError(t, err)
	require.Len(t, nodes, 3)
	for i, node := range nodes {
		require.EqualValues(t, 102-i, node.Time())
		require.Less(t, cap(node.Rest), 1<<10)
		whole, err := node.Whole(store, node.ID)
		require.NoError(t, err)
		require.Contains(t, string(whole.Rest), long)
	}
}
