//go:build root

package disks_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func run(c *trial.Trial, name string, args ...string) {
	c.T.Helper()
	out, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(c.T, err, "%s: %s", name, out)
}

// mountImages moves each node's data to a file system of its own, in an image that ends with the test.
func mountImages(c *trial.Trial, size string, mkfsFlags ...string) {
	c.T.Helper()
	c.Stop(trial.Nodes...)
	for _, node := range trial.Nodes {
		data, saved, image := c.Process(node).Data, c.CopyDisk(node), filepath.Join(c.T.TempDir(), "image")
		run(c, "mkfs.ext4", slices.Concat(mkfsFlags, []string{"-q", "-m", "0", "-d", saved, image, size})...)
		run(c, "mount", "-o", "loop", image, data)
		c.T.Cleanup(func() {
			_ = exec.Command("fsfreeze", "--unfreeze", data).Run() // It fails unless the test left it frozen.
			c.Try("down")
			run(c, "umount", data)
		})
	}
	c.Up()
}

// fill takes all the space on a node's disk, and returns how to give it back.
func fill(c *trial.Trial, node string) (free func()) {
	c.T.Helper()
	filler, err := os.Create(filepath.Join(c.Process(node).Data, "filler"))
	require.NoError(c.T, err)
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	require.ErrorIs(c.T, err, syscall.ENOSPC)
	return func() { require.NoError(c.T, os.Remove(filler.Name())) }
}

func TestStalledDiskFailsNothing(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "8G") // The storm must not fill another disk meanwhile.
	fleet := c.StartLoad("fleet/", trial.Fleet())
	for left := trial.Nodes; len(left) > 0; {
		// A storm's repository grows by half or more during each clone of it, so one storm for all nine would fill any disk.
		storm, node := c.StartLoad(fmt.Sprint("storm", len(left), "/"), trial.Storm(true)), left[0]
		if coordinator := storm.Coordinator(); slices.Contains(left, coordinator) { // As it is in the first round.
			node = coordinator
		}
		left = trial.Except(left, node)
		run(c, "fsfreeze", "--freeze", c.Process(node).Data)
		for _, l := range slices.Repeat([]*trial.Load{fleet, storm}, 3) {
			l.AwaitProgress()
			// Stock Git serves a clone, and needs a disk that takes writes.
			c.Git.Git("clone", "--bare", "--single-branch", c.Remote(0, l.Repos[0]), filepath.Join(t.TempDir(), "clone"))
		}
		run(c, "fsfreeze", "--unfreeze", c.Process(node).Data)
		c.AwaitHealth()
		storm.Finish()
	}
	fleet.Finish()
	c.RequireIdenticalDisks(c.Repos("")...)
}

func TestALargePushBesideTwoStalledDisksIsRefused(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "1G")
	work, noise := c.NewRepo("app"), make([]byte, 4<<20)
	_, _ = rand.Read(noise)
	work.Commit("large", "noise", string(noise))
	c.Converge("app")
	for _, node := range trial.Nodes[:2] {
		run(c, "fsfreeze", "--freeze", c.Process(node).Data)
	}
	_, err := work.Try(nil, "push", "origin", "main")
	require.Regexp(t, "no quorum|busy", err)
	for _, node := range trial.Nodes[:2] {
		run(c, "fsfreeze", "--unfreeze", c.Process(node).Data)
	}
	c.AwaitHealth()
	require.Empty(t, work.Git("ls-remote", "origin"))
	work.Git("push", "origin", "main")
}

func TestFullDiskFailsNothingAndRecovers(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "1G")
	l := c.StartLoad("fleet/", trial.Fleet())
	for _, node := range trial.Nodes {
		free := fill(c, node)
		c.AwaitReplica(l.Repos[0], node, types.Stale)
		l.AwaitProgress()
		free()
		c.AwaitHealth()
	}
	l.Finish()
	c.RequireIdenticalDisks(l.Repos...)
}

func TestTwoFullDisksAcknowledgeNothingAndSurviveACrash(t *testing.T) {
	c := trial.New(t, "--trust-disks")
	c.Patient = true
	mountImages(c, "1G")
	c.NewRepo("idle")
	work := c.NewRepo("quiet")
	acknowledged := work.Commit("first").String()
	work.Git("push", "origin", "main")
	l := c.StartLoad("fleet/", trial.Fleet())
	over := c.Failures.Excuse(trial.NoQuorum)
	frees := []func(){fill(c, "node1"), fill(c, "node2")}

	// Pushes stop once the nodes have noticed. One that is being recorded just then may be unknown, but no later one.
	for {
		tip := work.Commit("more").String()
		if _, err := work.Try(nil, "push", "origin", "main"); err != nil {
			require.Regexp(t, trial.NoQuorum, err.Error())
			break
		}
		acknowledged = tip
	}
	_, err := work.Try(nil, "push", c.Remote(0, "idle"), "main")
	require.ErrorContains(t, err, "no quorum")
	require.ErrorContains(t, err, "the disk is full")
	_, err = work.Try(nil, "push", "origin", "main:refs/heads/later")
	require.Error(t, err)
	require.Regexp(t, trial.Refused, err.Error())
	c.Kill(trial.Nodes...)
	// Whatever was acknowledged must be on a full disk too.
	c.ReplaceDisk("node3", t.TempDir())
	for _, free := range frees {
		free()
	}
	c.Up()
	c.AwaitHealth()
	over()
	l.Finish()
	require.Empty(t, work.Git("ls-remote", c.Remote(0, "idle")))
	require.Empty(t, work.Git("ls-remote", "origin", "later"))
	work.Git("fetch", "origin")
	work.Git("merge-base", "--is-ancestor", acknowledged, "origin/main")
	c.RequireIdenticalDisks(append(l.Repos, "quiet")...)
}

func TestNodesStartOnFullDisksServeReadsAndRecover(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "256M")
	work := c.NewRepo("app")
	tip := work.Commit("first").String()
	work.Git("push", "origin", "main")
	c.Converge("app")
	c.Stop(trial.Nodes...)
	var frees []func()
	for _, node := range trial.Nodes {
		// As if it had been given up before, or it would make room.
		require.NoError(t, os.RemoveAll(filepath.Join(c.Process(node).Data, "ballast")))
		frees = append(frees, fill(c, node))
	}
	c.Up()
	require.Contains(t, work.Git("ls-remote", "origin", "main"), tip)
	c.Git.Git("fetch", c.Remote(0, "app"), "main")
	work.Commit("second")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")

	for _, free := range frees {
		free()
	}
	c.AwaitHealth()
	work.Git("push", "origin", "main")
	for _, node := range trial.Nodes {
		require.Zero(t, c.Rejoins(node))
	}
	c.RequireIdenticalDisks("app")
}

func TestANodeStopsWhenAVolumeIsMountedOverItsFolder(t *testing.T) {
	c := trial.New(t)
	data := c.Process("node1").Data
	run(c, "mount", "-t", "tmpfs", "-o", "size=1m", "none", data)
	t.Cleanup(func() { run(c, "umount", data) })
	awaitLog(c, "node1", "was exchanged")
}

func TestAMoveToADiskThatIsTooSmallIsAbandoned(t *testing.T) {
	c := trial.New(t, "--groups=1")
	work := c.NewRepo("repo")
	large := make([]byte, 60<<20)
	_, _ = rand.Read(large) // It never fails.
	require.NoError(t, os.WriteFile(filepath.Join(work.Dir, "large"), large, 0o600))
	work.Git("add", "large")
	work.Commit("large")
	work.Git("push", "origin", "main")
	small := filepath.Join(c.Dir, "node4")
	require.NoError(t, os.Mkdir(small, 0o700))
	run(c, "mount", "-t", "tmpfs", "-o", "size=40m", "none", small)
	t.Cleanup(func() {
		c.Try("down")
		run(c, "umount", small)
	})
	c.Up("--nodes=5")
	c.Quorate("nodes", "drain", "node5")
	c.AwaitHealth()

	c.Kill("node3")
	c.Quorate("nodes", "drain", "node3", "--no-wait")
	awaitLog(c, "node4", "declining a group")
	c.Quorate("nodes", "undrain", "node5")
	c.Quorate("nodes", "drain", "node3")
	c.AwaitReplica("repo", "node5", "current")
}

func TestANodeThatCannotDeleteIsDrainedAndRemoved(t *testing.T) {
	c := trial.New(t, "--nodes=4", "--groups=1")
	mountImages(c, "256M")
	c.NewRepo("app")
	broken := c.Converge("app").Replicas[0].Node
	if !slices.Contains(trial.Nodes, broken) {
		broken = c.Show("app").Replicas[1].Node
	}
	run(c, "mount", "-o", "remount,abort", c.Process(broken).Data)
	c.Quorate("nodes", "drain", broken)
	c.Quorate("verify")
	c.Quorate("nodes", "remove", broken)
}

func TestARepositoryThatTakesMostOfItsDiskIsRepaired(t *testing.T) { repairOnATightDisk(t) }

func TestAFamilyThatTakesMostOfItsDiskIsRepaired(t *testing.T) {
	repairOnATightDisk(t, "big~ann", "big~bob")
}

func repairOnATightDisk(t *testing.T, forks ...string) {
	c := trial.New(t)
	mountImages(c, "400M")
	work := c.NewRepo("big")
	work.Git("config", "core.compression", "0")
	work.Git("config", "pack.window", "0")
	for noise := range slices.Chunk(make([]byte, 200<<20), 20<<20) {
		_, _ = rand.Read(noise) // It never fails.
		work.Commit("more", "file", string(noise))
		work.Git("push", "origin", "main")
	}
	c.Converge("big")
	for _, fork := range forks {
		c.Quorate("repo", "fork", "big", fork)
		c.Converge(fork)
	}
	c.Stop("node1")
	packs, err := filepath.Glob(filepath.Join(c.Process("node1").Data, "packs", "*", "*.pack"))
	require.NoError(t, err)
	data, err := os.ReadFile(packs[0])
	require.NoError(t, err)
	data[len(data)/2] ^= 0xff
	require.NoError(t, os.WriteFile(packs[0], data, 0o600)) // In place, so that every link has it.
	c.Up()
	c.Try("verify", "big") // It finds the damage, unless the node has already.
	awaitLog(c, "node1", "deleting a copy that was set aside")
	for _, repo := range append([]string{"big"}, forks...) {
		c.AwaitReplica(repo, "node1", types.Current)
		c.Quorate("verify", repo)
	}
}
