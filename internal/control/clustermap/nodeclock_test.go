package clustermap

import (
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
