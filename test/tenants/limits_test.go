package tenants_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/tenant"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/services/tenants"
	"quorate/test/harness"
)

const full = "over the tenant's limit"

func TestATenantIsHeldToItsLimits(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)

	t.Run("bad input", func(t *testing.T) {
		c := c.For(t)
		for text, args := range map[string][]string{
			"takes no *": {"acme/*"}, "none can start with": {"/acme"}, "needs a prefix": {""}, "a weight must be": {"acme/", "--weight=0"},
			"a rate must be": {"acme/", "--max-rate=NaN"}, "--max-bytes": {"acme/", "--max-bytes=lots"}, "--max-repos": {"acme/", "--max-repos=-1"},
		} {
			c.Try(append([]string{"tenant", "set"}, args...)...).Fails(t, text)
		}
		c.Try("tenant", "remove", "nobody/").Fails(t, "not found")
		api := c.REST(c.Token, 0)
		api.Call("PATCH tenants", `{"prefix": "acme/", "weight": -1}`).Is(http.StatusBadRequest, "a weight must be")
		api.Call("PATCH tenants", `{"prefix": "acme/", "max_repo": 1}`).Is(http.StatusBadRequest, "max_repo")
		require.JSONEq(t, `{"tenants": []}`, api.Call("GET tenants", "").Is(http.StatusOK).Body)
	})

	t.Run("repositories, also while a node is down", func(t *testing.T) {
		c := c.For(t)
		c.NewRepo("few/app")
		c.Quorate("tenant", "set", "few/", "--max-repos=3")
		one, other := c.REST(c.Token, 0), c.REST(c.Token, 1)
		one.Call("PUT repos/few/app~1", `{"fork_of": "few/app"}`).Is(http.StatusCreated)
		other.Call("PUT repos/few/lib", "").Is(http.StatusCreated)
		c.Kill("node1")
		defer c.Up()
		for _, api := range []harness.REST{one, other} {
			api.Call("PUT repos/few/more", "").Is(http.StatusForbidden, full, "few/ may have 3")
			api.Call("PUT repos/few/app~2", `{"fork_of": "few/app"}`).Is(http.StatusForbidden, full)
			api.Call("PUT repos/few/lib", "").Is(http.StatusOK)
		}
		one.Call("PUT repos/fewer/app", "").Is(http.StatusCreated)
		c.Quorate("repo", "delete", "few/lib")
		other.Call("PUT repos/few/more", "").Is(http.StatusCreated)
		c.Try("repo", "undelete", "few/lib").Fails(t, full)

		own := c.Quorate("token", "create", "--repo=few/*", "--scope=admin")
		as(t, c, own, "tenant", "set", "few/", "--max-repos=9").Fails(t, "admin scope over *")
		c.REST(own, 0).Call("PUT repos/few/copy", "", types.TransferHeader, types.TransferAsRestore).Is(http.StatusForbidden, full)
		c.Quorate("tenant", "set", "few/", "--weight=2")
		require.Equal(t, types.TenantLimits{Prefix: "few/", MaxRepos: 3, Weight: 2}, usage(t, c, "few/").TenantLimits)
		require.EqualValues(t, 3, usage(t, c, "few/").Repos)
		c.Quorate("tenant", "remove", "few/")
		c.Quorate("repo", "undelete", "few/lib")
	})

	t.Run("bytes", func(t *testing.T) {
		c := c.For(t)
		c.Quorate("tenant", "set", "big/", "--max-bytes=1MB")
		work := c.NewRepo("big/app")
		require.NoError(t, pushNoise(work, "origin", 300_000))
		c.Quorate("repo", "fork", "big/app", "big/app~1")
		fork := c.Remote(1, "big/app~1")
		require.NoError(t, pushNoise(work, fork, 300_000))
		c.LFS(c.Token, 0, "big/app~1").Upload(noise(300_000))
		awaitUsage(t, c, "big/", func(u types.Tenant) bool { return u.Bytes > 900_000 && u.Bytes < 950_000 })

		require.ErrorContains(t, pushNoise(work, fork, 200_000), full)
		require.ErrorContains(t, pushNoise(work, fork, 3_000_000), full, "a large pack takes another way")
		file := noise(200_000)
		c.LFS(c.Token, 1, "big/app").Call("PUT objects/"+harness.LFSID(file), file).Is(http.StatusInsufficientStorage, full)
		require.NoError(t, pushNoise(work, fork, 1000))

		c.Quorate("repo", "delete", "big/app")
		require.ErrorContains(t, pushNoise(work, fork, 200_000), full, "the fork still has its parent's objects")
		c.Quorate("repo", "delete", "big/app~1")
		require.Zero(t, usage(t, c, "big/").Bytes)
		require.Greater(t, usage(t, c, "big/").DeletedBytes, uint64(900_000))
		require.NoError(t, pushNoise(c.NewRepo("big/new"), "origin", 800_000))
		c.Try("repo", "undelete", "big/app").Fails(t, full)
		c.Quorate("repo", "purge", "big/app~1", "--yes")
		c.Quorate("repo", "purge", "big/app", "--yes")
		awaitUsage(t, c, "big/", func(u types.Tenant) bool { return u.DeletedBytes == 0 })

		listed := decode[types.RepoPage](t, c.Quorate("repo", "list", "big/", "--json")).Repos
		require.InDelta(t, 800_000, *listed[0].SizeBytes, 20_000)
		require.Regexp(t, `big/new +7\d\d KiB`, c.Quorate("repo", "list", "big/", "--sizes"))
	})

	t.Run("files that a fork keeps", func(t *testing.T) {
		c := c.For(t)
		const size = 300_000
		upload := func(repo string) { c.LFS(c.Token, 0, repo).Upload(noise(size)) }
		awaitFiles := func(prefix string, files uint64) {
			t.Helper()
			awaitUsage(t, c, prefix, func(u types.Tenant) bool { return u.Bytes/size == files })
		}
		c.Quorate("tenant", "set", "heir/")
		c.Quorate("tenant", "set", "guest/")
		c.Quorate("repo", "create", "heir/app", "--object-format=sha256")
		upload("heir/app")
		c.Quorate("repo", "fork", "heir/app", "heir/app~1")
		c.Quorate("repo", "fork", "heir/app", "guest/app")
		upload("heir/app")
		c.Quorate("repo", "fork", "heir/app", "heir/app~2")
		upload("heir/app~2")
		c.Quorate("repo", "fork", "heir/app~2", "heir/app~3")
		upload("heir/app")
		awaitFiles("heir/", 4)
		awaitFiles("guest/", 0)

		c.Quorate("repo", "purge", "heir/app", "--yes") // No fork has its last file.
		awaitFiles("heir/", 3)
		awaitFiles("guest/", 1)
		c.Quorate("repo", "create", "heir/app")
		upload("heir/app")
		upload("heir/app")
		awaitFiles("heir/", 5) // A namesake does not stand in for the parent.
		c.Quorate("repo", "purge", "heir/app~2", "--yes")
		c.Quorate("tenant", "set", "heir/app~") // This one is counted from nothing.
		awaitFiles("heir/app~", 3)
		c.Quorate("repo", "delete", "heir/app~3")
		awaitFiles("heir/", 3)
		c.Quorate("repo", "prune", "heir/app~1", "--yes")
		awaitFiles("heir/", 2)

		c.Quorate("repo", "fork", "heir/app", "guest/lib")
		c.Quorate("repo", "prune", "heir/app", "--yes")
		awaitFiles("heir/", 0)
		awaitFiles("guest/", 3)
	})

	t.Run("weights reach whatever shares out a process's time", func(t *testing.T) {
		c, cfg := c.For(t), config.DefaultNode()
		require.NoError(t, config.Load(filepath.Join(c.Dir, "config", "node1", "config.toml"), cfg))
		cfg.State = t.TempDir()
		control, err := clustermap.Connect(&cfg.Process, types.Process{})
		require.NoError(t, err)
		defer control.Close()
		tenants.NewRegistry(control)
		await := func(want tenant.Tenant) {
			harness.Eventually(t, func() error {
				if have := tenant.Of("gold/ci/app~1"); have != want {
					return fmt.Errorf("its tenant is %+v", have)
				}
				return nil
			})
		}
		c.Quorate("tenant", "set", "gold/", "--weight=3")
		await(tenant.Tenant{Name: "gold/", Weight: 3})
		c.Quorate("tenant", "set", "gold/ci/", "--weight=0.5")
		await(tenant.Tenant{Name: "gold/ci/", Weight: 0.5})
		c.Quorate("tenant", "remove", "gold/ci/")
		c.Quorate("tenant", "remove", "gold/")
		await(tenant.Tenant{Name: "gold/", Weight: 1})
	})

	t.Run("rate", func(t *testing.T) {
		c := c.For(t)
		work := c.NewRepo("fast/app")
		c.Quorate("tenant", "set", "fast/", "--max-rate=0.01")
		stranger := c.Quorate("token", "create", "--repo=other/*", "--scope=write")
		c.REST(stranger, 0).Call("GET repos/fast/app/-/refs", "").Is(http.StatusForbidden)
		require.NoError(t, pushNoise(work, "origin", 10), "a stranger has used none of it, and a command is one request")
		require.ErrorContains(t, pushNoise(work, "origin", 10), "over the tenant's rate")
		refusal := c.REST(c.Token, 0).Call("GET repos/fast/app/-/refs", "").Is(http.StatusTooManyRequests, "fast/ may make 0.01")
		require.Equal(t, "1", refusal.Header.Get("Retry-After"))
		c.LFS(c.Token, 0, "fast/app").Batch("download", "a").Is(http.StatusTooManyRequests)
		c.Quorate("repo", "settings", "fast/app", "--read-only")
		c.Quorate("backup", filepath.Join(t.TempDir(), "backup"), "--prefix=fast/")
	})
}

func TestUsageIsEnoughToBillBy(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Quorate("tenant", "set", "acme/")
	c.Quorate("tenant", "set", "idle/")
	work := c.NewRepo("acme/app")
	c.NewRepo("idle/app")
	require.NoError(t, pushNoise(work, "origin", 200_000))
	require.NoError(t, pushNoise(work, c.Remote(1, "acme/app"), 200_000))
	work.Git("clone", "--quiet", c.Remote(1, "acme/app"), t.TempDir())
	used := awaitUsage(t, c, "acme/", func(u types.Tenant) bool {
		return u.Pushes == 2 && u.BytesIn > 400_000 && u.BytesOut > 400_000 && u.CPUSeconds > 0
	})
	require.Less(t, max(used.BytesIn, used.BytesOut), uint64(450_000))
	require.Zero(t, usage(t, c, "idle/").Pushes)

	own := c.Quorate("token", "create", "--repo=acme/*", "--scope=admin")
	shown := harness.Decode[types.TenantList](c.REST(own, 0).Call("GET tenants", "").Is(http.StatusOK))
	require.Len(t, shown.Tenants, 1, "a tenant sees only itself")
	as(t, c, c.Quorate("token", "create", "--repo=acme/*", "--scope=write"), "tenant", "list").Fails(t, "status scope")

	for range 50 {
		c.REST(c.Token, 0).Call("GET repos/idle/app/-/refs", "").Is(http.StatusOK)
	}
	harness.Eventually(t, func() error {
		status, err := c.API.Status(t.Context(), 0)
		if err == nil && (len(status.Busiest) == 0 || status.Busiest[0].Repo != "idle/app" || status.BusiestTenants[0].Prefix != "idle/") {
			return fmt.Errorf("the API's load does not lead %v and %v", status.Busiest, status.BusiestTenants)
		}
		return err
	})
	require.Regexp(t, `tenant +idle/: \d+ requests`, c.Try("status").Stdout)

	c.Kill("gateway2", "node1")
	c.Up()
	require.NoError(t, pushNoise(work, c.Remote(1, "acme/app"), 10))
	awaitUsage(t, c, "acme/", func(u types.Tenant) bool { return u.Pushes == 3 && u.Repos == 1 && u.BytesOut >= used.BytesOut })
}
