package browse

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// requireMergesAsGit compares each way to merge topic into main with what Git does in a checkout, and counts the conflicts.
func (f *fixture) requireMergesAsGit() (conflicts int) {
	f.t.Helper()
	f.refresh()
	for method, commands := range map[pb.Browse_Merge_Method][]string{
		pb.Browse_Merge_MERGE:  {"checkout -qf --detach main", "merge -q -m Message topic", "merge --abort"},
		pb.Browse_Merge_REBASE: {"checkout -qf --detach topic", "rebase -q main", "rebase --abort"},
	} {
		answer, _ := f.try(mergeQuestion(method, "main", "topic"))
		f.Git(strings.Fields(commands[0])...)
		if _, err := f.Try(nil, strings.Fields(commands[1])...); err == nil {
			require.Equal(f.t, f.ID("HEAD").String(), hexOf(answer.Made), "%v: %s", method, answer.Reason)
			continue
		}
		unmerged := f.records("diff", "-z", "--name-only", "--diff-filter=U")
		require.Equal(f.t, fmt.Sprintf("%q", unmerged), fmt.Sprintf("%q", answer.Conflicts), method)
		f.Git(strings.Fields(commands[2])...)
		conflicts++
	}
	return conflicts
}

func TestMergesHeedAttributesAsACheckoutDoes(t *testing.T) {
	t.Parallel()
	const file, root, inner = "a/b/file", ".gitattributes", "a/b/.gitattributes"
	for name, test := range map[string]struct {
		// Each is files to commit: before the sides part, first on main, and first on topic.
		base, main, topic []string
		conflicts         int
	}{
		"none":                        {},
		"in a folder":                 {base: []string{inner, "file -merge"}, conflicts: 2},
		"binary in the folder above":  {base: []string{"a/.gitattributes", "b/* binary"}, conflicts: 2},
		"a macro":                     {base: []string{root, "[attr]lock -merge", inner, "* lock"}, conflicts: 2},
		"a driver":                    {base: []string{inner, "* merge=binary"}, conflicts: 2},
		"a driver that is not set up": {base: []string{inner, "* merge=ours"}},
		"a folder overrides the root": {base: []string{root, "* -merge", inner, "* merge"}},
		"another folder":              {base: []string{"a/c/.gitattributes", "* -merge"}},
		"added by the branch":         {main: []string{inner, "* -merge"}, conflicts: 2},
		"added by the source":         {topic: []string{root, "file -merge"}, conflicts: 1},
		"removed by the source":       {base: []string{inner, "* -merge"}, topic: []string{inner, ""}, conflicts: 1},
		"merged from both sides": {
			base: []string{inner, "#\n\n\n\n#\n"}, main: []string{inner, "#main\n\n\n\n#\n"},
			topic: []string{inner, "#\n\n\n\n* -merge\n"}, conflicts: 1,
		},
		"a union": {base: []string{inner, "NEWS merge=union"}, main: []string{"a/b/NEWS", "main\n"}, topic: []string{"a/b/NEWS", "topic\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, git.SHA1)
			f.Commit("base", append(test.base, file, numbered("line", nil))...)
			f.Git("checkout", "-qb", "topic")
			f.Commit("topic's attributes", test.topic...)
			f.Commit("topic's line", file, numbered("line", map[int]string{20: " topic"}))
			f.Git("checkout", "-q", "main")
			f.Commit("main", append(test.main, file, numbered("line", map[int]string{3: " main"}))...)
			require.Equal(t, test.conflicts, f.requireMergesAsGit())
		})
	}
}

func TestAMergeHeedsTheAttributesOfWhereAFileHasMoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "free/file", numbered("line", nil), "free/other", "1", "locked/.gitattributes", "* -merge")
	f.Git("checkout", "-qb", "topic")
	f.Git("mv", "free/file", "locked/file")
	f.Commit("move", "locked/file", numbered("line", map[int]string{20: " topic"}))
	f.Git("checkout", "-q", "main")
	f.Commit("main", "free/file", numbered("line", map[int]string{3: " main"}))
	require.Equal(t, 2, f.requireMergesAsGit())
}

func TestARebaseConvertsCommitsAsGitDoes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("base", "a", "a")
	write := func(parent, name, headers string) string {
		f.Commit("for its tree", fmt.Sprintf("%x", name), "new")
		text := fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s <a@b> 1 +0000\ncommitter C <c@d> 2 +0000\n%s\n%[3]s\n",
			f.ID("HEAD^{tree}"), parent, name, headers)
		return strings.TrimSpace(string(f.Pipe(text, "hash-object", "-w", "-t", "commit", "--stdin")))
	}
	tip := f.ID("main").String()
	f.Git("checkout", "-q", "--detach")
	tip = write(write(write(tip, "\xc8\xe2\xe0\xed", "encoding cp1251\n"), "\x93\xfa\x96\x7b", "encoding SJIS\n"), "Andr\xe9", "")
	f.Git("branch", "topic", tip)
	f.Git("branch", "unknown", write(tip, "\xc8", "encoding unheard-of\n"))
	f.Git("checkout", "-q", "main")
	f.Commit("main", "b", "b")
	require.Zero(t, f.requireMergesAsGit())

	q := mergeQuestion(pb.Browse_Merge_REBASE, "main", "unknown")
	f.ask(q)
	q.GetMerge().Authorship = &pb.Browse_Authorship{Committer: []byte("Zoë <z@z> 1 +0000"), Author: authorship.Author}
	f.fails(q, pb.Browsed_CONFLICT, "cannot be converted")
}

func TestPatchesHeedTheHeadsAttributes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	files := func(version string) []string {
		code := "class A:\n    def method(self):\n" + strings.Repeat("        pass\n", 9) + "        return " + version + "\n"
		return []string{"lock", version, "src/a.py", code, "src/deep/data", "\x00" + version, "src/deep/plain", version}
	}
	f.Commit("base", append(files("1\n"), "src/deep/gone.min", "1\n")...)
	f.Git("rm", "-q", "src/deep/gone.min")
	f.Commit("head", append(files("2\n"), ".gitattributes", "lock -diff\n*.min binary\n",
		"src/.gitattributes", "*.py diff=python\ndata diff\n")...)
	f.refresh()
	var patches string
	binary := map[string]bool{}
	for _, file := range f.ask(compareQuestion(99, true, "main")).Comparison.Files {
		patches, binary[string(file.Path)] = patches+string(file.Patch), file.Binary
	}
	require.Equal(t, string(f.Pipe(nil, "diff", "--full-index", "main~", "main")), patches)
	require.Contains(t, patches, "@@ def method")
	require.True(t, binary["lock"] && binary["src/deep/gone.min"] && !binary["src/deep/data"])
}

func TestArchivesSubstituteFromTheVisibleReferences(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("first", "dir/.gitattributes", "version export-subst", "dir/version", "$Format:%(describe) (%D) %aN$",
		"tags", "$Format:%(describe:tags)$")
	f.Git("tag", "-am", "v1", "v1")
	old := f.Commit("second").String()
	f.Git("branch", "release")
	f.Commit("third", ".mailmap", "Lovelace <ada@example.com>\n", ".gitattributes", "tags export-subst")
	f.Git("tag", "light")
	f.refresh()
	want := map[string][]byte{}
	for _, rev := range []string{"main", old} {
		want[rev] = f.Pipe(nil, "archive", "--prefix=top/", rev)
		require.Contains(t, string(want[rev]), ") Lovelace")
	}
	require.Contains(t, string(want[old]), "v1-1-g"+old[:7]+" (release)")
	q := archiveQuestion("tar", "", old)
	q.Cached = Version(f.ask(q))

	f.Git("tag", "-am", "secret", "secret", old)
	f.Git("branch", "secret-plan")
	f.refresh()
	answer, body := f.try(q)
	require.False(t, answer.Unchanged)
	require.Contains(t, string(body), "secret (")

	f.hide(func(ref string) bool { return strings.Contains(ref, "secret") })
	require.True(t, f.ask(q).Unchanged)
	for rev := range want {
		_, body := f.try(archiveQuestion("tar", "", rev))
		require.Equal(t, string(want[rev]), string(body))
	}
}

func TestPeopleAreMappedAsGitMapsThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	for _, who := range []string{"A <a@x>", "B <B@X>", "c <c@x>", "Other <c@x>", "D <d@x>", "E <>", "F <f@x>", "G <g@x>", "\xc8 <h@x>"} {
		parent := f.Commit("base", "file", who)
		text := fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s 1 +0000\ncommitter %[3]s 2 +0000\nencoding cp1251\n\nm\n",
			f.ID("HEAD^{tree}"), parent, who)
		f.Git("reset", "-q", strings.TrimSpace(string(f.Pipe(text, "hash-object", "-w", "-t", "commit", "--stdin"))))
	}
	old := f.ID("HEAD").String()
	f.refresh()
	q := logQuestion(99, "", old)
	q.Cached = Version(f.ask(q))
	f.Commit("mailmap", ".mailmap", "# F <f@x>\n Name A  <A@x> # comment\n<new@b> <b@x>\nName C <new@c> C <c@x>\r\nAny C <c@x>\n"+
		"Name D <d@x>\n<new@d> <d@x>\nName E <new@e> <>\nbroken <g@x\nName H <new@h> И <h@x>\nCommitter <cy@example.com>")
	f.refresh()

	var got string
	answer := f.ask(q)
	for _, commit := range answer.Objects {
		for i, mapped := range []*pb.Browsed_Person{commit.Author, commit.Committer} {
			name, email, _ := ListedHeader(f.Format, commit).Person([]string{"author ", "committer "}[i])
			if mapped != nil {
				name, email = mapped.Name, mapped.Email
			}
			got += fmt.Sprintf("%s <%s>\n", name, email)
		}
	}
	require.Equal(t, f.Git("log", "--format=%aN <%aE>%n%cN <%cE>", old)+"\n", got)
	q.Cached = Version(answer)
	require.True(t, f.ask(q).Unchanged)
	for _, q := range []*pb.Browse{
		about(&pb.Browse{Limit: 9, What: &pb.Browse_Blame_{Blame: &pb.Browse_Blame{}}}, "file", old),
		about(&pb.Browse{Limit: 9, What: &pb.Browse_Tree_{Tree: &pb.Browse_Tree{LastCommits: true}}}, "", old),
		{Limit: 9, What: &pb.Browse_Refs_{Refs: &pb.Browse_Refs{}}},
	} {
		require.Equal(t, "Committer", string(f.ask(q).Commits[0].Committer.GetName()))
	}
}

// Git skips a byte order mark and reads past a NUL in a file on disk, but not in the blob that an archive goes by.
func TestAFoldersArchiveReadsTheAttributesAboveItAsGitReadsABlob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	for _, attributes := range []string{"\ufeff*.cs export-ignore\n", "# odd \x00\n*.cs export-ignore\n"} {
		f.Commit("files", ".gitattributes", attributes, "src/a.cs", "class A {}\n", "src/b.txt", "notes\n")
		f.refresh()
		_, archive := f.try(archiveQuestion("tar", "src", "main"))
		require.Equal(t, f.Pipe(nil, "archive", "--format=tar", "--prefix=top/", "main", "--", "src"), archive, "%q", attributes)
	}
}

func TestAFoldersArchiveHeedsTheAttributesAboveItAndReadsNoOtherFolder(t *testing.T) {
	t.Parallel()
	const others = 100
	f := newFixture(t, git.SHA1)
	files := []string{
		".gitattributes", "*.txt text eol=crlf\n[attr]private export-ignore\nout export-ignore\n", "a/.gitattributes", "*.key private\nb/c/id ident\n",
		"a/b/c/1.txt", "1\n2\n", "a/b/c/2.key", "2\n", "a/b/c/id", "$Id$\n", "a/b/out/3", "3\n", "a/own/.gitattributes", "4 export-ignore\n", "a/own/4", "4\n",
	}
	for i := range others {
		files = append(files, fmt.Sprint("other/", i, "/file"), fmt.Sprint(i))
	}
	f.Commit("files", files...)
	f.refresh()
	for _, path := range []string{"a/b", "a/b/c", "a/b/c/1.txt", "a/b/out", "a/own", "a"} {
		_, archive := f.try(archiveQuestion("tar", path, "main"))
		require.Equal(t, f.Pipe(nil, "archive", "--format=tar", "--prefix=top/", "main", "--", path), archive, path)
	}
	r := f.repo.newReader(t.Context())
	defer r.Close()
	require.NoError(t, r.answer(archiveQuestion("tar", "a/b", "main")))
	require.Less(t, r.reads, others)
}
