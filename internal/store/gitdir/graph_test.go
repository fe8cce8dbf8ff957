package gitdir_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
	"quorate/internal/store/gitdir"
)

func TestACommitGraphIsWrittenForTreesThatHoldTrillionsOfPaths(t *testing.T) {
	t.Parallel()
	dir := &gitdir.Dir{Path: t.TempDir()}
	require.NoError(t, stock.Init(dir.Path, git.SHA1, "refs/heads/main"))
	trees := gittest.RepeatedFolders(git.SHA1, 12, 10)
	commit := gittest.Commit(gittest.Hash(git.SHA1, trees[len(trees)-1]), 1, "folders")
	_, err := dir.Git().Output(t.Context(), gittest.Pack(git.SHA1, append(trees, commit)...), "index-pack", "--stdin")
	require.NoError(t, err)
	_, err = dir.Git().Output(t.Context(), nil, "update-ref", "refs/heads/main", gittest.Hash(git.SHA1, commit).String())
	require.NoError(t, err)

	graph := filepath.Join(t.TempDir(), "graph")
	require.NoError(t, dir.WriteCommitGraph(t.Context(), graph))
	require.FileExists(t, graph)
}
