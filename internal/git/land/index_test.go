package land_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/git/land"
)

// index is an intake.Index in memory.
type index struct {
	segments, ceilings map[git.ID][]byte
	landmarks          map[git.ID]bool
	naming             map[git.ID][]git.ID
}

func newIndex() index {
	return index{map[git.ID][]byte{}, map[git.ID][]byte{}, map[git.ID]bool{}, map[git.ID][]git.ID{}}
}

func (x index) Origins() land.Origins                  { return x }
func (x index) Knows(landmark git.ID) (bool, error)    { return x.landmarks[landmark], nil }
func (x index) Naming(origin git.ID) ([]git.ID, error) { return x.naming[origin], nil }
func (index) Close() error                             { return nil }

// updateOrigins gives the index the replays of a history.
func (b *branch) updateOrigins(tip git.ID) {
	landmarks, err := land.IndexOrigins(graph.Repo{Source: b.store}, tip, b.index.Knows, func(origin, commit git.ID) error {
		b.index.naming[origin] = append(b.index.naming[origin], commit)
		return nil
	})
	require.NoError(b.t, err)
	for _, landmark := range landmarks {
		b.index.landmarks[landmark] = true
	}
}

func (x index) Segment(top git.ID) (*graph.Segment, error) {
	if x.segments[top] == nil {
		return nil, nil
	}
	return graph.DecodeSegment(top, x.segments[top])
}

func (x index) Ceiling(commit git.ID) (*graph.Ceiling, error) {
	if x.ceilings[commit] == nil {
		return nil, nil
	}
	return graph.DecodeCeiling(commit, x.ceilings[commit])
}

func (index) Follow(string, bool) {}

// updateIndex gives the branch's index the segments that it lacks.
func (b *branch) updateIndex() {
	indexer := land.Indexer{
		Objects: b.store, Graph: b.graph, Branch: graph.Branch("", "refs/heads/main"), Index: b.index.Segment,
		Covers: func(git.ID) (bool, error) { return false, nil },
	}
	top, err := indexer.Top(b.tip)
	require.NoError(b.t, err)
	for segment, err := range indexer.Segments(top) {
		require.NoError(b.t, err)
		b.index.segments[segment.Top()] = segment.Encode()
	}
}

// updateCeilings gives it the ceilings that it lacks.
func (b *branch) updateCeilings() {
	require.NoError(b.t, graph.Repo{Source: b.store, Ceiling: b.index.Ceiling}.MakeCeilings(b.tip, b.now(), func(id git.ID, c graph.Ceiling) error {
		b.index.ceilings[id] = c.Encode()
		return nil
	}))
}

// grow pushes commits that each change a counter, of which one in ten comes by a merge.
func (b *branch) grow(commits int) {
	for i := range commits {
		next := b.commit(b.tip, files{"counter": fmt.Sprint(len(b.made))})
		if i%10 == 0 {
			next = b.commitTree(b.header(next).Tree, b.tip, next)
		}
		b.tip = next
	}
}

// Each try also runs on a replica that has only the index, and on one that has nothing.
func TestTheIndexChangesNoVerdict(t *testing.T) {
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		b, random := newBranch(t, format, files{"a": "1"}), rand.New(rand.NewPCG(1, 2))
		tips, topics, skips, refusals := []git.ID{b.tip}, []git.ID{b.tip}, 0, 0
		pick := func(ids []git.ID) git.ID { return ids[random.IntN(len(ids))] }
		change := func(parent git.ID) git.ID {
			id := b.commit(parent, files{fmt.Sprint("f", random.IntN(6)): fmt.Sprintln(random.IntN(8))})
			if format == git.SHA256 { // Its dates are wrong too.
				return b.add(gittest.Commit(b.header(id).Tree, random.IntN(20_000), id.String(), parent))
			}
			return id
		}
		for round := range 600 {
			switch random.IntN(6) {
			case 0:
				topics = append(topics, change(pick(tips)), change(pick(topics)))
			case 1:
				b.tip = b.commitTree(b.header(b.tip).Tree, b.tip, pick(topics))
			case 2:
				if outcome, refusal := b.try(pick(topics)); refusal != "" {
					refusals++
				} else if outcome.Reason != "" {
					skips++
				}
			default:
				b.tip = change(b.tip)
			}
			tips = append(tips, b.tip)
			if round%50 == 49 {
				b.updateIndex()
				b.tip = tips[len(tips)-1-random.IntN(20)]
				for range 20 {
					delete(b.index.segments, pick(tips))
				}
			}
		}
		require.NotEmpty(t, b.index.segments)
		require.Positive(t, min(skips, refusals))
	}
}

func TestWithTheIndexALandingDoesNotReadTheCommitsSinceItsBase(t *testing.T) {
	const commits = 4000
	b := newBranch(t, git.SHA1, files{"counter": "0"})
	// The commits are stored already, so only the merges show that the branch lacks them. One changes the file that all others do.
	elsewhere, sameFile := b.commit(b.tip, files{"b": "1"}), b.commit(b.tip, files{"counter": "mine"})
	b.grow(commits)
	b.store.Cache = nil // What it answers is not counted.
	try := func(head git.ID) error {
		b.store.Lookups.Store(0)
		checked, err := intake.Repo{Source: &b.store.Source, Index: b.index, MayDefer: true}.Check(landing(head), nil, nil)
		require.NoError(t, err)
		_, err = checked.Land(b.tip.Bytes(), nil, nil, nil)
		return err
	}
	require.ErrorIs(t, try(elsewhere), git.ErrUnindexed)
	b.updateIndex()
	require.NoError(t, try(elsewhere))
	require.Less(t, int(b.store.Lookups.Load()), commits/4)
	require.ErrorContains(t, try(sameFile), "changed on the branch")
	require.Less(t, int(b.store.Lookups.Load()), commits/2)
}

func TestALandingThatAMajorityHasAcceptedIsRedoneWithoutTheHistory(t *testing.T) {
	b := newBranch(t, git.SHA1, files{"counter": "0"})
	mine := b.commit(b.commit(b.tip, files{"b": "1"}), files{"c": "1"})
	b.grow(500)
	tip := b.tip
	won := b.land(mine)
	b.store.Cache = nil
	b.store.Lookups.Store(0)
	require.True(t, b.redo(mine, tip, won))
	require.Less(t, int(b.store.Lookups.Load()), 50)
	require.False(t, b.redo(mine, b.header(tip).FirstParent(), won), "a replica that has another tip must find out")
	won.Landed.New = b.header(tip).FirstParent().Append(nil)
	require.False(t, b.redo(mine, tip, won), "and so must one that makes another commit")
}

func TestAWrongDateDoesNotMakeACommitFromBeforeTheBaseATwin(t *testing.T) {
	b := newBranch(t, git.SHA1, files{"a": "0\n"})
	tree, reverted := b.header(b.tip).Tree, b.commit(b.tip, files{"a": "1\n"})
	base := b.add(gittest.Commit(tree, 1, "a revert that is dated before its parent", reverted))
	b.tip = b.commitTree(tree, base, b.commit(reverted, files{"b": "1\n"}))
	b.land(b.commit(base, files{"a": "1\n"}))
	require.Equal(t, "1\n", b.files(b.tip)["a"])
}
