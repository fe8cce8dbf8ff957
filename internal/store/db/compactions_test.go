package db

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsNeedNoTimer(t *testing.T) {
	const threshold = 2
	scheduler := newCompactionScheduler()
	options := &pebble.Options{
		FS: vfs.NewMem(), L0CompactionThreshold: threshold, L0StopWritesThreshold: 1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	for flush := range 200 {
		for key := range 50 {
			require.NoError(t, db.Set(fmt.Append(nil, key, flush%7), []byte("value"), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	require.Eventually(t, func() bool {
		return db.Metrics().Levels[0].Sublevels < threshold && scheduler.running.Load() == 0
	}, time.Minute, time.Millisecond)

	require.NoError(t, db.Set([]byte("last"), nil, pebble.NoSync))
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, true))
	require.Zero(t, db.Metrics().Levels[0].TablesCount)
	require.NoError(t, db.Close())
}
