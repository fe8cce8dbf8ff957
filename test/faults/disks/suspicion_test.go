package disks_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"
)

func TestGitFailingOnEveryNodeDuringAVerifyStopsNothingForGood(t *testing.T) {
	c := trial.New(t)
	pushNoise(c, "app")
	broken := filepath.Join(t.TempDir(), "broken")
	wrapGit(c, fmt.Sprintf("case $* in *rev-list*|*index-pack*) [ -e '%s' ] && exit 128;; esac", broken))

	require.NoError(t, os.WriteFile(broken, nil, 0o600))
	require.NotZero(t, c.Try("verify", "app").Code)
	require.GreaterOrEqual(t, c.Count("quorate_replica_wrong_total", trial.Nodes...), len(trial.Nodes))
	require.NoError(t, os.Remove(broken))

	c.AwaitHealth()
	c.Git.Commit("after", "file", "text")
	c.Git.Git("push", c.Remote(0, "app"), "main:side")
	c.Quorate("verify", "app")
	c.RequireIdenticalDisks("app")
}

func TestANameOfTwoPartsIsNeverAcceptedBesideOneBelowIt(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("app")
	work.Commit("first", "file", "text")
	work.Git("push", "origin", "main")
	tip := work.Git("rev-parse", "main")
	create := func(gateway int, ref string) int {
		return c.REST(c.Token, gateway).Call("POST repos/app/-/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "new": %q}]}`, ref, tip)).Status
	}

	require.Equal(t, http.StatusOK, create(0, "refs/stash"))
	require.NotEqual(t, http.StatusOK, create(0, "refs/stash/x"))
	for i := range 30 {
		var folder, below int
		var racers sync.WaitGroup
		racers.Go(func() { folder = create(0, fmt.Sprintf("refs/x%d", i)) })
		racers.Go(func() { below = create(1, fmt.Sprintf("refs/x%d/y", i)) })
		racers.Wait()
		require.NotEqual(t, folder == http.StatusOK, below == http.StatusOK, "exactly one wins, not %d and %d", folder, below)
	}
	c.Kill(trial.Nodes...)
	c.Up()
	c.RequireIdenticalDisks("app")
}
