//go:build root

package faults_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func (c *trial) run(name string, args ...string) {
	c.t.Helper()
	out, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(c.t, err, "%s: %s", name, out)
}

// mountImages moves each node's data to a file system of its own, in an image that ends with the test.
func (c *trial) mountImages(size string) {
	c.t.Helper()
	c.Stop(nodes...)
	for _, node := range nodes {
		data, saved, image := c.Process(node).Data, c.copyDisk(node), filepath.Join(c.t.TempDir(), "image")
		c.run("mkfs.ext4", "-q", "-m", "0", "-d", saved, image, size)
		c.run("mount", "-o", "loop", image, data)
		c.t.Cleanup(func() {
			_ = exec.Command("fsfreeze", "--unfreeze", data).Run() // It fails unless the test left it frozen.
			c.Try("down")
			c.run("umount", data)
		})
	}
	c.Up()
}

// fill takes all the space on a node's disk, and returns how to give it back.
func (c *trial) fill(node string) (free func()) {
	c.t.Helper()
	filler, err := os.Create(filepath.Join(c.Process(node).Data, "filler"))
	require.NoError(c.t, err)
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	require.ErrorIs(c.t, err, syscall.ENOSPC)
	return func() { require.NoError(c.t, os.Remove(filler.Name())) }
}

func TestStalledDiskFailsNothing(t *testing.T) {
	c := newTrial(t)
	c.mountImages("8G") // The storm must not fill another disk meanwhile.
	loads := []*load{c.startLoad("fleet/", fleet()), c.startLoad("storm/", storm(true))}
	for _, node := range nodes {
		c.run("fsfreeze", "--freeze", c.Process(node).Data)
		for _, l := range slices.Repeat(loads, 3) {
			l.awaitProgress()
			// Stock Git serves a clone, and needs a disk that takes writes.
			c.git.Git("clone", "--bare", "--single-branch", c.Remote(0, l.repos[0]), filepath.Join(t.TempDir(), "clone"))
		}
		c.run("fsfreeze", "--unfreeze", c.Process(node).Data)
		c.awaitHealth()
	}
	for _, l := range loads {
		l.finish()
	}
	c.requireIdenticalDisks(c.repos("")...)
}

func TestFullDiskFailsNothingAndRecovers(t *testing.T) {
	c := newTrial(t)
	c.mountImages("1G")
	l := c.startLoad("fleet/", fleet())
	for _, node := range nodes {
		free := c.fill(node)
		c.awaitReplica(l.repos[0], node, types.Stale)
		l.awaitProgress()
		free()
		c.awaitHealth()
	}
	l.finish()
	c.requireIdenticalDisks(l.repos...)
}

func TestTwoFullDisksAcknowledgeNothingAndSurviveACrash(t *testing.T) {
	c := newTrial(t)
	c.mountImages("1G")
	c.NewRepo("idle")
	work := c.NewRepo("quiet")
	acknowledged := work.Commit("first").String()
	work.Git("push", "origin", "main")
	l := c.startLoad("fleet/", fleet())
	over := c.failures.excuse(noQuorum)
	frees := []func(){c.fill("node1"), c.fill("node2")}

	// Pushes stop once the nodes have noticed. One that is being recorded just then may be unknown, but no later one.
	for {
		tip := work.Commit("more").String()
		if _, err := work.Try(nil, "push", "origin", "main"); err != nil {
			require.Regexp(t, noQuorum, err.Error())
			break
		}
		acknowledged = tip
	}
	_, err := work.Try(nil, "push", c.Remote(0, "idle"), "main")
	require.ErrorContains(t, err, "no quorum")
	_, err = work.Try(nil, "push", "origin", "main:refs/heads/later")
	require.Error(t, err)
	require.Regexp(t, refused, err.Error())
	c.Kill(nodes...)
	// Whatever was acknowledged must be on a full disk too.
	c.replaceDisk("node3", t.TempDir())
	for _, free := range frees {
		free()
	}
	c.Up()
	c.awaitHealth()
	over()
	l.finish()
	require.Empty(t, work.Git("ls-remote", c.Remote(0, "idle")))
	require.Empty(t, work.Git("ls-remote", "origin", "later"))
	work.Git("fetch", "origin")
	work.Git("merge-base", "--is-ancestor", acknowledged, "origin/main")
	c.requireIdenticalDisks(append(l.repos, "quiet")...)
}

func TestNodesStartOnFullDisksServeReadsAndRecover(t *testing.T) {
	c := newTrial(t)
	c.mountImages("256M")
	work := c.NewRepo("app")
	tip := work.Commit("first").String()
	work.Git("push", "origin", "main")
	c.Converge("app")
	c.Stop(nodes...)
	var frees []func()
	for _, node := range nodes {
		frees = append(frees, c.fill(node))
	}
	c.Up()
	require.Contains(t, work.Git("ls-remote", "origin", "main"), tip)
	c.git.Git("fetch", c.Remote(0, "app"), "main")
	work.Commit("second")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")

	for _, free := range frees {
		free()
	}
	c.awaitHealth()
	work.Git("push", "origin", "main")
	for _, node := range nodes {
		require.Zero(t, c.rejoins(node))
	}
	c.requireIdenticalDisks("app")
}

func TestANodeStopsWhenAVolumeIsMountedOverItsFolder(t *testing.T) {
	c := newTrial(t)
	data := c.Process("node1").Data
	c.run("mount", "-t", "tmpfs", "-o", "size=1m", "none", data)
	t.Cleanup(func() { c.run("umount", data) })
	c.awaitLog("node1", "was exchanged")
}
