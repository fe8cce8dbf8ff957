package wal

import (
	"sync"
	"time"

	"quorate/internal/base/loop"
)

const (
	// The database takes the backlog once that has dueBytes, or is maxLag old. Until then later writes replace earlier ones, and the
	// rest go in together, in order of key. A quiet log hands it over when linger ends, so maxLag is longer, and wakes nobody.
	dueBytes = 256 << 10
	maxLag   = linger + 100*time.Millisecond
	// The database takes maxLoopApplyBytes in about 200 µs.
	maxLoopApplyBytes = 16 << 10
)

// backlog is the batches that are synced, and not yet in the database.
type backlog struct {
	timer *loop.Timer
	// applying is held while the database takes batches. It guards spare, and failure, which is for good.
	applying sync.Mutex
	spare    batches
	failure  error

	mu      sync.Mutex
	waiting batches
}

// batches is the changes of some consecutive flights, which end at a point unless there are none.
type batches struct {
	to     Point
	bodies [][]byte
	// copies has those of the bodies whose flight's buffer is used again.
	copies    []byte
	heldBytes int
}

// add takes the batches of s, which follows a point.
func (b *batches) add(s span, after Point) {
	b.to = Point{s.end(), after.Writes}
	reused := cap(s.data) <= maxSpareBytes
	if !reused {
		b.heldBytes += cap(s.data)
	}
	for f := range s.frames() {
		if f.kind() == durableBatch {
			b.to.Writes++
		}
		if !f.hasChanges() {
			continue
		}
		body := f.body()
		if reused {
			b.copies, b.heldBytes = append(b.copies, body...), b.heldBytes+len(body)
			body = b.copies[len(b.copies)-len(body):]
		}
		b.bodies = append(b.bodies, body)
	}
}

// noteSynced adds s to the backlog, and returns the size of that before and after.
func (l *Log) noteSynced(s span) (earlierBytes, heldBytes int, first bool) {
	b := &l.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	earlierBytes, first = b.waiting.heldBytes, b.waiting.to == Point{}
	b.waiting.add(s, l.Durable())
	l.durable.Store(new(b.waiting.to))
	return earlierBytes, b.waiting.heldBytes, first
}

// applyLater is the committer's noteSynced. It waits for the database only if that has fallen far behind.
func (l *Log) applyLater(flight span, quiet bool) {
	switch earlierBytes, heldBytes, first := l.noteSynced(flight); {
	case earlierBytes >= l.maxQueueBytes:
		_ = l.CatchUp() // The database has reported its damage, and whoever needs it meets the error again.
	case heldBytes >= dueBytes || quiet:
		l.backlog.timer.Reset(0)
	case first:
		l.backlog.timer.Reset(maxLag)
	}
}

// catchUpIfIdle is the timer's. Unlike CatchUp, it takes no thread to wait for a database that is stalled.
func (l *Log) catchUpIfIdle() {
	if !l.backlog.applying.TryLock() {
		l.backlog.timer.Reset(maxLag)
		return
	}
	defer l.backlog.applying.Unlock()
	l.applyBacklog()
}

// CatchUp returns once the database has all that was durable at the call.
func (l *Log) CatchUp() error {
	if l.Durable() == l.Applied() {
		return nil
	}
	loop.Lock(&l.backlog.applying)
	defer l.backlog.applying.Unlock()
	l.applyBacklog()
	return l.backlog.failure
}

func (l *Log) applyBacklog() {
	b := &l.backlog
	b.mu.Lock()
	taken := b.waiting
	b.waiting, b.spare = b.spare, batches{}
	b.mu.Unlock()
	if taken.heldBytes > maxLoopApplyBytes {
		loop.Detach()
	}
	if taken.to != (Point{}) && b.failure == nil {
		if b.failure = l.Apply(taken.bodies, taken.to); b.failure == nil {
			l.applied.Store(new(taken.to))
		}
	}
	if cap(taken.copies) <= 4*dueBytes {
		clear(taken.bodies)
		b.spare = batches{bodies: taken.bodies[:0], copies: taken.copies[:0]}
	}
}
