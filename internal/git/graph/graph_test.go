package graph_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
)

// history is a store of commits, and the truth about them.
type history struct {
	*gittest.Store
	ids     []git.ID
	parents map[git.ID][]git.ID
}

func newHistory(t testing.TB) *history {
	return &history{Store: gittest.NewStore(t, git.SHA1), parents: map[git.ID][]git.ID{}}
}

func (h *history) commit(seconds int, parents ...git.ID) git.ID {
	id := h.Add(gittest.Commit(gittest.Hash(git.SHA1, gittest.Tree()), seconds, fmt.Sprint(len(h.ids)), parents...))
	h.ids, h.parents[id] = append(h.ids, id), parents
	return id
}

func (h *history) extend(count int) git.ID {
	for range count {
		h.commit(len(h.ids), h.ids[max(0, len(h.ids)-1):len(h.ids):len(h.ids)]...)
	}
	return h.ids[len(h.ids)-1]
}

// drawTangle fills a history with merges, several roots and dates that mean nothing.
func (h *history) drawTangle(t *rapid.T) {
	h.ids = nil
	for range rapid.IntRange(1, 25).Draw(t, "commits") {
		var parents []git.ID
		if len(h.ids) > 0 {
			parents = rapid.SliceOfN(rapid.SampledFrom(slices.Clone(h.ids)), 0, 3).Draw(t, "parents")
		}
		h.commit(rapid.IntRange(0, 9).Draw(t, "date"), parents...)
	}
}

func TestReachesIsExactWhateverTheDates(t *testing.T) {
	h := newHistory(t)
	rapid.Check(t, func(t *rapid.T) {
		h.drawTangle(t)
		reached := map[git.ID]map[git.ID]bool{}
		for _, tip := range h.ids {
			reached[tip] = map[git.ID]bool{tip: true}
			for _, parent := range h.parents[tip] {
				maps.Copy(reached[tip], reached[parent])
			}
			for _, other := range h.ids {
				got, err := graph.Reaches(h, tip, other)
				require.NoError(t, err)
				require.Equal(t, reached[tip][other], got)
			}
		}
	})
}

func TestReachesReadsOnlyWhatLiesBetween(t *testing.T) {
	h := newHistory(t)
	tip := h.extend(2000)
	side := h.commit(2001, h.ids[1990])
	for _, pair := range [][2]git.ID{{side, tip}, {tip, side}, {h.ids[1990], tip}} {
		h.Lookups.Store(0)
		reached, err := graph.Reaches(h, pair[0], pair[1])
		require.NoError(t, err)
		require.False(t, reached)
		require.Less(t, int(h.Lookups.Load()), 20)
	}
}

func TestALineTellsTheTruthHoweverItsTipJumps(t *testing.T) {
	h := newHistory(t)
	rapid.Check(t, func(t *rapid.T) {
		h.drawTangle(t)
		cache := graph.NewCache()
		for _, tip := range rapid.SliceOfN(rapid.SampledFrom(h.ids), 1, 10).Draw(t, "tips") {
			straight := map[git.ID]bool{}
			for line, noMerge := []git.ID{tip}, true; len(line) > 0; line = h.parents[line[0]] {
				straight[line[0]] = noMerge
				noMerge = noMerge && len(h.parents[line[0]]) < 2
			}
			depth := rapid.SampledFrom([]int{0, 1, 2, 100}).Draw(t, "depth")
			require.NoError(t, cache.With(h, nil, "main", tip, func(line *graph.Line) error {
				err := line.Deepen(depth, 100)
				for _, id := range h.ids {
					want, isOnLine := straight[id]
					found, got := line.Find(id)
					if found || depth == 100 {
						require.Equal(t, []bool{isOnLine, want}, []bool{found, got})
					}
				}
				return err
			}))
		}
	})
}

func TestALineForgetsItsOldestCommits(t *testing.T) {
	h, cache := newHistory(t), graph.NewCache()
	for range 17 {
		require.NoError(t, cache.With(h, nil, "main", h.extend(4000), func(l *graph.Line) error { return l.Deepen(4000, math.MaxInt64) }))
	}
	require.NoError(t, cache.With(h, nil, "main", h.ids[len(h.ids)-1], func(l *graph.Line) error {
		oldest, _ := l.Find(h.ids[len(h.ids)-1<<16])
		older, _ := l.Find(h.ids[len(h.ids)-1<<16-1])
		require.True(t, oldest)
		require.False(t, older)
		return nil
	}))
}
