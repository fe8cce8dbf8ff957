package forge_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// Every topic begins before the landing's base, so the walk for each merge goes back over all the others.
// On most machines that takes longer than a vote usually may.
func TestALandingWithALongWalkLands(t *testing.T) {
	const merges = 2000
	c := harness.Start(t, "--gateways=1")
	work := c.NewRepo("app")
	var script bytes.Buffer
	marks := 0
	commit := func(branch, parents string) int {
		marks++
		fmt.Fprintf(&script, "commit refs/heads/%s\nmark :%d\ncommitter Ada <ada@example.com> %d +0000\ndata 0\n%s\n", branch, marks, 1e9+marks, parents)
		return marks
	}
	for range merges {
		commit("base", "")
	}
	tip := marks
	for start := 1; start <= merges; start++ {
		topic := commit("topic", fmt.Sprintf("from :%d\n", start))
		tip = commit("main", fmt.Sprintf("from :%d\nmerge :%d\n", tip, topic))
	}
	work.Pipe(script.Bytes(), "fast-import", "--quiet")
	work.Git("push", "origin", "main")
	c.Quorate("repo", "settings", "app", "--landing")
	c.Converge("app")

	work.Git("checkout", "--quiet", "--detach", "base")
	work.Commit("from far behind", "file", "1")
	work.Git("push", "origin", "HEAD:refs/land/main")
	work.Git("fetch", "origin")
	require.Equal(t, work.ID("main"), work.ID("origin/main^"))
	c.Converge("app")
}
