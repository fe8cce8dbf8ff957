package browse

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

func TestWhatWasForcedAwayIsServedNoMore(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{"main", "topic"} {
		f := newFixture(t, git.SHA1)
		f.Commit("base", "a", "a")
		f.Git("checkout", "-qB", branch)
		leak := f.Commit("leak", "dir/secret", "hunter2")
		f.Commit("after", "dir/secret", "")
		f.Git("tag", "-am", "inner", "inner")
		f.Git("tag", "-am", "outer", "outer", "inner")
		f.Git("symbolic-ref", "HEAD", "refs/heads/main")
		ids := f.lines("rev-parse", leak.String(), leak.String()+":dir", leak.String()+":dir/secret", "inner")
		f.Git("tag", "-d", "inner")
		f.refresh()
		for i, o := range f.ask(objectsQuestion(100, ids...)).Objects {
			require.Equal(t, ids[i], hexOf(o.Id))
		}

		f.Git("tag", "-d", "outer")
		f.Git("update-ref", "refs/heads/"+branch, branch+"~2")
		f.Git("read-tree", "main")
		f.Git("update-index", "--add", "--cacheinfo", "160000,"+ids[2]+",module") // Naming an id is not reaching it.
		f.Git("commit", "-qm", "a submodule")
		f.refresh()
		for _, o := range f.ask(objectsQuestion(100, append(ids, "main:module")...)).Objects {
			require.Empty(t, o.Id)
		}
		for _, q := range []*pb.Browse{
			rawQuestion("", ids[2]), rawQuestion("secret", ids[1]), logQuestion(9, "", "main", ids[0]), compareQuestion(9, true, ids[0]),
			archiveQuestion("zip", "", ids[0]), mergeQuestion(pb.Browse_Merge_MERGE, "main", ids[0]), commitQuestion(ids[0]),
		} {
			f.fails(q, pb.Browsed_NOT_FOUND, "no such revision")
		}

		f.repo.Pushed = []git.ID{leak}
		_, body := f.try(rawQuestion("", ids[2]))
		require.Equal(t, "hunter2", string(body))
	}
}

func TestRevisionsAreNamedAsInGit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	first, second := f.Commit("first", "a", "1"), f.Commit("second", "a", "2")
	f.Git("tag", "-am", "tag", "both", first.String())
	f.Git("branch", "both")
	f.Git("branch", first.String())
	f.Git("update-ref", "refs/pull/1/head", first.String())
	f.refresh()
	for rev, want := range map[string]git.ID{
		"": second, "HEAD": second, "tags/both": first, "heads/both": second, "pull/1/head": first, first.String(): first,
	} {
		require.Equal(t, want.Bytes(), f.ask(rawQuestion("a", rev)).Resolved[0], rev)
	}
	f.fails(rawQuestion("a", "both"), pb.Browsed_INVALID, "ambiguous")
	f.hide(func(ref string) bool { return strings.HasPrefix(ref, "refs/pull/") })
	for _, rev := range []string{"main~1", "--all", "pull/1/head", strings.Repeat("0", 40), first.String()[:12], "refs/heads/"} {
		f.fails(rawQuestion("a", rev), pb.Browsed_NOT_FOUND, "no such revision")
	}
	f.fails(rawQuestion("", "main"), pb.Browsed_NOT_FOUND, "is a folder, not a file")
	f.fails(rawQuestion("a/b", "main"), pb.Browsed_NOT_FOUND, "no such path")
	f.fails(logQuestion(1, "", f.ID("main:a").String()), pb.Browsed_INVALID, "not a commit")
}

func TestABillionFilesInTenTreesAreRefusedBeforeGitSeesThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	base := f.Commit("base", "a", "a")
	entry := "100644 blob " + f.ID("main:a").String()
	for range 9 {
		var listing string
		for i := range 10 {
			listing += fmt.Sprintf("%s\t%d\n", entry, i)
		}
		entry = "040000 tree " + strings.TrimSpace(string(f.Pipe([]byte(listing), "mktree")))
	}
	f.Git("branch", "bomb", f.Git("commit-tree", "-m", "bomb", "-p", base.String(), strings.Fields(entry)[2]))
	f.Commit("more", "b", "b")
	f.refresh()
	for _, q := range []*pb.Browse{
		compareQuestion(9, true, "bomb"), archiveQuestion("tar", "", "bomb"),
		mergeQuestion(pb.Browse_Merge_MERGE, "main", "bomb"), mergeQuestion(pb.Browse_Merge_REBASE, "bomb", "main"),
	} {
		f.fails(q, pb.Browsed_OVER_LIMIT, "files and folders")
	}
	require.Zero(t, f.processes)
}

func TestLargeThingsAreCutShortAndSaySo(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	long := strings.Repeat(strings.Repeat("x", 99_999)+"\n", 200)
	f.Commit("base", "a", long, "b", "b\n")
	f.Pipe([]byte(long[:2*MaxCommitBytes]), "commit", "-q", "--amend", "-F", "-")
	f.refresh()

	files := f.ask(compareQuestion(9, true, "main")).Comparison.Files
	require.True(t, files[0].Truncated)
	require.EqualValues(t, 200, files[0].Additions)
	require.True(t, len(files[0].Patch) <= MaxPatchBytes && strings.HasSuffix(string(files[0].Patch), "x\n"))
	require.True(t, strings.HasSuffix(string(files[1].Patch), "+b\n"))

	commit := f.ask(logQuestion(1, "", "main")).Objects[0]
	require.True(t, len(commit.Data) == MaxCommitBytes && commit.Size > MaxCommitBytes)

	objects := f.ask(objectsQuestion(1<<30, "main:a", "main:b")).Objects
	require.True(t, objects[0].Data == nil && objects[0].Size == uint64(len(long)) && string(objects[1].Data) == "b\n")

	_, body := f.try(rawQuestion("a", "main"))
	require.True(t, long == string(body))
	f.fails(about(&pb.Browse{Limit: 1, What: &pb.Browse_Blame_{}}, "a", "main"), pb.Browsed_OVER_LIMIT, "cannot be blamed")
}

func TestADamagedCommitGraphIsNotBelieved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("first", "a", "1")
	f.Commit("second", "a", "2")
	f.Git("commit-graph", "write", "--reachable", "--changed-paths")
	f.refresh()
	sound, err := os.ReadFile(filepath.Join(f.Dir, ".git", "objects", "info", "commit-graph"))
	require.NoError(t, err)
	for at := range sound {
		f.repo.Name = fmt.Sprint(at)
		f.repo.CommitGraph = func() []byte { return append(append(sound[:at:at], ^sound[at]), sound[at+1:]...) }
		require.Len(t, f.ask(logQuestion(9, "a", "main")).Objects, 2)
	}
}

func TestAGraphThatIsTooLargeForTheCacheIsReadOnceWhileItIsInUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Generate(gittest.History{Commits: 100})
	f.refresh()
	loads := 0
	f.repo.Cache, f.repo.CommitGraph = NewCache(4<<10), func() []byte { loads++; return nil }
	for range 3 {
		f.ask(logQuestion(9, "", "main"))
		f.repo.Cache.Age()
	}
	require.Equal(t, 1, loads)
	f.repo.Cache.Age()
	f.ask(logQuestion(9, "", "main"))
	require.Equal(t, 2, loads)
}

func TestALongHistoryWithoutACommitGraphTakesNoMoreMemoryThanOne(t *testing.T) {
	t.Parallel()
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		f := newFixture(t, format)
		f.Generate(gittest.History{Commits: 300, WrongDates: true})
		for range 2 {
			f.Git("update-ref", "refs/heads/main", f.Git("commit-tree", "-m", "octopus", "-p", "main", "-p", "main~2", "-p", "main~4", "-p", "main~6", "main^{tree}"))
		}
		f.refresh()
		f.repo.Cache = NewCache(4 << 10)
		answer, err := f.repo.Answer(t.Context(), logQuestion(9, "", "main"))
		require.NoError(t, err)
		answer.Close()

		f.Pipe([]byte(f.Git("rev-parse", "main")+"\n"), "commit-graph", "write", "--stdin-commits", "--changed-paths")
		kept := f.repo.Cache.index(f.repo.Name).History
		f.refresh()
		read := graph.NewHistory(format, f.repo.CommitGraph())
		require.Equal(t, read.Len(), kept.Len())
		require.Less(t, kept.MemoryBytes(), int64(90*read.Len()))
		require.LessOrEqual(t, kept.MemoryBytes(), read.MemoryBytes())
		describe := func(h *graph.History, c graph.Commit) []any {
			all := []any{h.ID(c), h.Tree(c), h.Time(c), h.Generation(c)}
			for _, parent := range h.AppendParents(nil, c) {
				all = append(all, h.ID(parent))
			}
			return all
		}
		for c := range graph.Commit(read.Len()) {
			same, found := kept.Find(read.ID(c))
			require.True(t, found)
			require.Equal(t, describe(read, c), describe(kept, same))
		}
	}
}

func TestALongWalkIsNoSmallQuestion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	commit := "commit refs/heads/main\ncommitter C <c> 1 +0000\ndata 0\n"
	f.Pipe([]byte(commit+"reset refs/heads/root\nfrom refs/heads/main\n"+strings.Repeat(commit, smallReads*stepsPerRead+9)), "fast-import", "--quiet")
	f.Git("commit-graph", "write", "--reachable", "--changed-paths")
	f.refresh()
	for _, q := range []*pb.Browse{compareQuestion(0, false, "main", "root"), logQuestion(1, "", "main", "root"), logQuestion(1, "none", "main")} {
		_, err := f.repo.Small(q)
		require.ErrorIs(t, err, git.ErrLarge)
		f.ask(q)
	}
}

func TestACommitOpensABoundedNumberOfFolders(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "a", "a")
	var files, folders strings.Builder
	blob := f.ID("main:a")
	for i := range 20_000 {
		fmt.Fprintf(&files, "100644 blob %s\t%d\n", blob, i)
	}
	wide := strings.TrimSpace(string(f.Pipe([]byte(files.String()), "mktree")))
	var inEach, deep, nesting []*pb.Browse_Change
	below := strings.Repeat("/d", MaxPathBytes/2-2)
	for i := range 100 {
		fmt.Fprintf(&folders, "040000 tree %s\t%d\n", wide, i)
		inEach = append(inEach, &pb.Browse_Change{Path: fmt.Appendf(nil, "%d/0", i), Delete: true})
		deep = append(deep, &pb.Browse_Change{Path: fmt.Append(nil, i, below), Content: []byte("x")})
	}
	for _, move := range []string{"ab", "ba"} { // Each puts all that there is at the end of a long path.
		nesting = append(nesting, &pb.Browse_Change{From: []byte(move[:1]), Path: []byte(move[1:] + below)})
	}
	f.Git("branch", "wide", f.Git("commit-tree", "-m", "wide", strings.TrimSpace(string(f.Pipe([]byte(folders.String()), "mktree")))))
	f.refresh()
	f.fails(commitQuestion("main", nesting...), pb.Browsed_OVER_LIMIT, "folders deep")
	f.fails(commitQuestion("main", deep...), pb.Browsed_OVER_LIMIT, "smaller commits")
	f.fails(commitQuestion("wide", inEach...), pb.Browsed_OVER_LIMIT, "smaller commits")
	f.ask(commitQuestion("wide", inEach[:3]...))
	for _, q := range []*pb.Browse{commitQuestion("main", deep[0]), commitQuestion("wide", inEach[0])} {
		_, err := f.repo.Small(q)
		require.ErrorIs(t, err, git.ErrLarge)
	}
}
