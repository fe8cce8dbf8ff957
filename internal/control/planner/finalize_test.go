package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

func TestAnEarlierLevelIsFinalizedOnceNoNodeOfItsReleaseRuns(t *testing.T) {
	p := newPaper(t, 3, 60)
	finalize := func() ([]*clustermap.Row, []string) {
		return finalizeFullStop(p.view, func(node string) condition { return p.conditions[node] })
	}
	for _, name := range []string{"node1", "node2"} {
		p.edit(t, name, func(n *clustermap.Node) { n.Info.Level = protocol.OldestLevel })
	}
	p.conditions["node2"] = condition{silence: quietFor / 2} // The planner has only just begun to listen.
	rows, earlier := finalize()
	require.Empty(t, rows)
	require.Equal(t, []string{"node1", "node2"}, earlier)

	for name := range p.conditions {
		p.conditions[name] = condition{silence: 2 * quietFor}
	}
	rows, _ = finalize()
	require.Empty(t, rows, "no node runs this release")

	p.conditions["node3"] = condition{up: true}
	rows, _ = finalize()
	p.write(rows...)
	require.EqualValues(t, protocol.NewestLevel, p.view.Cluster().Level)
}

func TestFinalizingWaitsForEveryRole(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, 16)
	gateway, err := clustermap.Connect(tc.process("gateway1", auth.Gateway), types.Process{Role: string(auth.Gateway), Level: protocol.NewestLevel + 1})
	require.NoError(t, err)
	defer gateway.Close()
	admin, ctx := &Admin{Client: gateway}, tc.context()
	require.NoError(t, gateway.Ready(ctx))
	requireLacking := func(names string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := admin.Finalize(ctx)
			assert.ErrorContains(t, err, "yet: "+names+". ")
		}, timeout, 10*time.Millisecond)
	}
	requireLacking("control1, node1, node2, node3")
	for _, n := range tc.nodes {
		n.stop()
		n.info = n.info.CloneVT()
		n.info.Level++
		n.start()
	}
	requireLacking("control1")
	require.EqualValues(t, protocol.NewestLevel, gateway.Level())
}
