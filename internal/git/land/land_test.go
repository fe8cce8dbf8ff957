package land_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/land"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// diverged returns a branch that has moved on from base.
func diverged(t *testing.T) (b *branch, base git.ID) {
	b = newBranch(t, git.SHA1, files{"text": numbered(), "dir/a": "a\n"})
	base = b.tip
	b.push(b.commit(base, files{"other": "1\n"}))
	return b, base
}

func TestLinesMergeUnlessTheRepositoryIsStrict(t *testing.T) {
	b, base := diverged(t)
	b.push(b.commit(b.tip, files{"text": "#!" + numbered(2)}))
	b.refuses(b.commit(base, files{"text": numbered(3)}), `"text" (the same lines)`)
	mine := b.commit(base, files{"text": numbered(0, 19)})
	b.settings.LandingStrict = true
	b.refuses(mine, `since your base: "text"`)
	b.settings.LandingStrict = false
	b.land(mine)
	require.Equal(t, "#!"+numbered(0, 2, 19), b.files(b.tip)["text"])
}

func TestWhatIsNotMergedIsNamed(t *testing.T) {
	large := strings.Repeat("x", land.MaxFileBytes) + "\n"
	for reason, test := range map[string]struct{ base, main, mine files }{
		`"f" (binary)`:             {files{"f": "\x00" + numbered()}, files{"f": "\x00" + numbered(2)}, files{"f": "\x00" + numbered(9)}},
		`"f" (too large to merge)`: {files{"f": large + numbered()}, files{"f": large + numbered(2)}, files{"f": large + numbered(9)}},
		`"link"`:                   {files{"link": "->" + numbered()}, files{"link": "->" + numbered(2)}, files{"link": "->" + numbered(9)}},
		`"d" (perhaps renamed)`:    {files{"d/a": "a"}, files{"d/a": "", "e/a": "a"}, files{"d/b": "b"}},
		`"a" (perhaps renamed)`:    {files{"a": "a"}, files{"a": "", "b": "a"}, files{"a": "", "c": "a"}},
		`".gitmodules" (gitmodulesUrl`: {
			files{".gitmodules": "[other]\npath = a\nbranch = b\n"},
			files{".gitmodules": "[submodule \"s\"]\npath = a\nbranch = b\n"},
			files{".gitmodules": "[other]\npath = a\nbranch = b\nurl = -option\n"},
		},
	} {
		b := newBranch(t, git.SHA1, test.base)
		mine := b.commit(b.tip, test.mine)
		b.push(b.commit(b.tip, test.main))
		b.refuses(mine, reason)
	}
}

func TestAttributesAreReadAsGitReadsThem(t *testing.T) {
	const path = "a/b/c.lock"
	for _, attributes := range []files{
		{".gitattributes": "*.lock -merge"},
		{".gitattributes": "*.lock binary\r\n"},
		{".gitattributes": "*.lock merge=union"},
		{".gitattributes": "*.lock text eol=lf -diff"},
		{".gitattributes": "# *.lock -merge\n*.txt -merge"},
		{".gitattributes": "* -merge\n*.lock merge"},
		{".gitattributes": "* -merge\n*.lock merge b@d"},
		{".gitattributes": "*.lock binary merge=text"},
		{".gitattributes": "* -merge", "a/.gitattributes": "c.* !merge"},
		{".gitattributes": "* merge", "a/b/.gitattributes": "/c.lock merge=ours"},
		{".gitattributes": "[attr]outer inner\n[attr]inner -merge", "a/.gitattributes": "*.lock outer"},
		{".gitattributes": "/c.lock -merge\nb/c.lock -merge\na -merge\na/ -merge\na/* -merge\na/b/c.lock/** -merge"},
		{".gitattributes": "a/** -merge"},
		{".gitattributes": "**/b/*.lock -merge"},
		{".gitattributes": "a/**/b/**/c.lock -merge"},
		{".gitattributes": "[a-c].l?ck -merge"},
		{".gitattributes": "[!c].lock -merge"},
		{".gitattributes": "[[:alpha:]].lock -merge"},
		{".gitattributes": `"c\056lock" -merge`},
		{"d/.gitattributes": "* -merge"},
		{".gitattributes": `"c.lock"-merge`},
		{".gitattributes": "*.lock -merge\x00"},
		{".gitattributes": "[c-a].lock -merge"},
		{".gitattributes": "* -merge\n*.lock " + strings.Repeat(" ", 2048) + "merge"},
	} {
		repo := gittest.New(t, git.SHA1)
		for name, content := range attributes {
			repo.Commit("attributes", name, content)
		}
		said := strings.TrimPrefix(repo.Git("check-attr", "merge", path), path+": merge: ")

		b := newBranch(t, git.SHA1, attributes)
		base := b.commit(b.tip, files{path: numbered()})
		b.push(b.commit(base, files{path: numbered(2)}))
		_, refusal := b.try(b.commit(base, files{path: numbered(9)}))
		require.Equal(t, said == "set" || said == "unspecified" || said == "text", refusal == "", "%q: Git says %s; %s", attributes, said, refusal)
	}
}

func TestTheCommitterIsThePushersOwn(t *testing.T) {
	b, base := diverged(t)
	tip, tree := b.tip, b.header(base).Tree
	mine := b.add(git.Object{Kind: git.Commit, Data: fmt.Appendf(nil,
		"tree %s\nparent %s\nauthor Ada <ada@example.com> 1 +0100\ncommitter Cy Twombly <cy@example.com> 2 -0500\nencoding latin1\n\nlanded-from me\n", tree, base)})
	b.land(mine)
	require.Equal(t, fmt.Sprintf(
		"tree %s\nparent %s\nauthor Ada <ada@example.com> 1 +0100\ncommitter Cy Twombly <cy@example.com> 1800000000 -0500\nencoding latin1\nlanded-from %s\n\nlanded-from me\n",
		b.header(tip).Tree, tip, mine), string(b.read(b.tip, git.Commit)))
}

func TestARevertedCommitStaysReverted(t *testing.T) {
	b, base := diverged(t)
	first := b.commit(base, files{"text": numbered(5)})
	b.land(first)
	b.push(b.revert(b.tip))
	outcome := b.land(b.commit(first, files{"second": "2\n"}))
	require.Equal(t, files{"text": numbered(), "dir/a": "a\n", "other": "1\n", "second": "2\n"}, b.files(b.tip))
	require.Contains(t, outcome.Reason, "skipped "+first.String())

	// Git knows a commit by its patch, which a merge with the next lines has changed.
	near := b.commit(base, files{"text": numbered(12)})
	b.push(b.commit(b.tip, files{"text": numbered(14)}))
	b.land(near)
	b.push(b.revert(b.tip))
	third := b.commit(near, files{"third": "3\n"})
	require.Contains(t, b.land(third).Reason, near.String()+": it has landed as")
	require.Equal(t, numbered(14), b.files(b.tip)["text"])

	// Whoever has seen the revert may make the change again.
	again := b.commit(b.tip, files{"text": numbered(5, 14)})
	b.push(b.commit(b.tip, files{"other": "2\n"}))
	b.land(again)
	require.Equal(t, numbered(5, 14), b.files(b.tip)["text"])
}

func TestALandingSentAgainGetsItsFirstAnswer(t *testing.T) {
	b, base := diverged(t)
	b.settings.LandingMergeCommits = true
	side := b.commit(base, files{"side": "1\n"})
	for name, head := range map[string]func() git.ID{
		"an empty commit": func() git.ID { return b.commit(base, nil) },
		"two commits": func() git.ID {
			return b.commit(b.commit(base, files{"text": numbered(1)}), files{"text": numbered(1, 2)})
		},
		"a fast-forward":  func() git.ID { return b.commit(b.tip, files{"forward": "1\n"}) },
		"a signed commit": func() git.ID { return b.signed(b.commit(base, files{"signed": "1\n"})) },
		"a merge":         func() git.ID { return b.commitTree(b.header(side).Tree, b.commit(base, nil), side) },
	} {
		head := head()
		first := b.land(head)
		require.Nil(t, first.LandedBefore, name)
		tip := b.push(b.revert(b.tip))
		require.True(t, first.Landed.EqualVT(b.land(head).LandedBefore), name)
		require.Equal(t, tip, b.tip, name)
	}
}

func TestACommitThatWasForcedOffIsRefusedByName(t *testing.T) {
	b, base := diverged(t)
	clean := b.tip
	secret := b.push(b.commit(clean, files{"secret": "hunter2\n"}))
	later := b.push(b.commit(secret, files{"later": "1\n"}))
	landed := b.commit(base, files{"landed": "1\n"})
	b.land(landed)
	b.push(clean)

	for range 2 { // By fast-forward, and then by replay.
		b.refuses(b.commit(later, files{"mine": "1\n"}), secret.String()+" was forced off")
		b.refuses(b.commit(later, files{"mine": "1\n"}), "--onto the branch from "+later.String())
		b.refuses(b.commit(landed, files{"mine": "1\n"}), landed.String()+" was forced off")
		b.settings.LandingMergeCommits = true
		b.refuses(b.commitTree(b.header(secret).Tree, b.commit(b.tip, nil), secret), secret.String()+" was forced off")
		b.push(b.commit(b.tip, files{"other": "2\n"}))
	}
	b.land(b.commit(clean, files{"later": "1\n"})) // The innocent change, picked anew.

	b.push(secret) // Part of what went is put back on purpose.
	b.refuses(b.commit(later, nil), later.String()+" was forced off")
	b.land(b.commit(secret, files{"mine": "1\n"}))
}

func TestWhatIsForgottenOfARewindIsRefusedByItsDate(t *testing.T) {
	b, _ := diverged(t)
	clean := b.tip
	secret := b.commit(clean, files{"secret": "hunter2\n"})
	head := secret
	for range protocol.MaxRewound {
		head = b.commitTree(b.header(secret).Tree, head)
	}
	b.push(head)
	b.push(clean)
	require.Len(t, b.rewinds.Commits, protocol.MaxRewound)
	b.refuses(b.commit(secret, nil), secret.String()+" is too old to tell")
	b.land(b.commit(clean, files{"new": "1\n"}))
}

func TestABaseTooFarBehindIsRefusedWhateverIsCached(t *testing.T) {
	b, base := diverged(t)
	next, tree := b.tip, b.header(b.tip).Tree
	for range land.MaxBehind {
		b.tip = b.commitTree(tree, b.tip)
	}
	b.refuses(b.commit(base, files{"new": "1\n"}), "too old to tell")
	b.land(b.commit(next, files{"new": "1\n"}))
}

func TestSignedCommitsAndMergesKeepTheirIDsWhereAllowed(t *testing.T) {
	b, base := diverged(t)
	signed := b.signed(b.commit(base, files{"text": numbered(1)}))
	left, right := b.commit(base, files{"left": "1\n"}), b.commit(base, files{"right": "1\n"})
	merge := b.commitTree(b.header(b.commit(left, files{"right": "1\n"})).Tree, left, right)
	b.refuses(signed, signed.String()+" lands only by fast-forward")
	b.refuses(merge, merge.String()+" lands only by fast-forward")

	b.settings.LandingMergeCommits = true
	for _, head := range []git.ID{signed, merge, b.signed(b.commit(signed, files{"text": numbered(1, 2)}))} {
		tip := b.tip
		b.land(head)
		require.Contains(t, string(b.read(b.tip, git.Commit)), fmt.Sprintf("\nparent %s\nparent %s\n", tip, head))
	}
	require.Equal(t, files{"text": numbered(1, 2), "dir/a": "a\n", "other": "1\n", "left": "1\n", "right": "1\n"}, b.files(b.tip))

	// Neither may bring back what has landed and been reverted.
	first := b.commit(base, files{"first": "1\n"})
	b.land(first)
	b.push(b.revert(b.tip))
	b.refuses(b.signed(b.commit(first, files{"second": "1\n"})), "give different trees")
	b.refuses(b.commitTree(b.header(first).Tree, b.commit(base, nil), first), first.String()+" is on the branch already")
}

var errDisk = errors.New("the disk failed")

// failing cannot tell whether it has a folder that a landing makes.
type failing struct{ *gittest.Store }

func (failing) Fresh(git.ID) bool { return false }

func (f failing) Add(made land.Made) (git.ID, error) {
	object := made.Object
	if id := gittest.Hash(git.SHA1, object); strings.Contains(string(object.Data), "100644 mine\x00") {
		return id, errDisk
	}
	return f.Store.Add(object), nil
}

func TestAFailedReadFailsTheLanding(t *testing.T) {
	b, base := diverged(t)
	b.push(b.commit(b.tip, files{"dir/theirs": "1\n"}))
	mine := b.commit(base, files{"dir/mine": "1\n"})
	l := land.Landing{Objects: failing{b.store}, MaxTreeDepth: 10, Settings: &pb.Settings{}}
	_, err := l.Land(mine, b.tip)
	require.ErrorIs(t, err, errDisk)
	_, err = l.Remake(mine, b.tip, &pb.Outcome{Landed: &pb.Update{New: base.Bytes()}}, 1)
	require.ErrorIs(t, err, errDisk)
}
