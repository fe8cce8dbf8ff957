// Package tenants_test runs clusters that several customers share.
package tenants_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// small is a cluster of three processes.
var small = []string{"--nodes=1", "--replicas=1", "--gateways=1"}

// noise returns text that does not compress.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// pushNoise pushes a commit of about that size to main, and returns what Git says if that fails.
func pushNoise(work *gittest.Repo, remote string, size int) error {
	work.Commit("noise", rand.Text(), noise(size))
	_, err := work.Try(nil, "push", remote, "HEAD:refs/heads/main")
	if err != nil {
		work.Git("reset", "--hard", "HEAD~")
	}
	return err
}

// as runs quorate with a token, and without the cluster's folder.
func as(t testing.TB, c *harness.Cluster, token string, args ...string) harness.Result {
	t.Helper()
	return harness.Run(t, []string{"QUORATE_URL=" + c.URLs[0], "QUORATE_TOKEN=" + token}, args...)
}

func decode[T any](t testing.TB, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// usage returns a tenant as `tenant list` shows it.
func usage(t testing.TB, c *harness.Cluster, prefix string) types.Tenant {
	t.Helper()
	list := decode[types.TenantList](t, c.Quorate("tenant", "list", prefix, "--json"))
	require.NotEmpty(t, list.Tenants)
	return list.Tenants[0]
}

// awaitUsage waits until the API shows a tenant as wanted, and returns that.
func awaitUsage(t testing.TB, c *harness.Cluster, prefix string, wanted func(types.Tenant) bool) (shown types.Tenant) {
	t.Helper()
	harness.Eventually(t, func() error {
		list, err := c.API.ListTenants(t.Context(), types.ListTenantsParams{Prefix: prefix})
		if err == nil && (list.Incomplete || len(list.Tenants) == 0 || !wanted(list.Tenants[0])) {
			return fmt.Errorf("still %+v", list)
		} else if err == nil {
			shown = list.Tenants[0]
		}
		return err
	})
	return shown
}
