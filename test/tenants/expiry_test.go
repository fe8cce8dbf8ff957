package tenants_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

func awaitDeletion(t *testing.T, c *harness.Cluster, repo string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if _, err := c.API.Show(t.Context(), repo); client.Status(err) != http.StatusNotFound {
			return fmt.Errorf("%s is still there: %w", repo, err)
		}
		return nil
	})
}

func TestARepositoryExpiresByADeleteThatCanBeUndone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	api := c.REST(c.Token, 0)
	for _, bad := range []string{"soon", "5", "-1h", "500ms", "4000d"} {
		api.Call("PUT repos/app", fmt.Sprintf(`{"expire_after": %q}`, bad)).Is(http.StatusBadRequest, "expire_after must be")
		c.Try("tenant", "set", "a/", "--expire-after="+bad).Fails(t, "expire_after must be")
	}
	work := c.NewRepo("app")
	require.NoError(t, pushNoise(work, "origin", 10))
	c.Quorate("tenant", "set", "app~", "--expire-after=1s", "--max-repos=3")
	c.Quorate("repo", "fork", "app", "app~kept", "--expire-after=0")
	api.Call("PUT repos/app~held", `{"fork_of": "app", "blocked": true}`).Is(http.StatusCreated)
	own := c.Quorate("token", "create", "--grant=create:app~*", "--grant=read:app")
	as(t, c, own, "repo", "fork", "app", "app~1", "--expire-after=2s").Fails(t, "lengthen expire_after")
	c.REST(own, 0).Call("PUT repos/app~1", `{"read_only": true}`).Is(http.StatusForbidden, "stop it from expiring")
	as(t, c, own, "repo", "fork", "app", "app~1").OK(t)
	awaitDeletion(t, c, "app~1")

	as(t, c, own, "repo", "fork", "app", "app~2").OK(t) // The first has made room.
	awaitDeletion(t, c, "app~2")
	c.Quorate("tenant", "remove", "app~")
	c.Kill(c.Coordinator("app"))
	written := time.Now()
	require.Contains(t, c.Quorate("repo", "settings", "app", "--expire-after=3s"), "3s")
	awaitDeletion(t, c, "app")
	require.Greater(t, time.Since(written), 3*time.Second)
	api.Call("GET repos/app~held/-/settings", "").Is(http.StatusOK, `"expire_after":"1s"`)
	require.NotContains(t, api.Call("GET repos/app~kept/-/settings", "").Is(http.StatusOK).Body, "expire_after")

	harness.Eventually(t, func() error { // It may expire again before its setting is lifted.
		_ = c.API.Undelete(t.Context(), "app")
		_, err := c.API.Configure(t.Context(), "app", types.Settings{ExpireAfter: new("0")})
		return err
	})
	require.Contains(t, work.Git("ls-remote", "origin"), work.Git("rev-parse", "HEAD"))
}

func TestExpiryComesThroughASwitchAndARestore(t *testing.T) {
	t.Parallel()
	primary, folder := harness.Start(t, small...), filepath.Join(t.TempDir(), "backup")
	follower := harness.Start(t, slices.Concat(small, []string{"--follow", primary.Dir})...)
	follower.Quorate("repo", "create", "early", "--expire-after=1s")
	awaitDeletion(t, follower, "early")

	primary.Quorate("repo", "create", "saved", "--expire-after=30d")
	primary.Quorate("backup", folder)
	primary.Quorate("repo", "purge", "saved", "--yes")
	primary.Quorate("repo", "create", "late", "--expire-after=3s")
	follower.Quorate("promote")
	awaitDeletion(t, primary, "late")
	follower.Quorate("restore", folder, "saved", "--force")
	primary.REST(primary.Token, 0).Call("GET repos/saved/-/settings", "").Is(http.StatusOK, `"expire_after":"30d"`)
}

func TestABackupRemovesWhatWasDeletedLongAgo(t *testing.T) {
	t.Parallel()
	c, folder := harness.Start(t, small...), filepath.Join(t.TempDir(), "backup")
	work, file := c.NewRepo("app"), noise(100)
	require.NoError(t, pushNoise(work, "origin", 1000))
	c.LFS(c.Token, 0, "app").Upload(file)
	for _, fork := range []string{"app~1", "app~2"} {
		c.Quorate("repo", "fork", "app", fork)
	}
	require.NoError(t, pushNoise(work, c.Remote(0, "app~2"), 1000))
	require.NoError(t, pushNoise(c.NewRepo("lib"), "origin", 1000))
	c.Quorate("backup", folder)
	matching := func(pattern string) (names []string) {
		paths, err := filepath.Glob(filepath.Join(folder, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			names = append(names, filepath.Base(path))
		}
		return names
	}
	all := matching("*.git")

	c.Quorate("repo", "delete", "app")
	c.Quorate("repo", "purge", "app~1", "--yes")
	c.Quorate("repo", "delete", "lib")
	c.Try("backup", folder, "--keep-deleted=-1s").Fails(t, "negative")
	c.Quorate("backup", folder, "--keep-deleted=1h")
	c.Quorate("backup", folder, "--keep=0s")
	require.Equal(t, all, matching("*.git"))

	bundles, err := filepath.Glob(filepath.Join(folder, "app.git", "*.bundle"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(bundles[0]), "as by a run that was killed while it removed them")
	c.Quorate("repo", "undelete", "lib")
	require.Contains(t, c.Quorate("backup", folder, "--keep-deleted=1ms", "--json"), "ago: 2 repositories")
	require.Equal(t, []string{"app~2.git", "lib.git"}, matching("*.git"))

	c.Quorate("repo", "purge", "app~2", "--yes")
	c.Quorate("restore", folder, "--force")
	require.Contains(t, work.Git("ls-remote", c.Remote(0, "app~2")), work.Git("rev-parse", "HEAD"), "the fork has lost nothing with its parent")
	require.True(t, c.LFS(c.Token, 0, "app~2").Has(file))

	c.Quorate("repo", "delete", "app~2")
	c.Quorate("backup", folder, "--keep-deleted=1ms")
	require.Empty(t, slices.Concat(matching("app*"), matching("@lfs/*")))
	c.Quorate("backup", folder)
}
