package graph_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAForcedPushHoldsLittleOfWhatItTakesOff(t *testing.T) {
	const commits = 50_000
	source := watchedCommits{all: map[git.ID]git.Object{}}
	root := source.commit(0)
	last := source.commit(1, root)
	tip := last
	for i := range commits {
		tip = source.commit(2+i, tip)
	}
	for name, to := range map[string]git.ID{"a forced push": root, "a delete": {}} {
		before, most, measured := liveHeap(), int64(0), false
		source.onRead = func(id git.ID) {
			if id == last {
				most, measured = max(most, liveHeap()-before), true
			}
		}
		move := graph.Move{From: tip, To: to, Past: 10, Future: 10, Whole: true}
		_, err := graph.Repo{Source: source}.Losses([]graph.Move{move}, 2*commits)
		require.NoError(t, err)
		require.True(t, measured)
		require.LessOrEqual(t, most, int64(50*commits), name)
	}
}
