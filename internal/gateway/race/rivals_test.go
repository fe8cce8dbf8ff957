package race

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// enterCrowd returns once that many wait behind the first push from start.
func enterCrowd(t *testing.T, r *Rivals, start Start, count int) <-chan Standing {
	standings := make(chan Standing, count)
	for range count {
		go func() { standings <- r.Enter(start) }()
	}
	require.Eventually(t, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.heats[start] != nil && len(r.heats[start].waiters) == count
	}, time.Minute, time.Millisecond)
	return standings
}

func TestRivalsWaitForTheFirstAndLearnHowItFared(t *testing.T) {
	defer func(before time.Duration) { maxRivalWait = before }(maxRivalWait)
	maxRivalWait = time.Hour
	var r Rivals
	start, later := Start{Repo: "app", Ref: "main"}, Start{Repo: "app", Ref: "main", Old: git.IDOf(make([]byte, 20))}
	for verdict, want := range map[pb.Verdict]Standing{pb.Verdict_ACCEPTED: Beaten, pb.Verdict_STALE: Beaten, pb.Verdict_INVALID: Open, 0: Open} {
		require.Equal(t, First, r.Enter(start))
		standings := enterCrowd(t, &r, start, 10)
		require.Equal(t, First, r.Enter(later), "a push from another value is no rival")
		r.Finish(later, pb.Verdict_ACCEPTED)
		require.Empty(t, standings)
		r.Finish(start, verdict)
		for range 10 {
			require.Equal(t, want, <-standings)
		}
		require.Empty(t, r.heats)
	}
}

func TestNobodyWaitsLongForARivalThatIsStuck(t *testing.T) {
	var r Rivals
	start := Start{Repo: "app", Ref: "main"}
	require.Equal(t, First, r.Enter(start))
	require.Equal(t, Open, r.Enter(start))
	require.Equal(t, Open, r.Enter(start))
	require.Empty(t, r.heats[start].waiters)
}
