package store

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// growthDuring returns the most by which the live heap grows while work runs.
func growthDuring(work func()) (most int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	runtime.GC() // Pools keep their contents through one.
	before, done := live(), make(chan struct{})
	go func() {
		defer close(done)
		work()
		runtime.GC()
	}()
	for {
		select {
		case <-done:
			return max(most, live()-before)
		case <-time.After(time.Millisecond):
			most = max(most, live()-before)
		}
	}
}

func TestTheRecordsOfDeletedBranchesAreNotAllInMemoryAtOnce(t *testing.T) {
	t.Parallel()
	// It measures the whole heap, so it needs a process of its own. A concurrent collector would count as live all that is allocated while it marks.
	if exact := "gcstoptheworld=1"; os.Getenv("GODEBUG") != exact {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+t.Name())
		child.Env = append(os.Environ(), "GODEBUG="+exact, "GOMAXPROCS=2")
		out, err := child.CombinedOutput()
		require.NoError(t, err, "%s", out)
		require.Contains(t, string(out), "--- PASS")
		return
	}
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	n.grow(demo, client, 1)
	commits, dates := make([]uint64, 66), make([]int64, 66)
	for i := range 4 {
		push, outcome := n.pushOf(demo, fmt.Sprint("refs/heads/", i), client.ID("HEAD"), nil), &pb.Outcome{}
		for branch := range 10_000 {
			outcome.Rewound = append(outcome.Rewound, &pb.Rewound{New: &pb.Rewinds{Ref: fmt.Sprint("refs/heads/", i, "/", branch), Commits: commits, Dates: dates}})
		}
		n.propose(demo, push, outcome, must(n.view(demo).Check(push, nil, nil))).commit()
	}
	require.NoError(t, n.Sync())
	const bound = 24 << 20 // All of them take twice that.
	view := n.view(demo)
	var err error
	require.Less(t, growthDuring(func() { err = view.verifyRewinds() }), int64(bound))
	require.NoError(t, err)

	var snapshot *pb.Snapshot
	grown := growthDuring(func() { snapshot, err = view.Snapshot() })
	require.NoError(t, err)
	runtime.KeepAlive(snapshot)
	require.Less(t, grown, int64(bound))
}

func TestRecordsThatAreAddedAheadShowOnlyWithTheirSnapshot(t *testing.T) {
	n, client := started(t, Options{})
	pushes := 0
	rewind := func(branches int) {
		pushes++
		push, outcome := n.pushOf(demo, fmt.Sprint("refs/heads/", pushes), client.ID("HEAD"), nil), &pb.Outcome{}
		for i := range branches {
			outcome.Rewound = append(outcome.Rewound, &pb.Rewound{New: &pb.Rewinds{Ref: fmt.Sprint("refs/heads/", pushes, "/", i), WholeFrom: 1}})
		}
		n.propose(demo, push, outcome, must(n.view(demo).Check(push, nil, nil))).commit()
	}
	// addAhead copies the repository's own snapshot, and leaves its last record out of the table.
	addAhead := func() *pb.Snapshot {
		snapshot := must(n.view(demo).Snapshot())
		var all []*pb.Rewinds
		require.NoError(t, n.view(demo).EachRewinds(func(r *pb.Rewinds) error { all = append(all, r); return nil }))
		for snapshot.Rewinds = range slices.Chunk(all[:len(all)-1], 200) {
			require.NoError(t, n.AddRewinds(demo, snapshot))
		}
		snapshot.Rewinds = all[len(all)-1:]
		return snapshot
	}
	requireKeys := func(want int) {
		t.Helper()
		require.NoError(t, n.view(demo).verifyRewinds())
		n.restart()
		require.NoError(t, n.view(demo).verifyRewinds())
		keys := 0
		require.NoError(t, n.db.Scan(n.view(demo).r.keys.Part(db.RewindsPart), func(_, _ []byte) error { keys++; return nil }))
		require.Equal(t, want, keys)
		require.EqualValues(t, tablesFormat, n.format)
	}
	require.EqualValues(t, formatVersion, n.format)
	records := 0
	for _, more := range []int{10, 500} { // A small set is in memory, and a large one is not.
		rewind(more)
		records += more
		cutShort, snapshot := addAhead(), addAhead()
		n.restart()
		require.NoError(t, n.view(demo).verifyRewinds())
		require.ErrorContains(t, n.Install(demo, cutShort), "does not match its digest")
		require.NoError(t, n.Install(demo, snapshot))
		rewind(1)
		records++
		requireKeys(records + 1)
	}

	whole := must(n.view(demo).Snapshot())
	require.NoError(t, n.view(demo).EachRewinds(func(r *pb.Rewinds) error { whole.Rewinds = append(whole.Rewinds, r); return nil }))
	addAhead()
	require.NoError(t, n.Install(demo, whole))
	requireKeys(records)

	require.NoError(t, n.Install(demo, addAhead()))
	addAhead()
	n.alter(demo, func(m *pb.Meta) { m.StorageId++ })
	requireKeys(0)
}
