package backup

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestRepositoriesInsideABareOneAreFound(t *testing.T) {
	source, f := gittest.New(t, git.SHA1), finder{dir: t.TempDir(), found: map[string]string{}}
	source.Commit("first")
	names := []string{"app", "app/docs/en", "app/logs", "app/wiki"}
	for _, name := range append(slices.Clip(names), "app/modules/library") {
		source.Git("clone", "--bare", source.Dir, filepath.Join(f.dir, name))
	}
	require.NoError(t, f.visit(".", nil))
	require.Equal(t, names, slices.Sorted(maps.Keys(f.found)))
	require.Empty(t, f.unread)
}
