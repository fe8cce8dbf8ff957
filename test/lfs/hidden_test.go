package lfs

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func setHidden(c *harness.Cluster, prefixes string) {
	c.REST(c.Token, 0).Call("PATCH repos/acme/app/-/settings", `{"hidden_from_fetch": [`+prefixes+`]}`).Is(http.StatusOK)
}

// withHiddenFile makes acme/app, in which only a hidden branch names the file "embargoed". It returns a clone of main.
func withHiddenFile(c *harness.Cluster) *gittest.Repo {
	work := c.NewRepo("acme/app")
	c.LFS(c.Token, 0, "acme/app").Upload("embargoed")
	work.Commit("base")
	work.Commit("fix", "b.bin", harness.LFSPointer("embargoed"))
	work.Git("push", "origin", "main^:refs/heads/main", "main:refs/heads/embargo/fix")
	work.Git("reset", "--hard", "main^")
	setHidden(c, `"refs/heads/embargo/"`)
	return work
}

func TestARestoreGivesAForkNoFileThatItsParentHides(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	withHiddenFile(c)
	c.Quorate("repo", "fork", "acme/app", "newco/app")
	c.Quorate("backup", backup)
	fork := c.LFS(c.Token, 0, "newco/app")
	fork.Upload("its own")
	c.Quorate("restore", backup, "newco/app", "--force")
	require.True(t, fork.Has("its own"))
	require.False(t, fork.Has("embargoed"))
}

func TestForksThatAreMadeAtOnceGetNoHiddenFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, reader := withHiddenFile(c), c.LFS(token(c, "ada", "read", "acme/*"), 0, "acme/app")
	var commits bytes.Buffer // They make it slow to find the hidden files, which a fork does after it has listed the table.
	for i := range 4000 {
		fmt.Fprintf(&commits, "commit refs/heads/long\ncommitter a <a@example.com> 1 +0000\ndata 0\nM 100644 inline %d/%d\ndata 4\n%04d\n", i%50, i, i)
	}
	_, err := work.Try(commits.Bytes(), "fast-import", "--quiet")
	require.NoError(t, err)
	work.Git("push", "origin", "long")
	for round := range 3 {
		began := time.Now()
		require.False(t, reader.Has("embargoed"))
		walk := time.Since(began)
		work.Git("push", "origin", fmt.Sprint("main:refs/heads/round", round)) // The gateway's answer no longer holds.
		name := func(gateway int) string { return fmt.Sprintf("t%d/round%d", gateway, round) }
		var forks sync.WaitGroup
		for gateway := range 2 {
			forks.Go(func() {
				time.Sleep(time.Duration(gateway) * walk * 2 / 3) // The first marks the table while the second is at that.
				c.REST(c.Token, gateway).Call("PUT repos/"+name(gateway), `{"fork_of": "acme/app"}`).Is(http.StatusCreated)
			})
		}
		forks.Wait()
		for gateway := range 2 {
			require.False(t, c.LFS(c.Token, 0, name(gateway)).Has("embargoed"), name(gateway))
		}
		setHidden(c, "")
		c.Quorate("repo", "fork", "acme/app", fmt.Sprint("shown/round", round))
		require.True(t, c.LFS(c.Token, 0, fmt.Sprint("shown/round", round)).Has("embargoed"))
		setHidden(c, `"refs/heads/embargo/"`)
	}
}

func TestAWriterWhoKnowsOnlyAHiddenFilesIDCannotDownloadIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, writer := withHiddenFile(c), token(c, "eve", "write", "acme/*")
	lfs := c.LFS(writer, 0, "acme/app")
	require.False(t, lfs.Has("embargoed"))
	work.Commit("only the pointer", "mine.bin", harness.LFSPointer("embargoed"))
	var broken error
	if _, err := work.Try(nil, "push", c.RemoteAs(writer, 0, "acme/app"), "main"); err == nil && lfs.Has("embargoed") {
		broken = errors.New("the writer has downloaded the hidden file")
	}
	knownissue.Expect(t, "lfs-writer-publishes-hidden-file", "has downloaded", broken)
}
