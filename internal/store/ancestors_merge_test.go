package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// Both a plain pull and a fast-forward to a branch that merged this one make such a merge.
func TestAncestorsNameBothSidesOfAMergeOfTheFormerTip(t *testing.T) {
	n, client := started(t, Options{})
	base := client.ID("HEAD")
	n.grow(demo, client, 6)
	former := client.ID("HEAD")
	client.Git("reset", "--hard", base.String())
	for range 6 {
		client.Commit("other side")
	}
	other := client.ID("HEAD")
	client.Git("merge", "--strategy=ours", "--no-edit", former.String())
	n.runHead(demo, client).commit()
	for range 2 {
		require.Subset(t, n.ancestors(demo), [][]byte{former.Bytes(), other.Bytes()})
		n.restart()
	}

	for _, kept := range []git.ID{other, client.ID(other.String() + "~4")} {
		client.Git("reset", "--hard", kept.String())
		n.run(demo, main, kept, nil).commit()
		require.NoError(t, n.traceAncestors(demo))
		for _, id := range n.ancestors(demo) {
			require.Contains(t, client.Git("rev-list", "HEAD~"), git.IDOf(id).String())
		}
	}
}
