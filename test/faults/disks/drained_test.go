package disks_test

import (
	"errors"
	"slices"
	"testing"

	"quorate/test/faults/trial"
	"quorate/test/harness"
)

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
		if said := c.Try(append([]string{"nodes", "trust", "--accept-loss"}, survivors...)...); said.Code != 0 {
			return errors.New(said.Stderr)
		}
		return nil
	})
	for _, node := range survivors {
		awaitLog(c, node, "has all the rights that control holds") // Only a gateway that is out of doubt verifies control.
	}
}
