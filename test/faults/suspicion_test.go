package faults_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitFailingOnEveryNodeDuringAVerifyStopsNothingForGood(t *testing.T) {
	c := newTrial(t)
	c.pushNoise("app")
	broken := filepath.Join(t.TempDir(), "broken")
	c.wrapGit(fmt.Sprintf("case $* in *rev-list*|*index-pack*) [ -e '%s' ] && exit 128;; esac", broken))

	require.NoError(t, os.WriteFile(broken, nil, 0o600))
	require.NotZero(t, c.Try("verify", "app").Code)
	require.GreaterOrEqual(t, c.count("quorate_replica_wrong_total", nodes...), len(nodes))
	require.NoError(t, os.Remove(broken))

	c.awaitHealth()
	c.git.Commit("after", "file", "text")
	c.git.Git("push", c.Remote(0, "app"), "main:side")
	c.Quorate("verify", "app")
	c.requireIdenticalDisks("app")
}

func TestANameOfTwoPartsIsNeverAcceptedBesideOneBelowIt(t *testing.T) {
	c := newTrial(t)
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
	c.Kill(nodes...)
	c.Up()
	c.requireIdenticalDisks("app")
}
