package browse

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// requireWhole checks that an answer's pack is sound, and has all that its commit adds to the sides.
func (f *fixture) requireWhole(answer *pb.Browsed, sides ...string) {
	f.t.Helper()
	other := gittest.New(f.t, f.Format)
	if len(sides) > 0 {
		other.Pipe(f.Pack(sides...), "index-pack", "--stdin")
	}
	if len(answer.Pack) > 0 {
		other.Pipe(answer.Pack, "index-pack", "--stdin", "--strict")
	}
	other.Git("rev-list", "--objects", "--quiet", hexOf(answer.Made))
}

func TestMergesAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		merges, outcomes := f.lines("rev-list", "--all", "--min-parents=2", "--max-parents=2"), map[pb.Browsed_Failure]int{}
		for range 2 * *samples {
			sides := f.lines("rev-parse", pick(f, merges)+"^@")
			answer, _ := f.try(mergeQuestion(pb.Browse_Merge_MERGE, sides...))
			output, err := f.Try(nil, f.inCheckout(sides[0],
				"merge-tree", "--write-tree", "-z", "--name-only", "--no-messages", sides[0], sides[1])...)
			want := strings.FieldsFunc(string(output), func(c rune) bool { return c == 0 })
			outcomes[answer.Failure]++
			switch {
			case err != nil:
				require.Equal(t, pb.Browsed_CONFLICT, answer.Failure)
				require.Equal(t, fmt.Sprintf("%q", want[min(1, len(want)):]), fmt.Sprintf("%q", answer.Conflicts))
			case f.Git("merge-base", sides[0], sides[1]) == sides[1]:
				require.Equal(t, sides[0], hexOf(answer.Made))
			default:
				require.Equal(t, f.Git("commit-tree", "-m", "Message", "-p", sides[0], "-p", sides[1], want[0]), hexOf(answer.Made), answer.Reason)
				if *realRepo == "" {
					f.requireWhole(answer, sides...)
				}
			}
		}
		require.NotZero(t, outcomes[pb.Browsed_NONE])
		require.NotZero(t, outcomes[pb.Browsed_CONFLICT])
	})
}

// inCheckout returns the arguments that run Git in a checkout of a commit's .gitattributes files, as Git reads none without one.
func (f *fixture) inCheckout(commit string, args ...string) []string {
	checkout := f.t.TempDir()
	for _, name := range f.records("ls-tree", "-rz", "--name-only", commit) {
		if filepath.Base(name) == ".gitattributes" {
			require.NoError(f.t, writeFile(filepath.Join(checkout, name), f.Pipe(nil, "cat-file", "blob", commit+":"+name)))
		}
	}
	return append([]string{"-C", checkout, "--git-dir=" + f.Git("rev-parse", "--absolute-git-dir"), "--work-tree=."}, args...)
}

func numbered(name string, changes map[int]string) string {
	var text strings.Builder
	for i := range 30 {
		fmt.Fprintf(&text, "%s %d%s\n", name, i, changes[i])
	}
	return text.String()
}

// diverge makes a branch, topic, that needs everything a merge and a rebase can do.
func diverge(f *fixture) {
	f.Commit("base", "a", numbered("a", nil), "dir/b", numbered("b", nil), "c", "c\n", "NEWS", "news\n", ".gitattributes", "NEWS merge=union\n")
	f.Git("checkout", "-qb", "topic")
	f.Commit("a line of a file that main moves", "dir/b", numbered("b", map[int]string{3: " topic"}))
	f.Commit("the same patch as on main", "c", "c2\n")
	f.Commit("meant to be empty")
	f.Git("checkout", "-qb", "side", "topic~2")
	f.Commit("on a side branch", "side\xff", "side\n", "NEWS", "news\ntopic\n")
	f.Git("checkout", "-q", "topic")
	f.Git("merge", "-q", "--no-edit", "side")
	f.Commit("becomes empty", "a", numbered("a", map[int]string{1: " both"}))
	f.Commit("another line", "a", numbered("a", map[int]string{1: " both", 20: " topic"}))
	f.Git("checkout", "-q", "main")
	f.Commit("twin", "c", "c2\n")
	f.Commit("empty too")
	f.Git("mv", "dir", "moved")
	f.Commit("move", "a", numbered("a", map[int]string{1: " both", 10: " main"}), "NEWS", "news\nmain\n")
	f.refresh()
}

func TestEachWayToMergeMakesTheCommitsThatGitMakes(t *testing.T) {
	t.Parallel()
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		f := newFixture(t, format)
		diverge(f)
		for method, commands := range map[pb.Browse_Merge_Method][]string{
			pb.Browse_Merge_MERGE:  {"checkout -q --detach main", "merge -q -m Message topic"},
			pb.Browse_Merge_SQUASH: {"checkout -q --detach main", "merge -q --squash topic", "commit -q -m Message"},
			pb.Browse_Merge_REBASE: {"checkout -q --detach topic", "rebase -q main"},
		} {
			q := mergeQuestion(method, "main", "topic")
			answer := f.ask(q)
			f.requireWhole(answer, "main", "topic")
			for _, command := range commands {
				f.Git(strings.Fields(command)...)
			}
			require.Equal(t, f.ID("HEAD").Bytes(), answer.Made, method)

			q.GetMerge().DryRun = true
			require.Empty(t, f.ask(q).Pack)
		}
		f.fails(mergeQuestion(pb.Browse_Merge_FAST_FORWARD, "main", "topic"), pb.Browsed_CONFLICT, "not a fast-forward")
		for _, method := range []pb.Browse_Merge_Method{pb.Browse_Merge_FAST_FORWARD, pb.Browse_Merge_REBASE} {
			require.Equal(t, f.ID("main").Bytes(), f.ask(mergeQuestion(method, f.ID("main~3").String(), "main")).Made)
			require.Equal(t, f.ID("main").Bytes(), f.ask(mergeQuestion(method, "main", f.ID("main~3").String())).Made)
		}
	})
}

func TestARebaseNamesTheCommitAndThePathsThatConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "x\xff", "0\n")
	f.Git("checkout", "-qb", "topic")
	clash := f.Commit("clash", "x\xff", "1\n")
	f.Commit("undo", "x\xff", "0\n", "y", "y\n")
	f.Git("checkout", "-q", "main")
	f.Commit("main", "x\xff", "2\n")
	f.refresh()
	answer, _ := f.try(mergeQuestion(pb.Browse_Merge_REBASE, "main", "topic"))
	require.Contains(t, answer.Reason, "cannot replay "+clash.String())
	require.Equal(t, [][]byte{[]byte("x\xff")}, answer.Conflicts)
	f.ask(mergeQuestion(pb.Browse_Merge_SQUASH, "main", "topic"))
}

func change(path, content string) *pb.Browse_Change {
	return &pb.Browse_Change{Path: []byte(path), Content: []byte(content)}
}

func TestACommitOfChangesIsTheOneThatGitMakes(t *testing.T) {
	t.Parallel()
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		f := newFixture(t, format)
		files := []string{"a", "a\n", "a.c", "c\n", "dir/sub/only", "only\n", "old/x", "x\n", "old/y", "y\n", "tool", "#!\n"}
		first := f.Commit("Message", files...)
		f.refresh()
		var additions []*pb.Browse_Change
		for pair := range slices.Chunk(files, 2) {
			additions = append(additions, change(pair[0], pair[1]))
		}
		require.Equal(t, first.Bytes(), f.ask(commitQuestion("", additions...)).Made)

		module := strings.Repeat("7", 2*format.Size())
		answer := f.ask(commitQuestion("main",
			&pb.Browse_Change{Path: []byte("a"), Delete: true}, change("a/now a folder\xff", ""),
			&pb.Browse_Change{Path: []byte("dir/sub/only"), Delete: true}, change("dir", "now a file\n"),
			change("old/y", "y2\n"), &pb.Browse_Change{Path: []byte("new/er"), From: []byte("old")},
			&pb.Browse_Change{Path: []byte("tool"), Mode: git.ModeExecutable}, change("tool", "#!/bin/sh\n"),
			&pb.Browse_Change{Path: []byte("link"), Mode: git.ModeSymlink, Content: []byte("tool")},
			&pb.Browse_Change{Path: []byte("module"), Mode: git.ModeSubmodule, Content: []byte(module)},
		))
		f.requireWhole(answer, "main")
		f.Git("rm", "-rq", "a", "dir", "old")
		require.NoError(t, os.Chmod(filepath.Join(f.Dir, "tool"), 0o700))
		require.NoError(t, os.Symlink("tool", filepath.Join(f.Dir, "link")))
		f.Commit("Message", "a/now a folder\xff", "", "dir", "now a file\n", "new/er/x", "x\n", "new/er/y", "y2\n", "tool", "#!/bin/sh\n")
		f.Git("update-index", "--add", "--cacheinfo", "160000,"+module+",module")
		f.Git("commit", "-q", "--amend", "--no-edit")
		require.Equal(t, f.ID("HEAD").Bytes(), answer.Made)
		require.Zero(t, f.processes)
	})
}

func TestAChangeThatWouldLoseOrMisplaceAFileIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "file", "1", "dir/x", "2")
	f.refresh()
	for reason, c := range map[string]*pb.Browse_Change{
		`"dir" is a folder`:      change("dir", "3"),
		`"file" is not a folder`: change("file/x", "3"),
		`"none" does not exist`:  {Path: []byte("none"), Delete: true},
		`"new" does not exist`:   {Path: []byte("new"), Mode: git.ModeExecutable},
		`"dir/x" exists already`: {Path: []byte("dir/x"), From: []byte("file")},
	} {
		f.fails(commitQuestion("main", c), pb.Browsed_CONFLICT, reason)
	}
	for _, c := range []*pb.Browse_Change{
		change("", "3"), change("../x", "3"), change("a//b", "3"), change("a\x00b", "3"),
		{Path: []byte("file"), Mode: git.ModeFolder}, {Path: []byte("file"), Mode: git.ModeSubmodule},
	} {
		f.fails(commitQuestion("main", c), pb.Browsed_INVALID, "")
	}
}

func TestAMergeReadsOnlyTheFoldersThatBothSidesHaveChanged(t *testing.T) {
	t.Parallel()
	const folders = 100
	f := newFixture(t, git.SHA1)
	everywhere := func(text string) (files []string) {
		for i := range folders {
			files = append(files, fmt.Sprint(i, "/file"), fmt.Sprintln(i, text))
		}
		return files
	}
	f.Commit("base", append(everywhere("base"), "both/file", "1\n", "both/.gitattributes", "file merge=union\n")...)
	f.Git("branch", "side")
	f.Commit("ours", append(everywhere("ours"), "both/file", "2\n")...)
	f.Git("checkout", "-q", "side")
	f.Commit("theirs", "both/file", "3\n")
	f.Git("checkout", "-q", "main")
	f.refresh()
	r := f.repo.newReader(t.Context())
	defer r.Close()
	require.NoError(t, r.answer(mergeQuestion(pb.Browse_Merge_MERGE, "main", "side")))
	require.Empty(t, r.Reason)
	require.Less(t, r.reads, folders)
	f.Pipe(r.Pack, "unpack-objects")
	require.Equal(t, f.Git("merge-tree", "--write-tree", "main", "side"), f.ID(hexOf(r.Made)+"^{tree}").String())
}
