package disks_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	require.ErrorContains(t, err, doubt)

	restart(c, "node4")
	work.Commit("B")
	eventuallyPush(t, work)
}
