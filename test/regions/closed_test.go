package regions_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
)

func TestAPrimaryShowsThatAFollowersGroupsAreClosed(t *testing.T) {
	t.Parallel()
	a := start(t, small...)
	b := follow(t, a, new(relay.Link), "--gateways=1")
	awaitStatus(t, b, "Healthy.")
	b.Kill("gateway1", "node1", "node2")
	for _, node := range []string{"node1", "node2"} {
		require.NoError(t, os.RemoveAll(b.Process(node).Data))
		require.NoError(t, os.Mkdir(b.Process(node).Data, 0o700))
	}
	b.Start("node1", "node2", "gateway1")
	awaitStatus(t, b, "control reopen", "3 of 3 up")
	a.Kill("gateway1") // It forgets what the follower said while those nodes were down.
	a.Up()
	awaitStatus(t, a, "a follower, refusing all repositories")
}
