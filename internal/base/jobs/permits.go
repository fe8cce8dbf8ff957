package jobs

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Permits is a semaphore whose permits a job may hold across its pauses. As with Mutex, no holder is paused while anybody waits.
type Permits struct {
	free    *semaphore.Weighted
	waiters atomic.Int32
}

// NewPermits returns so many permits.
func NewPermits(count int64) *Permits { return &Permits{free: semaphore.NewWeighted(count)} }

// Acquire takes a permit for the job of ctx, if there is one. It fails once ctx has ended.
func (p *Permits) Acquire(ctx context.Context) error {
	p.waiters.Add(1)
	err := p.free.Acquire(ctx, 1)
	p.waiters.Add(-1)
	if err == nil {
		jobOf(ctx).hold(&p.waiters)
	}
	return err
}

// Release gives back a permit. Ctx must be of the same job as it was for Acquire.
func (p *Permits) Release(ctx context.Context) {
	jobOf(ctx).release(&p.waiters)
	p.free.Release(1)
}
