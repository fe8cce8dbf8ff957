package forge_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

// report runs a transfer that must succeed.
func report(t *testing.T, c *harness.Cluster, args ...string) (r backup.Report) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(c.Quorate(append(args, "--json")...)), &r))
	return r
}

// varied returns a repository with every kind of reference, whose HEAD is trunk.
func varied(t *testing.T, format git.Format) *gittest.Repo {
	source := gittest.New(t, format)
	source.Commit("first", "large", noise(100_000))
	source.Git("branch", "old/topic")
	source.Git("checkout", "--quiet", "-b", "trunk")
	source.Env = []string{"GIT_COMMITTER_DATE=1700000100 +0000"}
	source.Commit("second", "a", "2")
	source.Git("tag", "--annotate", "--message=v1", "v1")
	source.Git("tag", "blob", "HEAD:a")
	source.Git("update-ref", "refs/pull/1/head", source.Git("commit-tree", "-m", "pull", "-p", "HEAD", "HEAD^{tree}"))
	source.Git("update-ref", "refs/stash", "HEAD")
	return source
}

// rewrite forces, deletes and replaces references, and moves HEAD.
func rewrite(source *gittest.Repo) {
	source.Git("checkout", "--quiet", "main")
	source.Git("branch", "--delete", "--force", "trunk", "old/topic")
	source.Commit("third", "b", "3")
	source.Git("branch", "old")
	source.Git("tag", "--force", "v1", "HEAD")
	source.Git("update-ref", "refs/pull/1/head", "HEAD")
}

func TestImport(t *testing.T) {
	t.Parallel()
	shared := harness.Start(t)
	for kind, scheme := range map[string]string{"path": "", "url": "file://"} {
		t.Run("from a "+kind+", and again", func(t *testing.T) {
			gittest.EachFormat(t, func(t *testing.T, format git.Format) {
				c, source, name := shared.For(t), varied(t, format), kind+"/"+format.String()
				require.Equal(t, 1, report(t, c, "import", name, scheme+source.Dir).Changed)
				require.Equal(t, listing(source, "."), listing(source, c.Remote(0, name)))
				require.Equal(t, backup.Report{Unchanged: 1, Failed: []backup.Failure{}}, report(t, c, "import", name, scheme+source.Dir))

				c.Quorate("repo", "settings", name, "--hidden=refs/pull/")
				rewrite(source)
				require.Less(t, report(t, c, "import", name, scheme+source.Dir).Bytes, int64(10_000))
				require.Equal(t, listing(source, "."), listing(source, c.Remote(0, name)))
			})
		})
	}
	t.Run("spares what was pushed since", func(t *testing.T) {
		c, source := shared.For(t), varied(t, git.SHA1)
		c.Quorate("import", "live", source.Dir)
		source.Git("push", c.Remote(0, "live"), source.Commit("only in the cluster").String()+":refs/heads/trunk")
		source.Git("reset", "--hard", "HEAD~")
		before := listing(source, c.Remote(0, "live"))
		c.Try("import", "live", source.Dir).Fails(t, "in refs/heads/trunk: give --force")
		require.Equal(t, before, listing(source, c.Remote(0, "live")))
		c.Quorate("import", "live", source.Dir, "--force")
		require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "live")))
	})
	t.Run("spares a delete, a rewind and a new default branch", func(t *testing.T) {
		c, source := shared.For(t), varied(t, git.SHA1)
		remote := c.Remote(0, "edited")
		c.Quorate("import", "edited", source.Dir)
		for ref, change := range map[string]func(){
			"refs/heads/old/topic": func() { source.Git("push", remote, ":old/topic") },
			"refs/heads/trunk":     func() { source.Git("push", "--force", remote, "trunk~:trunk") },
			"HEAD":                 func() { c.Quorate("repo", "settings", "edited", "--default-branch=main") },
		} {
			change()
			before := listing(source, remote)
			c.Try("import", "edited", source.Dir).Fails(t, "in "+ref+": give --force")
			require.Equal(t, before, listing(source, remote))
			c.Quorate("import", "edited", source.Dir, "--force")
		}
		source.Commit("on both sides")
		source.Git("push", remote, "trunk")
		source.Commit("only at the source")
		c.Quorate("import", "edited", source.Dir)
		require.Equal(t, listing(source, "."), listing(source, remote))

		source.Git("push", remote, ":old/topic")
		c.Quorate("repo", "delete", "edited")
		c.Quorate("repo", "undelete", "edited")
		c.Try("import", "edited", source.Dir).Fails(t, "no longer reaches the last import")
	})
	t.Run("takes only what is new", func(t *testing.T) {
		c, source := shared.For(t), varied(t, git.SHA1)
		text := hex.EncodeToString([]byte(noise(20_000)))
		source.Commit("long", "text", text)
		for range 110 {
			source.Git("commit", "--allow-empty", "--message=filler")
		}
		c.Quorate("import", "news", "file://"+source.Dir)
		for _, change := range []func(){
			func() { source.Commit("a delta", "text", text+"more") },
			func() { source.Git("tag", "--annotate", "--message=old", "old", "HEAD~50") },
			func() { source.Git("tag", "--delete", "v1") },
		} {
			change()
			result := c.Try("import", "news", "file://"+source.Dir, "--json")
			var again backup.Report
			require.NoError(t, json.Unmarshal([]byte(result.OK(t)), &again))
			require.NotContains(t, result.Stderr, "cloning the whole source")
			require.Less(t, again.Bytes, int64(60_000), "the large file, of 100,000 bytes, was sent")
			require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "news")))
		}
		c.Quorate("verify", "news")
	})
	t.Run("takes only what was rewritten", func(t *testing.T) {
		c, source := shared.For(t), varied(t, git.SHA1)
		source.Commit("nested", "dir/inner/file", strings.Repeat("a line\n", 100), "dir/other", "1")
		fill := func() {
			for range 110 {
				source.Git("commit", "--allow-empty", "--message=filler")
			}
			source.Commit("tip", "dir/inner/file", strings.Repeat("a line\n", 101))
		}
		fill()
		c.Quorate("import", "reworded", "file://"+source.Dir)
		for _, change := range []func(){
			func() { source.Git("commit", "--amend", "--message=reworded") },
			func() { source.Git("branch", "far-back", "HEAD~112") },
			func() {
				source.Git("reset", "--hard", "HEAD~111")
				source.Git("commit", "--amend", "--message=reworded far back")
				fill()
				source.Git("reflog", "expire", "--expire=now", "--all")
				source.Git("gc", "--prune=now")
			},
		} {
			change()
			result := c.Try("import", "reworded", "file://"+source.Dir, "--json")
			var again backup.Report
			require.NoError(t, json.Unmarshal([]byte(result.OK(t)), &again))
			require.NotContains(t, result.Stderr, "cloning the whole source")
			require.Less(t, again.Bytes, int64(100_000), "the large file was sent")
			require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "reworded")))
		}
		c.Quorate("verify", "reworded")
	})
	t.Run("fails for an LFS file that stays behind", func(t *testing.T) {
		c, source := shared.For(t), varied(t, git.SHA1)
		source.Commit("not yet", ".gitattributes", "*.psd filter=lfs\n")
		require.Empty(t, report(t, c, "import", "lfs", source.Dir).Notes)
		source.Commit("track", "art/cover.psd", harness.LFSPointer("cover"))
		c.Try("import", "lfs", source.Dir).Fails(t, "1 of its LFS files")
	})
	t.Run("refuses a source that has become shallow", func(t *testing.T) {
		c, source, shallow := shared.For(t), varied(t, git.SHA1), t.TempDir()
		c.Quorate("import", "cut", source.Dir)
		source.Commit("left out")
		source.Commit("the tip")
		source.Git("clone", "--mirror", "--depth=1", "--no-single-branch", "file://"+source.Dir, shallow)
		c.Try("import", "cut", "file://"+shallow).Fails(t, "shallow clone")
	})
	t.Run("a folder, past one that fails", func(t *testing.T) {
		c, source, dir := shared.For(t), varied(t, git.SHA1), t.TempDir()
		source.Git("clone", "--mirror", ".", filepath.Join(dir, "team/a.git"))
		source.Git("init", "--bare", "--initial-branch=dev", filepath.Join(dir, "empty.git"))
		source.Git("init", "--bare", filepath.Join(dir, "bad name.git"))
		source.Git("clone", "--bare", "--depth=1", "file://"+source.Dir, filepath.Join(dir, "shallow.git"))
		result := c.Try("import", "all", dir)
		result.Fails(t, "2 of 4 repositories failed")
		result.Fails(t, "invalid repository name")
		result.Fails(t, "shallow clone")
		require.Equal(t, "all/empty\nall/team/a", c.Quorate("repo", "list", "all/"))
		require.Equal(t, "refs/heads/dev", c.Show("all/empty").Head)
	})
	t.Run("no process is given a password", func(t *testing.T) {
		c, source, bin := shared.For(t), varied(t, git.SHA1), t.TempDir()
		c.Quorate("import", "first", source.Dir)
		trace := filepath.Join(bin, "trace")
		harness.Run(t, []string{"GIT_TRACE=" + trace}, "import", "second", c.Remote(1, "first"), "--dir", c.Dir).OK(t)
		require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "second")))
		commands, err := os.ReadFile(trace)
		require.NoError(t, err)
		require.Contains(t, string(commands), "remote-http")
		require.NotContains(t, string(commands), c.Token)

		result := c.Try("import", "third", c.Remote(1, "absent"))
		result.Fails(t, "not found")
		require.NotContains(t, result.Stderr, c.Token)
		c.Try("repo", "show", "third").Fails(t, "no such repository")
	})
	t.Run("only an admin may transfer", func(t *testing.T) {
		c := shared.For(t)
		work := c.NewRepo("guarded")
		token := c.Quorate("token", "create", "--repo=guarded", "--scope=write")
		_, err := work.Try(nil, "-c", "http.extraHeader=Quorate-Transfer: true", "ls-remote", c.RemoteAs(token, 0, "guarded"))
		require.ErrorContains(t, err, "needs admin scope")
	})
}

func TestAHistoryOverThePackLimitGoesInSlices(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	configure(t, c, "[limits]", "max_pack_bytes = 300000", "gateway1")
	source := varied(t, git.SHA1)
	for i := range 6 {
		source.Git("checkout", "--quiet", "-b", fmt.Sprint("side", i))
		source.Commit("side", fmt.Sprint("side", i), noise(70_000))
		source.Git("checkout", "--quiet", "trunk")
		source.Commit("trunk", fmt.Sprint("trunk", i), noise(70_000))
		source.Git("merge", "--quiet", "--no-edit", fmt.Sprint("side", i))
	}
	source.Commit("too large", "huge", noise(400_000))
	c.Try("import", "big", source.Dir).Fails(t, "max_pack_bytes")
	c.Try("repo", "show", "big").Fails(t, "no such repository")

	source.Git("reset", "--hard", "HEAD~")
	require.Less(t, report(t, c, "import", "big", source.Dir).Bytes, int64(10_000), "the slices were sent again")
	require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "big")))

	dir := t.TempDir()
	c.Quorate("backup", dir)
	c.Quorate("repo", "purge", "big", "--yes")
	c.Quorate("restore", dir, "--force")
	require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "big")))
	require.Equal(t, uint64(1), entriesOf(t, c, "big"))

	// A later import sends only what is new, and in slices too.
	for i := range 6 {
		source.Commit("later", fmt.Sprint("later", i), noise(70_000))
	}
	require.Less(t, report(t, c, "import", "big", source.Dir, "--force", "--slice-size=200KiB").Bytes, int64(450_000))
	require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "big")))
	require.Equal(t, uint64(2), entriesOf(t, c, "big"))
	c.Quorate("verify")
}

func TestNamesOverTheLimitOfAPushAreRestoredInSeveral(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, "--gateways=1"), t.TempDir()
	configure(t, c, "[limits]", "max_update_bytes = 300", "gateway1")
	work := c.NewRepo("app")
	work.Commit("first")
	for i := range 5 {
		work.Git("push", "origin", fmt.Sprint("main:refs/heads/", strings.Repeat("a", 100), i))
	}
	saved := listing(work, c.Remote(0, "app"))
	c.Quorate("backup", dir)
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("restore", dir, "--force")
	require.Equal(t, saved, listing(work, c.Remote(0, "app")))
}

func TestAnOddHistoryIsImportedButCannotBePushed(t *testing.T) {
	t.Parallel()
	c, source := harness.Start(t, "--gateways=1"), gittest.New(t, git.SHA1)
	source.Commit("submodule", ".gitmodules", "[submodule \"a\"]\n\turl = https://host:team/a.git\n")
	source.Git("branch", "modules")
	entry := "100644 twice\x00" + string(source.ID("HEAD:.gitmodules").Bytes())
	tree := source.Git("hash-object", "-w", "--literally", "-t", "tree", writeFile(t, []byte(entry+entry)))
	odd := source.Git("commit-tree", "-m", "twice", "-p", "HEAD", tree)
	source.Git("reset", "--hard", source.Git("commit-tree", "-m", "put right", "-p", odd, source.Git("mktree")))
	source.Commit("sound", "a", noise(600_000))

	c.NewRepo("pushed")
	_, err := source.Try(nil, "push", c.Remote(0, "pushed"), "modules")
	require.ErrorContains(t, err, "gitmodulesUrl")
	_, err = source.Try(nil, "push", c.Remote(0, "pushed"), source.Git("commit-tree", "-m", "twice", tree)+":refs/heads/twice")
	require.ErrorContains(t, err, "duplicateEntries")

	result := c.Try("import", "odd", "file://"+source.Dir)
	result.OK(t)
	require.Contains(t, result.Stderr, "gitmodulesUrl")
	require.Contains(t, result.Stderr, "tree "+tree)
	source.Commit("pushed on top", "b", "1")
	source.Git("push", c.Remote(0, "odd"), "main")

	dir := t.TempDir()
	c.Quorate("backup", dir)
	c.Quorate("repo", "purge", "odd", "--yes")
	c.Quorate("restore", dir, "odd", "--force")
	c.Kill("node1")
	require.NoError(t, os.RemoveAll(c.Process("node1").Data))
	c.Up()
	c.Quorate("status", "--wait=2m")
	c.Quorate("verify")
	source.Git("clone", c.Remote(0, "odd"), t.TempDir())
	require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "odd")))
}
