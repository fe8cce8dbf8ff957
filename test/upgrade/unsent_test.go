package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestAnUpgradedFollowerThatOnlyLagsMakesNoUnsentFork(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		east := startRegion(t, r.command(t, "quorate"))
		west := startRegion(t, r.command(t, "quorate"), "--follow", east.Dir)
		north := startRegion(t, r.command(t, "quorate"), "--follow", east.Dir)
		work := east.NewRepo("app")
		catchUp := func(primary *harness.Cluster) {
			north.Up() // Only its gateway is upgraded.
			north.Quorate("status", "--wait", harness.Timeout.String())
			require.Equal(t, work.Git("ls-remote", primary.Remote(0, "app")), work.Git("ls-remote", north.Remote(0, "app")))
			list, err := north.API.ListUnsent(t.Context())
			require.NoError(t, err)
			require.Empty(t, list.Unsent)
			north.Kill("gateway1")
		}
		advance := func(text string) {
			work.Commit(text, "file", text)
			work.Git("push", east.Remote(0, "app"), "main", "main:"+text)
		}
		advance("one")
		catchUp(east)
		east.Quorate("repo", "purge", "--yes", "app")
		east.Quorate("repo", "create", "app")
		advance("two")
		catchUp(east)
		advance("three")
		work.Git("push", east.Remote(0, "app"), ":two")
		promote(t, west)
		catchUp(west)
	})
}
