package regions_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/client"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestASwitchBetweenACopysPurgeAndItsCreateDeletesNoBackup(t *testing.T) {
	t.Parallel()
	east, dir := start(t, small...), t.TempDir()
	west := follow(t, east, new(relay.Link), small...)
	work := east.NewRepo("app")
	fork := func() {
		_, err := east.API.Create(t.Context(), "app~fork", types.CreateRequest{ForkOf: "app"})
		require.NoError(t, err)
	}
	fork()
	awaitSameList(t, east, west, "")
	west.Stop("gateway1")
	work.Commit("large", "file", noise(2<<20))
	work.Git("push", "origin", "main")
	east.Quorate("repo", "purge", "app~fork", "--yes")
	fork()
	east.Quorate("backup", dir)

	// The create of a fork waits for its parent, whose pack now does not fit.
	configure(t, west, "[limits]", "max_pack_bytes = '1MiB'\nspool_bytes = '1MiB'", "gateway1")
	require.Eventually(t, func() bool {
		deleted, err := client.Collect(west.API.Repos(t.Context(), "app~", true))
		return err == nil && len(deleted) == 1
	}, harness.Timeout, 50*time.Millisecond)
	lose(east, west)
	requireKept := func(primary *harness.Cluster) {
		primary.Quorate("backup", dir)
		require.Contains(t, primary.Try("restore", dir, "--force", "--dry-run").Stderr, "app~fork: would create it")
	}
	requireKept(west)

	east.Start("gateway1")
	awaitSameList(t, west, east, "app~fork")
	require.Contains(t, unsentOf(t, east, "app~fork"), work.ID("main").String())
	requireKept(west)
	promote(t, east)
	requireKept(east)
}
