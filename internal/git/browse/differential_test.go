package browse

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

func TestFilesAndObjectsAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for range *samples {
			commit := pick(f, f.commits)
			if path := f.pathIn(commit, "blob"); path != "" {
				want := f.Pipe(nil, "cat-file", "blob", commit+":"+path)
				answer, body := f.try(rawQuestion(path, commit))
				require.Equal(t, string(want), string(body), path)
				require.EqualValues(t, len(want), answer.Objects[0].Size)

				objects := f.ask(objectsQuestion(uint64(len(want)), commit+":"+path, commit+":"+path+"/none", commit)).Objects
				require.Equal(t, string(want), string(objects[0].Data))
				require.Equal(t, f.ID(commit+":"+path).Bytes(), objects[0].Id)
				require.EqualValues(t, git.None, objects[1].Kind)
				require.Equal(t, f.Git("cat-file", "-s", commit), fmt.Sprint(objects[2].Size))
			}
		}
		require.Zero(t, f.processes)
	})
}

func TestTreesAndTheirLastCommitsAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for i := range *samples {
			commit, path := pick(f, f.commits), ""
			if i%2 == 0 { // The root comes up often enough for one answer to build on another.
				path = f.pathIn(commit, "tree")
			}
			var entries, names, last []string
			q := &pb.Browse{Limit: 7, What: &pb.Browse_Tree_{Tree: &pb.Browse_Tree{LastCommits: true}}}
			f.pages(about(q, path, commit), 1e6, func(page *pb.Browsed) {
				for c := f.Format.Entries(page.Objects[0].Data); c.Exists(); c.Next() {
					entries, names = append(entries, fmt.Sprintf("%s %s %s", c.Mode(), c.ID(), c.Name())), append(names, string(c.Name()))
				}
				for _, place := range page.LastCommits {
					last = append(last, hexOf(page.Commits[place].Id))
				}
			})
			var want []string
			for _, record := range f.records("ls-tree", "-z", commit+":"+path) {
				about, name, _ := strings.Cut(record, "\t")
				want = append(want, strings.Fields(about)[0]+" "+strings.Fields(about)[2]+" "+name)
			}
			require.Equal(t, want, entries)
			for _, j := range f.random.Perm(len(names))[:min(len(names), 6)] {
				full := strings.TrimPrefix(path+"/"+names[j], "/")
				require.Equal(t, f.Git("rev-list", "-1", commit, "--", full), last[j], "%s %q", commit, full)
			}
		}
		require.Zero(t, f.processes)
	})
}

func TestLogsAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for i := range 6 * *samples {
			revs, path := []string{pick(f, f.commits)}, ""
			args := []string{"rev-list", "--max-count=400", revs[0]}
			for range i / 3 % 3 {
				revs = append(revs, pick(f, f.commits))
				args = append(args, "^"+revs[len(revs)-1])
			}
			if i%3 > 0 {
				path = f.pathIn(pick(f, f.commits), "blob", "tree", "commit")
			}
			q := logQuestion(40, path, revs...)
			if i%7 == 0 {
				q.GetLog().FirstParent, args = true, append(args, "--first-parent")
			}
			if path != "" {
				args = append(args, "--", path)
			}
			got := []string{}
			f.pages(q, 10, func(page *pb.Browsed) {
				for _, commit := range page.Objects {
					got = append(got, hexOf(commit.Id))
				}
			})
			want := f.lines(args...)
			if f.wrongDates && len(revs) > 1 {
				excluded := setOf(f.lines(append([]string{"rev-list"}, revs[1:]...)...))
				want = slices.DeleteFunc(want, func(id string) bool { return excluded[id] })
			}
			require.Equal(t, want, got, "%q", args)
		}
		require.Zero(t, f.processes)
	})
}

func TestFirstParentLogsOfAMergeWithAnExcludedParentAreGits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "a", "1")
	f.Git("checkout", "-qb", "side")
	f.Commit("add", "f", "1")
	f.Commit("later", "b", "1")
	f.Git("checkout", "-qb", "topic", "main")
	f.Git("merge", "-q", "--no-ff", "-m", "merge", "side~")
	f.Git("checkout", "-q", "main")
	f.Commit("later", "a", "2")
	f.refresh()
	for _, not := range f.lines("rev-parse", "main", "main~", "side", "side~") {
		for _, paths := range [][]string{nil, {"f"}, {"a"}} {
			q := logQuestion(9, strings.Join(paths, ""), "topic", not)
			q.GetLog().FirstParent = true
			got := []string{}
			for _, commit := range f.ask(q).Objects {
				got = append(got, hexOf(commit.Id))
			}
			args := append([]string{"rev-list", "--first-parent", "topic", "^" + not, "--"}, paths...)
			require.Equal(t, f.lines(args...), got, "%q", args)
		}
	}
}

func setOf(items []string) map[string]bool {
	set := map[string]bool{}
	for _, item := range items {
		set[item] = true
	}
	return set
}

func TestAmongMergeBasesOfOneDateTheChoiceIsGits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("root")
	made := []string{f.ID("HEAD").String()}
	for i := range 40 {
		date := fmt.Sprintf("@%d +0000", 1_900_000_000+i/15)
		f.Env = []string{"GIT_AUTHOR_DATE=" + date, "GIT_COMMITTER_DATE=" + date}
		recent := made[max(0, len(made)-6):]
		made = append(made, f.Git("commit-tree", "-m", fmt.Sprint(i), "-p", pick(f, recent), "-p", pick(f, recent), "HEAD^{tree}"))
		f.Git("branch", fmt.Sprint("b", i), made[i+1])
	}
	f.refresh()
	several := 0
	for i, a := range made {
		for _, b := range made[max(0, i-2):min(len(made), i+3)] {
			bases := f.lines("merge-base", "--all", a, b)
			several += min(1, len(bases)-1)
			require.Equal(t, bases[0], hexOf(f.ask(compareQuestion(0, false, b, a)).Comparison.MergeBase))
		}
	}
	require.Greater(t, several, 10)
}

func TestMergeBasesAndCountsAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		only := func(a, b []string) int {
			others := setOf(b)
			return len(slices.DeleteFunc(slices.Clone(a), func(id string) bool { return others[id] }))
		}
		for range 2 * *samples {
			base, head := pick(f, f.commits), pick(f, f.commits)
			got := f.ask(compareQuestion(0, false, head, base)).Comparison
			ofBase, ofHead := f.lines("rev-list", base), f.lines("rev-list", head)
			require.Equal(t, []int{only(ofHead, ofBase), only(ofBase, ofHead)}, []int{int(got.Ahead), int(got.Behind)})
			bases, _ := f.Try(nil, "merge-base", "--all", base, head) // It fails if there is none.
			if f.wrongDates && len(bases) > 0 {                       // Two may have one date.
				require.Contains(t, strings.Fields(string(bases)), hexOf(got.MergeBase))
			} else {
				first, _, _ := strings.Cut(string(bases), "\n")
				require.Equal(t, first, hexOf(got.MergeBase))
			}
		}
		require.Zero(t, f.processes)
	})
}

func TestChangedFilesAndPatchesAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for i := range 2 * *samples {
			at := f.random.IntN(len(f.commits) - 20)
			revs := []string{f.commits[at], f.commits[at+f.random.IntN(20)]}[:1+i%2]
			var names, counts []string
			var patches []byte
			var from string
			cut := false
			f.pages(compareQuestion(20, i%4 < 2, revs...), 1e6, func(page *pb.Browsed) {
				from = hexOf(page.Comparison.MergeBase)
				if from == "" {
					from = hexOf(page.Comparison.Base)
				}
				for _, file := range page.Comparison.Files {
					names = append(names, file.Status)
					if file.OldPath != nil {
						names = append(names, string(file.OldPath))
					}
					names, patches, cut = append(names, string(file.Path)), append(patches, file.Patch...), cut || file.Truncated
					counts = append(counts, numstat(file))
				}
			})
			if from == "" {
				from = f.Git("hash-object", "-t", "tree", "/dev/null")
			}
			want := f.records("diff", "-z", "--name-status", from, revs[0])
			for j := range want {
				want[j] = regexp.MustCompile(`^R\d{3}$`).ReplaceAllString(want[j], "R")
			}
			require.Equal(t, want, append([]string{}, names...))
			if i%4 < 2 && !cut {
				require.Equal(t, string(f.Pipe(nil, f.inCheckout(revs[0], "diff", "--full-index", from, revs[0])...)), string(patches))
				for j, line := range f.lines(f.inCheckout(revs[0], "diff", "--numstat", from, revs[0])...) {
					require.True(t, strings.HasPrefix(line, counts[j]), "%q does not start with %q", line, counts[j])
				}
			}
		}
	})
}

// numstat returns how git diff --numstat starts a file's line, as far as the file's patch shows that.
func numstat(file *pb.Browsed_File) string {
	switch {
	case file.Status == "T" || bytes.Equal(file.OldId, file.Id):
		return ""
	case file.Binary:
		return "-\t-\t"
	default:
		return fmt.Sprintf("%d\t%d\t", file.Additions, file.Deletions)
	}
}

func TestBlameIsGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		header := regexp.MustCompile(`(?m)^[0-9a-f]{40,64} \d+ \d+`)
		for range *samples {
			commit := pick(f, f.commits)
			path := f.pathIn(commit, "blob")
			if path == "" {
				continue
			}
			want := header.FindAllString(f.Git("blame", "--porcelain", commit, "--", path), -1)
			var got []string
			f.pages(about(&pb.Browse{Limit: uint32(len(want)/2 + 1), What: &pb.Browse_Blame_{Blame: &pb.Browse_Blame{}}}, path, commit), 2, func(page *pb.Browsed) {
				for _, run := range page.Blame {
					id := hexOf(page.Commits[run.Commit].Id)
					f.ask(rawQuestion(string(run.OriginalPath), id))
					for i := range run.Count {
						got = append(got, fmt.Sprintf("%s %d %d", id, run.OriginalLine+i, run.Line+i))
					}
				}
			})
			require.Equal(t, want, got, "%s %q", commit, path)
		}
	})
}

func TestArchivesAreGits(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for format, path := range map[string]string{"tar": f.pathIn("HEAD", "tree"), "zip": "", "tar.gz": ""} {
			_, got := f.try(archiveQuestion(format, path, "HEAD"))
			if format == "tar.gz" {
				unzipped, err := gzip.NewReader(bytes.NewReader(got))
				require.NoError(t, err)
				got, err = io.ReadAll(unzipped)
				require.NoError(t, err)
			}
			want := f.Pipe(nil, append([]string{"archive", "--prefix=top/", "--format=" + format[:3], "HEAD", "--"}, slices.DeleteFunc([]string{path}, func(p string) bool { return p == "" })...)...)
			require.True(t, bytes.Equal(want, got), format)
		}
	})
}

func TestReferencesAreInGitsOrder(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		for order, key := range []string{"refname", "-committerdate", "committerdate"} {
			for prefix, star := range map[string]string{"refs/heads/": "", "refs/tags/v": "*"} {
				got := []string{}
				what := &pb.Browse_Refs{Prefix: []byte(prefix), Order: pb.Browse_Refs_Order(order)}
				for more := true; more; {
					page := f.ask(&pb.Browse{Limit: 4, What: &pb.Browse_Refs_{Refs: what}})
					for _, ref := range page.Refs {
						got = append(got, fmt.Sprintf("%s %s", ref.Name, hexOf(page.Commits[ref.GetCommit()].Id)))
						what.After, what.AfterSeconds = ref.Name, ref.Seconds
					}
					more = page.MoreAfter > 0
				}
				sort := "--sort=" + strings.Replace(key, "committer", star+"committer", 1)
				want := f.lines("for-each-ref", sort, "--format=%(refname) %("+star+"objectname)")
				nested := f.lines("for-each-ref", "--format=%(if:equals=tag)%(*objecttype)%(then)%(refname) %(end)")
				other := func(line string) bool { // Git 2.39 follows one tag only.
					return !strings.HasPrefix(line, prefix) || slices.ContainsFunc(nested, func(tag string) bool { return strings.HasPrefix(line, tag) })
				}
				require.Equal(t, slices.DeleteFunc(want, other), slices.DeleteFunc(got, other), sort)
			}
		}
		require.Zero(t, f.processes)
	})
}

func TestExactlyWhatVisibleReferencesReachIsReached(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		all := f.lines("rev-list", "--objects", "--no-object-names", "--all")
		for range 6 { // With one cache throughout, which must never vouch for what has since been hidden.
			shown := map[string]bool{}
			args := []string{"rev-list", "--objects", "--no-object-names"}
			for _, ref := range f.lines("for-each-ref", "--format=%(refname)") {
				if f.random.IntN(8) == 0 || len(shown) == 0 {
					shown[ref], args = true, append(args, ref)
				}
			}
			f.hide(func(ref string) bool { return !shown[ref] })
			reached := setOf(f.lines(args...))
			var asked, want []git.ID
			for i := range 4 * *samples {
				text := pick(f, [][]string{all, f.commits}[i%2])
				id, _ := f.Format.ParseID([]byte(text))
				asked = append(asked, id)
				if !reached[text] {
					want = append(want, id)
				}
				if i%2 == 1 {
					require.Equal(t, reached[text], f.ask(objectsQuestion(0, text)).Objects[0].Kind != 0, text)
				}
			}
			got, err := f.repo.Unreached(t.Context(), asked)
			require.NoError(t, err)
			slices.SortFunc(want, git.ID.Compare)
			require.Equal(t, slices.Compact(want), got)
		}
	})
}
