package disks_test

import (
	"testing"

	"quorate/internal/dev/knownissue"
	"quorate/test/faults/trial"
)

func TestTwoNodesOfThreeServeAfterACrashOfAll(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.AwaitHealth()
	c.Kill("control1") // So no node's absence is reported, however the next deaths are timed.
	c.Kill(trial.Nodes...)
	restart(c, "control1", "node1", "node2")
	awaitProblem(c, "restarted nodes that wait for node3")
	work.Commit("B")
	_, err := work.Try(nil, "push", "origin", "main")
	knownissue.Expect(t, "joint-crash-waits", "no quorum", err)
}
