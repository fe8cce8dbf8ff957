package graph_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
)

const present = 1_000_000

// tangle returns commits with merges, each after its parents. Their clock changes once in so many.
func tangle(random *rand.Rand, commits, steady int) (source watchedCommits, all []git.ID) {
	source = watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) {}}
	all = append(all, source.commit(1))
	clock := 0
	for i := range commits {
		if random.IntN(steady) == 0 {
			clock = []int{0, 0, 5000, present - commits, present - commits/2, 2 * present, math.MaxInt64 - commits}[random.IntN(7)]
		}
		parents := []git.ID{all[max(0, i-random.IntN(3))]}
		if random.IntN(4) == 0 {
			parents = append(parents, all[max(0, i-random.IntN(40))])
		}
		all = append(all, source.commit(clock+i/2, parents...))
	}
	return source, all
}

type ceilings map[git.ID][]byte

func (c ceilings) get(id git.ID) (*graph.Ceiling, error) {
	if c[id] == nil {
		return nil, nil
	}
	return graph.DecodeCeiling(id, c[id])
}

func (c ceilings) put(id git.ID, ceiling graph.Ceiling) error {
	c[id] = ceiling.Encode()
	return nil
}

func TestNoCeilingChangesALoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, all := tangle(random, 600, 1+int(seed%5)*20)
		var moves []graph.Move
		for range 1 + random.IntN(70) {
			moves = append(moves, graph.Move{From: all[random.IntN(len(all))], Past: 1 + random.IntN(32), Future: 1 + random.IntN(32)})
		}
		now := int64(present - random.IntN(600))
		want, err := graph.Repo{Source: source}.Losses(moves, now)
		require.NoError(t, err)
		stored := ceilings{}
		repo := graph.Repo{Source: source, Ceiling: stored.get}
		for i := 100; i < len(all); i += 100 {
			clock := []int64{now, now, now - 100, now + 100, 0, 3 * present}[random.IntN(6)]
			require.NoError(t, repo.MakeCeilings(all[i], clock, stored.put))
			delete(stored, all[random.IntN(i)])
			got, err := repo.Losses(moves, now)
			require.NoError(t, err)
			require.Equal(t, want, got, "seed %d", seed)
		}
	}
}

func TestADeleteWaitsForCeilingsAndThenReadsLittle(t *testing.T) {
	t.Parallel()
	reads := 0
	source := watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) { reads++ }}
	line := []git.ID{source.commit(0)}
	var early []git.ID
	for i := range 20_000 { // Each merges a topic from 50 merges ago.
		topic := source.commit(2*i+1, line[max(0, i-50)])
		if i < 60 && i%20 == 0 {
			topic = source.commit(2*present, topic)
			early = append(early, topic)
		}
		line = append(line, source.commit(2*i+2, line[i], topic))
	}
	stored, moves := ceilings{}, []graph.Move{{From: line[len(line)-1], Past: 32, Future: 32}}
	repo := graph.Repo{Source: source, Ceiling: stored.get, Lagging: func(int) error { return git.ErrUnindexed }}
	_, err := repo.Losses(moves, present)
	require.ErrorIs(t, err, git.ErrUnindexed)
	require.Less(t, reads, 3000)

	require.NoError(t, repo.MakeCeilings(moves[0].From, present, stored.put))
	reads = 0
	require.NoError(t, repo.MakeCeilings(moves[0].From, present, stored.put))
	losses, err := repo.Losses(moves, present)
	require.NoError(t, err)
	require.Less(t, reads, 400)
	require.Subset(t, losses[0].Listed, early)
}

func TestDeletesOfLongBranchesWaitForTheirCeilingsTogether(t *testing.T) {
	t.Parallel()
	source := watchedCommits{all: map[git.ID]git.Object{}, onRead: func(git.ID) {}}
	var moves []graph.Move
	var long, lagging []int
	for i, commits := range []int{4000, 10, 4000, 4000, 10} {
		tip := source.commit(i)
		for date := range commits {
			tip = source.commit(date, tip)
		}
		if moves = append(moves, graph.Move{From: tip, Past: 32, Future: 32}); commits > 10 {
			long = append(long, i)
		}
	}
	stored := ceilings{}
	repo := graph.Repo{Source: source, Ceiling: stored.get, Lagging: func(move int) error {
		lagging = append(lagging, move)
		return git.ErrUnindexed
	}}
	_, err := repo.Losses(moves, present)
	require.ErrorIs(t, err, git.ErrUnindexed)
	require.Equal(t, long, lagging)

	for _, i := range lagging {
		require.NoError(t, repo.MakeCeilings(moves[i].From, present, stored.put))
	}
	_, err = repo.Losses(moves, present)
	require.NoError(t, err)
}

func TestTablesInFilesGiveTheSameLosses(t *testing.T) {
	source, all := tangle(rand.New(rand.NewPCG(1, 0)), 60_000, 500)
	tip, taken, full := all[len(all)-1], uint64(0), error(nil)
	moves := []graph.Move{{From: tip, To: all[100], Past: 50, Future: 50}, {From: tip, Past: 32, Future: 50}}
	repo := graph.Repo{Source: source, Scratch: pack.Scratch{Dir: t.TempDir(), Take: func(bytes uint64) error { taken += bytes; return full }}}
	want, err := repo.Losses(moves, present)
	require.NoError(t, err)
	require.Zero(t, taken)

	var loan memory.Loan
	defer loan.Close()
	require.NoError(t, loan.Take(memory.FullDisk.Bytes()), "the tables' loans have ended")
	got, err := repo.Losses(moves, present)
	require.NoError(t, err)
	require.NotZero(t, taken)
	require.Equal(t, want, got)

	full = errors.New("full")
	_, err = repo.Losses(moves, present)
	require.ErrorIs(t, err, full)
}
