package refs

import (
	"context"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
)

// flight lets concurrent callers share one read. Unlike package singleflight, it wakes no thread. Its zero value is ready for use.
type flight struct {
	mu sync.Mutex
	// waiters is empty unless a read is in progress.
	waiters []*waiter
}

type waiter struct {
	woken  loop.Signal
	result atomic.Pointer[error]
}

// share starts read, unless another caller has, and waits for its result.
func (f *flight) share(ctx context.Context, read func(context.Context) error) error {
	w := &waiter{}
	f.mu.Lock()
	if f.waiters = append(f.waiters, w); len(f.waiters) == 1 {
		// Others wait for this read, so it must outlive an impatient client.
		beside(func() { f.end(read(context.WithoutCancel(ctx))) })
	}
	f.mu.Unlock()
	for ctx.Err() == nil {
		w.woken.WaitContext(ctx)
		if result := w.result.Load(); result != nil {
			return *result
		}
	}
	return ctx.Err()
}

func (f *flight) isIdle() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.waiters) == 0
}

func (f *flight) end(result error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.waiters {
		w.result.Store(&result)
		w.woken.Set()
	}
	f.waiters = nil
}

// beside starts fn as what the caller is: a task, or a goroutine.
func beside(fn func()) {
	if loop.InTask() {
		loop.Go(fn)
	} else {
		go fn()
	}
}
