package disks_test

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"quorate/test/faults/trial"
	"quorate/test/harness"

	"github.com/stretchr/testify/require"
)

// mistrust has node1 and node3 go on without the endangered push, and lets the spares take groups.
func mistrust(t *testing.T, spares ...string) endangered {
	return endanger(t, spares...).mistrust(spares...)
}

func (e endangered) mistrust(spares ...string) endangered {
	e.Quorate("nodes", "trust", "node1", "node3", "--accept-loss")
	e.work.Git("reset", "--hard", e.base)
	e.work.Commit("rival")
	eventuallyPush(e.T, e.work)
	e.Quorate(append([]string{"nodes", "undrain"}, spares...)...)
	return e
}

// awaitOverruled returns node2's copy of the endangered push.
func (e endangered) awaitOverruled() (path string) {
	kept := regexp.MustCompile(`repo on node2, in (\S+)`).FindStringSubmatch(awaitProblem(e.Trial, "pushes that the cluster went on without"))
	require.NotNil(e.T, kept)
	require.Contains(e.T, e.Git.Git("ls-remote", kept[1]), e.tip)
	return kept[1]
}

func TestANodeIsNotRetiredWithAnOverruledCopy(t *testing.T) {
	e := mistrust(t, "node4")
	restart(e.Trial, "node2")
	kept := e.awaitOverruled()
	e.Try("nodes", "drain", "node2").Fails(t, "went on without are still on node2")
	e.Try("nodes", "remove", "node2").Fails(t, "went on without")
	require.NotRegexp(t, `node2 +up,drained`, e.Quorate("nodes", "list"))

	require.NoError(t, os.RemoveAll(kept))
	e.AwaitHealth()
	e.Quorate("nodes", "drain", "node2")
	e.Quorate("nodes", "remove", "node2")
}

// Node2 is killed right after the push, when its disk has as a rule only recorded it.
func TestAnOverruledPushIsKeptThoughTheTrustedNodesHaveLeft(t *testing.T) {
	e := mistrust(t, "node4", "node5")
	e.Quorate("nodes", "drain", "node1", "node3")
	restart(e.Trial, "node2")
	e.awaitOverruled()
}

func TestAFormerMemberNamesALostPushOfAGroupThatWasOnceReopened(t *testing.T) {
	c := withSpares(t, "node4")
	c.Kill("node2", "node3")
	harness.Eventually(t, func() error { // Control must have seen that they are down.
		if result := c.Try("control", "reopen", "node2", "node3", "--accept-loss"); result.Code != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	c.Up()
	c.AwaitHealth()

	e := endangerIn(c, func(c *trial.Trial) { forgetIn(c, trial.Gateways...) }).mistrust("node4")
	e.Quorate("nodes", "drain", "node2")
	restart(c, "node2")
	awaitProblem(c, "repo on node2")
}
