package upgrade_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// A node of 0.8.0 would apply the rename and keep the old owner's settings.
func TestATransferThatRemovesSettingsWaitsForLevel14(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		const server = "https://lfs.acme.example/app"
		c := startRegion(t, r.command(t, "quorate"))
		c.Quorate("status", "--wait", harness.Timeout.String())
		work := c.NewRepo("acme/app")
		tip := work.Commit("first")
		work.Git("push", "origin", "main")
		c.Quorate("repo", "settings", "acme/app", "--lfs-url", server)
		c.Quorate("repo", "erase", "acme/app", strings.Repeat("1", 40), "--yes") // This release's tool works with the old gateway.
		upgradeRegions(t, c)
		c.Try("repo", "rename", "acme/app", "newco/app").Fails(t, "control finalize")
		c.Quorate("repo", "rename", "acme/app", "acme/tool")
		require.Contains(t, c.Quorate("repo", "settings", "acme/tool"), server)
		finalize(t, c)
		c.Quorate("repo", "rename", "acme/tool", "newco/app")
		require.NotContains(t, c.Quorate("repo", "settings", "newco/app"), server)
		require.Contains(t, work.Git("ls-remote", c.Remote(0, "newco/app")), tip.String())
	})
}
