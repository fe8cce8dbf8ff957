package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

func TestARecoveringControlShowsOnlyTheVoidsSinceItsLoss(t *testing.T) {
	cfg := config.DefaultNode()
	cfg.Controls = []string{"control1", "control2", "control3"}
	c := &cluster{node: &node{process: &process{cfg: cfg}}, mapWanted: make(chan struct{}, 1)}
	knows := func() []bool { return []bool{c.KnowsVoids(0), c.KnowsVoids(6), c.KnowsVoids(7)} }
	require.Equal(t, []bool{false, false, false}, knows())
	c.readAfterLoss.Store(7)
	require.Equal(t, []bool{false, false, true}, knows())
	c.mapIsCurrent.Store(true)
	require.Equal(t, []bool{true, true, true}, knows())
}

func TestOnlyItsOwnVoidsHaveANodeRenewItsNotes(t *testing.T) {
	view, version := new(clustermap.View), uint64(0)
	renews := func(node string, voids ...*pb.Void) bool {
		before := notesEndedIn(view, "self")
		version++
		view, _ = view.With([]*clustermap.Row{{
			Key: clustermap.NodeRows + node, Version: version, Node: &clustermap.Node{Voids: voids},
		}})
		return notesEndedIn(view, "self") != before
	}
	require.False(t, renews("self"))
	require.True(t, renews("self", &pb.Void{Disk: 1, Count: 1}))
	require.True(t, renews("self", &pb.Void{Disk: 1, Count: 1}, &pb.Void{Disk: 2, Count: 1}))
	require.False(t, renews("other", &pb.Void{Disk: 1, Count: 1}))
}
