package graph_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// It is not parallel, as it measures the heap.
func TestTheFirstReadOfALongHistoryKeepsToTheBudget(t *testing.T) {
	// At this rate, a million commits take half of a budget of 256 MiB.
	const commits, mostPerCommit = 50_000, (128 << 20) / 1_000_000
	source := watchedCommits{all: map[git.ID]git.Object{}}
	root := source.commit(0)
	tip := root
	for i := 1; i < commits; i++ {
		tip = source.commit(i, tip)
	}
	// The second parent of the last merge is read last, when the history is largest. The stack is deepest at the root.
	last := source.commit(commits, tip)
	tip = source.commit(commits+1, tip, last)
	before, most := liveHeap(), int64(0)
	source.onRead = func(id git.ID) {
		if id == last || id == root {
			most = max(most, liveHeap()-before)
		}
	}
	history := graph.NewHistory(git.SHA1, nil)
	_, err := history.Add(source, tip)
	require.NoError(t, err)
	require.Positive(t, most)
	require.Len(t, source.all, history.Len())
	require.LessOrEqual(t, most/commits, int64(mostPerCommit))
}

func TestReadersShareAHistoryWhileItGrows(t *testing.T) {
	t.Parallel()
	source := watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) {}}
	var ids []git.ID
	parentsOf := func(i int) []git.ID { return ids[max(0, i-1-i%4):i] }
	for i := range 5000 {
		ids = append(ids, source.commit(i, parentsOf(i)...))
	}
	history := graph.NewHistory(git.SHA1, nil)
	var readers sync.WaitGroup
	for _, step := range []int{1, 1, 7, 1024, 4999} {
		readers.Go(func() {
			for i := 0; i < len(ids); i += step {
				c, err := history.Add(source, ids[i])
				if !assert.NoError(t, err) {
					return
				}
				parents := []git.ID{}
				for _, parent := range history.AppendParents(nil, c) {
					parents = append(parents, history.ID(parent))
				}
				assert.Equal(t, []any{ids[i], graph.Generation(i + 1), parentsOf(i)}, []any{history.ID(c), history.Generation(c), parents})
			}
		})
	}
	readers.Wait()
	require.Len(t, ids, history.Len())
}
