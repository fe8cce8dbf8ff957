package faults_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestGitFailingOnEveryNodeDuringAVerifyStopsNothingForGood(t *testing.T) {
	c := newTrial(t)
	work, noise := c.NewRepo("app"), make([]byte, 2<<20)
	_, _ = rand.Read(noise)
	work.Commit("too large to be checked without Git", "noise", string(noise))
	work.Git("push", "origin", "main")
	c.Converge("app")

	stock, err := exec.LookPath("git")
	require.NoError(t, err)
	bin := t.TempDir()
	broken := filepath.Join(bin, "broken")
	script := fmt.Sprintf("#!/bin/sh\ncase $* in *rev-list*|*index-pack*) [ -e '%s' ] && exit 128;; esac\nexec '%s' \"$@\"\n", broken, stock)
	require.NoError(t, os.WriteFile(filepath.Join(bin, "git"), []byte(script), 0o700))
	c.Stop(nodes...)
	harness.Run(t, []string{"PATH=" + bin + ":" + os.Getenv("PATH")}, "up", "--detach", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)).OK(t)
	c.Up()
	c.awaitHealth()

	require.NoError(t, os.WriteFile(broken, nil, 0o600))
	require.NotZero(t, c.Try("verify", "app").Code)
	require.GreaterOrEqual(t, c.count("quorate_replica_wrong_total", nodes...), len(nodes))
	require.NoError(t, os.Remove(broken))

	c.awaitHealth()
	work.Commit("after", "file", "text")
	work.Git("push", "origin", "main")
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
