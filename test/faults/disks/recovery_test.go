package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// snapshotMachine copies a running node's data and state as a crash would leave them, and returns a function that puts both back.
func snapshotMachine(c *trial.Trial, node string) (putBack func()) {
	c.Pause(node)
	data, state := c.CopyDisk(node), filepath.Join(c.Dir, "state", node)
	saved := c.T.TempDir()
	require.NoError(c.T, os.CopyFS(saved, os.DirFS(state)))
	c.Resume(node)
	return func() {
		c.ReplaceDisk(node, data)
		require.NoError(c.T, os.RemoveAll(state))
		require.NoError(c.T, os.CopyFS(state, os.DirFS(saved)))
	}
}

func eventuallyPush(t *testing.T, work *gittest.Repo) {
	harness.Eventually(t, func() error {
		_, err := work.Try(nil, "push", "origin", "main")
		return err
	})
}

func TestAPushOnAnOldDiskAndADeadOneIsKept(t *testing.T) {
	e := endanger(t)
	e.refusesRival()
	e.requireKept()
}

func TestRestartsWaitOnlyWhenTheyMust(t *testing.T) {
	for name, play := range map[string]func(c *trial.Trial){
		"beside a peer that died earlier": func(c *trial.Trial) {
			c.Kill("node3")
			c.AwaitAbsence("node3", "node1", "node2")
			c.Kill("node1", "node2")
			restart(c, "node1", "node2")
		},
		"after a peer that died later": func(c *trial.Trial) {
			c.Kill("node3")
			c.AwaitAbsence("node3", "node1", "node2")
			c.Kill("node2")
			restart(c, "node3")
		},
		"after a clean stop": func(c *trial.Trial) {
			c.Stop(trial.Nodes...)
			restart(c, "node1", "node2")
		},
		"with a peer that returns while control is down": func(c *trial.Trial) {
			c.Kill("node3")
			c.AwaitAbsence("node3", "node1", "node2")
			c.Kill("control1")
			restart(c, "node3")
			awaitLog(c, "node3", `msg="has all that its peers held at its start"`)
			for _, node := range trial.Nodes {
				awaitLog(c, node, `msg="peers have noted the withdrawal of its absences"`)
			}
			c.Kill("node2")
		},
		"or until an operator vouches for the disks": func(c *trial.Trial) {
			c.Kill("control1")
			c.Kill(trial.Nodes...)
			restart(c, "control1", "node1", "node2")
			awaitProblem(c, "restarted nodes that wait for node3, which may have the only other copy of their last writes: node1, node2")
			c.Try("nodes", "trust", "node3", "--accept-loss").Fails(c.T, "node3 is down")
			c.Quorate("nodes", "trust", "node1", "node2", "--accept-loss")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			work := c.NewRepo("repo")
			work.Commit("A")
			work.Git("push", "origin", "main")
			c.AwaitHealth()
			play(c)
			work.Commit("B")
			eventuallyPush(t, work)
			c.Up()
			c.RequireIdenticalDisks("repo")
			for _, node := range trial.Nodes {
				require.Zero(t, c.Rejoins(node))
			}
		})
	}
}
