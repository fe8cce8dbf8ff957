package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// callQuiet lasts until the test ends, however long the process is stopped.
func callQuiet(t *testing.T, repo string) {
	quiet.until.Store(int64(never))
	SetQuiet(repo, true)
	t.Cleanup(func() {
		SetQuiet(repo, false)
		quiet.until.Store(0)
	})
}

func TestAQuietRepositoryPassesTheFloodThoughItsTenantIsTheBusiest(t *testing.T) {
	q, costs := newTestQueue(), map[string]time.Duration{"a/hot": time.Millisecond}
	q.add("a/hot", 1000)
	q.run(500, costs)
	q.add("b/hot", 1000)
	q.add("", 1000)
	callQuiet(t, "a/quiet")
	q.add("a/quiet", 1)
	require.Equal(t, map[string]int{"a/quiet": 1}, q.run(1, costs))
}

func TestAFloodThatSeemsQuietGetsOnlyHalfOfTheTurns(t *testing.T) {
	q := newTestQueue()
	callQuiet(t, "a/seeming")
	q.add("a/seeming", 1000)
	q.add("", 100)
	q.add("b/app", 100)
	require.Equal(t, map[string]int{"a/seeming": 200, "": 100, "b/app": 100}, q.run(400, nil))
	require.Equal(t, time.Duration(0), q.oldest(time.Second), "its tasks count in the backlog")
	require.Equal(t, map[string]int{"a/seeming": 800}, q.run(800, nil))
}

func TestInAFloodMessagesWaitForNoRepositorysTasks(t *testing.T) {
	for inFlood, first := range map[bool]string{false: "a/app", true: ""} {
		q := newTestQueue()
		q.at, q.inFlood = time.Minute, inFlood
		q.add("a/app", 1)
		q.at++
		q.add("", 1)
		require.Equal(t, first, q.pop(q.at).account)
	}
}

func TestTheLatestWordOnARepositoryStandsUntilTheOverloadIsOver(t *testing.T) {
	var s quietSet
	s.set("a/app", true)
	s.set("a/other", false)
	require.True(t, s.has("a/app"))
	require.False(t, s.has("a/other"))
	s.set("a/app", false)
	require.False(t, s.has("a/app"))

	at := now()
	s.set("a/app", true)
	s.expire(at + quietFor/2)
	require.True(t, s.has("a/app"))
	s.expire(now() + 2*quietFor)
	s.set("b/app", true)
	require.False(t, s.has("a/app"))
}
