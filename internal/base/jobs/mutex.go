package jobs

import (
	"context"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
)

// Mutex is a lock that a job may hold across its pauses. While anybody waits for it, the holder is not paused.
type Mutex struct {
	mu      sync.Mutex
	waiters atomic.Int32
	// holder is nil unless a job holds the lock.
	holder *job
}

// Lock takes the lock for the job of ctx, if there is one.
func (m *Mutex) Lock(ctx context.Context) {
	m.waiters.Add(1)
	loop.Lock(&m.mu)
	m.waiters.Add(-1)
	m.holder = jobOf(ctx)
	m.holder.hold(&m.waiters)
}

// TryLock takes the lock if it is free. The caller must not call Yield until it unlocks.
func (m *Mutex) TryLock() bool { return m.mu.TryLock() }

// Unlock frees the lock.
func (m *Mutex) Unlock() {
	m.holder.release(&m.waiters)
	m.holder = nil
	m.mu.Unlock()
}
