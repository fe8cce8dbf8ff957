package upgrade_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestRenamesWaitForLevel13(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		c := startRegion(t, r.command(t, "quorate"))
		c.Quorate("status", "--wait", harness.Timeout.String())
		work := c.NewRepo("acme/app")
		tip := work.Commit("first")
		work.Git("push", "origin", "main")
		c.Quorate("repo", "erase", "acme/app", strings.Repeat("1", 40), "--yes") // The old gateway cannot be asked for relatives.
		upgradeRegions(t, c)
		c.Try("repo", "rename", "acme/app", "newco/app").Fails(t, "control finalize")
		c.Try("repo", "fork", "acme/app", "newco/fork").Fails(t, "control finalize")
		finalize(t, c)
		c.Quorate("repo", "rename", "acme/app", "newco/app")
		c.Quorate("repo", "fork", "newco/app", "newco/fork")
		require.Contains(t, work.Git("ls-remote", c.Remote(0, "newco/fork")), tip.String())
	})
}
