package browse

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

func TestOnlyPlainPatchesAreMadeWithoutGit(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		f := newFixture(t, format)
		f.Commit("root", "text", numbered("a", nil), "gone", "1\n", "empty", "", "run", "1\n", "dir/.gitattributes", "*.c diff=cpp\n*.bin binary\n* text\n")
		plain := map[git.ID]bool{f.ID("HEAD"): true}
		plain[f.Commit("edit", "text", numbered("a", map[int]string{3: "b", 20: "c"})+"no end", "dir/new", "2\n", "dir/empty", "")] = true
		f.Git("rm", "gone", "empty")
		plain[f.Commit("delete")] = true
		for _, change := range [][]string{{"+x", "1\n"}, {"-x", "2\n"}} {
			f.Commit("content", "run", change[1])
			f.Git("update-index", "--chmod="+change[0], "run")
			f.Git("commit", "--amend", "--no-edit", "--quiet")
			f.Git("checkout", "run")
			plain[f.ID("HEAD")] = true
		}
		for _, file := range [][]string{
			{"dir/sub/a.c", "1\n"}, {"dir/a.bin", "1\n"}, {"zero", "\x00"}, {"a b", "1\n"}, {"é", "1\n"}, {"long", strings.Repeat("a long line\n", 200_000)},
		} {
			plain[f.Commit("for Git", append(file, "also", file[0])...)] = false
		}
		f.refresh()
		for commit, isPlain := range plain {
			before, patches := f.processes, ""
			for _, file := range f.ask(compareQuestion(100, true, commit.String())).Comparison.Files {
				if patches += string(file.Patch); file.Truncated {
					patches = ""
				}
			}
			require.Equal(t, isPlain, f.processes == before, patches)
			if patches != "" {
				require.Equal(t, string(f.Pipe(nil, f.inCheckout(commit.String(), "show", "--format=", "--full-index", commit.String())...)), patches)
			}
		}
	})
}

// sketch is a tree by its paths. A value is an entry's mode and a number for its content, and a path with the mode of a folder is an empty one.
type sketch map[string]sketched

type sketched struct {
	mode    string
	content int
}

func (s sketch) write(objects map[git.ID]git.Object) git.ID {
	store := func(o git.Object) git.ID {
		objects[gittest.Hash(git.SHA1, o)] = o
		return gittest.Hash(git.SHA1, o)
	}
	entries, folders := map[string][]byte{}, map[string]sketch{}
	for path, file := range s {
		switch name, rest, deeper := strings.Cut(path, "/"); {
		case deeper && folders[name] == nil:
			folders[name] = sketch{rest: file}
		case deeper:
			folders[name][rest] = file
		case file.mode == "40000":
			entries[name+"/"] = gittest.Entry("40000 "+name, store(gittest.Tree()))
		default:
			entries[name] = gittest.Entry(file.mode+" "+name, store(gittest.Blob(numbered(fmt.Sprint(file.content), nil))))
		}
	}
	for name, inner := range folders {
		delete(entries, name)
		entries[name+"/"] = gittest.Entry("40000 "+name, inner.write(objects))
	}
	var ordered [][]byte
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		ordered = append(ordered, entries[name])
	}
	return store(gittest.Tree(ordered...))
}

// edited adds, changes, deletes and moves some files and folders, a few of which Git would mend.
func (s sketch) edited(f *fixture, times int) sketch {
	s = maps.Clone(s)
	for range times {
		name := func() string { return pick(f, []string{"a", "a.b", "a0", "b", "c"}) }
		path := strings.Join([]string{name(), name(), name()}[:1+min(f.random.IntN(6), 2)], "/")
		for old, file := range maps.Clone(s) {
			if rest, inside := strings.CutPrefix(old, path); inside && (rest == "" || rest[0] == '/') {
				if delete(s, old); file.content%3 == 0 {
					s[path+"~"+rest] = file
				}
			}
		}
		if f.random.IntN(4) > 0 {
			s[path] = sketched{pick(f, append(slices.Repeat([]string{"100644"}, 30), "100755", "120000", "100664", "40000")), f.random.IntN(100)}
		}
	}
	return s
}

func TestAMergeWithoutGitWritesGitsTrees(t *testing.T) {
	t.Parallel()
	f, objects := newFixture(t, git.SHA1), map[git.ID]git.Object{}
	commit := func(s sketch, parents ...git.ID) git.ID {
		o := gittest.Commit(s.write(objects), len(objects), fmt.Sprint(f.random.Int()), parents...)
		objects[gittest.Hash(git.SHA1, o)] = o
		return gittest.Hash(git.SHA1, o)
	}
	var pairs [][]string
	refs := ""
	for i := range 6 * *samples {
		base := sketch{}.edited(f, 2+f.random.IntN(20))
		root := commit(base)
		ours, theirs := commit(base.edited(f, 1+f.random.IntN(3)), root), commit(base.edited(f, 1+f.random.IntN(3)), root)
		pairs = append(pairs, []string{ours.String(), theirs.String()})
		refs += fmt.Sprintf("create refs/heads/ours%d %s\ncreate refs/heads/theirs%d %s\n", i, ours, i, theirs)
	}
	f.Commit("main")
	f.Pipe(gittest.Pack(git.SHA1, slices.Collect(maps.Values(objects))...), "index-pack", "--stdin")
	f.Pipe([]byte(refs), "update-ref", "--stdin")
	f.refresh()
	withoutGit := 0
	for _, sides := range pairs {
		answer, err := f.repo.Small(mergeQuestion(pb.Browse_Merge_MERGE, sides...))
		if err != nil {
			require.ErrorIs(t, err, git.ErrLarge)
			continue
		}
		withoutGit++
		f.Pipe(answer.Pack, "unpack-objects")
		f.Git("rev-list", "--objects", "--quiet", hexOf(answer.Made))
		require.Equal(t, f.Git("merge-tree", "--write-tree", sides[0], sides[1]), f.ID(hexOf(answer.Made)+"^{tree}").String(), sides)
	}
	require.Greater(t, withoutGit, len(pairs)/4)
}
