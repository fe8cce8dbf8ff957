package clustermap

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoOneClockMovesANodesBoundsTheWrongWay(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		nodes            int
		answers          [][]*Row
		earliest, latest time.Duration
	}{
		"this one is ahead":        {3, [][]*Row{clockAt(-day)}, -day, 0},
		"ahead, with a node down":  {3, [][]*Row{clockAt(-day), nil}, -day, 0},
		"this one is behind":       {3, [][]*Row{clockAt(day)}, 0, day},
		"behind, with a node down": {3, [][]*Row{clockAt(day), nil}, 0, day},
		"another is ahead":         {3, [][]*Row{clockAt(day), clockAt(0)}, 0, 0},
		"another is behind":        {3, [][]*Row{clockAt(-day), clockAt(0)}, 0, 0},
		"the only node":            {1, nil, 0, 0},
	} {
		var clock NodeClock
		view, relay := placed(3, 6), relayOf(nil, c.answers...)
		if c.nodes == 1 {
			view = new(View)
		}
		clock.compare(t.Context(), view, placed(3, 6).Nodes()[0].Info.Name, relay.Ask)
		earliest, latest := clock.Bounds()
		require.WithinDuration(t, time.Now().Add(c.earliest), earliest, time.Minute, name)
		require.WithinDuration(t, time.Now().Add(c.latest), latest, time.Minute, name)
	}
}

func TestANodeThatHearsNoOtherClockKnowsOfNoTimeThatHasCome(t *testing.T) {
	t.Parallel()
	var clock NodeClock
	view, relay := placed(3, 6), relayOf(nil, nil, nil)
	clock.compare(t.Context(), view, view.Nodes()[0].Info.Name, relay.Ask)
	earliest, _ := clock.Bounds()
	require.Zero(t, earliest)
}

func TestTheNodesOfOneMachineHaveOneClock(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	var rows []*Row
	for n := range 12 {
		info := &Info{Name: fmt.Sprint("node", n+1), Machine: fmt.Sprint("db", n/4+1)}
		rows = append(rows, &Row{Key: NodeRows + info.Name, Version: 1, Node: &Node{Info: info}})
	}
	view := viewOf(rows)
	var clock NodeClock
	clock.compare(t.Context(), view, "node1", func(_ context.Context, node string, _ uint64, _ []byte) ([]byte, error) {
		if view.Node(node).Info.Machine == "db1" {
			return frame(clockAt(0)), nil
		}
		return frame(clockAt(-day)), nil
	})
	earliest, _ := clock.Bounds()
	require.WithinDuration(t, time.Now().Add(-day), earliest, time.Minute)
}
