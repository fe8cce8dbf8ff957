package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
)

// A node that returns after a parent's purge is given the forks that it missed while the others still have their links.
func TestAForkLinksToASiblingThatStillLinksToTheirPurgedParent(t *testing.T) {
	n, _ := withBulk(t)
	n.proposeFork().commit()
	n.alter(demo, func(m *pb.Meta) { m.StorageId, m.DeletedMs = 0, 1 })
	require.NoError(t, n.forks.SearchLinks(demo))
	require.True(t, n.view(demoFork).state.objects.HasLinks())

	const second = demo + "~second"
	linked, _, err := n.Link(second, &pb.Meta{Generation: 8, StorageId: 8, Head: main, ForkOf: demo}, false)
	require.NoError(t, err)
	require.True(t, linked)
	require.True(t, n.purges.Of(second).GetPrune(), "it must give up the purged packs too")
}
