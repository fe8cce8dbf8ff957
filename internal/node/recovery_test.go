package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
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
