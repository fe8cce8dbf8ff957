package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
)

func TestNoCheckpointIsWrittenFromAHistoryThatControlHasLost(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, link := tc.context(), tc.nodes[0].Link()
	for range 300 { // The next history then stays at lower revisions.
		_, err := link.Txn(ctx, nil, clustermap.TouchHead())
		require.NoError(t, err)
	}
	lost, err := link.Load(ctx)
	require.NoError(t, err)
	tc.wipeControl(0)
	tc.startControl(0)
	tc.eventually("control's return", func() bool {
		reply, err := link.Txn(ctx, lost.Current(), checkpoint(tc.controls[0], lost.View)...)
		require.False(t, err == nil && reply.Succeeded)
		return err == nil
	})
}
