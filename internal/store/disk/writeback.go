package disk

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// A disk serves its queue in order, and a sync also waits for all that the disk has cached. So every push waits for
// whatever large writes are ahead of the log's. Twenty writers with a megabyte each are as bad as one with twenty.
//
// Invariant: while the log is in use, all the large writes of a Disk that give way together have at most stepBytes in its queue.

const (
	// stepBytes take a fast disk about as long as one write of the log.
	stepBytes = 256 << 10
	// restRatio leaves a busy log three quarters of the time. The rests also spread out the hashing of what is written, which would otherwise
	// fill every core in bursts. With one rest and steps of twice the size, small pushes waited three times as long (journal/streaming-pushes.md).
	restRatio = 3
	// syncBytes bounds what the first write of the log finds ahead of it after a quiet time.
	syncBytes = 8 << 20
	// The log is in use for logLinger after each write.
	logLinger = time.Second
	// A step that ends within cleanStep had little to write, so the next one needs no new turn.
	cleanStep = 100 * time.Microsecond
)

// Urgency says whether a large write waits for its turn.
type Urgency bool

const (
	// GivesWay is for all that can take longer while pushes arrive.
	GivesWay Urgency = false
	// KeepsPace is for folds. They write again each byte that the log does, so with a smaller share of the disk they would fall ever further behind.
	KeepsPace Urgency = true
)

// started is the origin of sharing's clock.
var started = time.Now()

// sharing divides a disk between the log and large writes.
type sharing struct {
	// turn is held for a step, and for the rest that follows it. Go serves those who wait in order.
	turn chan struct{}
	// logEnded is when the log's last write ended, or zero, and logTime the sum of its writes' times.
	logEnded, logTime atomic.Int64
	// scratch lets the scratch files wait for a turn one at a time, so that a large push does not queue behind hundreds.
	scratch sync.Mutex
}

// logged notes a write of the log that has just ended.
func (s *sharing) logged(began time.Time) {
	now := time.Now()
	s.logTime.Add(int64(now.Sub(began)))
	s.logEnded.Store(int64(now.Sub(started)))
}

func (s *sharing) logInUse() bool {
	ended := time.Duration(s.logEnded.Load())
	return ended != 0 && time.Since(started)-ended < logLinger
}

// inTurn runs step once no other is running. The next then waits in proportion to the part of the step
// during which the log was writing. So a log that is hardly used costs large writes next to nothing.
func (s *sharing) inTurn(step func() error) error {
	s.turn <- struct{}{}
	began, logTime := time.Now(), s.logTime.Load()
	err := step()
	if rest := min(time.Since(began), time.Duration(s.logTime.Load()-logTime)); rest > 0 {
		time.AfterFunc(restRatio*rest, func() { <-s.turn })
	} else {
		<-s.turn
	}
	return err
}

// descriptor is an open file.
type descriptor interface{ Fd() uintptr }

// writeBack sends a file's bytes to the disk a step at a time, so that the fsync which follows has less than a step left.
// It returns where it stopped.
func (d *Disk) writeBack(file descriptor, from, to int64, urgency Urgency) (_ int64, err error) {
	more := func() bool { return err == nil && from+stepBytes <= to }
	step := func() error {
		for began := time.Now(); more() && time.Since(began) < cleanStep; from += stepBytes {
			err = syncRange(file, from, stepBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
		return err
	}
	if more() && isClean(file, from, to) { // A staged pack is synced again as it is published, and its push must not queue for that.
		return to, nil
	}
	for more() {
		if urgency == GivesWay && d.sharing.logInUse() {
			err = d.sharing.inTurn(step)
		} else {
			err = step()
		}
	}
	return from, err
}

// isClean reports whether the kernel says that none of a range waits to be written. Linux before 6.5 cannot say.
func isClean(file descriptor, from, to int64) bool {
	var cached unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(from), Len: uint64(to - from)}, &cached, 0)
	return err == nil && cached.Dirty == 0
}

func syncRange(file descriptor, from, length int64, flags int) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if err := unix.SyncFileRange(int(file.Fd()), from, length, flags); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// LargeWriter returns a writer of a file from an offset on, which sends the bytes to the disk as they come. So it is no
// faster than the disk, and a sync at the end has little to do. After an error the file's new bytes must be thrown away.
func (d *Disk) LargeWriter(file vfs.File, offset int64) io.Writer {
	return &largeWriter{disk: d, file: file, end: offset, sent: offset, synced: offset}
}

type largeWriter struct {
	disk *Disk
	file vfs.File
	// The bytes are written up to end, on their way to the disk up to sent, and durable up to synced.
	end, sent, synced int64
}

func (w *largeWriter) Write(p []byte) (int, error) {
	loop.Detach()
	n, err := w.file.WriteAt(p, w.end)
	if w.end += int64(n); err != nil || w.end-w.sent < stepBytes {
		return n, err
	}
	if w.disk.sharing.logInUse() {
		w.sent, err = w.disk.writeBack(w.file, w.sent, w.end, GivesWay)
	} else { // The disk works while the next bytes are copied.
		w.sent, err = w.end, syncRange(w.file, w.sent, w.end-w.sent, unix.SYNC_FILE_RANGE_WRITE)
	}
	if err == nil && w.end-w.synced >= syncBytes {
		w.synced, err = w.end, w.file.SyncData()
	}
	return n, err
}
