package graph_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/tools/knownissue"
)

// It is not parallel, as it measures the heap.
func TestTheFirstReadOfALongHistoryKeepsToTheBudget(t *testing.T) {
	// At this rate, a million commits take all of a budget of 256 MiB.
	const commits, mostPerCommit = 50_000, (256 << 20) / 1_000_000
	source := watchedCommits{all: map[git.ID]git.Object{}}
	tip := source.commit(0)
	for i := 1; i < commits; i++ {
		tip = source.commit(i, tip)
	}
	// The second parent of the last merge is read last, when most is held.
	last := source.commit(commits, tip)
	tip = source.commit(commits+1, tip, last)
	before, most := liveHeap(), int64(0)
	source.onRead = func(id git.ID) {
		if id == last {
			most = liveHeap() - before
		}
	}
	history := graph.NewHistory(git.SHA1, nil)
	_, err := history.Add(source, tip)
	require.NoError(t, err)
	require.Positive(t, most)
	require.Len(t, source.all, history.Len())

	var broken error
	if each := most / commits; each > mostPerCommit {
		broken = fmt.Errorf("the first read holds %d bytes for each commit", each)
	}
	knownissue.Expect(t, "first-read-of-long-history-passes-budget", "the first read holds", broken)
}
