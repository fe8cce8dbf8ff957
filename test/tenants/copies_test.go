package tenants_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestTenantsComeThroughABackup(t *testing.T) {
	t.Parallel()
	old, folder := harness.Start(t, small...), filepath.Join(t.TempDir(), "backup")
	for _, name := range []string{"acme/app", "acme/lib"} {
		require.NoError(t, pushNoise(old.NewRepo(name), "origin", 50_000))
	}
	old.LFS(old.Token, 0, "acme/app").Upload(noise(50_000))
	for _, prefix := range []string{"acme/", "changed/", "gone/"} {
		old.Quorate("tenant", "set", prefix, "--max-repos=1", "--max-bytes=1KB", "--weight=3")
	}
	old.Quorate("backup", folder)
	old.Quorate("tenant", "remove", "gone/")
	old.Quorate("backup", folder)

	c := harness.Start(t, small...)
	c.Quorate("tenant", "set", "changed/", "--max-repos=7")
	c.Quorate("restore", folder)
	list := decode[types.TenantList](t, c.Quorate("tenant", "list", "--json")).Tenants
	require.Len(t, list, 2)
	require.Equal(t, usage(t, old, "acme/").TenantLimits, list[0].TenantLimits)
	require.EqualValues(t, 7, list[1].MaxRepos)
	awaitUsage(t, c, "acme/", func(u types.Tenant) bool { return u.Repos == 2 && u.Bytes > 150_000 && u.Bytes < 170_000 })
	c.Try("repo", "create", "acme/more").Fails(t, full)
}
