package disks_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"quorate/test/faults/trial"
	"quorate/test/harness"

	"github.com/stretchr/testify/require"
)

func TestGitFailingOnEveryNodeDuringAVerifyBlamesNoReplica(t *testing.T) {
	c := trial.New(t)
	pushNoise(c, "app")
	wrapGit(c, "case $* in *rev-list*|*index-pack*) exit 128;; esac")
	c.Quorate("verify", "app")
	require.Zero(t, c.Count("quorate_replica_wrong_total", trial.Nodes...))
}

func TestAFalseAlarmOnEveryNodeStopsNothingForGood(t *testing.T) {
	c := trial.New(t)
	pushNoise(c, "app")
	var packs []*os.File
	for _, node := range trial.Nodes {
		paths, err := filepath.Glob(filepath.Join(c.Process(node).Data, "packs", "*", "*.pack"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		pack, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		defer pack.Close()
		packs = append(packs, pack)
	}
	beginWith := func(signature string) {
		for _, pack := range packs {
			_, err := pack.WriteAt([]byte(signature), 0)
			require.NoError(t, err)
		}
	}

	beginWith("JUNK")
	require.NotZero(t, c.Try("verify", "app").Code)
	harness.Eventually(t, func() error {
		if alarms := c.Count("quorate_replica_wrong_total", trial.Nodes...); alarms < len(trial.Nodes) {
			return fmt.Errorf("%d replicas are marked", alarms)
		}
		return nil
	})
	beginWith("PACK")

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
