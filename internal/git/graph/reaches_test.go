package graph_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
)

// watchedCommits calls onRead for each commit that is read.
type watchedCommits struct {
	git.Source
	all    map[git.ID]git.Object
	onRead func(git.ID)
}

func (watchedCommits) Format() git.Format            { return git.SHA1 }
func (watchedCommits) Kind(git.ID) (git.Kind, error) { return git.Commit, nil }

func (c watchedCommits) Read(id git.ID) (git.Object, error) {
	c.onRead(id)
	return c.all[id], nil
}

func (c watchedCommits) commit(date int, parents ...git.ID) git.ID {
	object := gittest.Commit(gittest.Hash(git.SHA1, gittest.Tree()), date, fmt.Sprint(len(c.all)), parents...)
	id := gittest.Hash(git.SHA1, object)
	c.all[id] = object
	return id
}

func TestReachesHoldsLittleOfTheHistoryInBetween(t *testing.T) {
	const commits = 50_000
	source := watchedCommits{all: map[git.ID]git.Object{}}
	root := source.commit(0)
	last := source.commit(1, root)
	tip := last
	for i := range commits {
		tip = source.commit(2+i, tip)
	}
	heap := map[git.ID]int64{}
	source.onRead = func(id git.ID) {
		if id == tip || id == last {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			heap[id] = int64(stats.HeapAlloc)
		}
	}
	reached, err := graph.Reaches(source, tip, root)
	require.NoError(t, err)
	require.True(t, reached)
	require.Less(t, heap[last]-heap[tip], int64(50*commits))
}

func TestReachesIsExactOverLongRunsWithAnyDates(t *testing.T) {
	const commits = 2000
	random, reads := rand.New(rand.NewPCG(1, 1)), 0
	source := watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) { reads++ }}
	ids, reaches := []git.ID{source.commit(0)}, make([][commits]bool, commits)
	reaches[0][0] = true
	for i := 1; i < commits; i++ {
		var parents []git.ID
		for _, p := range [][]int{{random.IntN(i)}, {i - 1, random.IntN(i)}, {i - 1}}[min(random.IntN(60), 2)] {
			parents = append(parents, ids[p])
			for j := range i {
				reaches[i][j] = reaches[i][j] || reaches[p][j]
			}
		}
		ids, reaches[i][i] = append(ids, source.commit(random.IntN(commits), parents...)), true
	}
	for range 500 {
		tip, ancestor := random.IntN(commits), random.IntN(commits)
		reads = 0
		reached, err := graph.Reaches(source, ids[tip], ids[ancestor])
		require.NoError(t, err)
		require.Equal(t, reaches[tip][ancestor], reached)
		require.Less(t, reads, 3*commits)
	}
}
