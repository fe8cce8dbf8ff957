package forge_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestSkippedLandingsAreRememberedFromOneChainAndThroughARefill(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	c.Quorate("repo", "settings", "app", "--landing")
	base := work.Commit("base", "f", "old", "g", "old").String()
	larger := work.Commit("both", "f", "new", "g", "new").String()
	work.Git("push", "origin", "main")
	heads := make([]string, 24)
	for i := range heads {
		work.Git("checkout", "--quiet", "--detach", base)
		heads[i] = work.Commit(fmt.Sprint("only f ", i), "f", "new").String()
	}
	// Landings that arrive together run as a chain, in which each changes what the one before has stored.
	var pushers sync.WaitGroup
	failures := make([]error, len(heads))
	for i, head := range heads {
		pushers.Go(func() { _, failures[i] = work.Try(nil, "push", "origin", head+":refs/land/main") })
	}
	pushers.Wait()
	require.Equal(t, make([]error, len(heads)), failures)
	work.Git("checkout", "--quiet", "main")
	work.Git("revert", "--no-edit", larger)
	work.Git("push", "origin", "main")

	c.Stop("node1")
	require.NoError(t, os.RemoveAll(c.Process("node1").Data))
	c.Up()
	c.Quorate("status", "--wait", "2m")
	c.Quorate("verify", "app")
	c.Stop("node2")
	for _, head := range heads {
		require.Contains(t, work.Git("push", "--porcelain", "origin", head+":refs/land/main"), larger[:7])
	}
	require.Contains(t, work.Git("ls-remote", "origin", "main"), work.ID("main").String())
}
