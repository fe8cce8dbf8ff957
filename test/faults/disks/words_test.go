package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/knownissue"
	"quorate/test/faults/trial"
)

func TestAWordForADiskDoesNotEndItsNextWait(t *testing.T) {
	c := trial.New(t)
	c.AwaitHealth()
	c.Pause(trial.Nodes...)
	c.Kill(trial.Nodes...)
	restart(c, "node1", "node3")
	awaitProblem(c, "restarted nodes that wait for node2")
	awaitLog(c, "node1", "msg=serving")
	awaitLog(c, "node3", "msg=serving")
	c.Quorate("nodes", "trust", "--waiting", "--accept-loss")
	c.Up()
	c.AwaitHealth()

	e := endangerIn(c, func(c *trial.Trial) { forgetIn(c, trial.Gateways...) })
	e.refusesRival()
	e.requireKept()
}

// Whatever has heard of the word or of the push is then down or put back, so the others hold the same bytes as after a power cut.
func TestAPushIsKeptAsideIfControlGoesBackToBeforeTheWordWithTheDisk(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	base := work.Commit("A").String()
	work.Git("push", "origin", "main")
	c.AwaitHealth()
	c.Kill("node3")
	c.AwaitAbsence("node3", "node1", "node2")
	c.Kill("node2", "control1")
	c.Kill(trial.Gateways...)
	c.Pause("node1")
	putBack := snapshotFolders(c, "node1", "state/node1", "control1", "state/control1", "state/gateway1", "state/gateway2")
	c.Resume("node1")
	restart(c, "control1", "node3", "gateway1", "gateway2")
	awaitProblem(c, "wait for node2")
	awaitLog(c, "node3", "msg=serving")
	c.Quorate("nodes", "trust", "node1", "node3", "--accept-loss")
	work.Commit("B")
	c.AwaitAbsence("node2", "node1", "node3") // So the push comes after every waiver.
	eventuallyPush(t, work)

	c.Kill("node1", "node3", "control1", "gateway1", "gateway2")
	putBack()
	restart(c, "control1", "node1", "node2", "gateway1", "gateway2")
	work.Git("reset", "--hard", base)
	work.Commit("rival")
	eventuallyPush(t, work)
	restart(c, "node3")
	c.AwaitReplica("repo", "node3", "current")
	c.Converge("repo")
	log, err := os.ReadFile(c.Process("node3").Log)
	require.NoError(t, err)
	require.Contains(t, string(log), "kept pushes that may have been acknowledged")
}

func TestALostStateFolderMakesNobodyWaitForADeadMember(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	c.AwaitHealth()
	c.Kill("node3")
	c.AwaitAbsence("node3", "node1", "node2")
	c.Kill("node1", "node2")
	require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "state", "node2")))
	restart(c, "node1", "node2")
	awaitProblem(c, "restarted nodes that wait for node3")
	work.Commit("A")
	_, err := work.Try(nil, "push", "origin", "main")
	knownissue.Expect(t, "lost-state-folder-forgets-an-absence", "no quorum", err)

	restart(c, "node3")
	eventuallyPush(t, work)
}
