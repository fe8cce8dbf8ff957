package forge_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAQuotaRefusesWhatWouldPassItUntilRoomIsMade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	c.Try("repo", "settings", "app", "--quota", "plenty").Fails(t, "such as 500MiB")
	require.Contains(t, c.Quorate("repo", "settings", "app", "--quota", "1MiB"), "1.0 MiB")
	base := work.Commit("base").String()
	work.Commit("large", "large", noise(900<<10))
	work.Git("push", "origin", base+":refs/heads/main", "HEAD:refs/heads/large")
	require.InDelta(t, 900<<10, *c.Show("app").SizeBytes, 8<<10)
	c.REST(c.Token, 0).Call("PUT repos/app~ada", `{"fork_of": "app"}`).Is(http.StatusCreated)
	require.Less(t, *c.Show("app~ada").SizeBytes, uint64(8<<10), "a fork is not charged for what it shares")
	c.Quorate("repo", "purge", "app~ada", "--yes")

	for _, bytes := range []int{600 << 10, 200 << 10} { // One is staged, and one is not.
		work.Git("checkout", "--quiet", "--detach", base)
		work.Commit("too much", "more", noise(bytes))
		_, err := work.Try(nil, "push", "origin", "HEAD:main")
		require.ErrorContains(t, err, "over quota: the repository has 90")
		require.ErrorContains(t, err, "of its 1.0 MiB")
	}

	// What brings no objects passes even a quota that is exceeded, and so does a restore.
	c.Quorate("repo", "settings", "app", "--quota", "500KiB")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Quorate("backup", backup)
	c.Quorate("restore", backup, "app", "--force")
	work.Git("push", "origin", base+":refs/heads/copy", ":large")
	c.Quorate("repo", "prune", "app", "--yes")
	harness.Eventually(t, func() error {
		_, err := work.Try(nil, "push", "origin", "HEAD:main")
		return err
	})
}

func TestHiddenReferencesCannotBeSeenOrFetched(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	old := work.Commit("old", "file", "1").String()
	public := work.Commit("public", "file", "2").String()
	parent := work.Commit("embargoed", "fix", "the secret").String()
	secret, blob := work.Commit("more").String(), work.ID("HEAD:fix").String()
	work.Git("tag", "-m", "shown", "v1", public)
	work.Git("tag", "-m", "hidden", "private/v2", public)
	work.Git("push", "origin", public+":refs/heads/main", secret+":refs/heads/private/fix", "v1")
	work.Git("push", "origin", "private/v2")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/heads/private/,refs/tags/private/")
	token := c.Quorate("token", "create", "--repo", "app", "--scope", "write")
	url := c.RemoteAs(token, 0, "app")

	for _, version := range []string{"protocol.version=0", "protocol.version=2"} {
		reader := gittest.New(t, git.SHA1)
		require.NotContains(t, reader.Git("-c", version, "ls-remote", url), "private")
		reader.Git("-c", version, "fetch", url, old)
		reader.Git("-c", version, "fetch", url, "main:theirs")
		require.Equal(t, "v1", reader.Git("tag"))
		for _, id := range []string{secret, parent, blob, work.ID("private/v2").String()} {
			_, err := reader.Try(nil, "-c", version, "fetch", url, id)
			require.ErrorContains(t, err, "not our ref")
			_, err = reader.Try(nil, "cat-file", "-e", id)
			require.Error(t, err)
		}
		_, err := reader.Try(nil, "-c", version, "fetch", "--shallow-exclude=private/v2", url, "main")
		require.ErrorContains(t, err, "private/v2")
	}

	// Someone who has only the newest commit cannot deepen their way to the others.
	shallow := gittest.New(t, git.SHA1)
	shallow.Git("fetch", "--depth=1", "file://"+work.Dir, secret)
	shallow.Git("fetch", "--unshallow", url, "main")
	_, err := shallow.Try(nil, "cat-file", "-e", parent)
	require.Error(t, err)

	_, err = work.Try(nil, "push", url, public+":refs/heads/private/fix")
	require.ErrorContains(t, err, "hidden ref")
	for _, path := range []string{"refs", "events"} {
		require.NotContains(t, c.REST(token, 0).Call("GET repos/app/-/"+path, "").Is(http.StatusOK, public).Body, "private")
		c.REST(c.Token, 0).Call("GET repos/app/-/"+path, "").Is(http.StatusOK, "private/fix", "private/v2")
	}

	backup := filepath.Join(t.TempDir(), "backup")
	c.Quorate("backup", backup)
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("restore", backup, "app", "--force")
	c.REST(c.Token, 0).Call("GET repos/app/-/refs", "").Is(http.StatusOK, secret)
	require.NotContains(t, work.Git("ls-remote", url), "private")

	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/heads/")
	require.Equal(t, []string{work.ID("v1").String(), "refs/tags/v1"}, strings.Fields(work.Git("ls-remote", "--symref", url, "HEAD", "main", "v1")))
}
