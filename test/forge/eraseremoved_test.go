package forge_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestEraseNamesARemovedNodeUntilItReturnsOrIsWiped(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=4", "--gateways=1", "--controls=1")
	work := c.NewRepo("app")
	work.Commit("clean", "a", "1")
	var leaks []leak
	for _, size := range []int{1000, 2_000_000} { // A small pack goes in the log, and a large one in a file.
		text := noise(size)
		leaks = append(leaks, leak{text, work.Commit("oops", "secret", text).String(), work.ID("HEAD:secret").String()})
		work.Git("push", "origin", "main")
	}
	work.Git("push", "--force", "origin", "main~2:main")
	holder := c.Converge("app").Replicas[0].Node
	erase := func() harness.Result { return c.Try("repo", "erase", "app", leaks[0].blob, leaks[1].blob, "--yes") }
	requireNamed := func() {
		result := erase()
		result.Fails(t, "copies remain")
		require.Regexp(t, holder+` +it was removed`, result.Stdout)
	}
	c.Try("nodes", "remove", holder, "--wiped").Fails(t, "have not been wiped")
	c.Kill(holder)
	c.Quorate("nodes", "drain", holder, "--no-wait")
	c.Quorate("nodes", "remove", holder)
	requireNamed()
	require.NotEmpty(t, leaks[1].traces(c))

	c.Quorate("nodes", "remove", holder, "--wiped") // It is a mistake, which its return takes back.
	c.Quorate("nodes", "undrain", holder)
	c.Quorate("nodes", "drain", holder, "--no-wait")
	c.Up()
	c.Quorate("nodes", "drain", holder)
	erase().OK(t)
	for _, l := range leaks {
		require.Empty(t, l.traces(c))
	}

	c.Quorate("nodes", "remove", holder)
	requireNamed()
	require.Eventually(t, func() bool { return c.PID(holder) == 0 }, harness.Timeout, 20*time.Millisecond)
	require.NoError(t, os.RemoveAll(c.Process(holder).Data))
	c.Quorate("nodes", "remove", holder, "--wiped")
	erase().OK(t)
}
