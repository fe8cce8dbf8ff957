package land_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

const ivanInCP1251 = "\xc8\xe2\xe0\xed"

// commitBy makes a commit that adds a file, and in which the name is the author, the committer and the message.
func (b *branch) commitBy(parent git.ID, name, headers string) git.ID {
	tree := b.header(b.commit(parent, files{fmt.Sprint(len(b.made)): "new\n"})).Tree
	return b.add(git.Object{Kind: git.Commit, Data: fmt.Appendf(nil,
		"tree %s\nparent %s\nauthor %s <a@b> 1 +0000\ncommitter %[3]s <a@b> 2 +0000\n%s\n%[3]s\n", tree, parent, name, headers)})
}

// shown returns the author, the committer and the subject of a commit as Git shows them.
func (b *branch) shown(id git.ID) string {
	repo := gittest.New(b.t, git.SHA1)
	repo.Pipe(b.read(id, git.Commit), "hash-object", "-w", "-t", "commit", "--stdin")
	for parent := range b.header(id).Parents() {
		repo.Pipe(b.read(parent, git.Commit), "hash-object", "-w", "-t", "commit", "--stdin")
	}
	return repo.Git("log", "-1", "--format=%an, %cn, %s", id.String())
}

func TestALandedCommitHasOneEncoding(t *testing.T) {
	b, base := diverged(t)
	b.land(b.commitBy(b.commitBy(base, ivanInCP1251, "encoding cp1251\n"), "Zoë", ""))
	require.Equal(t, "Иван, Zoë, Иван", b.shown(b.header(b.tip).FirstParent()))

	b.land(b.commitBy(b.commitBy(base, "Zoë", ""), ivanInCP1251, "encoding cp1251\n"))
	require.Equal(t, "Zoë, Иван, Zoë", b.shown(b.header(b.tip).FirstParent()))
	require.Equal(t, "Иван, Иван, Иван", b.shown(b.tip))

	b.refuses(b.commitBy(b.commitBy(base, "\xc8", "encoding unheard-of\n"), "Zoë", ""), "cannot be converted")

	b.settings.LandingMergeCommits = true
	signed := b.commitBy(base, ivanInCP1251, "encoding cp1251\ngpgsig x\n")
	b.land(signed)
	require.Equal(t, "Иван, Иван, Merge "+signed.String(), b.shown(b.tip))
}

func TestCostlyPatternsEndALanding(t *testing.T) {
	name := strings.Repeat("a", 250)
	b := newBranch(t, git.SHA1, files{".gitattributes": strings.Repeat(strings.Repeat("*a", 240)+"*b* x\n", 2000), name: numbered()})
	mine := b.commit(b.tip, files{name: numbered(9)})
	b.push(b.commit(b.tip, files{name: numbered(2)}))
	b.refuses(mine, "lands only by fast-forward")
}
