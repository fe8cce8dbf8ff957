package tenants

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/tenant"
)

func TestUsageIsCountedOnceWhicheverOfTheFileAndThePostIsLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), metersFile)
	var post map[string]Totals
	// run is one of a process, which takes a push. It returns the pushes in the last post.
	run := func(reachesControl bool) uint64 {
		b, all := openBook(path), []*Tenant{{ID: "acme", meter: new(tenant.Meter)}}
		all[0].meter.Pushes.Add(1)
		if b.save(all); reachesControl {
			b.takeLastPost(post)
			post = b.toPost(all)
		}
		return post["acme"].Pushes
	}
	require.EqualValues(t, 1, run(true))
	run(false)
	run(false)
	require.EqualValues(t, 4, run(true))
	old, err := os.ReadFile(path)
	require.NoError(t, err)
	post = nil
	require.EqualValues(t, 5, run(true))
	require.NoError(t, os.Remove(path))
	run(false)
	require.EqualValues(t, 7, run(true))
	require.NoError(t, os.WriteFile(path, old, 0o600))
	require.EqualValues(t, 8, run(true))
}
