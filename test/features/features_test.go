//go:build otherclients

// Package features takes the data of every feature through all that can happen to a repository, with the features' real clients.
// It needs Debian's git-lfs.
package features

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	app, fork = "acme/app", "acme/fork"
	// fileBytes is far more than all the Git objects, so a tenant's bytes tell how many files it pays for.
	fileBytes = 1 << 20
	full      = "over the tenant's limit"
)

// customer uses every feature. A new feature adds its use to use, and its data to requireAll.
type customer struct {
	*testing.T
	work *gittest.Repo
	// name is app's present one.
	name string
	// files are those that app must have, and lock the id of its lock.
	files []string
	lock  string
}

func withLFS(t *testing.T) *gittest.Repo {
	work := gittest.New(t, git.SHA1)
	work.Env = []string{"GIT_CONFIG_PARAMETERS='core.hooksPath=" + t.TempDir() + "'"}
	work.Git("lfs", "install", "--local")
	return work
}

// use pushes a new file of Git LFS, past scripts that run before and after the push.
func (u *customer) use(at *harness.Cluster, repo, step string) (file string) {
	u.Helper()
	data := make([]byte, fileBytes)
	_, _ = rand.Read(data)
	u.work.Commit(step, ".gitattributes", "*.bin filter=lfs -text\n", "kept", "kept", "new.bin", string(data))
	u.work.Commit("bad")
	said, applied := harness.PushAloud(u.work, at.Remote(0, repo), "main")
	require.False(u, applied, step)
	require.Equal(u, "checking bad, with kept\n", said, step)
	u.work.Git("reset", "--hard", "main^")
	said, applied = harness.PushAloud(u.work, at.Remote(0, repo), "main")
	require.True(u, applied, "%s: %s", step, said)
	require.Equal(u, fmt.Sprintf("checking %s, with kept\n%s has %[1]s\n", step, repo), said)
	return string(data)
}

// requireAll requires app's files and lock, and that its tenant has some repositories and pays for those files and some more.
func (u *customer) requireAll(at *harness.Cluster, after string, repos, moreFiles int) {
	u.Helper()
	for i, file := range u.files {
		require.True(u, at.LFS(at.Token, 0, u.name).Has(file), "file %d after %s", i, after)
	}
	clone := withLFS(u.T)
	clone.Git("remote", "add", "origin", at.Remote(0, app))
	clone.Git("fetch", "origin")
	clone.Git("lfs", "fetch", "--all", "origin")
	require.Contains(u, clone.Git("lfs", "locks"), u.lock, after)
	u.requireUsage(at, after, repos, len(u.files)+moreFiles)
}

func (u *customer) requireUsage(at *harness.Cluster, after string, repos, files int) {
	u.Helper()
	harness.Eventually(u, func() error {
		list, err := at.API.ListTenants(u.Context(), types.ListTenantsParams{Prefix: "acme/"})
		if err == nil && (list.Incomplete || len(list.Tenants) != 1 || int(list.Tenants[0].Repos) != repos || int(list.Tenants[0].Bytes/fileBytes) != files) {
			return fmt.Errorf("after %s, %+v does not have %d repositories and %d files", after, list, repos, files)
		}
		return err
	})
}

func TestEveryFeatureGoesWhereverItsRepositoryDoes(t *testing.T) {
	t.Parallel()
	c, backup := harness.StartForHooks(t), t.TempDir()
	hooks := c.ServeHooks()
	hooks.Script("pre-receive", `read old new ref; subject=$(git log -1 --format=%s $new); echo "checking $subject, with $(git show $new:kept)"; test "$subject" != bad`)
	hooks.Script("post-receive", `read old new ref; echo "$QUORATE_REPOSITORY has $(git log -1 --format=%s $new)"`)
	c.Quorate("tenant", "set", "acme/", "--max-repos=2")
	c.Quorate("repo", "create", app)
	u := &customer{T: t, work: withLFS(t), name: app}
	add := func(at *harness.Cluster, step string) {
		t.Helper()
		u.files = append(u.files, u.use(at, u.name, step))
	}
	add(c, "the first push")
	u.lock = c.LFS(c.Token, 0, app).Lock("a.bin")

	c.Kill(c.Coordinator(app))
	add(c, "a node's death")
	u.requireAll(c, "a node's death", 1, 0)
	c.Up()

	before := c.LastWrite(app)
	add(c, "what is undone")
	c.Quorate("repo", "restore", app, "--position", fmt.Sprint(before))
	u.requireAll(c, "a restore to a point in time", 1, 0)
	c.Quorate("import", app, u.work.Dir, "--force")
	c.Quorate("repo", "prune", app, "--yes")
	u.requireAll(c, "an import and a prune", 1, 0)

	leaked := u.use(c, app, "a leak")
	pointer := u.work.Git("rev-parse", "main:new.bin")
	u.requireUsage(c, "a leak", 1, len(u.files)+1)
	u.work.Git("reset", "--hard", "main^")
	u.work.Git("push", "--force", c.Remote(0, app), "main")
	c.Quorate("repo", "erase", app, pointer, "--yes")
	require.False(t, c.LFS(c.Token, 0, app).Has(leaked))
	u.requireAll(c, "an erase", 1, 0)

	c.Quorate("repo", "delete", app)
	c.LFS(c.Token, 0, app).Batch("download", u.files[0]).Is(http.StatusNotFound)
	u.requireUsage(c, "a delete", 0, 0)
	c.Quorate("repo", "undelete", app)
	u.requireAll(c, "an undelete", 1, 0)

	c.Quorate("repo", "fork", app, fork)
	forks := u.use(c, fork, "a fork")
	u.work.Git("reset", "--hard", "main^")
	u.requireAll(c, "a fork", 2, 1)
	c.Try("repo", "create", "acme/more").Fails(t, full)

	c.Quorate("backup", backup)
	c.Quorate("repo", "purge", app, "--yes")
	require.True(t, c.LFS(c.Token, 0, fork).Has(u.files[0]) && c.LFS(c.Token, 0, fork).Has(forks))
	c.Quorate("repo", "create", app)
	require.False(t, c.LFS(c.Token, 0, app).Has(u.files[0]), "after a purge")
	c.LFS(c.Token, 0, app).Call("GET locks", "").Is(http.StatusOK, `"locks":[]`)
	c.Quorate("restore", backup, app, "--force")
	u.requireAll(c, "a restore", 2, 1)

	c.Quorate("repo", "rename", app, "newco/app")
	u.requireUsage(c, "a transfer", 1, 1)
	u.name = "acme/renamed" // The clones below still use the old address.
	c.Quorate("repo", "rename", "newco/app", u.name)
	add(c, "a rename")
	u.requireAll(c, "a rename", 2, 1)

	follower := harness.StartForHooks(t, "--nodes=1", "--replicas=1", "--groups=64", "--follow", c.Dir)
	add(follower, "a push through a follower")
	u.requireAll(follower, "following", 2, 1)
	follower.REST(follower.Token, 0).Call("PUT repos/acme/more", "").Is(http.StatusForbidden, full)
	through := follower.LFS(c.Token, 0, app)
	through.Batch("upload", "new").Is(http.StatusOK, `"href":"`+through.URL)
	through.Call("PUT objects/"+harness.LFSID(forks), forks[1:]).Is(http.StatusUnprocessableEntity)
	through.Upload("")
	through.Call("POST locks", `{"path": "a.bin"}`).Is(http.StatusConflict)
	follower.Quorate("tenant", "set", "acme/", "--max-repos=3")
	follower.Quorate("repo", "create", "acme/third")

	follower.Quorate("promote")
	add(follower, "a switch")
	add(c, "a push through the old primary")
	u.requireAll(follower, "a switch", 3, 1)
	follower.Try("repo", "create", "acme/more").Fails(t, full)
	follower.Quorate("tenant", "set", "acme/", "--max-repos=4")
	c.Quorate("repo", "create", "acme/more")
	u.requireAll(c, "a switch, at the old primary", 4, 1)
}

func TestAnImportFromAURLBringsItsFiles(t *testing.T) {
	t.Parallel()
	c, work := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1"), withLFS(t)
	c.Quorate("repo", "create", "old")
	source, lfs := c.Remote(0, "old"), c.LFS(c.Token, 0, "new")
	work.Commit("first", "art/.gitattributes", "*.bin filter=lfs -text\n", "art/a.bin", "first")
	work.Commit("second", "art/a.bin", "second")
	work.Git("push", source, "main")
	c.Quorate("import", "new", source)
	require.True(t, lfs.Has("first") && lfs.Has("second"))

	work.Commit("third", "art/a.bin", "third", "art/b.bin", "late")
	work.Git("push", "--no-verify", source, "main")
	c.LFS(c.Token, 0, "old").Upload("third")
	failed := c.Try("import", "new", source)
	failed.Fails(t, "has not given 1 of its LFS files")
	require.NotContains(t, failed.Stdout+failed.Stderr, c.Token)
	require.True(t, lfs.Has("third"))
	c.LFS(c.Token, 0, "old").Upload("late")
	c.Quorate("import", "new", source)
	require.True(t, lfs.Has("late"), "though no reference has changed")

	// The files of a source that names another server stay there, which passes only once an admin has said so.
	require.NoError(t, os.WriteFile(filepath.Join(work.Dir, ".lfsconfig"), []byte("[lfs]\n\turl = "+c.URLs[0]+"/old.git/info/lfs\n"), 0o600))
	work.Git("add", ".lfsconfig")
	work.Commit("elsewhere")
	work.Git("push", "--no-verify", source, "main")
	c.Try("import", "elsewhere", source).Fails(t, ".lfsconfig names")
	require.False(t, c.LFS(c.Token, 0, "elsewhere").Has("first"))
	c.Quorate("repo", "settings", "elsewhere", "--lfs-url", c.URLs[0]+"/old.git/info/lfs")
	c.Quorate("import", "elsewhere", source)
}
