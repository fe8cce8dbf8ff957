package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

func TestAHotRepositoryIsGivenRoomAndKeepsItUntilItHasLongBeenCool(t *testing.T) {
	group := protocol.GroupOf("mono", 300)
	p, thermostat := newPaper(t, 30, 300), newThermostat()
	nodes := protocol.NodesOf(p.view.Configs()[group])
	pass := func(d time.Duration, shares ...float64) {
		for i, share := range shares {
			p.conditions[nodes[i]] = condition{up: true, usage: &clustermap.Usage{Heat: []*clustermap.Heat{{Group: group, Repo: "mono", Share: share}}}}
		}
		const steps = 20
		for range steps {
			p.write(thermostat.step(p.view, func(node string) condition { return p.conditions[node] }, d/steps)...)
		}
	}
	held := func() int { f := p.fleet(); return f.held[f.index[nodes[0]]] }

	pass(time.Hour, 1, hotShare/2, 0)
	require.Zero(t, p.settle(), "one node's word")
	for range 5 {
		pass(hotAfter/2, 1, 1, 1)
		pass(hotAfter, 0, 0, 0)
	}
	require.Zero(t, p.settle(), "short bursts")

	pass(hotAfter, hotShare, hotShare, 0)
	require.Positive(t, p.settle())
	require.Equal(t, 1, held())
	require.Equal(t, "mono", describeHot(p.view)[0].Repo)
	require.ElementsMatch(t, nodes, describeHot(p.view)[0].Nodes)

	pass(coolAfter/2, 0, 0, 0)
	pass(time.Minute, warmShare, warmShare, 0)
	pass(coolAfter/2, 0, 0, 0)
	require.Zero(t, p.settle())
	pass(coolAfter/2, 0, 0, 0)
	require.Positive(t, p.settle())
	require.InEpsilon(t, 30, held(), 0.1)
	require.Empty(t, describeHot(p.view))
}
