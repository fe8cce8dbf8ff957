package browse

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/allocations"
)

// stored is a repository whose objects have passed no check, as those that an older version accepted. It has no Git.
type stored struct {
	*gittest.Store
	*fixture
}

func newStored(t *testing.T) stored {
	s := stored{gittest.NewStore(t, git.SHA1), &fixture{t: t}}
	s.Cache = nil
	s.repo = &Repo{
		Source: &s.Source, Refs: refMap{}, Head: func() (string, error) { return "refs/heads/main", nil },
		Cache: NewCache(16 << 20), CommitGraph: func() []byte { return nil },
	}
	return s
}

func (s stored) branch(name string, commit git.ID) {
	s.repo.Refs.(refMap)["refs/heads/"+name] = &pb.Ref{Name: "refs/heads/" + name, Id: commit.Bytes()}
}

// It is not parallel, as it counts allocations.
func TestAnAnswerKeepsNoMoreOfLargeObjectsThanItShows(t *testing.T) {
	s := newStored(t)
	var tip []git.ID
	var entries [][]byte
	for i := range 6 {
		entries = append(entries, gittest.Entry(fmt.Sprint("100644 ", i), s.Add(gittest.Blob("x"))))
		message := strings.Repeat("x", (10+10*(i%2))<<20) // On the heap, and mapped.
		tip = []git.ID{s.Add(gittest.Commit(s.Add(gittest.Tree(entries...)), i, message, tip...))}
		s.branch(fmt.Sprint(i), tip[0])
	}
	for _, q := range []*pb.Browse{
		logQuestion(99, "", "5"), {Limit: 99, What: &pb.Browse_Refs_{Refs: &pb.Browse_Refs{Order: pb.Browse_Refs_NEWEST_FIRST}}},
		about(&pb.Browse{Limit: 99, What: &pb.Browse_Tree_{Tree: &pb.Browse_Tree{LastCommits: true}}}, "", "5"),
	} {
		var answer *pb.Browsed
		allocated := allocations.In("git/").Of(func() { answer = s.ask(q) })
		require.Less(t, allocated.Kept, int64(4<<20))
		require.GreaterOrEqual(t, len(answer.Objects)+len(answer.Commits), 6)
		for i, ref := range answer.Refs {
			require.EqualValues(t, 5-i, ref.Seconds)
		}
	}
}

// stack returns a commit of that many folders, one in another, which all have those files too.
func (s stored) stack(depth int, files []byte, parents ...git.ID) git.ID {
	tree := s.Add(gittest.Tree(gittest.Entry("100644 file", s.Add(gittest.Blob("x")))))
	for range depth {
		tree = s.Add(gittest.Tree(gittest.Entry("40000 d", tree), files))
	}
	return s.Add(gittest.Commit(tree, 1, "stack", parents...))
}

func TestStacksOfTreesAreRefusedAndFreeTheirPermits(t *testing.T) {
	t.Parallel()
	s := newStored(t)
	base := s.stack(0, nil)
	s.branch("main", s.stack(1, nil, base))
	s.branch("deep", s.stack(80_000, nil, base))
	s.branch("heavy", s.stack(14, gittest.Entry("100644 "+strings.Repeat("n", 15<<20), s.Add(gittest.Blob("x"))), base))
	var askers sync.WaitGroup
	for rev, reason := range map[string]string{"deep": "path", "heavy": "MiB of memory"} {
		for _, q := range []*pb.Browse{
			compareQuestion(9, true, rev), archiveQuestion("tar", "", rev), mergeQuestion(pb.Browse_Merge_MERGE, "main", rev),
			commitQuestion(rev, &pb.Browse_Change{From: []byte("d"), Path: []byte("longer")}),
		} {
			askers.Go(func() {
				answer, err := s.repo.Answer(t.Context(), q)
				if assert.NoError(t, err) {
					assert.Contains(t, answer.Reason, reason)
					answer.Close()
				}
			})
		}
	}
	askers.Wait()
	soon, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	all := []*jobs.Permits{s.repo.Cache.holding, s.repo.Cache.loading, s.repo.Cache.loading}
	for _, permits := range all {
		require.NoError(t, permits.Acquire(soon), "a permit was not given back")
	}
	for _, permits := range all {
		permits.Release(soon)
	}

	q := about(&pb.Browse{Limit: 9, What: &pb.Browse_Tree_{Tree: &pb.Browse_Tree{}}}, "", "heavy")
	q.Skip = s.ask(q).MoreAfter
	require.EqualValues(t, 1, q.Skip)
	s.fails(q, pb.Browsed_OVER_LIMIT, "a name in the folder")
}

func TestCommitsWithVeryManyParentsAreRefused(t *testing.T) {
	t.Parallel()
	s := newStored(t)
	tree := s.Add(gittest.Tree())
	tip := s.Add(gittest.Commit(tree, 1, "root"))
	for i := range 3 {
		tip = s.Add(gittest.Commit(tree, 1, "octopus", slices.Repeat([]git.ID{tip}, 100_000)...))
		s.branch(fmt.Sprint(i), tip)
	}
	require.Len(t, s.ask(logQuestion(9, "", "0")).Objects, 2)
	s.fails(logQuestion(9, "", "2"), pb.Browsed_OVER_LIMIT, "parents")
}

func TestAPageOfBlameEndsWhenItsCommitsFillIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	const lines = MaxPageBytes/MaxCommitBytes + 10
	var script bytes.Buffer
	for i := range lines {
		subject, file := strings.Repeat("s", MaxCommitBytes), numberedUpTo(i)
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter C <c> 1 +0000\ndata %d\n%s\nM 100644 inline f\ndata %d\n%s\n",
			len(subject), subject, len(file), file)
	}
	f.Pipe(script.Bytes(), "fast-import", "--quiet")
	f.refresh()
	var got []string
	f.pages(about(&pb.Browse{Limit: 1000, What: &pb.Browse_Blame_{Blame: &pb.Browse_Blame{}}}, "f", "main"), 2, func(page *pb.Browsed) {
		require.Less(t, page.SizeVT(), MaxPageBytes+2*MaxCommitBytes)
		for _, run := range page.Blame {
			got = append(got, hexOf(page.Commits[run.Commit].Id))
		}
	})
	require.Equal(t, f.lines("rev-list", "--reverse", "main"), got)
}

func numberedUpTo(last int) (text string) {
	for i := range last + 1 {
		text += fmt.Sprintln(i)
	}
	return text
}

func TestBlameStopsAtACommitThatRemovedABillionFiles(t *testing.T) {
	t.Parallel()
	f, file := newFixture(t, git.SHA1), gittest.Blob("text\n")
	objects := []git.Object{gittest.Blob("x")}
	for _, mode := range append([]string{"100644"}, slices.Repeat([]string{"40000"}, 9)...) {
		var entries [][]byte
		for i := range 10 {
			name := fmt.Sprint(mode, " ", strings.Repeat("n", 200), i)
			entries = append(entries, gittest.Entry(name, gittest.Hash(f.Format, objects[len(objects)-1])))
		}
		objects = append(objects, gittest.Tree(entries...))
	}
	bomb := gittest.Commit(gittest.Hash(f.Format, objects[len(objects)-1]), 1, "bomb")
	tree := gittest.Tree(gittest.Entry("100644 file", gittest.Hash(f.Format, file)))
	tip := gittest.Commit(gittest.Hash(f.Format, tree), 2, "file", gittest.Hash(f.Format, bomb))
	f.Pipe(gittest.Pack(f.Format, append(objects, bomb, file, tree, tip)...), "index-pack", "--stdin")
	f.Git("update-ref", "refs/heads/main", gittest.Hash(f.Format, tip).String())
	f.open()
	_, err := f.repo.Answer(t.Context(), about(&pb.Browse{Limit: 9, What: &pb.Browse_Blame_{Blame: &pb.Browse_Blame{}}}, "file", "main"))
	require.ErrorContains(t, err, "over 512 MiB of memory")
}
