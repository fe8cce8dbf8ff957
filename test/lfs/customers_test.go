package lfs

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

var asTool = []string{types.TransferHeader, types.TransferAsRestore}

func TestTheAdminOfAPrefixIsToldOfNoTableAndNoStoredFileOfOthers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, acme := c.NewRepo("acme/app"), token(c, "acme", "admin", "acme/*")
	c.Quorate("repo", "rename", "acme/app", "newco/app")
	c.LFS(c.Token, 0, "newco/app").Upload("the new owner's")
	c.Quorate("repo", "purge", "newco/app", "--yes")
	c.REST(acme, 0).Call("PUT repos/acme/app", "").Is(http.StatusCreated)
	own := c.LFS(acme, 0, "acme/app")
	own.Upload("its own")
	stored := own.Call("GET "+types.LFSStoredCall, "", asTool...).Is(http.StatusOK, harness.LFSID("its own")).Body
	require.NotContains(t, stored, harness.LFSID("the new owner's"))
	require.NotRegexp(t, `[A-Z2-7]{26}`, stored)

	own.Call("GET "+types.LFSFilesCall, "", asTool...).Is(http.StatusForbidden)
	for _, rev := range []string{protocol.LFSFilesRef, strings.TrimPrefix(protocol.LFSFilesRef, "refs/")} {
		c.REST(acme, 0).Call("GET repos/acme/app/-/tree?rev="+rev, "").Is(http.StatusNotFound)
	}
	require.NotContains(t, c.REST(acme, 0).Call("GET repos/acme/app/-/refs", "", asTool...).Is(http.StatusOK).Body, protocol.TableRefs)
	header := "http.extraHeader=" + types.TransferHeader + ": " + types.TransferAsRestore
	require.NotContains(t, work.Git("-c", header, "ls-remote", c.RemoteAs(acme, 0, "acme/app")), protocol.TableRefs)

	work.Commit("rows")
	c.REST(acme, 0).Call("PUT repos/acme/app/-/stage", `{"source": "rows"}`, asTool...).Is(http.StatusOK)
	_, err := work.Try(nil, "-c", header, "push", "--force", c.RemoteAs(acme, 0, protocol.StageOf("acme/app")), "main:"+protocol.LFSFilesRef)
	require.ErrorContains(t, err, "is reserved")
}

func TestAFileThatOnlyAHiddenReferenceNamesIsKeptFromReadersAndForks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, admin := c.NewRepo("acme/app"), c.LFS(c.Token, 0, "acme/app")
	for _, file := range []string{"public", "in both", "embargoed", "not pushed yet"} {
		admin.Upload(file)
	}
	work.Commit("base", "a.bin", harness.LFSPointer("public"))
	work.Commit("fix", "b.bin", harness.LFSPointer("embargoed"), "c.bin", harness.LFSPointer("in both"))
	work.Git("push", "origin", "main:refs/heads/embargo/fix")
	work.Git("reset", "--hard", "main^")
	work.Commit("picked", "d.bin", harness.LFSPointer("in both"))
	work.Git("push", "origin", "main")
	setHidden(c, `"refs/heads/embargo/"`)
	c.Quorate("repo", "settings", "acme/app", "--read-only")
	c.Quorate("repo", "fork", "acme/app", "newco/app")
	c.Quorate("repo", "fork", "newco/app", "newco/second")

	reader, newco := token(c, "ada", "read", "acme/*"), token(c, "newco", "admin", "newco/*")
	for _, lfs := range []harness.LFS{c.LFS(reader, 1, "acme/app"), c.LFS(newco, 1, "newco/app"), c.LFS(newco, 1, "newco/second")} {
		require.True(t, lfs.Has("public") && lfs.Has("in both") && lfs.Has("not pushed yet"), lfs.URL)
		require.False(t, lfs.Has("embargoed"), lfs.URL)
		lfs.Batch("download", "embargoed").Is(http.StatusOK, `"code":404`)
	}
	require.True(t, admin.Has("embargoed"))
	fork := c.LFS(newco, 0, "newco/app")
	fork.Batch("upload", "embargoed").Is(http.StatusOK, `"actions"`)
	fork.Upload("embargoed")
	require.True(t, fork.Has("embargoed"))

	setHidden(c, "")
	c.Quorate("repo", "fork", "acme/app", "newco/later")
	require.True(t, c.LFS(reader, 1, "acme/app").Has("embargoed") && c.LFS(newco, 1, "newco/later").Has("embargoed"))
}

func TestEraseFinishesInARepositoryThatTakesNoWriteAndForOtherEndsOfLines(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	for repo, pointer := range map[string]string{
		"blocked":   strings.ReplaceAll(harness.LFSPointer("blocked"), "\n", "\r\n"),
		"read-only": strings.TrimSpace(harness.LFSPointer("read-only")),
	} {
		work := c.NewRepo(repo)
		c.LFS(c.Token, 0, repo).Upload(repo)
		work.Commit("base")
		work.Commit("leak", "key.bin", pointer)
		work.Git("push", "origin", "main")
		work.Git("push", "--force", "origin", "main^:main")
		c.Quorate("repo", "settings", repo, "--"+repo)
		c.Quorate("repo", "erase", repo, work.Git("rev-parse", "main:key.bin"), "--yes")
		requireStored(t, c)
	}
}

func TestEraseDeletesTheFileOfAPointerWithExtensions(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	c.LFS(c.Token, 0, "app").Upload("sealed")
	work.Commit("base")
	extension := "\next-0-seal sha256:" + harness.LFSID("plain") + "\noid"
	work.Commit("leak", "key.bin", strings.Replace(harness.LFSPointer("sealed"), "\noid", extension, 1))
	work.Git("push", "origin", "main")
	work.Git("push", "--force", "origin", "main^:main")
	c.Quorate("repo", "erase", "app", work.Git("rev-parse", "main:key.bin"), "--yes")
	requireStored(t, c)
	c.LFS(c.Token, 0, "app").Call("PUT objects/"+harness.LFSID("sealed"), "sealed").Is(http.StatusForbidden, "was erased")
	requireStored(t, c)
}
