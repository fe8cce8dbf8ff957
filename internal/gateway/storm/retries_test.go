package storm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyACrowdThatKeepsLosingIsPaced(t *testing.T) {
	r, now := NewRetries(), time.Now()
	main, other := Race{"mono", "refs/heads/main"}, Race{"mono", "refs/heads/topic"}
	retry := func() time.Duration {
		r.Lost(main)
		return r.reserve(now, main)
	}
	for range retryBurst {
		require.Zero(t, retry(), "the losers of one race")
	}
	for range retryRate - 1 {
		retry()
	}
	require.InDelta(t, time.Second, retry(), float64(time.Millisecond))
	require.Zero(t, r.reserve(now, main), "nobody else has lost")
	r.Lost(main)
	require.Zero(t, r.reserve(now, other))

	now = now.Add(2 * time.Second)
	require.Zero(t, retry())
}
