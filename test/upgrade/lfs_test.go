package upgrade_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestFilesOfLFSAreServedThroughAnUpgradeAndBackAndNoUploadGoesBeneathAMountPoint(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		earlier := r.command(t, "quorate")
		c := startRegion(t, earlier)
		c.NewRepo("app")
		c.NewRepo("other")
		lfs, store := c.LFS(c.Token, 0, "app"), filepath.Join(c.Dir, "lfs")
		lfs.Upload("before")
		restart := func(binary string) {
			c.Kill("gateway1")
			c.StartWith(binary, "gateway1")
			c.Up() // It only waits.
		}

		// The first gateway of this release finds no record of a store, and an empty folder.
		require.NoError(t, os.Rename(store, store+".share"))
		require.NoError(t, os.Mkdir(store, 0o700))
		restart(harness.Binary)
		c.LFS(c.Token, 0, "other").Call("PUT objects/"+harness.LFSID("lost"), "lost").Is(http.StatusServiceUnavailable, "mount it")
		require.NoError(t, os.Remove(store))
		require.NoError(t, os.Rename(store+".share", store))

		lfs.Upload("after")
		work := c.NewRepo("pruned")
		work.Commit("kept", "a.bin", harness.LFSPointer("kept"))
		work.Git("push", "origin", "main")
		pruned := c.LFS(c.Token, 0, "pruned")
		pruned.Upload("kept")
		pruned.Upload("dropped")
		c.Quorate("repo", "prune", "pruned", "--yes")
		require.True(t, lfs.Has("before"))

		restart(earlier)
		lfs.Upload("after the rollback")
		require.True(t, lfs.Has("before") && lfs.Has("after"))
		require.NotContains(t, pruned.Batch("upload", "kept").Is(http.StatusOK).Body, "actions")
		pruned.Batch("upload", "dropped").Is(http.StatusOK, "actions")
		restart(harness.Binary)
		require.True(t, lfs.Has("after the rollback"))
	})
}

func TestAMountPointThatWasMarkedBeforeTheEarlierReleaseTookTheFirstUploadIsNotAdopted(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		c, mountPoint := startRegion(t, r.command(t, "quorate"), "--gateways=2"), filepath.Join(t.TempDir(), "share")
		c.NewRepo("app")
		require.NoError(t, os.Mkdir(mountPoint, 0o700))
		file := filepath.Join(c.Dir, "config", "gateway1", "config.toml")
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		text = regexp.MustCompile(`(?m)^lfs_store *=.*$`).ReplaceAllLiteral(text, []byte("lfs_store = '"+mountPoint+"'"))
		require.NoError(t, os.WriteFile(file, text, 0o600))
		c.Kill("gateway1")
		c.StartWith(harness.Binary, "gateway1")
		c.Up() // It only waits.
		harness.Eventually(t, func() error {
			if marks, _ := filepath.Glob(filepath.Join(mountPoint, "@store", "mark-*")); len(marks) == 0 {
				return os.ErrNotExist
			}
			return nil
		})

		c.LFS(c.Token, 1, "app").Upload("first")
		upgraded := c.LFS(c.Token, 0, "app")
		upgraded.Call("PUT objects/"+harness.LFSID("second"), "second").Is(http.StatusServiceUnavailable, "mount it")
		require.NoError(t, os.RemoveAll(mountPoint))
		require.NoError(t, os.Symlink(filepath.Join(c.Dir, "lfs"), mountPoint))
		upgraded.Upload("second")
		require.True(t, upgraded.Has("first"))
	})
}
