package land_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/protocol/pb"
)

// counted is the objects of a landing that makes none.
type counted struct {
	*readCounter
}

func (counted) Fresh(git.ID) bool             { return false }
func (counted) Size(git.ID) (uint64, error)   { panic("no file is merged") }
func (counted) Add(land.Made) (git.ID, error) { panic("no object is made") }

func TestALandingFromBeyondTheLimitDoesNotWalkToItsBase(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	base := b.bury(b.tip, 2*land.MaxCommits, onTime)
	b.tip = b.bury(base, 3*land.MaxBehind, onTime)
	only := b.only()
	try := func(head git.ID) (reads int, _ error) {
		objects := counted{&readCounter{Source: b.store}}
		_, err := (&land.Landing{Objects: objects, Graph: b.graph, Only: only, Origins: b.index.Origins}).Land(head, b.tip)
		return objects.reads, err
	}
	mine := b.bury(base, 1, onTime)
	reads, err := try(mine)
	require.ErrorContains(t, err, "too old to tell what has landed since")
	require.Less(t, reads, 3*land.MaxBehind)

	_, err = try(b.bury(b.tip, 2*land.MaxCommits, onTime))
	require.NoError(t, err)

	b.updateOrigins(b.tip)
	reads, err = try(b.add(gittest.Commit(b.header(mine).Tree, 1, "a merge by a slow clock", mine, b.tip)))
	require.NoError(t, err, "it is a fast-forward")
	require.Less(t, reads, land.MaxBehind/2)
}

// A walk by dates stops at the old commit, and so takes all that the branch had before it for the push's own.
func TestACommitWithAnOldDateCostsAMergeNoWalkForEachOther(t *testing.T) {
	t.Parallel()
	const commits = 500
	b, _ := diverged(t)
	tree, base := b.header(b.tip).Tree, b.tip
	for i := range commits {
		base = b.add(gittest.Commit(tree, 1_000_000+i, "in order", base))
	}
	b.tip = b.add(gittest.Commit(tree, 2_000_000, "later", b.add(gittest.Commit(tree, 1, "an old date", base))))
	side := func(message string) git.ID { return b.add(gittest.Commit(tree, 2_000_001, message, base)) }
	merge := b.add(gittest.Commit(tree, 2_000_002, "merge", side("one"), side("other")))
	objects := &countedStore{stored: stored{b.store}}
	l := land.Landing{Objects: objects, Graph: b.graph, MaxTreeDepth: 10, Settings: &pb.Settings{LandingMergeCommits: true}}
	landed, err := l.Land(merge, b.tip)
	require.NoError(t, err)
	require.Equal(t, []git.ID{b.tip, merge}, slices.Collect(b.header(landed.Tip).Parents()))
	require.Less(t, objects.reads, 60*commits)
}

// countedStore is counted for a landing that makes objects.
type countedStore struct {
	stored
	reads int
}

func (c *countedStore) Read(id git.ID) (git.Object, error) {
	c.reads++
	return c.stored.Read(id)
}

// only is a graph.Repo's Only by a history in memory, as a node has.
func (b *branch) only() func(tip, other git.ID) ([]git.ID, error) {
	history := graph.NewHistory(git.SHA1, nil)
	return func(tip, other git.ID) (ids []git.ID, _ error) {
		from, err := history.Add(b.store, tip)
		require.NoError(b.t, err)
		hidden, err := history.Add(b.store, other)
		require.NoError(b.t, err)
		only, err := history.Only(from, []graph.Commit{hidden}, math.MaxInt)
		for c := range only.All() {
			ids = append(ids, history.ID(c))
		}
		return ids, err
	}
}

// The replays come by plain pushes, as from another repository, so the branch has no row of them.
func TestAFarMergeIsDecidedAlikeWithAndWithoutTheIndexes(t *testing.T) {
	t.Parallel()
	const far = 5000
	b, base := diverged(t)
	replayed, elsewhere, claimed := b.commit(base, files{"a": "1\n"}), b.commit(base, files{"b": "1\n"}), b.commit(base, files{"c": "1\n"})
	forcedOff := b.naming(elsewhere, b.commit(b.tip, files{"b": "1\n"}))
	replay := b.naming(replayed, b.commit(b.tip, files{"a": "1\n"}))
	b.tip = b.bury(b.naming(claimed, b.commit(replay, files{"c": "another change\n"})), far, onTime)
	only := b.only()
	var lags bool
	try := func(mine git.ID, l land.Landing) error {
		l.Objects, l.Graph, l.MaxTreeDepth, l.Rewinds = stored{b.store}, b.graph, 10, b.rewinds
		_, err := l.Land(b.commitTree(b.header(b.tip).Tree, b.tip, mine), b.tip)
		lags = l.IndexLags
		return err
	}
	require.ErrorIs(t, try(replayed, land.Landing{Origins: b.index.Origins, Only: only, MayDefer: true}), git.ErrUnindexed)
	require.True(t, lags, "or nobody would bring the index up to date")
	b.updateOrigins(b.bury(forcedOff, 500, onTime))
	b.updateOrigins(b.tip)
	lately := b.commit(base, files{"d": "1\n"})
	b.tip = b.naming(lately, b.commit(b.tip, files{"d": "1\n"}))
	for _, l := range []land.Landing{
		{}, {Only: only}, {Origins: index{}.Origins}, {Origins: b.index.Origins, Only: only, MayDefer: true},
	} {
		b.rewinds = nil
		require.ErrorContains(t, try(replayed, l), "is on the branch already as "+replay.String())
		require.ErrorContains(t, try(lately, l), "is on the branch already as "+b.tip.String())
		require.NoError(t, try(elsewhere, l))
		require.NoError(t, try(claimed, l))
		b.rewinds = &pb.Rewinds{SkipsWholeFrom: base.Bytes()}
		require.NoError(t, try(elsewhere, l))
		b.rewinds.SkipsWholeFrom = replay.Bytes()
		require.Error(t, try(elsewhere, l), "the branch has forgotten what it left out since that base")
	}
}

// A refusal's text is part of the vote. A walk meets the replays by date, and the index has them in an order of its own.
func TestAFarMergeIsRefusedForTheSameOfSeveralReplays(t *testing.T) {
	t.Parallel()
	b, base := diverged(t)
	mine := b.commit(base, files{"a": "1\n"})
	for range 4 {
		b.tip = b.commit(b.naming(mine, b.commit(b.tip, files{"a": "1\n"})), files{"a": ""})
		b.updateOrigins(b.bury(b.tip, 500, onTime))
	}
	b.tip = b.bury(b.tip, 5000, onTime)
	b.updateOrigins(b.tip)
	slices.SortFunc(b.index.naming[mine], git.ID.Compare)
	head, only := b.commitTree(b.header(b.tip).Tree, b.tip, mine), b.only()
	refusal := func(origins func() land.Origins) string {
		l := land.Landing{Objects: stored{b.store}, Graph: b.graph, MaxTreeDepth: 10, Only: only, Origins: origins}
		_, err := l.Land(head, b.tip)
		require.ErrorContains(t, err, "is on the branch already as ")
		return err.Error()
	}
	byWalk := refusal(nil)
	require.Equal(t, byWalk, refusal(b.index.Origins))
	slices.Reverse(b.index.naming[mine])
	require.Equal(t, byWalk, refusal(b.index.Origins))
}

// The base with the oldest date already has the replay, but the base of the replayed commit does not.
func TestAMergeIsCheckedFromEachOfItsBases(t *testing.T) {
	t.Parallel()
	b, base := diverged(t)
	mine := b.commit(base, files{"a": "1\n"})
	replay := b.naming(mine, b.commit(b.tip, files{"a": "1\n"}))
	backdated := b.bury(replay, 1, func(int) int { return 1 })
	b.tip = b.bury(backdated, 3, onTime)
	l := land.Landing{Objects: stored{b.store}, Graph: b.graph, MaxTreeDepth: 10}
	_, err := l.Land(b.commitTree(b.header(b.tip).Tree, b.tip, b.commit(backdated, files{"b": "1\n"}), mine), b.tip)
	require.ErrorContains(t, err, "is on the branch already as "+replay.String())
}
