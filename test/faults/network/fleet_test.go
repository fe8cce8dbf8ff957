package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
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
