package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

func TestTheLandingsIndexOutlivesARestartButNotAPrune(t *testing.T) {
	n, client := started(t, Options{})
	var script bytes.Buffer
	fmt.Fprintf(&script, "reset refs/heads/long\nfrom %s\n", n.ref(demo, main))
	for i := range 3000 {
		fmt.Fprintf(&script, "commit refs/heads/long\ncommitter A <a@b> %d +0000\ndata 0\n\n", 2e9+i)
	}
	client.Pipe(script.Bytes(), "fast-import", "--quiet")
	n.stage(demo, client.ID("long"), client.Pack("long", "^HEAD")).commit()
	require.False(t, n.keeper.queues[landingsTask].Has(demo), "a small repository needs no index until it takes landings")
	n.alter(demo, func(m *pb.Meta) { m.Settings = &pb.Settings{Landing: true} })
	require.True(t, n.keeper.queues[landingsTask].Has(demo))

	keys := func() (count int) {
		require.NoError(t, n.db.Scan(n.view(demo).r.keys.Part(db.LandingsPart), func(_, _ []byte) error { count++; return nil }))
		return count
	}
	require.ErrorAs(t, n.indexLandings(demo), new(maintenance.NotYet), "it looks again, as the branch may be busy")
	n.restart()
	require.Greater(t, keys(), 10)
	require.NoError(t, n.indexLandings(demo), "nothing is left to do")

	earlier := n.view(demo)
	n.alter(demo, func(m *pb.Meta) { m.PurgedMs = 1 })
	require.Error(t, earlier.putIndexed(earlier.r.keys.Covered([]byte("a run from before the prune")), nil))
	n.restart()
	require.Zero(t, keys())
	require.True(t, n.keeper.queues[landingsTask].Has(demo))
}

func TestTheIndexThatFollowsAPruneHasNoHole(t *testing.T) {
	n, client := started(t, Options{})
	var script bytes.Buffer
	fmt.Fprintf(&script, "reset refs/heads/long\nfrom %s\n", n.ref(demo, main))
	for i := range 3000 {
		fmt.Fprintf(&script, "commit refs/heads/long\ncommitter A <a@b> %d +0000\ndata 0\n\n", 1_700_000_000+i)
	}
	client.Pipe(script.Bytes(), "fast-import", "--quiet")
	n.stage(demo, client.ID("long"), client.Pack("long", "^HEAD")).commit()
	n.alter(demo, func(m *pb.Meta) { m.Settings = &pb.Settings{Landing: true} })
	index := func() (keys int) {
		require.ErrorAs(t, n.indexLandings(demo), new(maintenance.NotYet), "it has made segments, and looks again")
		require.NoError(t, n.Sync())
		require.NoError(t, n.db.Scan(n.view(demo).r.keys.Part(db.LandingsPart), func(_, _ []byte) error { keys++; return nil }))
		return keys
	}
	whole := index()
	// The database still has the earlier index, as a write that is not synced reaches it later.
	require.NoError(t, n.update(demo, lazily, func(c *change) error { c.dropLandingIndex(); return nil }))
	require.Equal(t, whole, index())
}

func TestTheDeleteOfALongBranchWaitsForItsIndex(t *testing.T) {
	const long, firstDate, commits = "refs/heads/long", 1_600_000_000, 3000
	n, client := started(t, Options{})
	n.alter(demo, func(m *pb.Meta) { m.Settings = &pb.Settings{Landing: true} })
	if err := n.indexLandings(demo); err != nil { // The default branch's random commit may begin a segment.
		require.ErrorAs(t, err, new(maintenance.NotYet))
	}
	var script bytes.Buffer
	for i := range commits {
		fmt.Fprintf(&script, "commit %s\ncommitter A <a@b> %d +0000\ndata 0\n\n", long, firstDate+i)
	}
	client.Pipe(script.Bytes(), "fast-import", "--quiet")
	n.run(demo, long, client.ID(long), client.Pack(long)).commit()

	push := n.pushOf(demo, long, git.ID{}, nil)
	push.Rules.Version, push.TimeMs = protocol.RulesVersion, n.now.UnixMilli()
	moves := []protocol.Move{{Update: push.Updates[0], Past: 32, Future: 32}}
	unindexed := must(must(n.view(demo).Check(push, nil, nil)).Rewind(moves))
	require.Contains(t, unindexed[0].Dates, int64(firstDate+commits-1))

	n.restart() // It forgets that this delete has asked for the index.
	require.NoError(t, n.indexLandings(demo), "only the default branch is indexed unasked")
	view := n.view(demo)
	view.AllowDeferring()
	_, err := must(view.Check(push, nil, nil)).Rewind(moves)
	require.ErrorIs(t, err, git.ErrUnindexed)

	require.ErrorAs(t, n.indexLandings(demo), new(maintenance.NotYet), "it looks again, as the branch may be busy")
	require.NoError(t, n.Sync())
	view = n.view(demo)
	view.AllowDeferring()
	check := must(view.Check(push, nil, nil))
	indexed, err := check.Rewind(moves)
	require.NoError(t, err)
	require.Equal(t, unindexed, indexed, "replicas vote alike with and without the index")
	n.propose(demo, push, &pb.Outcome{Rewound: []*pb.Rewound{{New: indexed[0]}}}, check).commit()
	require.True(t, n.ref(demo, long).IsZero())
	require.Equal(t, indexed[0].Commits, must(n.view(demo).Rewinds(long)).Commits)
}

func TestAViewDecodesAnEntryOnceForAllItsPacks(t *testing.T) {
	n, client := started(t, Options{})
	n.grow(demo, client, 1)
	n.restart()
	v := n.view(demo)
	first := must(v.entry(v.Row().State.Position))
	require.NotEmpty(t, must(v.Pack(first.Entry.Position, first.Entry.Pushes[0].Push)))
	require.Same(t, first, must(v.entry(first.Entry.Position)))
}
