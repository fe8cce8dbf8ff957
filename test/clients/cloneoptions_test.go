package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnusualOptionsOfACloneGiveWhatStockGitGives(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	// Twelve commits of one second on main, and a topic from the third.
	var script strings.Builder
	for i := 1; i <= 12; i++ {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter A <a@b> %d +0000\ndata 0\nM 100644 inline d/f\ndata 2\n%02[1]d\n", i, day(1))
	}
	fmt.Fprintf(&script, "commit refs/heads/topic\ncommitter A <a@b> %d +0000\ndata 0\nfrom :3\n", day(2))
	for _, option := range []string{
		"--shallow-exclude=main", "--shallow-exclude=HEAD", "--filter=tree:1k", "--filter=combine:tree:2+combine:blob:none%2Btree:1",
		"--shallow-since=never", "--filter=blob:limit=18446744073709551615", "--filter=tree:0x2", "--filter=object:type=commit",
	} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			stock, ours := stockStage(t, ways[0]), f.stage(t, ways[0])
			for _, s := range []*stage{stock, ours} {
				s.work.Pipe([]byte(script.String()), "fast-import", "--quiet")
				s.work.Git("push", "origin", "main", "topic")
				s.see(s.clone("--bare", "--branch=topic", option))
			}
			require.Equal(t, stock.seen, ours.seen)
		})
	}
}

func TestACloneOfOnlyCommitsHasATreeThatAReferenceNames(t *testing.T) {
	t.Parallel()
	s := newForge(t).stage(t, ways[0])
	s.publish(2)
	s.work.Git("push", "origin", "main^{tree}:refs/tags/tree")
	require.Equal(t, s.work.ID("main^{tree}"), s.clone("--mirror", "--filter=object:type=commit").ID("tree"))
}
