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

func TestOnlyAClusterFromBeforeRollingUpgradesIsFinalizedUnasked(t *testing.T) {
	p := newPaper(t, 4, 60)
	p.edit(t, "node1", func(n *clustermap.Node) { n.Info.Level = protocol.OldestLevel - 1 })
	require.Empty(t, finalizeFullStop(p.view))
	p.edit(t, "node1", func(n *clustermap.Node) { n.State = clustermap.State_REMOVED })
	p.write(finalizeFullStop(p.view)...)
	require.EqualValues(t, protocol.NewestLevel, p.view.Cluster().Level)
	p.write(p.view.Finalize(protocol.OldestLevel))
	require.Empty(t, finalizeFullStop(p.view))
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
