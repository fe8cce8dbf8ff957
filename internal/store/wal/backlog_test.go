package wal

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/store/disk"
)

func TestAStalledDatabaseHoldsUpNoDurableWrite(t *testing.T) {
	var stall sync.Mutex
	var applied []string
	system := vfs.NewMem()
	l, err := Open(Options{
		Disk: disk.New(system), Dir: "log", ZoneBytes: 16 << 10, Synced: func(int, time.Duration, error) {},
		Apply: func(batches [][]byte, _ Point) error {
			stall.Lock()
			defer stall.Unlock()
			for _, changes := range batches {
				applied = append(applied, string(changes))
			}
			return nil
		},
	}, Point{})
	require.NoError(t, err)

	stall.Lock()
	written := []string{string(make([]byte, dueBytes)), "two", "three"}
	for i, text := range written {
		end, err := l.AppendDurably("", []byte(text))
		require.NoError(t, err)
		require.Equal(t, Point{end, uint64(i + 1)}, l.Durable())
	}
	require.Zero(t, l.Applied())
	restarted, err := openIn(system, "log")
	require.NoError(t, err)
	require.Equal(t, written, restarted.batches)
	require.Equal(t, l.Durable(), restarted.Applied())
	require.NoError(t, restarted.Close())

	stall.Unlock()
	unapplied, err := l.Unapplied()
	require.NoError(t, err)
	require.Empty(t, unapplied)
	require.Equal(t, written, applied)
	require.NoError(t, l.Close())
}
