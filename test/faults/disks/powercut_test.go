package disks_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// These run the manual's recipe for a power cut.

// cutPower kills every process after a push, the nodes first. Node3 never gets to be declared absent.
func cutPower(t *testing.T, flags ...string) (*trial.Trial, *gittest.Repo) {
	c := trial.New(t, flags...)
	work := c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.AwaitHealth()
	c.Kill("node1", "node2", "node3", "control1", "gateway1", "gateway2")
	work.Commit("B")
	return c, work
}

func TestOneCommandEndsEveryWaitAfterAPowerCut(t *testing.T) {
	c, work := cutPower(t)
	restart(c, "control1", "node1", "node2", "gateway1", "gateway2")
	awaitProblem(c, "restarted nodes that wait for node3, which may have the only other copy of their last writes: node1, node2")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")

	c.Try("nodes", "trust", "node3", "--accept-loss").Fails(t, "node3 is down")
	c.Try("nodes", "trust", "--waiting").Fails(t, "the data of node1, node2")
	require.Contains(t, c.Quorate("nodes", "trust", "--waiting", "--accept-loss"), "node1, node2")
	eventuallyPush(t, work)
	c.Up()
	c.RequireIdenticalDisks("repo")
	require.Contains(t, c.Quorate("nodes", "trust", "--waiting", "--accept-loss"), "No node waits")
}

func TestTrustedDisksServeAfterAPowerCutWithoutControlOrAnOperator(t *testing.T) {
	c, work := cutPower(t, "--trust-disks")
	restart(c, "node1", "node2", "gateway1", "gateway2")
	eventuallyPush(t, work)
	c.Up()
	c.RequireIdenticalDisks("repo")
	for _, node := range trial.Nodes {
		require.Zero(t, c.Rejoins(node))
	}
}

// Node2 shows node1 that its disk is old, and node3 stays down. So no word makes a majority, of a group or for the rights.
func TestTrustFailsIfItCannotEndTheOutage(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	c.AwaitHealth()
	c.Stop("node1")
	putBack := snapshotFolders(c, "node1", "state/node1")
	restart(c, "node1")
	c.AwaitHealth()
	c.Pause(trial.Nodes...)
	c.Kill("node1", "node2", "node3", "control1", "gateway1", "gateway2")
	putBack()
	restart(c, "control1", "node1", "node2", "gateway1", "gateway2")
	awaitLog(c, "node1", "joins as a new member")
	harness.Eventually(t, func() error { // At first it is refused for nodes that have yet to report.
		said := c.Try("nodes", "trust", "node1", "node2", "--accept-loss")
		require.NotZero(t, said.Code, said.Stdout)
		for _, part := range []string{"the disk of node1 is empty or old", "groups of node2 still wait", "cannot tell who has access", "control reopen"} {
			if !strings.Contains(said.Stderr, part) {
				return errors.New(said.Stderr)
			}
		}
		return nil
	})

	restart(c, "node3")
	work.Commit("A")
	eventuallyPush(t, work)
}

// forgetIn restarts processes without their memory of the nodes' disks.
func forgetIn(c *trial.Trial, witnesses ...string) {
	c.Kill(witnesses...)
	for _, witness := range witnesses {
		require.NoError(c.T, os.Remove(filepath.Join(c.Dir, "state", witness, "watermarks")))
	}
	restart(c, witnesses...)
}

// Only the gateway that acknowledged the push knows that node1 ever had it.
func TestNoWordIsTakenForADiskThatAGatewayKnowsToBeOld(t *testing.T) {
	e := endangerWith(t, func(c *trial.Trial) {
		c.Stop(trial.Gateways...)
		restart(c, trial.Gateways...)
	})
	awaitLog(e.Trial, "node1", "this disk is an old copy")
	e.Try("nodes", "trust", "--waiting", "--accept-loss").Fails(t, "the data of node1 is an old copy")

	e.Quorate("control", "set", "--trust-disks")
	awaitLog(e.Trial, "node3", "has all that its peers held at its start")
	e.refusesRival()
	e.requireKept()
}
