package lfs

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/test/harness"
)

// awaitBytes waits until a tenant is counted at no less than least, and at less than most.
func awaitBytes(t *testing.T, c *harness.Cluster, prefix string, least, most uint64) {
	t.Helper()
	harness.Eventually(t, func() error {
		listed := harness.Decode[struct{ Tenants []struct{ Bytes uint64 } }](c.REST(c.Token, 0).Call("GET tenants?prefix="+prefix, "").Is(http.StatusOK))
		if bytes := listed.Tenants[0].Bytes; bytes < least || bytes >= most {
			return fmt.Errorf("%s has %d bytes, and should have from %d to %d", prefix, bytes, least, most)
		}
		return nil
	})
}

func TestAPushIsHeldToWhatTheFilesLeaveOfTheQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	c.Quorate("repo", "settings", "app", "--quota", "1MiB")
	c.LFS(c.Token, 0, "app").Upload(noise(1, 700<<10))
	work.Commit("fits", "a", noise(2, 200<<10))
	work.Git("push", "origin", "main")
	work.Commit("does not", "b", noise(3, 200<<10))
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "over quota")
}

func TestForksThatKeepDifferentFilesOfAPurgedParentCountThemAll(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Quorate("tenant", "set", "team/")
	work, files := c.NewRepo("team/app"), []string{noise(1, 400<<10), noise(2, 400<<10), noise(3, 400<<10)}
	for _, file := range files {
		c.LFS(c.Token, 0, "team/app").Upload(file)
	}
	work.Commit("base")
	for fork, file := range map[string]string{"a": files[0], "same": files[0], "b": files[1]} {
		c.Quorate("repo", "fork", "team/app", "team/app~"+fork)
		work.Commit(fork, "file.bin", harness.LFSPointer(file))
		work.Git("push", c.Remote(0, "team/app~"+fork), "main")
		work.Git("reset", "--hard", "main^")
		c.Quorate("repo", "prune", "team/app~"+fork, "--yes")
	}
	c.Quorate("repo", "purge", "team/app", "--yes")
	awaitBytes(t, c, "team/", 800<<10, 900<<10)
}

func TestAFileThatWasDroppedIsRestoredAsDropped(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	c.Quorate("tenant", "set", "team/")
	work, lfs := c.NewRepo("team/app"), c.LFS(c.Token, 0, "team/app")
	kept, dropped := noise(1, 100<<10), noise(2, 400<<10)
	work.Commit("kept", "a.bin", harness.LFSPointer(kept))
	work.Git("push", "origin", "main")
	lfs.Upload(kept)
	lfs.Upload(dropped)
	c.Quorate("repo", "prune", "team/app", "--yes")
	c.Quorate("backup", backup)
	c.Quorate("repo", "purge", "team/app", "--yes")
	for _, path := range storedFiles(t, c) {
		require.NoError(t, os.Remove(path))
	}
	c.Quorate("restore", backup, "team/app", "--force")
	require.True(t, lfs.Has(kept))
	awaitBytes(t, c, "team/", 100<<10, 200<<10)
}

func TestAPruneGoesThroughMorePointersThanOneAnswerHolds(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	work, lfs := c.NewRepo("team/app"), c.LFS(c.Token, 0, "team/app")
	kept, dropped := "kept", "dropped"
	commands := bytes.NewBufferString("commit refs/heads/main\ncommitter a <a@example.com> 1 +0000\ndata 0\n")
	add := func(path, pointer string) {
		fmt.Fprintf(commands, "M 100644 inline %s\ndata %d\n%s\n", path, len(pointer), pointer)
	}
	for i := range 200_001 { // Their ids all come before those of the two files.
		add(fmt.Sprint(i/500, "/", i), string(git.LFSPointer{ID: fmt.Sprintf("%064d", i), Size: 1}.Blob()))
	}
	add("kept", harness.LFSPointer(kept))
	_, err := work.Try(commands.Bytes(), "fast-import", "--quiet")
	require.NoError(t, err)
	work.Git("push", "origin", "main")
	lfs.Upload(kept)
	lfs.Upload(dropped)
	c.Quorate("repo", "prune", "team/app", "--yes")
	lfs.Batch("upload", dropped).Is(http.StatusOK, `"actions"`)
	require.NotContains(t, lfs.Batch("upload", kept).Is(http.StatusOK).Body, "actions")
}
