package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestAGatewayReadsFromItsOwnZoneWhileThatIsUp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	zones := map[string]string{"node1": "west", "node2": "east", "node3": "north", "gateway1": "east"}
	for name, zone := range zones {
		path := filepath.Join(c.Dir, "config", name, "config.toml")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "zone = %q\n%s", zone, text), 0o600))
		c.Stop(name)
	}
	c.Up()
	c.Quorate("status", "--wait=60s")
	user := newCostUser(t, c)
	user.run(user.push)

	const sent = "quorate_transport_sent_bytes_total"
	harness.Eventually(t, func() error { // A node that has just started, or is slow for a moment, is passed over.
		near, far := c.Metric(sent, "node2"), c.Metric(sent, "node1", "node3")
		for range 30 {
			user.run(user.fetch)
		}
		near, far = c.Metric(sent, "node2")-near, c.Metric(sent, "node1", "node3")-far
		if near < 5*far {
			return fmt.Errorf("the gateway's zone sent %v bytes, and the others %v", near, far)
		}
		return nil
	})
	c.Kill("node2")
	user.run(user.fetch)
}
