package wal

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/loop"
	"quorate/internal/store/disk"
)

const (
	// The committer leaves the event loop to write or apply more than maxLoopBytes, which takes some hundreds of microseconds.
	maxLoopBytes = 512 << 10
	// A write to the page cache that takes slowWrite has waited for the disk, and so will the next, most likely.
	slowWrite = 2 * time.Millisecond
)

// tail is the committer's open segment.
type tail struct {
	// file is nil if the next write begins a segment.
	file   vfs.File
	start  uint64
	syncer *disk.Syncer
	slow   bool
}

// write makes a flight durable.
func (l *Log) write(flight span) error {
	t := &l.tail
	if t.start/l.ZoneBytes != flight.start/l.ZoneBytes {
		t.close()
	}
	fresh := t.file == nil
	if fresh {
		loop.Detach()
		path := segmentPath(l.Disk.FS, l.Dir, flight.start)
		file, err := l.Disk.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.Disk.Forget(path) // It may have replaced one that held only a torn write.
		t.file, t.start = file, flight.start
	}
	offset := int64(flight.start - t.start)
	err := t.writeAt(flight.data, offset)
	if err == nil {
		err = t.syncer.SyncData(t.file)
	}
	if err == nil && fresh {
		err = l.Disk.Sync(l.Dir)
	}
	if err != nil {
		// The page cache may hold what the disk does not: keep a restart from replaying it.
		loop.Detach()
		_, _ = t.file.WriteAt(make([]byte, headerBytes), offset)
		t.close()
		return fmt.Errorf("writing the log: %w", err)
	}
	if fresh {
		l.addSegment(flight.start)
	}
	return nil
}

// writeAt copies bytes to the page cache, which is short work. But every kind of write waits for a file system that is frozen, or whose
// journal is stalled. So Go's scheduler is told of the call, and the loop's watchdog detaches the first that does wait.
func (t *tail) writeAt(data []byte, offset int64) error {
	if t.slow || len(data) > maxLoopBytes {
		loop.Detach()
	}
	began := time.Now()
	_, err := t.file.WriteAt(data, offset)
	t.slow = time.Since(began) > slowWrite
	return err
}

func (t *tail) close() {
	if t.file != nil {
		loop.Detach()
		_ = t.file.Close() // All that counts in it is synced.
		t.file = nil
	}
}
