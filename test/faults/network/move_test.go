package network_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/faults/trial"
)

// At this rate the copy would take minutes, so it ends only once the network has healed.
const bigBytes, crawlBytesPerSecond = 12 << 20, 32 << 10

func replicasOf(repo types.Repo) (nodes []string) {
	for _, replica := range repo.Replicas {
		nodes = append(nodes, replica.Node)
	}
	return nodes
}

func drainTwo(members []string) []string {
	return append([]string{"nodes", "drain", "--no-wait"}, members[1:]...)
}

func TestPushesDoNotWaitForTheCopyOfAMove(t *testing.T) {
	for name, move := range map[string]struct {
		command func(members []string) []string
		// nodes is how many take part in the first move.
		nodes int
	}{
		"two nodes are drained":   {drainTwo, 4},
		"the replicas go to five": {func([]string) []string { return []string{"control", "set", "--replicas=5"} }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t, "--nodes=5", "--groups=4")
			network, work := c.Interpose(), c.NewRepo("big")
			noise := make([]byte, bigBytes)
			_, _ = rand.Read(noise)
			work.Commit("big", "noise", string(noise))
			work.Git("push", "origin", "main")
			members := replicasOf(c.Converge("big"))
			spares := slices.DeleteFunc(c.AllNodes(), func(node string) bool { return slices.Contains(members, node) })
			network.SlowDown(members, spares, trial.Slowness{BytesPerSecond: crawlBytesPerSecond})

			c.Quorate(move.command(members)...)
			c.AwaitShown("big", func(shown types.Repo) bool { return len(shown.Replicas) > len(members) })
			pushAndRead := func() {
				for range 3 {
					work.Commit("more")
					work.Git("push", "origin", "main")
					require.Contains(t, work.Git("ls-remote", c.Remote(1, "big"), "main"), work.Git("rev-parse", "main"))
				}
			}
			pushAndRead()
			c.Kill(members[0])
			pushAndRead()
			during := c.Show("big")
			require.Len(t, during.Replicas, move.nodes)
			for _, replica := range during.Replicas {
				if slices.Contains(spares, replica.Node) {
					require.Less(t, replica.Position, during.Position, "%s was meant to be still copying", replica.Node)
				}
			}

			network.Heal()
			c.Start(members[0])
			c.AwaitHealth()
			pushAndRead()
			require.Subset(t, replicasOf(c.Converge("big")), spares)
			c.Quorate("verify")
		})
	}
}
