// Package wal is a node's append-only log. It is the database's write-ahead
// log, and also the place where small packs stay, so that one write and one
// fsync serve both.
//
// Invariants:
//   - An address counts bytes from the log's beginning, and never changes.
//   - One committer writes and syncs. Batches reach the database only after that, and
//     in order. So the database never shows what a crash could take away.
//   - The committer is a task of the event loop, which it leaves for each write.
//   - A segment is named after its first address, and ends where the next one
//     starts. After a failed write or fsync the committer trusts nothing past
//     the last sync: it writes that again, in a new segment.
package wal

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/store/disk"
)

const (
	// linger is how long a write that need not be durable waits for one that must.
	linger = 200 * time.Millisecond
	// maxSpareBytes bounds the buffer that is kept for reuse.
	maxSpareBytes = 4 << 20
)

var (
	// ErrDamaged says that the log has lost something that it had synced.
	ErrDamaged = errors.New("the log is damaged")
	// ErrGone says that no segment holds an address.
	ErrGone = errors.New("that part of the log is gone")
	// ErrClosed says that the log takes no more writes.
	ErrClosed = errors.New("the store is closed")
)

// Point is a place in the log, and the number of durable writes before it.
type Point struct{ Address, Writes uint64 }

// Options configures a Log.
type Options struct {
	Disk *disk.Disk
	Dir  string
	// ZoneBytes is the size of a zone: the segments that start in one stretch of addresses.
	ZoneBytes uint64
	// ZeroedBytes is how many zeros are written ahead of the log's end at a time, to shorten its syncs.
	ZeroedBytes int64
	// Apply makes batches part of the database, atomically with the point after them.
	Apply func(batches [][]byte, to Point) error
	// Synced is told how long each write and fsync took, and how it ended.
	Synced func(bytes int, took time.Duration, err error)
	// Refusal, if set, makes the log read-only, and is the answer to every write.
	Refusal error
}

// Log is safe for concurrent use.
type Log struct {
	Options
	// maxQueueBytes bounds what waits for a stalled disk. As much again may be in flight.
	maxQueueBytes    int
	durable, applied atomic.Pointer[Point]
	backlog          backlog
	// writingSince counts from opened, and is zero between writes.
	writingSince atomic.Int64
	opened       time.Time
	// due wakes the committer, and done is closed when it has ended.
	due      loop.Signal
	done     chan struct{}
	lingered *loop.Timer
	// These are the committer's. It keeps the slice for its room.
	tail     tail
	answered []*waiter

	mu   sync.Mutex
	room sync.Cond
	// The log is segments, then flight (being written), then queue.
	segments      []*segment
	flight, queue span
	// waiting has the durable writes in queue, in order.
	waiting []*waiter
	// urgent says that queue is to be written at once, and lingering that the timer is set for it.
	urgent, lingering bool
	// failure is that of the last attempt.
	failure error
	closed  bool
}

// waiter is a call of Commit.
type waiter struct {
	done loop.Signal
	err  error
}

var waiters = sync.Pool{New: func() any { return &waiter{} }}

// Open applies what follows from, and starts the committer.
func Open(options Options, from Point) (*Log, error) {
	l := &Log{Options: options, maxQueueBytes: int(memory.LogQueue.Bytes() / 2), opened: time.Now(), done: make(chan struct{})}
	l.lingered = loop.NewTimer(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.hurry()
	})
	l.room.L = &l.mu
	l.backlog.timer = loop.NewTimer(l.catchUpIfIdle)
	l.durable.Store(&from)
	l.applied.Store(&from)
	if err := l.replay(); err != nil {
		return nil, err
	}
	l.queue.start = l.Applied().Address
	loop.Go(l.commitLoop)
	return l, nil
}

// Durable returns how far the log is synced.
func (l *Log) Durable() Point { return *l.durable.Load() }

// Applied returns how far the log is both durable and in the database.
func (l *Log) Applied() Point { return *l.applied.Load() }

// SyncDelay returns how long the write and fsync in progress have taken, or zero.
func (l *Log) SyncDelay() time.Duration {
	if began := l.writingSince.Load(); began != 0 {
		return time.Since(l.opened) - time.Duration(began)
	}
	return 0
}

// End returns the address of the next write.
func (l *Log) End() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.end()
}

// Failure returns the error of the last attempt to write, if it failed.
func (l *Log) Failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// Put queues bytes for ReadAt, and returns their address.
func (l *Log) Put(owner string, data []byte) (uint64, error) {
	end, err := l.enqueue(blob, owner, data, nil)
	return end - uint64(len(data)), err
}

// Append queues a batch, and returns the address after it.
func (l *Log) Append(owner string, changes []byte) (uint64, error) {
	return l.enqueue(batch, owner, changes, nil)
}

// Commit is Append, and waits until the batch is durable and applied.
func (l *Log) Commit(owner string, changes []byte) (uint64, error) {
	end, err := l.AppendDurably(owner, changes)
	if err == nil {
		err = l.CatchUp()
	}
	return end, err
}

// AppendDurably is Commit without the wait for the database.
func (l *Log) AppendDurably(owner string, changes []byte) (uint64, error) {
	w := waiters.Get().(*waiter)
	defer waiters.Put(w)
	end, err := l.enqueue(durableBatch, owner, changes, w)
	if err != nil {
		return 0, err
	}
	w.done.Wait()
	return end, w.err
}

func (l *Log) enqueue(k kind, owner string, body []byte, w *waiter) (uint64, error) {
	if l.Refusal != nil {
		return 0, l.Refusal
	}
	if len(owner) > math.MaxUint16 || len(body) > math.MaxUint32 {
		return 0, errors.New("too large for the log")
	}
	sum := Checksum(body)
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue.data) >= l.maxQueueBytes && !l.closed {
		if l.failure != nil {
			return 0, l.failure
		}
		loop.Detach()
		l.room.Wait()
	}
	if l.closed {
		return 0, ErrClosed
	}
	end := l.queue.add(k, owner, body, sum, l.Durable().Address).end()
	if w != nil {
		l.waiting = append(l.waiting, w)
	}
	if w != nil || len(l.queue.data) > maxSpareBytes/2 && l.failure == nil {
		l.hurry()
	} else {
		l.commitSoon()
	}
	return end, nil
}

// Unapplied returns the owners of the batches that are not in the database yet, with repeats.
// None of those was durable at the call.
func (l *Log) Unapplied() ([]string, error) { return l.unsynced(), l.CatchUp() }

func (l *Log) unsynced() (owners []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range []*span{&l.flight, &l.queue} {
		for f := range s.frames() {
			if f.kind() == batch && len(f.owner()) > 0 {
				owners = append(owners, string(f.owner()))
			}
		}
	}
	return owners
}

// ReadAt fills p from bytes that Put took. The caller checks them.
func (l *Log) ReadAt(p []byte, address uint64) error {
	l.mu.Lock()
	p = l.flight.readEnd(l.queue.readEnd(p, address), address)
	s := l.segmentAt(address)
	l.mu.Unlock()
	if len(p) == 0 {
		return nil
	}
	if s == nil {
		return ErrGone
	}
	return s.readAt(l.Disk, p, address)
}

// Close writes what is queued.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.room.Broadcast()
	l.mu.Unlock()
	l.due.Set()
	loop.Detach()
	<-l.done
	l.tail.close()
	l.backlog.timer.Stop()
	if err := l.CatchUp(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// commitLoop is a task of the event loop.
func (l *Log) commitLoop() {
	defer close(l.done)
	var spare []byte
	for last := false; !last; {
		l.due.Wait()
		l.mu.Lock()
		last = l.closed
		urgent := l.urgent
		l.mu.Unlock()
		if urgent || last {
			spare = l.commitQueue(spare)
		}
	}
}

// hurry has the queue written as soon as the committer is free. It needs mu.
func (l *Log) hurry() {
	if !l.urgent {
		l.urgent = true
		l.due.Set()
	}
}

// commitSoon has the queue written after linger at the latest. It needs mu.
func (l *Log) commitSoon() {
	if !l.urgent && !l.lingering {
		l.lingering = true
		l.lingered.Reset(linger)
	}
}

// commitQueue commits all that is queued, and returns a buffer for the next time.
func (l *Log) commitQueue(spare []byte) []byte {
	l.mu.Lock()
	if l.lingering {
		l.lingered.Stop()
	}
	l.urgent, l.lingering = false, false
	if len(l.queue.data) == 0 {
		l.mu.Unlock()
		return spare
	}
	flight, waiting := l.queue, l.waiting
	l.flight, l.queue, l.waiting = flight, span{flight.end(), spare}, l.answered[:0]
	l.answered = waiting
	l.room.Broadcast()
	l.mu.Unlock()

	began := max(time.Since(l.opened), 1)
	l.writingSince.Store(int64(began))
	err := l.write(flight)
	l.writingSince.Store(0)
	l.Synced(len(flight.data), time.Since(l.opened)-began, err)
	if err == nil {
		l.applyLater(flight, len(waiting) == 0)
	}

	l.mu.Lock()
	l.flight, l.failure = span{}, err
	if err != nil {
		l.requeue(flight)
	}
	l.mu.Unlock()
	for _, w := range waiting {
		w.err = err
		w.done.Set()
	}
	if err != nil || cap(flight.data) > maxSpareBytes {
		return nil
	}
	return flight.data[:0]
}

// requeue puts a failed flight back. Its durable writes fail, and must never
// happen; the others have been reported done, and keep their addresses.
func (l *Log) requeue(flight span) {
	for f := range flight.frames() {
		if f.kind() == durableBatch {
			f.erase()
		}
	}
	l.queue = span{flight.start, append(flight.data, l.queue.data...)}
	l.room.Broadcast()
	l.commitSoon()
}
