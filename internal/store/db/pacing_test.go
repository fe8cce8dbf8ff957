package db

import (
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/store/wal"
)

func openInMemory(t *testing.T) *DB {
	d, err := Open(Options{FS: vfs.NewMem(), Dir: "db", Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

// fill applies about so many bytes that do not compress, under keys that are spread evenly.
func fill(t *testing.T, d *DB, bytes int) {
	const valueBytes = 200
	batch := new(pebble.Batch)
	for range bytes / valueBytes {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		require.NoError(t, batch.Set(value[:8], value, nil))
	}
	require.NoError(t, d.Apply([][]byte{batch.Repr()}, wal.Point{}))
}

func TestFlushesAndCompactionsGiveWayAfterEachFewBlocks(t *testing.T) {
	const bytes, mostStepBytes = 1 << 20, 16 << 10
	d := openInMemory(t)
	var steps atomic.Int64
	d.pacer.newStepper = func() func(bool) { return func(bool) { steps.Add(1) } }
	for range 2 {
		fill(t, d, bytes/2)
		require.NoError(t, d.Flush(t.Context()))
	}
	require.Greater(t, steps.Swap(0), int64(bytes/mostStepBytes), "flushes")
	require.NoError(t, d.pebble.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, false))
	require.Greater(t, steps.Load(), int64(bytes/2/mostStepBytes), "compactions")
}

func TestAFlushStopsRestingBeforeTheNextMemtableIsFull(t *testing.T) {
	d := openInMemory(t)
	d.pacer.memtableBytes = 256 << 10
	behind, resume := make(chan bool, 1000), make(chan struct{})
	d.pacer.newStepper = func() func(bool) {
		return func(isBehind bool) {
			behind <- isBehind
			<-resume
		}
	}
	fill(t, d, 32<<10)
	flushed, err := d.pebble.AsyncFlush()
	require.NoError(t, err)
	first := <-behind
	fill(t, d, int(d.pacer.memtableBytes/3))
	close(resume)
	require.False(t, first)
	require.True(t, <-behind)
	<-flushed
}

// allowing is a database that allows so many compactions, and has none to start.
type allowing struct {
	pebble.DBForCompaction
	compactions int
}

func (a allowing) GetAllowedWithoutPermission() int         { return a.compactions }
func (allowing) Schedule(pebble.CompactionGrantHandle) bool { return false }

func TestCompactionsStopRestingWhilePebbleAsksForMore(t *testing.T) {
	p := newPacer(1 << 20)
	for _, allowed := range []int{1, 2, 3, 1} {
		p.compactions.grant(allowing{compactions: allowed})
		require.Equal(t, allowed > 1, p.isBehind())
	}
}

func TestDatabasesThatAreGivenTheSameWritesFlushAtDifferentOnes(t *testing.T) {
	const mostBytes = 30 << 20
	tenths := map[int64]bool{}
	for range 100 {
		bytes := newPacer(mostBytes).memtableBytes
		require.LessOrEqual(t, bytes, int64(mostBytes))
		require.Greater(t, bytes, int64(mostBytes/2))
		tenths[10*bytes/mostBytes] = true
	}
	require.GreaterOrEqual(t, len(tenths), 3)
}
