package wal

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/loop"
)

// tail is the committer's open segment.
type tail struct {
	// file is nil if the next write begins a segment.
	file  vfs.File
	start uint64
	zeros zeros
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
	t.zeros.awaitBefore(offset + int64(len(flight.data)))
	err := l.Disk.WriteDurably(t.file, flight.data, offset)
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
	l.zeroAhead(flight)
	return nil
}

func (t *tail) close() {
	if t.file != nil {
		t.zeros.awaitBefore(math.MaxInt64)
		t.zeros.to = 0
		loop.Detach()
		_ = t.file.Close() // All that counts in it is synced.
		t.file = nil
	}
}
