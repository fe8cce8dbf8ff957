package regions_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestASwitchBeginsOnlyIfEveryGroupOfTheFollowerServes(t *testing.T) {
	t.Parallel()
	// fill gives nodes a reserve that no disk has.
	fill := func(t *testing.T, c *harness.Cluster, nodes ...string) {
		for _, node := range nodes {
			c.Stop(node)
			file := filepath.Join(c.Dir, "config", node, "config.toml")
			settings, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(file, append([]byte("reserve_bytes = 1000000000000000\n"), settings...), 0o600))
			c.Start(node)
			harness.Eventually(t, func() error {
				status, err := c.API.GetStatus(t.Context())
				if err == nil && !slices.ContainsFunc(status.Nodes, func(n types.NodeStatus) bool { return n.Name == node && n.Up && n.ReadOnly }) {
					err = errors.New(node + " is not yet full")
				}
				return err
			})
		}
	}
	for name, test := range map[string]struct {
		fault   func(*testing.T, *harness.Cluster)
		refusal string
	}{
		"two empty disks": {func(t *testing.T, c *harness.Cluster) {
			c.Kill("node1", "node2")
			for _, node := range []string{"node1", "node2"} {
				require.NoError(t, os.RemoveAll(c.Process(node).Data))
				require.NoError(t, os.Mkdir(c.Process(node).Data, 0o700))
			}
			c.Start("node1", "node2")
			awaitStatus(t, c, "control reopen")
		}, "take no writes"},
		"two full disks": {func(t *testing.T, c *harness.Cluster) { fill(t, c, "node1", "node2") }, "take no writes"},
		"one full disk":  {func(t *testing.T, c *harness.Cluster) { fill(t, c, "node1") }, ""},
		"one dead node":  {func(_ *testing.T, c *harness.Cluster) { c.Kill("node1") }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, work := start(t, small...), gittest.New(t, git.SHA1)
			b := follow(t, a, new(relay.Link), "--gateways=1")
			awaitStatus(t, b, "Healthy.")
			test.fault(t, b)
			if test.refusal == "" {
				promote(t, b)
			} else {
				harness.Eventually(t, func() error { // Until the gateway has dialled the nodes again, it refuses for their silence.
					_, err := b.API.PromoteRegion(t.Context(), types.PromoteRequest{})
					require.ErrorContains(t, err, "nothing has changed")
					if strings.Contains(err.Error(), test.refusal) {
						return nil
					}
					return err
				})
			}
			a.Quorate("repo", "create", "app")
			advance(work, a)
		})
	}
}
