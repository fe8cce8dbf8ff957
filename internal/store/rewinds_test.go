package store

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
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
