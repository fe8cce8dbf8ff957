package graph_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// onlyBy returns a graph.Repo's Only that answers from a history of all of source.
func onlyBy(t *testing.T, source git.Source, all []git.ID) func(tip, other git.ID) ([]git.ID, error) {
	h := graph.NewHistory(git.SHA1, nil)
	for _, id := range all {
		_, err := h.Add(source, id)
		require.NoError(t, err)
	}
	return func(tip, other git.ID) (ids []git.ID, _ error) {
		from, _ := h.Find(tip)
		hidden, _ := h.Find(other)
		only, err := h.Only(from, []graph.Commit{hidden}, math.MaxInt)
		for c := range only.All() {
			ids = append(ids, h.ID(c))
		}
		return ids, err
	}
}

func TestNoIndexChangesTheLossOfAFarMove(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, all := tangle(random, 12_000, 1+int(seed%3)*400)
		var moves []graph.Move
		for i := range 2 + random.IntN(6) {
			from, to := random.IntN(len(all)), random.IntN(len(all))
			if i%2 == 1 { // A near move beside a far one must not depend on how much that has read.
				to = max(from-random.IntN(50), 0)
			}
			moves = append(moves, graph.Move{From: all[from], To: all[to], Past: 1 + random.IntN(32), Future: 1 + random.IntN(32)})
		}
		moves = append(moves, graph.Move{From: source.commit(present-1, all[10]), To: all[len(all)-1], Past: 8, Future: 8})
		want, err := graph.Repo{Source: source}.Losses(moves, present)
		require.NoError(t, err)
		only, asked := onlyBy(t, source, append(all, moves[len(moves)-1].From)), 0
		for _, failsEvery := range []int{math.MaxInt, 2} {
			got, err := graph.Repo{Source: source, Only: func(tip, other git.ID) ([]git.ID, error) {
				if asked++; asked%failsEvery == 0 {
					return nil, git.ErrLarge
				}
				return only(tip, other)
			}}.Losses(moves, present)
			require.NoError(t, err)
			require.Equal(t, want, got, "seed %d", seed)
		}
		require.NotZero(t, asked, "seed %d", seed)
	}
}

func TestARebaseFromFarBehindDoesNotReadTheCommitsInBetween(t *testing.T) {
	t.Parallel()
	source, reads := watchedCommits{all: map[git.ID]git.Object{}}, 0
	source.onRead = func(git.ID) { reads++ }
	base := source.commit(1)
	topic, tip := source.commit(2, base), base
	for i := range 50_000 {
		tip = source.commit(3+i, tip)
	}
	repo := graph.Repo{Source: source, Only: onlyBy(t, source, []git.ID{topic, tip})}
	move := []graph.Move{{From: topic, To: tip, Past: 8, Future: 8}}

	reads = 0
	losses, err := repo.Losses(move, present)
	require.NoError(t, err)
	require.Equal(t, []*graph.Loss{{Listed: []git.ID{topic}}}, losses)
	for ancestor, want := range map[git.ID]bool{topic: false, base: true} {
		reached, err := repo.Reaches(tip, ancestor)
		require.NoError(t, err)
		require.Equal(t, want, reached)
	}
	require.Less(t, reads, 15_000)
}

func TestARewrittenHistoryIsNotListedOnceForEachBranch(t *testing.T) {
	t.Parallel()
	const commits = 10_000
	source := watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) {}}
	old, rewritten := []git.ID{source.commit(1)}, []git.ID{source.commit(2)}
	for i := range commits {
		old, rewritten = append(old, source.commit(3+i, old[i])), append(rewritten, source.commit(3+i, rewritten[i]))
	}
	only := onlyBy(t, source, []git.ID{old[commits], rewritten[commits]})
	for branches, mostAsked := range map[int]int{100: 15, 300: 0} {
		var moves []graph.Move
		for i := range branches {
			moves = append(moves, graph.Move{From: old[commits-i], To: rewritten[commits-i], Past: 8, Future: 8})
		}
		want, err := graph.Repo{Source: source}.Losses(moves, present)
		require.NoError(t, err)
		asked := 0
		got, err := graph.Repo{Source: source, Only: func(tip, other git.ID) ([]git.ID, error) {
			asked++
			return only(tip, other)
		}}.Losses(moves, present)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.LessOrEqual(t, asked, mostAsked, "%d branches", branches)
	}
}
