package browse

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// countedRefs counts the listings of references.
type countedRefs struct {
	Refs
	listings int
}

func (c *countedRefs) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	c.listings++
	return c.Refs.RefsFrom(prefix, from, each)
}

func TestAnUnknownIdIsSoughtAsFarAsADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", maxNewCommits+100)
	f.line("side", "main", 3)
	f.line("gone", "main", 3)
	unknown := gittest.Hash(git.SHA1, gittest.Blob("never stored"))
	refused, shown := []git.ID{unknown, f.ID("gone"), f.ID("gone:dir"), f.ID("gone:dir/file")}, f.ID("side~")
	f.Git("branch", "-D", "gone")
	f.refresh()
	refs := &countedRefs{Refs: f.repo.Refs}
	f.repo.Refs = refs
	type work struct{ walks, listings, reads int }
	refuse := func(effort Effort, id git.ID) work {
		f.walks, refs.listings = 0, 0
		r := f.repo.With(effort).newReader(t.Context())
		left, err := r.unreachedIDs([]git.ID{id, shown})
		require.NoError(t, err)
		require.Equal(t, []git.ID{id}, left)
		return work{f.walks, refs.listings, r.reads}
	}
	for effort, walks := range map[Effort]int{AllCommits: 0, AllObjects: 1} {
		var first []work
		for _, id := range refused {
			f.repo.Cache = NewCache(256 << 20)
			first = append(first, refuse(effort, id))
			require.Equal(t, walks, f.walks)
			require.Zero(t, refuse(effort, id), "the second refusal reads nothing")
		}
		require.Len(t, slices.Compact(first), 1)
	}
	var lookedUp atomic.Bool
	f.repo.Source.LookedUp = &lookedUp
	f.fails(rawQuestion("", unknown.String()), pb.Browsed_NOT_FOUND, "no such revision")
	for _, id := range refused {
		lookedUp.Store(false)
		f.fails(rawQuestion("", id.String()), pb.Browsed_NOT_FOUND, "no such revision")
		require.False(t, lookedUp.Load(), "the store would answer sooner for one than for another")
	}
	require.Zero(t, f.processes, "no answer needs Git, which cannot run on a full disk")
}

func TestACommitOfTheDefaultBranchNeedsNoOtherReference(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", 3)
	f.refresh()
	require.True(t, f.isReached(f.ID("main~2")))
	refs := &countedRefs{Refs: f.repo.Refs}
	f.repo.Refs = refs
	require.True(t, f.isReached(f.ID("main~")))
	require.Zero(t, refs.listings)
}

// The references move in every way, and questions come for earlier states too. They are never listed again.
func TestWhatIsReachedFollowsTheMovesOfReferences(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		all := f.lines("rev-list", "--objects", "--no-object-names", "--all")
		for _, ref := range f.lines("for-each-ref", "--format=%(refname)") {
			f.Pipe([]byte("delete "+ref+"\n"), "update-ref", "--no-deref", "--stdin")
		}
		commits := f.commits
		f.hide(func(ref string) bool { return ref == "refs/tags/0" })
		f.Git("update-ref", "refs/heads/main", commits[len(commits)-1])
		type state struct {
			repo    Repo
			reached map[string]bool
		}
		var states []state
		for round := range 16 {
			name := fmt.Sprint(f.random.IntN(3))
			switch value := pick(f, [][]string{commits, all}[round%2]); f.random.IntN(4) {
			case 0:
				f.Git("update-ref", "-d", "refs/tags/"+name)
			case 1:
				f.Git("update-ref", "refs/tags/"+name, value)
			case 2:
				f.Git("tag", "-fam", fmt.Sprint(round), name, value)
				all = append(all, f.ID(name).String())
				f.Git("-c", "advice.nestedTag=false", "tag", "-fam", "of a tag", name, name)
				all = append(all, f.ID(name).String())
			default:
				f.Git("update-ref", "refs/heads/main", pick(f, commits))
			}
			f.refresh()
			states = append(states, state{*f.repo, setOf(f.lines("rev-list", "--objects", "--no-object-names", "--exclude=refs/tags/0", "--all"))})
			for _, s := range []state{states[round], pick(f, states)} {
				var asked, want []git.ID
				for _, text := range all {
					id, _ := f.Format.ParseID([]byte(text))
					if asked = append(asked, id); !s.reached[text] {
						want = append(want, id)
					}
				}
				refs := &countedRefs{Refs: s.repo.Refs}
				s.repo.Refs, s.repo.Source = refs, f.repo.Source
				got, err := s.repo.With(AllObjects).Unreached(t.Context(), asked)
				require.NoError(t, err)
				slices.SortFunc(want, git.ID.Compare)
				require.Equal(t, slices.Compact(want), got)
				require.True(t, round == 0 || refs.listings == 0)
			}
		}
	})
}

func TestABoundaryLeavesOutWhatTheHavesDo(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for range *samples {
			want, haves := pick(f, f.commits), []string{pick(f, f.commits), pick(f, f.commits)}
			sent := only(f.Repo, want, haves...)
			wants, had := []git.ID{f.ID(want), f.ID(want + "^{tree}")}, []git.ID{f.ID(haves[0]), f.ID(haves[1]), gittest.Hash(f.Format, gittest.Blob("absent"))}
			boundary, err := f.repo.Boundary(t.Context(), wants, had, len(sent))
			require.NoError(t, err)
			var others []string
			for _, id := range boundary {
				others = append(others, id.String())
			}
			require.Equal(t, sent, only(f.Repo, want, others...))
			if len(sent) > 0 {
				_, err = f.repo.Boundary(t.Context(), wants, had, len(sent)-1)
				require.ErrorIs(t, err, git.ErrLarge)
			}
		}
	})
}

func TestQuestionsAboutManyStatesShareTheirCountsAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", 2)
	var repos []*Repo
	var files []git.ID
	for i := range 4 {
		f.line("side", "main", i+1)
		f.refresh()
		repos, files = append(repos, f.repo.With(AllObjects)), append(files, f.ID("side:dir/file"))
	}
	var all sync.WaitGroup
	for i, repo := range repos {
		repo.Source = f.repo.Source
		all.Go(func() {
			for range 100 {
				unreached, err := repo.Unreached(t.Context(), files)
				assert.NoError(t, err)
				assert.ElementsMatch(t, files[i+1:], unreached)
			}
		})
	}
	all.Wait()
}
