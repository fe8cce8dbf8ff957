package disks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
)

func TestFoldersThatComeBackAfterTheyWereReplacedLoseNothing(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	swapped, earlier, later := []string{"node1", "node2"}, map[string]string{}, map[string]string{}
	for _, node := range swapped {
		c.Stop(node)
		earlier[node] = c.CopyDisk(node)
		c.ReplaceDisk(node, t.TempDir())
		c.Up()
		c.AwaitHealth()
	}
	status, err := c.API.GetStatus(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Nodes[1].Repaired)
	c.Stop("node3")
	tip := work.Commit("only in the later folders").String()
	work.Git("push", "origin", "main")
	c.Stop(swapped...)
	for _, node := range swapped {
		later[node] = c.CopyDisk(node)
		c.ReplaceDisk(node, earlier[node])
	}
	restart(c, trial.Nodes...)
	awaitProblem(c, "in the one that it replaced: node1, node2")
	_, err = work.Try(nil, "ls-remote", "origin")
	require.ErrorContains(t, err, "no quorum", "serving would lose the last push")
	require.Contains(t, c.Try("control", "reopen", "--accept-loss").Stderr, "put that back")

	c.Stop(swapped...)
	for _, node := range swapped {
		c.ReplaceDisk(node, later[node])
	}
	c.Up()
	c.AwaitHealth()
	require.Contains(t, work.Git("ls-remote", "origin"), tip)
	c.RequireIdenticalDisks("repo")
}
