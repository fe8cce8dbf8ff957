package renames_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// family makes acme/app, transfers it by way of another name, and forks it for a third owner.
func (h *host) family() (parent, fork *gittest.Repo) {
	parent, fork = h.seed("acme/app"), gittest.New(h.t, git.SHA1)
	h.LFS(h.Token, 0, "acme/app").Upload("a large file")
	h.Quorate("repo", "rename", "acme/app", "acme/tool")
	h.Quorate("repo", "rename", "acme/tool", "newco/app")
	h.Quorate("repo", "fork", "newco/app", "third/app")
	fork.Git("pull", h.Remote(0, "third/app"), "main")
	require.NoError(h.t, push(fork, h.Remote(0, "third/app")))
	return parent, fork
}

// hasFamily requires all that family has made.
func (h *host) hasFamily(parent, fork *gittest.Repo) {
	h.t.Helper()
	for _, name := range []string{"newco/app", "acme/tool", "acme/app"} {
		h.serves(h.newco, name, parent)
		h.hides(h.acme, name)
	}
	h.serves(h.Token, "third/app", fork)
	require.Equal(h.t, "newco/app", h.Show("third/app").ForkOf)
}

func TestNamesComeThroughABackup(t *testing.T) {
	t.Parallel()
	old, folder, part := newHost(t, small...), filepath.Join(t.TempDir(), "all"), filepath.Join(t.TempDir(), "part")
	parent, fork := old.family()
	old.Quorate("backup", folder)
	old.Quorate("backup", part, "--prefix=newco/")
	saved := time.Now().UTC().Format(time.RFC3339Nano)

	h := newHost(t, small...)
	h.Try("restore", folder, "--prefix=acme/").Fails(t, "no such repository")
	h.NewRepo("third/app")
	h.Try("restore", folder, "third/app").Fails(t, "another repository has the name third/app")
	h.Quorate("repo", "purge", "--yes", "third/app")
	h.Quorate("restore", part, "newco/app")
	require.Equal(t, []string{"newco/app"}, h.names(h.Token, ""))
	h.Quorate("restore", folder)
	h.hasFamily(parent, fork)
	require.True(t, h.LFS(h.Token, 0, "third/app").Has("a large file"))
	require.Equal(t, []string{"newco/app", "third/app"}, h.names(h.Token, ""))

	// A backup from before a transfer does not undo it.
	require.NoError(t, push(parent, old.Remote(0, "newco/app")))
	old.Quorate("repo", "rename", "newco/app", "acme/final")
	old.Try("restore", folder, "--prefix=newco/", "--force").Fails(t, "renamed to acme/final")
	old.Try("restore", folder, "newco/app", "--force").Fails(t, "newco/app is now named acme/final")
	old.Quorate("restore", folder, "acme/final", "--force")
	parent.Git("reset", "--hard", "HEAD~")
	old.serves(old.acme, "acme/final", parent)
	old.hides(old.newco, "newco/app")

	// A standby repeats a transfer that it lacks, unless its copy has other work, which may be another owner's.
	old.Quorate("backup", part, "--prefix=acme/final")
	parent.Git("push", h.Remote(0, "newco/app"), "HEAD:refs/heads/other")
	h.Try("restore", part, "acme/final", "--force").Fails(t, "quorate repo rename newco/app acme/final")
	parent.Git("push", h.Remote(0, "newco/app"), ":refs/heads/other")
	h.Quorate("restore", part, "acme/final", "--force")
	h.hides(h.newco, "newco/app")
	h.Quorate("repo", "rename", "acme/final", "newco/app")

	// A point in time is found in the history, and in the backup once the history does not reach it.
	for _, c := range []struct {
		*host
		name, point string
	}{{old, "acme/final", fmt.Sprint("--position=", old.Show("acme/final").Position)}, {h, "newco/app", "--time=" + saved}} {
		require.NoError(t, push(parent, c.Remote(0, c.name)))
		c.Quorate("repo", "restore", c.name, "--backup", folder, c.point)
		parent.Git("reset", "--hard", "HEAD~")
		c.serves(c.Token, c.name, parent)
	}
}

func TestARestoreSparesAnotherOwnersRepositoryOfTheSameStoredName(t *testing.T) {
	t.Parallel()
	h, folder := newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	h.seed("acme/gone")
	h.seed("acme/given")
	h.Quorate("repo", "rename", "acme/gone", "newco/gone")
	h.Quorate("backup", folder)
	saved := time.Now().UTC().Format(time.RFC3339Nano)
	h.Quorate("repo", "purge", "--yes", "newco/gone")
	h.Quorate("repo", "purge", "--yes", "acme/given")
	others := map[string]*gittest.Repo{"acme/gone": h.seed("acme/gone"), "newco/given": h.seed("acme/given")}
	h.Quorate("repo", "rename", "acme/given", "newco/given")
	for _, names := range [][]string{nil, {"newco/gone"}, {"acme/gone"}, {"newco/given"}} {
		h.Try(append([]string{"restore", folder, "--force"}, names...)...).Fails(t, "may be another repository")
	}
	for name, work := range others {
		h.Try("repo", "restore", name, "--backup", folder, "--time", saved).Fails(t, "the backup does not have this repository")
		h.serves(h.Token, name, work)
	}
}

func TestAnImportGoesToThePresentName(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	h.Quorate("repo", "create", "acme/app")
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	source := gittest.New(t, git.SHA1)
	source.Commit("first", "file", "text")
	imports := func(token, name string) harness.Result {
		return harness.Run(t, []string{"QUORATE_URL=" + h.URLs[1], "QUORATE_TOKEN=" + token}, "import", name, source.Dir, "--force")
	}
	require.NotZero(t, imports(h.token("admin:acme/*"), "acme/app").Code)
	imports(h.token("admin:newco/*"), "newco/app").OK(t)
	h.serves(h.newco, "newco/app", source)
}

func TestAnErasureFindsRelativesAndBackupsUnderOtherNames(t *testing.T) {
	t.Parallel()
	h, folder := newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	parent, _ := h.family()
	h.Quorate("backup", folder)
	secret := parent.ID("HEAD:file").String()
	h.Quorate("repo", "purge", "--yes", "newco/app")
	found := h.Try("repo", "erase", "newco/app", secret, "--backup", folder, "--yes")
	require.Contains(t, found.Stdout, "third/app", found.Stderr)
	require.Contains(t, found.Stdout, filepath.Join(folder, "acme/app.git"))
	h.REST(h.token("admin:newco/*"), 1).Call("GET repos/newco/app/-/relatives", "").Is(http.StatusOK, `"names":[]`, `"others":true`)

	h.Stop("node1")
	out := filepath.Join(t.TempDir(), "out.git")
	harness.Run(t, nil, "export", "--data", h.Process("node1").Data, "third/app", out).OK(t)
	require.Equal(t, parent.ID("HEAD").String(), parent.Git("--git-dir", out, "rev-parse", "main~"))
}

func (h *host) follower(flags ...string) *host {
	c := harness.Start(h.t, slices.Concat(small, []string{"--follow", h.Dir}, flags)...)
	return &host{Cluster: c, t: h.t, acme: h.acme, newco: h.newco}
}

func (h *host) awaitNames(want ...string) {
	h.t.Helper()
	harness.Eventually(h.t, func() error {
		page, err := h.API.ListRepos(h.t.Context(), types.ListReposParams{})
		if err == nil && !slices.EqualFunc(page.Repos, want, func(repo types.ListedRepo, name string) bool { return repo.Name == name }) {
			err = fmt.Errorf("still %+v", page)
		}
		return err
	})
}

func TestNamesComeThroughASwitchAndAForcedPromotion(t *testing.T) {
	t.Parallel()
	east := newHost(t, small...)
	west := east.follower()
	parent, fork := west.family()
	west.hasFamily(parent, fork)
	require.NoError(t, push(parent, west.RemoteAs(west.newco, 1, "acme/app")))
	west.awaitNames("newco/app", "third/app")

	west.Quorate("promote")
	west.hasFamily(parent, fork)
	east.Quorate("repo", "rename", "newco/app", "acme/final")
	east.serves(east.acme, "acme/final", parent)
	east.hides(east.newco, "newco/app")
	east.awaitNames("acme/final", "third/app")

	west.Kill("gateway1", "gateway2")
	east.Quorate("promote", "--accept-loss")
	require.NoError(t, push(parent, east.RemoteAs(east.acme, 1, "acme/final")))
	east.Quorate("repo", "rename", "acme/final", "newco/app")
	east.Quorate("repo", "fork", "newco/app", "fourth/app")
	east.hasFamily(parent, fork)
	west.Up()
	west.awaitNames("fourth/app", "newco/app", "third/app")
	west.hasFamily(parent, fork)
}

func TestPushesThatAForcedPromotionLostAreKeptFromTheOtherOwner(t *testing.T) {
	t.Parallel()
	east := newHost(t, small...)
	west := east.follower()
	admins := map[string]string{"acme": east.token("admin:acme/*"), "newco": east.token("admin:newco/*")}
	forked, sold := east.seed("acme/app"), east.seed("acme/sold")
	west.serves(west.acme, "acme/app", forked)
	west.serves(west.acme, "acme/sold", sold)
	west.Kill("gateway1", "gateway2")
	east.Quorate("repo", "fork", "acme/app", "newco/fork")
	east.Quorate("repo", "rename", "acme/sold", "newco/bought")
	require.NoError(t, push(forked, east.Remote(0, "newco/fork")))
	require.NoError(t, push(sold, east.Remote(0, "newco/bought")))
	east.Kill("gateway1", "gateway2")
	west.Start("gateway1", "gateway2")
	harness.Eventually(t, func() error {
		if result := west.Try("promote", "--accept-loss"); result.Code != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	west.Up()
	east.Up()

	var kept []types.Unsent
	harness.Eventually(t, func() error {
		list, err := east.API.ListUnsent(t.Context())
		if kept = list.Unsent; err == nil && len(kept) < 2 {
			err = fmt.Errorf("still %+v", kept)
		}
		return err
	})
	east.awaitNames("acme/app", kept[0].KeptIn, "acme/sold", kept[1].KeptIn)
	east.Quorate("status", "--wait", harness.Timeout.String())
	east.serves(admins["newco"], kept[0].KeptIn, forked)
	east.serves(east.Token, kept[1].KeptIn, sold) // Each of the two has a claim to it.
	for _, refused := range []struct{ admin, fork string }{{"acme", kept[0].KeptIn}, {"acme", kept[1].KeptIn}, {"newco", kept[1].KeptIn}} {
		_, err := sold.Try(nil, "ls-remote", east.RemoteAs(admins[refused.admin], 1, refused.fork))
		require.Error(t, err, refused)
	}
	require.Equal(t, []string{"acme/app", "acme/sold"}, east.names(admins["acme"], ""))
	east.hides(east.newco, "newco/bought")
	east.hides(east.newco, "newco/fork")
}

func TestFollowersOfAPrefixServeBothSidesOfATransfer(t *testing.T) {
	t.Parallel()
	east := newHost(t, small...)
	ofAcme, ofNewco := east.follower("--follow-prefix=acme/"), east.follower("--follow-prefix=newco/")
	parent, fork := east.family()
	for _, cache := range []*host{ofAcme, ofNewco} {
		require.NoError(t, push(parent, cache.RemoteAs(cache.newco, 1, "newco/app")))
		cache.hasFamily(parent, fork)
		require.True(t, cache.LFS(cache.newco, 0, "newco/app").Has("a large file"))
	}
}
