package browse

import (
	"bytes"
	"maps"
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

// cloneOf returns a repository with an excerpt's objects and shallow commits, which can fetch no more.
func (f *fixture) cloneOf(q *pb.Browse_Excerpt) *gittest.Repo {
	answer, err := f.repo.Answer(f.t.Context(), &pb.Browse{What: &pb.Browse_Excerpt_{Excerpt: q}})
	require.NoError(f.t, err)
	defer answer.Close()
	var body bytes.Buffer
	require.NoError(f.t, answer.Body(f.t.Context(), &body))
	lines, data, _ := bytes.Cut(body.Bytes(), []byte("\n\n"))
	clone, shallow := gittest.New(f.t, f.Format), ""
	clone.Pipe(data, "index-pack", "--stdin")
	for line := range strings.SplitSeq(string(lines), "\n") {
		if id, found := strings.CutPrefix(line, "shallow "); found {
			shallow += id + "\n"
		}
	}
	require.NoError(f.t, os.WriteFile(filepath.Join(clone.Dir, ".git", "shallow"), []byte(shallow), 0o600))
	return clone
}

// only is rev-list's answer, without its guesses from dates.
func only(repo *gittest.Repo, tip string, others ...string) []string {
	hidden := map[string]bool{}
	for id := range strings.FieldsSeq(repo.Git(append([]string{"rev-list"}, others...)...)) {
		hidden[id] = true
	}
	return slices.Sorted(slices.Values(slices.DeleteFunc(strings.Fields(repo.Git("rev-list", tip)), func(id string) bool { return hidden[id] })))
}

func TestAnExcerptWithNoDepthIsExactForAnUpdatesRanges(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		all := f.repo.Refs.(refMap)
		cut := 0
		for range *samples {
			// Two old tags and the updated branch are the only references, so that most of the history must be found.
			pick := func(from []string) string { return from[f.random.IntN(len(from))] }
			old, value := pick(f.commits[:100]), pick(f.commits[:100])
			others := []string{old, pick(f.commits[:150]), pick(f.commits[:150])}
			raw := func(id string) []byte { return f.ID(id).Bytes() }
			refs := refMap{}
			for name, id := range map[string]string{"refs/heads/updated": value, "refs/tags/0": old, "refs/tags/1": others[1], "refs/tags/2": others[2]} {
				refs[name] = &pb.Ref{Name: name, Id: raw(id)}
			}
			f.repo.Refs, f.repo.Log = refs, nil
			clone := f.cloneOf(&pb.Browse_Excerpt{Updates: []*pb.Update{{Ref: "refs/heads/updated", Old: raw(old), New: raw(value)}}, MaxRefs: 3})
			require.Equal(t, only(f.Repo, value, old), only(clone, value, old))
			require.Equal(t, only(f.Repo, old, value), only(clone, old, value))
			added := only(f.Repo, value, others...)
			require.Equal(t, added, only(clone, value, others...))
			for _, id := range added[:min(len(added), 3)] {
				changes := []string{"diff-tree", "-r", "--root", "--diff-filter=M", "--no-renames", "--raw", id}
				if want := f.Git(changes...); !strings.Contains(f.Git("diff-tree", "-t", "--diff-filter=D", id), "040000") {
					require.Equal(t, want, clone.Git(changes...))
				}
			}
			cut += len(f.Git("rev-list", value)) - len(clone.Git("rev-list", value))
		}
		require.Positive(t, cut, "the excerpts had all of the history")
		f.repo.Refs = maps.Clone(all)
		require.Equal(t, f.Git("rev-list", "--count", "main"), f.cloneOf(&pb.Browse_Excerpt{Depth: 1000}).Git("rev-list", "--count", f.ID("main").String()))
	})
}

func TestAnExcerptHasNothingThatOnlyAHiddenReferenceReaches(t *testing.T) {
	f := newFixture(t, git.SHA1)
	f.Commit("shown")
	f.Git("checkout", "--quiet", "-b", "secret")
	secret := f.Commit("secret", "key", "hunter2")
	f.Git("checkout", "--quiet", "main")
	f.refresh()
	f.hide(func(ref string) bool { return ref == "refs/heads/secret" })
	clone := f.cloneOf(&pb.Browse_Excerpt{Updates: []*pb.Update{{Ref: "refs/heads/x", Old: secret.Bytes(), New: secret.Bytes()}}, Depth: 10, MaxRefs: 10})
	require.ElementsMatch(t, strings.Fields(f.Git("rev-parse", "main", "main^{tree}")),
		strings.Fields(clone.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
}

func TestAnExcerptOfALargeTreeHasWhatLogAndDiffRead(t *testing.T) {
	f := newFixture(t, git.SHA1)
	f.Commit("base", "large", strings.Repeat("x", smallTreeBytes), "a/b/file", "1", "gone/deep/file", "1")
	f.Git("checkout", "--quiet", "-b", "topic")
	old := f.Commit("mine", "c/file", "1")
	f.Git("tag", "old")
	f.Git("checkout", "--quiet", "main")
	f.Git("rm", "--quiet", "-r", "gone")
	f.Commit("theirs", "a/b/file", "2", "d/e/file", "1")
	f.Git("rebase", "--quiet", "main", "topic")
	f.Git("checkout", "--quiet", "main")
	f.Commit("later", ".mailmap", "Ada <ada@example.com>\n")
	f.refresh()
	clone := f.cloneOf(&pb.Browse_Excerpt{Updates: []*pb.Update{{Ref: "refs/heads/topic", Old: old.Bytes(), New: f.ID("topic").Bytes()}}})
	for _, command := range [][]string{
		{"diff-tree", "-r", "--name-status", old.String(), f.ID("topic").String()}, {"cat-file", "blob", f.ID("main").String() + ":.mailmap"},
	} {
		require.Equal(t, f.Git(command...), clone.Git(command...))
	}
}
