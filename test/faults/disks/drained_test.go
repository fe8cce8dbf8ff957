package disks_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/node"
	"quorate/internal/protocol"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// Node4 and node5 go off before a gateway has taken them out of the voters. With node1 they are a majority,
// which may have taken a revocation that node2 and node3 missed.
func TestBesideNodesThatHaveJustBeenDrainedARestartedOneWaits(t *testing.T) {
	const doubt = "cannot tell who has access"
	c := trial.New(t, "--nodes=5")
	work := c.NewRepo("repo")
	for _, node := range trial.Nodes {
		awaitLog(c, node, "has all the rights that control holds")
	}
	awaitLog(c, "gateway1", "nodes=node1,node2,node3,node4,node5\n")
	c.Pause(trial.Nodes...) // So that no group moves while a gateway runs.
	c.Quorate("nodes", "drain", "node4", "node5", "--no-wait")
	c.Kill("gateway1", "gateway2")
	c.Resume(trial.Nodes...)
	harness.Eventually(t, func() error {
		for _, name := range []string{"node1", "node4", "node5"} {
			view, err := node.LastView(c.Process(name).Data)
			if err != nil {
				return err
			}
			for _, config := range view.Configs() {
				if !slices.Equal(slices.Sorted(slices.Values(protocol.NodesOf(config))), trial.Nodes) {
					return errors.New(name + " has not seen the drain end")
				}
			}
		}
		return nil
	})
	c.Kill("control1", "node4", "node5")
	restart(c, "gateway1", "gateway2")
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
	awaitReadyz(c, http.StatusServiceUnavailable)
	awaitProblem(c, "nodes that wait for node4, node5")

	c.Quorate("nodes", "trust", "--waiting", "--accept-loss")
	work.Commit("B")
	eventuallyPush(t, work)
}

func TestAfterAPowerCutNobodyWaitsForNodesThatHoldNoGroup(t *testing.T) {
	for name, empty := range map[string]func(c *trial.Trial, node string){
		"drained and switched off": func(c *trial.Trial, node string) {
			c.Quorate("nodes", "drain", node)
			c.Stop(node)
		},
		"dead and replaced": func(c *trial.Trial, node string) {
			c.Kill(node)
			c.Quorate("nodes", "drain", node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t, "--nodes=5")
			work := c.NewRepo("repo")
			for _, node := range []string{"node4", "node5"} {
				empty(c, node)
				harness.Eventually(t, func() error {
					status, err := c.API.GetStatus(t.Context())
					if err == nil && !slices.Contains(status.Drained(), node) {
						return errors.New(node + " still holds groups")
					}
					return err
				})
			}
			awaitLog(c, "gateway1", "nodes=node1,node2,node3\n")

			all := []string{"node1", "node2", "node3", "control1", "gateway1", "gateway2"}
			c.Pause(all...)
			c.Kill(all...)
			restart(c, all...)
			work.Commit("A")
			eventuallyPush(t, work)
		})
	}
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
		if said := c.Try(append([]string{"nodes", "trust", "--accept-loss"}, survivors...)...); !strings.Contains(said.Stderr, "still wait for the disks that node4, node5 had") {
			return errors.New(said.Stderr)
		}
		return nil
	})
	for _, node := range survivors {
		awaitLog(c, node, "has all the rights that control holds") // Only a gateway that is out of doubt verifies control.
	}
}
