package disks_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"quorate/internal/tools/knownissue"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// Node1 and the drained nodes are a majority, which may have taken a revocation that node2 and node3 missed.
func TestBesideDrainedNodesARestartedOneCountsOnceItHasReadControl(t *testing.T) {
	const doubt = "cannot tell who has access"
	c := withSpares(t, "node4", "node5")
	work := c.NewRepo("repo")
	for _, node := range []string{"node1", "node2", "node3"} {
		awaitLog(c, node, "has all the rights that control holds")
	}
	c.Kill("control1", "node4", "node5")
	time.Sleep(6 * time.Second) // Control's last confirmation has then run out.
	work.Commit("A")
	eventuallyPush(t, work)

	c.Stop("node1")
	harness.Eventually(t, func() error {
		if _, err := work.Try(nil, "ls-remote", "origin"); err == nil || !strings.Contains(err.Error(), doubt) {
			return errors.Join(errors.New("the gateway is not yet in doubt"), err)
		}
		return nil
	})
	restart(c, "control1", "node1")
	awaitLog(c, "node1", "has all that its peers held at its start")
	time.Sleep(3 * time.Second) // The gateway asks the nodes every second.
	_, err := work.Try(nil, "ls-remote", "origin")
	knownissue.Expect(t, "record11-power-cut-beside-dead-nodes-refuses-all", doubt, err)
	awaitReadyz(c, http.StatusServiceUnavailable)
	awaitProblem(c, "nodes that wait for node4, node5")

	c.Quorate("nodes", "trust", "--waiting", "--accept-loss")
	work.Commit("B")
	eventuallyPush(t, work)
}

// Each survivor has groups that can never answer, and so waits in those whatever is trusted.
func TestATrustedMajorityConfirmsRightsThoughSomeOfItsGroupsAreLost(t *testing.T) {
	c := trial.New(t, "--nodes=5", "--groups=64")
	c.AwaitHealth()
	survivors := []string{"node1", "node2", "node3"}
	c.Pause(append(survivors, "node4", "node5")...)
	c.Kill(append(survivors, "node4", "node5", "control1", "gateway1", "gateway2")...)
	restart(c, append(survivors, "control1", "gateway1", "gateway2")...)
	for _, node := range survivors {
		awaitLog(c, node, "msg=serving")
	}
	harness.Eventually(t, func() error {
		if said := c.Try(append([]string{"nodes", "trust", "--accept-loss"}, survivors...)...); said.Code != 0 {
			return errors.New(said.Stderr)
		}
		return nil
	})
	for _, node := range survivors {
		awaitLog(c, node, "has all the rights that control holds") // Only a gateway that is out of doubt verifies control.
	}
}
