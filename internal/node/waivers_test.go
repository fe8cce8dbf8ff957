package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWaiverForEachGroupIsNotDatedAhead(t *testing.T) {
	var w waivers
	now := time.UnixMilli(1_000_000)
	for range 16384 {
		now = now.Add(5 * time.Microsecond)
		w.add(now, w.lastMs)
	}
	require.InDelta(t, now.UnixMilli(), w.lastMs, 1)

	ahead := now.Add(time.Hour).UnixMilli()
	w.add(now.Add(time.Second), ahead)
	require.Greater(t, w.lastMs, ahead, "a later waiver follows a word from a clock that is fast")
}
