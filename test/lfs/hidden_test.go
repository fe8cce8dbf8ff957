package lfs

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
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
	push := func(refspec string) error {
		_, err := work.Try(nil, "push", c.RemoteAs(writer, 0, "acme/app"), refspec)
		return err
	}
	require.ErrorContains(t, push("main"), "upload the file")
	noise := make([]byte, 1<<20)
	_, _ = rand.Read(noise)
	work.Commit("in a pack that is staged", "noise", string(noise))
	require.ErrorContains(t, push("main:refs/heads/new"), "upload the file")
	work.Git("tag", "blob", "main:mine.bin")
	require.ErrorContains(t, push("blob"), "upload the file")
	commit := fmt.Sprintf(`{"branch": "main", "old": %q, "message": "m", "author": {"name": "e", "email": "e@example.com"},
		"changes": [{"path": "mine.bin", "content": %q}]}`, work.ID("main~2"), harness.LFSPointer("embargoed"))
	c.REST(writer, 0).Call("POST repos/acme/app/-/commits", commit).Is(http.StatusForbidden, "upload the file")
	c.NewRepo("acme/other")
	work.Git("push", c.RemoteAs(writer, 0, "acme/other"), "main")
	bring := fmt.Sprintf(`{"from": "acme/other", "updates": [{"ref": "refs/heads/brought", "old": "", "new": %q}]}`, work.ID("main"))
	c.REST(writer, 0).Call("POST repos/acme/app/-/refs", bring).Is(http.StatusForbidden, "upload the file")
	require.False(t, lfs.Has("embargoed"))
}

// Neither side is a pointer to the hidden file. One has its id, and the other takes out the line that spoils the pointer.
func TestALandingMergesNoPointerToAHiddenFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, writer := withHiddenFile(c), token(c, "eve", "write", "acme/*")
	c.Quorate("repo", "settings", "acme/app", "--landing")
	remote := c.RemoteAs(writer, 0, "acme/app")
	text := func(line, contents string) string {
		return strings.Replace(harness.LFSPointer(contents), "\noid", "\n"+line+"\n\n\noid", 1)
	}
	base := work.Commit("base", "mine.bin", text("spoiler\n", "any other"))
	work.Commit("one half", "mine.bin", text("spoiler\n", "embargoed"))
	work.Git("push", remote, "main")
	work.Git("reset", "--hard", base.String())
	work.Commit("the other half", "mine.bin", text("", "any other"))
	_, err := work.Try(nil, "push", remote, "main:refs/land/main")
	require.False(t, c.LFS(writer, 0, "acme/app").Has("embargoed"))
	require.ErrorContains(t, err, "a pointer of Git LFS")
}

func TestAHiddenFileIsPublishedByAnAdminOrByOneWhoHasIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, writer := withHiddenFile(c), token(c, "eve", "write", "acme/*")
	lfs, remote := c.LFS(writer, 0, "acme/app"), c.RemoteAs(writer, 0, "acme/app")
	lfs.Upload("her own")
	work.Commit("other pointers pass", "own.bin", harness.LFSPointer("her own"), "absent.bin", harness.LFSPointer("never uploaded"))
	work.Git("push", remote, "main")
	work.Commit("publish", "b.bin", harness.LFSPointer("embargoed"))
	c.NewRepo("acme/other")
	work.Git("push", c.RemoteAs(writer, 0, "acme/other"), "main")
	bring := fmt.Sprintf(`{"from": "acme/other", "updates": [{"ref": "refs/heads/shown", "old": "", "new": %q}]}`, work.ID("main"))
	for _, publish := range []func(){
		func() { work.Git("push", "origin", "main:refs/heads/shown") },
		func() { c.REST(c.Token, 0).Call("POST repos/acme/app/-/refs", bring).Is(http.StatusOK) },
		func() { lfs.Upload("embargoed"); work.Git("push", remote, "main:refs/heads/shown") },
	} {
		require.False(t, lfs.Has("embargoed"))
		publish()
		require.True(t, lfs.Has("embargoed"))
		work.Git("push", "origin", ":shown")
	}
}

func TestAWriterBringsAHiddenFileFromARepositoryThatHasIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, writer := withHiddenFile(c), token(c, "eve", "write", "acme/*")
	c.NewRepo("acme/other")
	c.LFS(writer, 0, "acme/other").Upload("embargoed")
	work.Commit("publish", "mine.bin", harness.LFSPointer("embargoed"))
	work.Git("push", c.RemoteAs(writer, 0, "acme/other"), "main")
	bring := fmt.Sprintf(`{"from": "acme/other", "updates": [{"ref": "refs/heads/shown", "old": "", "new": %q}]}`, work.ID("main"))
	c.REST(writer, 0).Call("POST repos/acme/app/-/refs", bring).Is(http.StatusOK)
	require.True(t, c.LFS(writer, 0, "acme/app").Has("embargoed"))
}
