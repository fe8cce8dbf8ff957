package faults_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// awaitLog waits until a process's log has one of the texts, and returns that one.
func (c *trial) awaitLog(name string, texts ...string) (found string) {
	c.t.Helper()
	harness.Eventually(c.t, func() error {
		log, err := os.ReadFile(c.Process(name).Log)
		for _, found = range texts {
			if strings.Contains(string(log), found) {
				return nil
			}
		}
		return fmt.Errorf("%s has logged none of %q (%w)", name, texts, err)
	})
	return found
}

// restart starts only these processes, each with an empty log.
func (c *trial) restart(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.Truncate(c.Process(name).Log, 0))
	}
	c.Start(names...)
}

// rollBackBehindAPush leaves everything killed, with a push on node2 and node3 alone, and node2's disk put back to before it.
func (c *trial) rollBackBehindAPush() (work *gittest.Repo, tip string) {
	work = c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.Converge("repo")
	c.Kill("node2")
	old := c.copyDisk("node2")
	c.Up()
	c.awaitHealth()
	c.Kill("node1")
	tip = work.Commit("B").String()
	work.Git("push", "origin", "main")
	c.Kill("control1", "node2", "node3", "gateway1", "gateway2")
	c.replaceDisk("node2", old)
	return work, tip
}

func TestOldDiskIsNotTrustedWhileControlIsDown(t *testing.T) {
	for name, scenario := range map[string]struct{ up, forgetful []string }{
		"its witness is down too":       {up: []string{"node1", "node2"}},
		"its witness has restarted":     {up: nodes},
		"its peers have lost all marks": {up: nodes, forgetful: []string{"node1", "node3"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			work, tip := c.rollBackBehindAPush()
			for _, node := range scenario.forgetful {
				require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "state", node, "watermarks")))
			}
			c.restart(append([]string{"gateway1"}, scenario.up...)...)
			require.Equal(t, "msg=\"waiting", c.awaitLog("node2", "msg=serving", "msg=\"waiting"))
			if listing, err := work.Try(nil, "ls-remote", "origin"); err == nil {
				require.Contains(t, string(listing), tip)
			}

			c.Up()
			c.awaitHealth()
			require.Contains(t, work.Git("ls-remote", "origin"), tip)
			require.Equal(t, 1, c.rejoins("node2"))
			c.requireIdenticalDisks("repo")
		})
	}
}

func TestSoundDisksRestartWithoutControl(t *testing.T) {
	c := newTrial(t)
	work := c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.awaitHealth()
	c.Kill("control1", "node1", "node2", "node3")
	c.restart(nodes...)
	work.Commit("B")
	harness.Eventually(t, func() error {
		_, err := work.Try(nil, "push", "origin", "main")
		return err
	})
	c.Up()
	c.requireIdenticalDisks("repo")
	for _, node := range nodes {
		require.Zero(t, c.rejoins(node))
	}
}

// The peers' state is as old as the disk, so they vouch for it. Only control knows better.
func TestControlsProofOfAnOldDiskCountsThoughItComesLate(t *testing.T) {
	c := newTrial(t)
	c.NewRepo("repo")
	c.awaitHealth()
	c.Stop(nodes...)
	old, marks := c.copyDisk("node2"), map[string][]byte{}
	for _, node := range nodes {
		path := filepath.Join(c.Dir, "state", node, "watermarks")
		marks[path], _ = os.ReadFile(path)
	}
	c.Up()
	c.awaitHealth()
	c.Stop(nodes...)
	c.Stop("control1")
	c.replaceDisk("node2", old)
	for path, saved := range marks {
		require.NoError(t, os.WriteFile(path, saved, 0o600))
	}
	// By restarting, the disk's counts overtake those in control's record.
	for range 3 {
		c.restart(nodes...)
		for _, node := range nodes {
			c.awaitLog(node, "msg=serving")
		}
		c.Stop(nodes...)
	}
	c.restart(nodes...)
	c.awaitLog("node2", "msg=serving")
	c.Up()
	c.awaitLog("node2", "as a new member")
	c.requireIdenticalDisks("repo")
}

// contents describes every file in a folder, apart from the lock that even a reader takes.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "LOCK" {
			var data []byte
			data, err = os.ReadFile(path)
			files[path] = string(data)
		}
		return err
	}))
	return files
}

func TestAFolderOfAnotherClusterOrNodeIsRefusedUntouched(t *testing.T) {
	c := newTrial(t)
	other := &trial{Cluster: harness.Start(t), t: t}
	theirs := other.NewRepo("repo")
	for range 3 {
		theirs.Commit("theirs")
		theirs.Git("push", "origin", "main")
	}
	other.Stop(nodes...)
	work := c.NewRepo("repo")
	tip := work.Commit("ours").String()
	work.Git("push", "origin", "main")
	c.Converge("repo")
	c.Stop("node1")
	swapped := c.copyDisk("node1")
	c.Up()
	c.Stop("node2")
	own, data := c.copyDisk("node2"), c.Process("node2").Data

	for _, folder := range []string{other.Process("node2").Data, swapped} {
		for _, labelled := range []bool{true, false} {
			c.replaceDisk("node2", folder)
			if !labelled { // As the first release wrote it.
				require.NoError(t, os.RemoveAll(filepath.Join(data, "OWNER")))
			}
			before := contents(t, data)
			c.TryUp().Fails(t, "is not this node's")
			require.Equal(t, before, contents(t, data))
		}
	}
	c.replaceDisk("node2", own)
	require.NoError(t, os.Remove(filepath.Join(data, "OWNER")))
	c.Up()
	require.FileExists(t, filepath.Join(data, "OWNER"))
	require.Contains(t, work.Git("ls-remote", "origin"), tip)
	require.Zero(t, c.rejoins("node2"))
	c.requireIdenticalDisks("repo")
}

// unmount hides stopped nodes' data behind empty folders.
func (c *trial) unmount(names ...string) (mount func()) {
	for _, name := range names {
		require.NoError(c.t, os.Rename(c.Process(name).Data, c.Process(name).Data+".volume"))
	}
	return func() {
		for _, name := range names {
			require.NoError(c.t, os.RemoveAll(c.Process(name).Data))
			require.NoError(c.t, os.Rename(c.Process(name).Data+".volume", c.Process(name).Data))
		}
	}
}

// awaitProblem waits until status says something.
func (c *trial) awaitProblem(text string) (status string) {
	harness.Eventually(c.t, func() error {
		if status = c.Try("status").Stdout; !strings.Contains(status, text) {
			return fmt.Errorf("status is still %s", status)
		}
		return nil
	})
	return status
}

func TestNodesThatStartedBeforeTheirVolumesRecoverWhenThoseReturn(t *testing.T) {
	six := []string{"node1", "node2", "node3", "node4", "node5", "node6"}
	for name, unmounted := range map[string][]string{"all": six, "half": six[:3]} {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t, "--nodes=6")
			tips := map[string]string{}
			for i := range 20 {
				repo := fmt.Sprint("repo", i)
				work := c.NewRepo(repo)
				tips[repo] = work.Commit(repo).String()
				work.Git("push", "origin", "main")
			}
			c.Stop(unmounted...)
			mount := c.unmount(unmounted...)
			c.restart(unmounted...)
			status := c.awaitProblem(strings.Join(unmounted, ", ") + "\n  If their volumes")
			require.Contains(t, status, "closed groups")

			c.Stop(unmounted...)
			mount()
			c.Up()
			c.awaitHealth()
			c.Quorate("verify")
			for repo, tip := range tips {
				require.Contains(t, c.git.Git("ls-remote", c.Remote(0, repo)), tip)
			}
		})
	}
}

// Node1 was only unmounted, so with node3 it is the majority that has the last push.
func TestADiskThatReturnsCountsThoughAnotherWasLostMeanwhile(t *testing.T) {
	c := newTrial(t)
	work := c.NewRepo("repo")
	c.Converge("repo")
	c.Kill("node3")
	tip := work.Commit("on two").String()
	work.Git("push", "origin", "main")
	c.Stop("node1", "node2")
	mount := c.unmount("node1")
	c.replaceDisk("node2", t.TempDir())
	c.restart(nodes...)
	c.awaitProblem("closed groups")
	c.Stop("node1")
	mount()
	c.Up()
	c.awaitHealth()
	require.Contains(t, work.Git("ls-remote", "origin"), tip)
	c.requireIdenticalDisks("repo")
}

func TestANodeStopsWhenItsFolderIsExchangedUnderIt(t *testing.T) {
	c := newTrial(t)
	data := c.Process("node1").Data
	require.NoError(t, os.Rename(data, data+".hidden"))
	require.NoError(t, os.Mkdir(data, 0o700))
	c.awaitLog("node1", "was exchanged")
	require.Eventually(t, func() bool { return c.PID("node1") == 0 }, harness.Timeout, harness.Timeout/10000)
}

func TestReopeningUsesOldDisksWhereThereIsNoSurvivor(t *testing.T) {
	six := []string{"node1", "node2", "node3", "node4", "node5", "node6"}
	c := newTrial(t, "--nodes=6")
	for i := range 20 {
		c.NewRepo(fmt.Sprint("repo", i))
	}
	c.awaitHealth()
	c.Stop(six...)
	old := map[string]string{}
	for _, node := range six {
		old[node] = c.copyDisk(node)
	}
	c.Up()
	c.Stop(six...)
	for _, node := range six {
		c.replaceDisk(node, old[node])
	}
	c.restart(six...)
	c.awaitProblem(strings.Join(six, ", ") + "\n  If their volumes")
	c.Quorate("control", "reopen", "--accept-loss")
	c.awaitHealth()
	require.Len(t, c.repos("repo"), 20)
}
