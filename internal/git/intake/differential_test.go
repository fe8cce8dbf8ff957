package intake_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

// rivals is an empty server and an empty stock repository, given the same packs.
type rivals struct {
	*server
	stock    *gittest.Repo
	strict   string
	verdicts map[bool]int
}

func newRivals(t *testing.T, format git.Format) *rivals {
	return &rivals{
		server: newServer(t, gittest.NewStore(t, format)), stock: gittest.New(t, format),
		strict: "--strict=" + strings.Join(fsck.Tolerated, "=ignore,") + "=ignore", verdicts: map[bool]int{},
	}
}

func (r *rivals) hash(object git.Object) git.ID { return gittest.Hash(r.ObjectFormat, object) }

// agree reports whether both accept a pack, and fails if only one does.
func (r *rivals) agree(data []byte, what string) bool {
	r.t.Helper()
	ours := r.judgeScanned(newest(), data)
	_, theirs := r.stock.Try(nil, "index-pack", r.strict, r.save(data))
	require.Equal(r.t, theirs == nil, ours == nil, "%q\nours: %v\nGit's: %v", what, ours, theirs)
	r.verdicts[ours == nil]++
	return ours == nil
}

func (r *rivals) agreeOn(objects ...git.Object) bool {
	r.t.Helper()
	return r.agree(gittest.Pack(r.ObjectFormat, objects...), fmt.Sprintf("%.300s", objects))
}

func (r *rivals) requireBothVerdicts(atLeast int) {
	require.GreaterOrEqual(r.t, min(r.verdicts[true], r.verdicts[false]), atLeast, r.verdicts)
}

func pick(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func TestOdditiesOfOldHistoriesGoIn(t *testing.T) {
	r := newRivals(t, git.SHA1)
	blob, empty := gittest.Blob("x"), gittest.Tree()
	for _, who := range []string{
		"<a@b> 1 +0000", "A 1 +0000", "A<a@b> 1 +0000", "A <a@b>1 +0000", "A> <a@b> 1 +0000", "A <<a@b>> 1 +0000", "A <a@b> 01 +0000",
		"A <a@b> -1 +0000", "A <a@b> 99999999999999999999 +0000", "A <a@b> 1 +051800", "A <a@b> 1 +0000\nauthor B <b@b> 1 +0000",
	} {
		data := fmt.Appendf(nil, "tree %s\nauthor %s\ncommitter C <c@d> 1 +0000\n\nwith\x00a NUL", id(empty), who)
		require.True(t, r.agreeOn(empty, git.Object{Kind: git.Commit, Data: data}))
	}
	require.True(t, r.agreeOn(blob, git.Object{Kind: git.Tag, Data: fmt.Appendf(nil, "object %s\ntype blob\ntag no tagger..\n\n", id(blob))}))
	require.True(t, r.agreeOn(blob, empty, gittest.Tree(gittest.Entry("100664 a", id(blob)), gittest.Entry("040000 b", id(empty)))))
}

func TestNamesThatEndangerACheckoutAreRefusedAsGitRefusesThem(t *testing.T) {
	t.Parallel()
	r, random := newRivals(t, git.SHA1), rand.New(rand.NewPCG(1, 1))
	// Both a bad .gitmodules and a bad .gitattributes.
	dangerous, empty := gittest.Blob("[submodule \"../x\"]\npath = x\n#"+strings.Repeat("x", 2048)), gittest.Tree()
	for range 500 {
		name := pick(random, "", "", "", "", "", `a\`, "\u200c", "a") +
			pick(random, ".git", ".GiT", "git~1", "git~2", ".g\u200dit", ".", "..", "a/b", ".gitmodules", ".GITMOD\ufeffULES", "gitmod~4",
				"gitmod~5", "GI7EBA~9", "gi7e~123", "~1234567", "gi7eb~01", "gi7ebaxx", ".gitattributes", "gitatt~1", "gi7d29~1", ".gitignore") +
			pick(random, "", "", "", "", ". .", ":stream", `\a`, "\u206f", "\xff", "\uffff", "x")
		entry := gittest.Entry(pick(random, "100644", "100644", "120000")+" "+name, id(dangerous))
		if random.IntN(5) == 0 {
			entry = gittest.Entry(pick(random, "40000", "160000")+" "+name, id(empty))
		}
		r.agreeOn(gittest.Tree(entry), dangerous, empty)
	}
	r.requireBothVerdicts(100)
}

func TestGitmodulesAreJudgedAsGitJudgesThem(t *testing.T) {
	t.Parallel()
	r, random := newRivals(t, git.SHA1), rand.New(rand.NewPCG(2, 2))
	for range 300 {
		text := pick(random, "", "", "", "# note\r\n", "not a setting\n") +
			pick(random, `[submodule "a"]`, `[submodule "a"]`, `[SubModule "a.b"]`, `[submodule.a]`, `[submodule "a/../b"]`, `[submodule ""]`,
				`[submodule "..\\a"]`, `[submodule "a..b"]`, `[other ".."]`, `[submodule]`) +
			pick(random, "\n\t", " ") + pick(random, "url", "URL", "path", "update", "branch") + pick(random, "=", " = ", ` = ""`, "=\\\n") +
			pick(random, "-x", "!x", `"-x`, "x", ";-x", "https://example.com/a", "https:///a", "https://example.com/%0a", "./%0a", `./\n`,
				"../a", "../:a", "../../a", "http::a", "git://example.com/%0a")
		blob := gittest.Blob(text + "\n")
		r.agreeOn(gittest.Tree(gittest.Entry("100644 .gitmodules", id(blob))), blob)
	}
	r.requireBothVerdicts(50)
}

func TestAStoredFileIsCheckedWhenItIsNamedGitmodules(t *testing.T) {
	s := emptyServer(t)
	blob := s.Add(gittest.Blob("[submodule \"a\"]\nurl = -x\n"))
	require.NoError(t, s.judge(nil, gittest.Pack(git.SHA1, gittest.Tree(gittest.Entry("100644 notes", blob)))))
	require.ErrorContains(t, s.judge(nil, gittest.Pack(git.SHA1, gittest.Tree(gittest.Entry("100644 .gitmodules", blob)))), "gitmodulesUrl")
}

func TestLinksMustLeadToTheRightKind(t *testing.T) {
	r := newRivals(t, git.SHA1)
	blob, empty := gittest.Blob("x"), gittest.Tree()
	for _, wrong := range []git.Object{
		gittest.Commit(id(blob), 1, "a blob for a tree"),
		gittest.Commit(id(empty), 1, "a tree for a parent", id(empty)),
		gittest.Tree(gittest.Entry("100644 a", id(empty))),
		gittest.Tree(gittest.Entry("40000 a", id(blob))),
		{Kind: git.Tag, Data: fmt.Appendf(nil, "object %s\ntype commit\ntag v1\n\n", id(blob))},
	} {
		require.False(t, r.agreeOn(blob, empty, wrong))
		s := emptyServer(t)
		s.accept(gittest.Pack(git.SHA1, blob, empty))
		require.Equal(t, "INVALID", verdict(s.judge(nil, gittest.Pack(git.SHA1, wrong))))
	}
}

// What Git cannot read must never be stored, or every clone would fail.
func TestWhatIsAtTheEdgeOfGitsParsersIsJudgedAsGitJudgesIt(t *testing.T) {
	r, blob := newRivals(t, git.SHA1), gittest.Blob("x")
	for _, name := range []string{"", "a", "ab"} {
		r.agreeOn(blob, git.Object{Kind: git.Tag, Data: fmt.Appendf(nil, "object %s\ntype blob\ntag %s\n", id(blob), name)})
	}
	r.requireBothVerdicts(1)

	// Index-pack takes a padded size of any length, but other commands do not.
	for padding := 6; padding < 11; padding++ {
		entry := slices.Concat([]byte{0xb1}, bytes.Repeat([]byte{0x80}, padding), []byte{0}, pack.Deflate(blob.Data))
		data := reseal(git.SHA1, slices.Concat(pack.AppendHeader(nil, 1), entry, make([]byte, 20)))
		reader := gittest.New(t, git.SHA1)
		_, _ = reader.Try(data, "index-pack", "--stdin")
		_, err := reader.Try(nil, "cat-file", "blob", id(blob).String())
		require.Equal(t, err == nil, r.judge(newest(), data) == nil, padding)
	}
}

// mutate makes one small change.
func mutate(random *rand.Rand, data []byte) []byte {
	data, at := slices.Clone(data), random.IntN(len(data))
	switch random.IntN(6) {
	case 0:
		return data[:at]
	case 1:
		return slices.Delete(data, at, at+1)
	case 2:
		return slices.Insert(data, at, pick(random, "\x00", "\n", " ", "/", "0", ".")[0])
	case 3:
		lines := bytes.SplitAfter(data, []byte("\n"))
		i := random.IntN(len(lines))
		return slices.Concat(slices.Insert(lines, random.IntN(len(lines)), lines[i])...)
	default:
		data[at] ^= 1 << random.IntN(8)
		return data
	}
}

func TestDamagedObjectsAreJudgedAsGitJudgesThem(t *testing.T) {
	t.Parallel()
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		r, random := newRivals(t, format), rand.New(rand.NewPCG(3, uint64(format)))
		blob := gittest.Blob("x")
		folder := gittest.Tree(gittest.Entry("100644 x", r.hash(blob)))
		tree := gittest.Tree(gittest.Entry("100644 a", r.hash(blob)), gittest.Entry("120000 a.b", r.hash(blob)),
			gittest.Entry("40000 c", r.hash(folder)), gittest.Entry("160000 e", r.hash(blob)))
		root := gittest.Commit(r.hash(tree), 1, "root")
		commit := gittest.Commit(r.hash(tree), 2, "child", r.hash(root))
		tag := git.Object{Kind: git.Tag, Data: fmt.Appendf(nil, "object %s\ntype commit\ntag v1\ntagger A <a@b> 1 +0000\n\nnote\n", r.hash(root))}
		for n := range 450 {
			object := []git.Object{tree, commit, tag}[n%3]
			object.Data = mutate(random, object.Data)
			r.agreeOn(blob, folder, tree, root, object)
		}
		r.requireBothVerdicts(50)
	})
}

func TestDamagedPacksAreJudgedAsGitJudgesThem(t *testing.T) {
	t.Parallel()
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		r, random := newRivals(t, format), rand.New(rand.NewPCG(4, uint64(format)))
		repo := gittest.New(t, format)
		for n := range 3 {
			repo.Commit("edit", "file", string(version(n).Data))
		}
		sound := repo.Pack("main")
		require.True(t, r.agree(sound, "sound"))
		require.False(t, r.agree(append(slices.Clone(sound), 0), "a byte after the end"))
		require.False(t, r.agree(reseal(format, append(slices.Clone(sound), 0)), "a byte before the checksum"))
		require.False(t, r.agreeOn(version(0), version(0)))
		for n := range 150 {
			r.agree(reseal(format, mutate(random, sound)), fmt.Sprint("resealed pack ", n))
		}
		for n := range 150 {
			delta := mutate(random, pack.Diff(version(0).Data, version(12345678).Data, math.MaxInt))
			r.agree(gittest.WritePack(format, 2, func(w *pack.Writer) {
				w.Object(git.ID{}, git.Blob, version(0).Data)
				w.Delta(git.ID{}, r.hash(version(0)), delta)
			}), fmt.Sprintf("delta %d: %x", n, delta))
		}
		r.requireBothVerdicts(10)
	})
}
