package loop

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkRestsOnlyWhileShortWorkQueuesAndKeepsAnEighth(t *testing.T) {
	require.Zero(t, restAfter(giveWayGap, restAbove))
	for _, delay := range []time.Duration{2 * restAbove, time.Minute} {
		require.Equal(t, 8*giveWayGap, giveWayGap+restAfter(giveWayGap, delay))
		require.Less(t, restAfter(time.Hour, delay), 20*time.Millisecond, "after a wait for the disk")
	}
}

// longestRun returns the most steps that work takes on one processor without giving way. Work calls step for each.
func longestRun(work func(step func())) (longest int) {
	defer setProcessors(setProcessors(1))
	run := 0
	work(func() {
		if gaveWayAt.Swap(-int64(giveWayGap)) > 0 { // It is always due.
			run = 0
		}
		run++
		longest = max(longest, run)
	})
	return longest
}

func TestALongSortGivesWay(t *testing.T) {
	list := rand.Perm(5000)
	require.LessOrEqual(t, longestRun(func(step func()) {
		Sort(list, func(a, b int) int {
			step()
			return cmp.Compare(a, b)
		})
	}), 1024)
	require.True(t, slices.IsSorted(list))
}

func TestARunnerKeepsItsProcessorForAsLongAsOthersDid(t *testing.T) {
	require.Equal(t, time.Millisecond, keepAfter(time.Microsecond))
	require.Equal(t, 8*time.Millisecond, keepAfter(8*time.Millisecond))
	require.Equal(t, 10*time.Millisecond, keepAfter(time.Minute), "after a pause of the process")
}
