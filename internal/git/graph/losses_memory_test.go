package graph_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/tools/knownissue"
)

func TestAForcedPushHoldsLittleOfWhatItTakesOff(t *testing.T) {
	const commits = 50_000
	source := watchedCommits{all: map[git.ID]git.Object{}}
	root := source.commit(0)
	last := source.commit(1, root)
	tip := last
	for i := range commits {
		tip = source.commit(2+i, tip)
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, most := heap(), int64(0)
	source.onRead = func(id git.ID) {
		if id == last {
			most = max(most, heap()-before)
		}
	}
	_, err := graph.Losses(source, []graph.Move{{From: tip, To: root, Past: 10, Future: 10}}, 2*commits, protocol.RulesVersion)
	require.NoError(t, err)
	if most > 50*commits {
		err = fmt.Errorf("it holds %d bytes for each commit", most/commits)
	}
	knownissue.Expect(t, "forced-push-holds-history", "bytes for each commit", err)
}
