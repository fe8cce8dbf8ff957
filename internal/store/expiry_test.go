package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/store/space"
)

func TestNothingLeavesHistoryUntilTheClocksAgree(t *testing.T) {
	t.Parallel()
	then := time.Now().Add(-2 * minHistory) // This machine's clock is that far ahead of the others.
	earliest, latest := then, then
	n := newNode(t, Options{History: minHistory, Clock: func() (_, _ time.Time) { return earliest, latest }})
	n.now = then
	n.create(demo, git.SHA1)
	n.grow(demo, gittest.New(t, git.SHA1), 1)
	n.keyedPush("key", "refs/heads/a")
	require.NoError(t, n.quarantine.Keep(demo, nil, func(dir string) error { return n.options.withDefaults().fs.MkdirAll(dir, 0o700) }))
	require.NoError(t, n.Sync())
	latest = time.Now()
	for _, earliest = range []time.Time{{}, then, latest} {
		require.NoError(t, n.trim(demo))
		require.NoError(t, n.trimChanges(n.cutoff()))
		require.NoError(t, n.quarantine.ExpireRepos(n.cutoff()))
		require.NoError(t, n.Sync())
		_, position, err := n.view(demo).Keyed("key")
		require.NoError(t, err)
		trimmed, err := n.changes.Trimmed()
		require.NoError(t, err)
		over := earliest.Equal(latest)
		require.Equal(t, []bool{over, over, over}, []bool{position == 0, trimmed.TimeMs != 0, n.quarantine.Empty()}, earliest)
	}
}

func TestACopyMakesRoomOnlyOnATightDiskAndBesideASoundReplica(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ tight, sound, reopened, goes bool }{
		{tight: true, sound: true, goes: true}, {tight: true}, {sound: true}, {tight: true, sound: true, reopened: true},
	} {
		n := newNode(t, Options{Reopened: func(uint32) bool { return c.reopened }})
		area := n.newQuarantine()
		area.Space = &space.Meter{}
		if area.Space.Set(50<<20, 100<<20, 1); c.tight {
			area.Space.Set(5<<20, 100<<20, 1)
		}
		require.NoError(t, area.Keep(demo, nil, func(dir string) error { return n.options.withDefaults().fs.MkdirAll(dir, 0o700) }))
		require.NoError(t, area.MakeRoom(func(repo string) bool { return c.sound && repo == demo }))
		require.Equal(t, c.goes, area.Empty(), "%+v", c)
	}
}
