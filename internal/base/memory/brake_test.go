package memory

import (
	"math"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABrakeHoldsAStreamOnlyWhileTheProcessIsOverItsLimit(t *testing.T) {
	tuning.Lock() // Another test's collections may still be setting the limit.
	defer tuning.Unlock()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	require.False(t, isOverLimit())

	debug.SetMemoryLimit(1)
	require.Eventually(t, isOverLimit, time.Minute, lookGap)
	began := time.Now()
	new(Brake).Add(brakeStepBytes)
	require.GreaterOrEqual(t, time.Since(began), maxBrakeWait)

	debug.SetMemoryLimit(math.MaxInt64)
	require.Eventually(t, func() bool { return !isOverLimit() }, time.Minute, lookGap)
}
