package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/store/db"
)

func TestRaisingHistoryVouchesForNothingThatWasTrimmed(t *testing.T) {
	const day = 24 * time.Hour
	n, _ := started(t, Options{History: 2 * day})
	require.Less(t, n.view(demo).Retention(), time.Hour, "a new disk does not know what other nodes trimmed")

	// As if it had been started a year ago.
	require.NoError(t, n.setDurably([]byte{db.HorizonKey}, &db.StoredHorizon{
		HistoryMs: (2 * day).Milliseconds(), KeptSinceMs: time.Now().Add(-365 * day).UnixMilli(),
	}))
	for _, history := range []time.Duration{2 * day, 30 * day, 60 * day} {
		n.options.History = history
		n.restart()
		require.InDelta(t, 2*day, n.view(demo).Retention(), float64(time.Hour))
	}
}
