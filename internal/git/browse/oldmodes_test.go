package browse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

// Early versions of Git wrote the mode 100664. Later ones write such a folder again with 100644, and see no change in it.
func TestAModeThatGitHasRespelledIsNoChange(t *testing.T) {
	t.Parallel()
	f, file := newFixture(t, git.SHA1), gittest.Blob("a")
	all, commits := []git.Object{file}, []git.ID{}
	for i, mode := range []string{"100664", "100644"} {
		lib := gittest.Tree(gittest.Entry(mode+" a", gittest.Hash(f.Format, file)))
		root := gittest.Tree(gittest.Entry("40000 lib", gittest.Hash(f.Format, lib)))
		commit := gittest.Commit(gittest.Hash(f.Format, root), i+1, mode, commits...)
		all, commits = append(all, lib, root, commit), append(commits, gittest.Hash(f.Format, commit))
	}
	f.Pipe(gittest.Pack(f.Format, all...), "unpack-objects")
	f.Git("update-ref", "refs/heads/main", commits[1].String())
	f.refresh()
	require.Equal(t, []string{commits[0].String()}, f.lines("rev-list", "main", "--", "lib"))

	tree := f.ask(about(&pb.Browse{Limit: 10, What: &pb.Browse_Tree_{Tree: &pb.Browse_Tree{LastCommits: true}}}, "", "main"))
	log := f.ask(logQuestion(10, "lib", "main"))
	for _, newest := range [][]byte{tree.Commits[tree.LastCommits[0]].Id, log.Objects[0].Id} {
		var differs error
		if git.IDOf(newest) != commits[0] {
			differs = fmt.Errorf("the last change of lib is given as %s", hexOf(newest))
		}
		knownissue.Expect(t, "clients-respelled-mode-counts-as-change", "given as "+commits[1].String(), differs)
	}
}
