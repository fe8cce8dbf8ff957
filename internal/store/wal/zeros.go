package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/loop"
)

// A sync that makes a file longer must also write its inode and its map of blocks, which takes as long again.
// So a goroutine writes zeros ahead of the committer. They only save time: nothing relies on them, and their failures are ignored.

const (
	// Flights of over maxZeroedFlightBytes, on average, spend their time on their own bytes, which zeros would double.
	maxZeroedFlightBytes = 64 << 10
	// flightSamples is about how many flights make up that average.
	flightSamples = 64
)

// zeroPiece is small, as Linux caches a large write in large folios, and counts a whole folio for each later write to it.
var zeroPiece [16 << 10]byte

// zeros is the committer's account of the zeros in its segment.
type zeros struct {
	// The last stretch lies between these offsets. If writing is set, written has yet to be waited for.
	from, to int64
	writing  bool
	written  loop.Signal

	// flownBytes counts from the opening of the log.
	flownBytes, meanFlightBytes int64
}

// awaitBefore returns once no zeros can still land before an offset.
func (z *zeros) awaitBefore(offset int64) {
	if z.writing && z.from < offset {
		z.written.Wait()
		z.writing = false
	}
}

// zeroAhead follows a flight, and starts on the next stretch once half of the last is used. A log that is hardly used gets none.
func (l *Log) zeroAhead(flight span) {
	t, z, stretch := &l.tail, &l.tail.zeros, l.ZeroedBytes
	z.meanFlightBytes += (min(int64(len(flight.data)), stretch) - z.meanFlightBytes) / flightSamples
	if z.flownBytes += int64(len(flight.data)); z.flownBytes < stretch || z.meanFlightBytes > maxZeroedFlightBytes {
		return
	}
	end, zoneEnd := int64(flight.end()-t.start), int64(l.ZoneBytes-t.start%l.ZoneBytes)
	from := max(z.to, end+stretch/8) // The next flights must not have to wait.
	to := min(from+stretch, zoneEnd)
	if z.to-end > stretch/2 || from >= to || z.writing {
		return
	}
	z.from, z.to, z.writing = from, to, true
	path := segmentPath(l.Disk.FS, l.Dir, t.start)
	go func() {
		defer z.written.Set()
		_ = writeZeros(l.Disk.FS, path, from, to)
	}()
}

// writeZeros opens the file anew. Linux reports a failed write once to each descriptor, so the committer still hears of its own.
func writeZeros(system vfs.FS, path string, from, to int64) error {
	file, err := system.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	const size = int64(len(zeroPiece))
	for ; from < to; from += size - from%size {
		if _, err := file.WriteAt(zeroPiece[:min(to-from, size-from%size)], from); err != nil {
			return err
		}
	}
	return file.SyncData()
}
