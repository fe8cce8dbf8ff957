package network_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
	"quorate/test/harness"
)

func TestAGatewayThatIsCutOffGivesUpNoNodeThatRuns(t *testing.T) {
	for name, given := range map[string]struct{ cutOff, command []string }{
		"remove": {[]string{"node4"}, []string{"nodes", "remove", "node4"}},
		"drain":  {[]string{"node4"}, []string{"nodes", "drain", "--down", "--no-wait"}},
		"reopen": {[]string{"node3", "node4"}, []string{"control", "reopen", "node3", "node4", "--accept-loss"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t, "--nodes=4", "--groups=4")
			network := c.Interpose()
			network.Split([]string{"gateway1", "gateway2"}, given.cutOff)
			c.Try(given.command...).Fails(t, "report to control")
			network.Heal()
			c.AwaitHealth()
			require.NotContains(t, c.Quorate("nodes", "list"), "drain")
		})
	}
}

// No member can show such a node that it holds as much, so the drain waits. The members lack nothing.
func TestStatusSaysThatADrainWaitsForTheNetwork(t *testing.T) {
	for name, others := range map[string][]string{
		"its peers":              trial.Nodes,
		"its peers and gateways": append([]string{"gateway1", "gateway2"}, trial.Nodes...),
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t, "--nodes=4", "--groups=4")
			network := c.Interpose()
			for i := 0; ; i++ {
				repo := fmt.Sprint("repo", i)
				if c.NewRepo(repo); slices.Contains(replicasOf(c.Converge(repo)), "node4") {
					break
				}
			}
			network.Split([]string{"node4"}, others)
			c.Quorate("nodes", "drain", "node4", "--no-wait")
			var status string
			harness.Eventually(t, func() error {
				if status = c.Try("status").Stdout; !strings.Contains(status, "seem cut off from the cluster: node4") {
					return errors.New(status)
				}
				return nil
			})
			require.NotContains(t, status, "lack pushes")
			require.NotContains(t, status, "hold nothing")
			require.NotRegexp(t, `drained +node4`, status)
			network.Heal()
			c.Quorate("nodes", "drain", "node4")
			c.Quorate("nodes", "remove", "node4")
		})
	}
}
