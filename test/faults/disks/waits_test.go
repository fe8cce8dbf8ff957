package disks_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/git/gittest"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// endangered is a push that only node2 has, while node2 is down. Node1 has lost it, and waits.
type endangered struct {
	*trial.Trial
	work      *gittest.Repo
	base, tip string
}

// endanger leaves nobody but node2 who can know that node1 ever had the push. Spare nodes begin drained.
func endanger(t *testing.T, spares ...string) endangered {
	return endangerWith(t, func(c *trial.Trial) { forgetIn(c, trial.Gateways...) }, spares...)
}

func endangerWith(t *testing.T, meanwhile func(*trial.Trial), spares ...string) endangered {
	return endangerIn(withSpares(t, spares...), meanwhile)
}

func withSpares(t *testing.T, spares ...string) *trial.Trial {
	c := trial.New(t, fmt.Sprint("--nodes=", len(trial.Nodes)+len(spares)))
	if len(spares) > 0 {
		c.Quorate(append([]string{"nodes", "drain"}, spares...)...)
		c.AwaitHealth()
		c.Stop(spares...) // Or they stay connected to their former peers, and may hear of later writes.
		restart(c, spares...)
		c.AwaitHealth()
	}
	return c
}

// endangerIn has control down while node1 and node2 take the push, and calls meanwhile once they are down too.
func endangerIn(c *trial.Trial, meanwhile func(*trial.Trial)) endangered {
	t := c.T
	e := endangered{Trial: c, work: c.NewRepo("repo")}
	e.base = e.work.Commit("A").String()
	e.work.Git("push", "origin", "main")
	c.Converge("repo")
	c.Kill("control1", "node3")
	putBack := snapshotMachine(c, "node1")
	e.tip = e.work.Commit("B").String()
	eventuallyPush(t, e.work)
	c.Kill("node1", "node2")
	putBack()
	meanwhile(c)
	restart(c, "control1", "node1", "node3")
	awaitProblem(c, "restarted nodes that wait for node2")
	return e
}

// refusesRival pushes from the same old value, for longer than a change of the map takes to show.
func (e endangered) refusesRival() {
	e.work.Git("reset", "--hard", e.base)
	e.work.Commit("rival")
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		_, err := e.work.Try(nil, "push", "origin", "main")
		require.ErrorContains(e.T, err, "no quorum")
	}
	awaitProblem(e.Trial, "restarted nodes that wait for node2")
}

func (e endangered) requireKept() {
	e.Up()
	e.AwaitHealth()
	require.Contains(e.T, e.work.Git("ls-remote", "origin"), e.tip)
	e.RequireIdenticalDisks("repo")
}

func TestAnEmptyFolderDoesNotEndTheWaitForItsVolume(t *testing.T) {
	e := endanger(t)
	volume := e.CopyDisk("node2")
	e.ReplaceDisk("node2", t.TempDir())
	restart(e.Trial, "node2")
	awaitLog(e.Trial, "node2", "joins as a new member")
	e.refusesRival()
	e.Stop("node2")
	e.ReplaceDisk("node2", volume)
	e.requireKept()
}

func TestRemovingANodeDoesNotEndTheWaitForIt(t *testing.T) {
	e := endanger(t)
	e.Quorate("nodes", "remove", "node2")
	e.refusesRival()
	e.Quorate("nodes", "undrain", "node2")
	e.requireKept()
}

// Each machine has a node and a member of control. The third is away, and the first goes back to just after a clean stop.
func TestAPushSurvivesAWholeMachineBeingPutBack(t *testing.T) {
	c := trial.New(t, "--controls", "3")
	e := endangered{Trial: c, work: c.NewRepo("repo")}
	e.base = e.work.Commit("A").String()
	e.work.Git("push", "origin", "main")
	c.Converge("repo")
	c.Kill("node3", "control3")
	c.AwaitAbsence("node3", "node1", "node2")
	c.Stop("node1")
	c.Stop("control1")
	putBack := snapshotFolders(c, "node1", "control1", "state/node1", "state/control1")
	restart(c, "control1", "node1")
	e.tip = e.work.Commit("B").String()
	eventuallyPush(t, e.work)

	c.Kill("node1", "control1", "node2", "control2")
	putBack()
	restart(c, "control1", "control3", "node1", "node3")
	awaitProblem(c, "restarted nodes that wait for node2")
	e.refusesRival()
	e.requireKept()
}

// goOnWithoutControl2 has the other two go on from before writes that it has committed. Silence kills or pauses it.
// Its clock is so far ahead at those writes.
func goOnWithoutControl2(c *trial.Trial, silence func(...string), ahead time.Duration) {
	t := c.T
	write := func() {
		require.Eventually(t, func() bool { return c.Try("token", "rotate").Code == 0 }, harness.Timeout, time.Millisecond)
	}
	c.Kill("control3")
	c.Stop("control1")
	data, snapshot := filepath.Join(c.Dir, "control1"), t.TempDir()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(data)))
	if ahead > 0 {
		restartAhead(c, "control2", ahead)
	}
	c.Start("control1")
	for range 30 {
		write()
	}
	silence("control2")
	c.Kill("control1")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(snapshot)))
	restart(c, "control1", "control3")
	write()
}

func TestAControlThatIsStuckIsNotHealthy(t *testing.T) {
	c := trial.New(t, "--controls", "3")
	goOnWithoutControl2(c, c.Pause, 0)
	c.Resume("control2")
	harness.Eventually(t, func() error {
		healthy := c.Try("status").Code == 0
		if log, err := os.ReadFile(c.Process("control2").Log); err != nil || bytes.Contains(log, []byte("joining the others afresh")) {
			return err
		}
		require.False(t, healthy, "status passes while a member of control is stuck")
		return errors.New("control2 has not set its folder aside")
	})
	c.AwaitHealth()
}

func TestAControlThatHasMoreThanTheOthersWentOnWithRejoins(t *testing.T) {
	c := trial.New(t, "--controls", "3")
	goOnWithoutControl2(c, c.Kill, 0)
	restart(c, "control2")
	awaitLog(c, "control2", "joining the others afresh")
	c.AwaitHealth()
}

func TestPushesThatAWrongTrustLostAreKeptAndNamed(t *testing.T) {
	e := endanger(t)
	e.Try("nodes", "trust", "node1").Fails(t, "--accept-loss")
	e.refusesRival()
	e.Quorate("nodes", "trust", "node1", "node3", "--accept-loss")
	eventuallyPush(t, e.work)
	restart(e.Trial, "node2")

	kept := regexp.MustCompile(`repo on node2, in (\S+)`).FindStringSubmatch(awaitProblem(e.Trial, "pushes that the cluster went on without"))
	require.NotNil(t, kept)
	e.AwaitReplica("repo", "node2", "current")
	e.Stop("node2")
	restart(e.Trial, "node2")
	awaitProblem(e.Trial, kept[1])

	rescue := e.NewRepo("rescue")
	rescue.Git("fetch", kept[1], "refs/*:refs/rescued/*")
	require.Contains(t, rescue.Git("for-each-ref"), e.tip)
	rescue.Git("fsck", "--full")
	require.NoError(t, os.RemoveAll(kept[1]))
	e.AwaitHealth()
}

func TestAPushThatATrustedDiskLostIsKeptAndNamed(t *testing.T) {
	c := trial.New(t, "--trust-disks")
	work := c.NewRepo("repo")
	base := work.Commit("A").String()
	work.Git("push", "origin", "main")
	c.Converge("repo")
	c.Kill("control1", "node3")
	putBack := snapshotMachine(c, "node1")
	lost := work.Commit("B").String()
	eventuallyPush(t, work)
	c.Kill("node1", "node2")
	putBack()
	forgetIn(c, trial.Gateways...)
	restart(c, "control1", "node1", "node3")
	awaitLog(c, "node1", "msg=serving")
	awaitLog(c, "node3", "msg=serving")
	c.Kill("control1") // Only its peers can tell node2 that they have done without it.

	work.Git("reset", "--hard", base)
	work.Commit("rival")
	eventuallyPush(t, work)
	restart(c, "node2")
	awaitLog(c, "node2", "kept pushes that may have been acknowledged")
	restart(c, "control1")
	kept := regexp.MustCompile(`repo on node2, in (\S+)`).FindStringSubmatch(awaitProblem(c, "pushes that the cluster went on without"))
	require.NotNil(t, kept)
	require.Contains(t, work.Git("ls-remote", kept[1]), lost)
	require.Eventually(t, func() bool {
		saved, err := clustermap.ReadCopy(filepath.Join(c.Dir, "state", "node2", "map"))
		return err == nil && saved.Node("node1").GetWaivedMs()+saved.Node("node3").GetWaivedMs() > 0
	}, harness.Timeout, 10*time.Millisecond, "a node that was only cut off must learn of the waiver too")
}

func TestARestartDuringARefillNeedsNoOperator(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.AwaitHealth()
	c.Kill("node3")
	c.AwaitAbsence("node3", "node1", "node2")
	c.ReplaceDisk("node3", t.TempDir())
	c.Kill("node2")
	restart(c, "node3", "node2")
	work.Commit("B")
	eventuallyPush(t, work)
	c.RequireIdenticalDisks("repo")
}

func TestAMajorityServesAfterRestartingBesideDrainedNodes(t *testing.T) {
	spares := []string{"node4", "node5"}
	e := endangerWith(t, func(c *trial.Trial) { forgetIn(c, slices.Concat(trial.Gateways, spares)...) }, spares...)
	awaitLog(e.Trial, "node1", "msg=serving")
	awaitLog(e.Trial, "node3", "msg=serving")
	e.Quorate("nodes", "trust", "node1", "node3", "--accept-loss")
	for _, node := range append(spares, "node1", "node3") {
		awaitLog(e.Trial, node, "has all that its peers held at its start")
	}
	time.Sleep(6 * time.Second) // The gateway asks the nodes every second, and waits for five.
	e.work.Git("ls-remote", "origin")
}
