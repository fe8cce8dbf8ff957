package land_test

import (
	"fmt"
	"testing"

	"quorate/internal/git"
)

func TestAnOldDateOnTheBranchLetsNoMergeUndoARevert(t *testing.T) {
	b, base := diverged(t)
	b.push(b.add(git.Object{Kind: git.Commit, Data: fmt.Appendf(nil,
		"tree %s\nparent %s\nauthor Bot <bot@example.com> 1 +0000\ncommitter Bot <bot@example.com> 1 +0000\n\nold\n", b.header(b.tip).Tree, b.tip)}))
	mine := b.commit(base, files{"bad": "1\n"})
	b.land(mine)
	b.push(b.revert(b.tip))
	b.refuses(b.commit(b.merge(mine, b.tip), files{"more": "1\n"}), mine.String()+" is on the branch already")
	b.land(b.merge(b.commit(base, files{"fresh": "1\n"}), b.tip))
}
