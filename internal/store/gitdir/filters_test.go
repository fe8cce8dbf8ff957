package gitdir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestFiltersThatAreMadeInSeveralRunsAreAllThere(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t, git.SHA1)
	repo.Generate(gittest.History{Commits: 100})
	repo.Git("repack", "-adq")
	dir := &Dir{Path: repo.Git("rev-parse", "--absolute-git-dir")}
	var graphs [2][]byte
	for i, perRun := range []int64{filtersPerRun, 30} {
		path := filepath.Join(t.TempDir(), "graph")
		require.NoError(t, dir.writeCommitGraph(t.Context(), path, perRun))
		var err error
		graphs[i], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	require.Contains(t, string(graphs[0]), "BDAT")
	require.Equal(t, graphs[0], graphs[1])
}
