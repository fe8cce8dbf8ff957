// Package flight lets concurrent callers share one read. Unlike package singleflight, it wakes no thread.
package flight

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
)

// Group has at most one read in progress for each key. Its zero value is ready for use.
type Group[K comparable, V any] struct {
	mu sync.Mutex
	// waiters is nil unless a read is in progress.
	waiters map[K][]*waiter[V]
}

type waiter[V any] struct {
	woken  loop.Signal
	result atomic.Pointer[result[V]]
	left   atomic.Bool
}

type result[V any] struct {
	value V
	err   error
}

// Share starts read, unless another caller has for that key, and waits for its result.
func (g *Group[K, V]) Share(ctx context.Context, key K, read func(context.Context) (V, error)) (none V, _ error) {
	w := &waiter[V]{}
	g.mu.Lock()
	if g.waiters == nil {
		g.waiters = map[K][]*waiter[V]{}
	}
	if g.waiters[key] = append(g.waiters[key], w); len(g.waiters[key]) == 1 {
		Beside(func() {
			value, err := read(context.WithoutCancel(ctx)) // Others wait for it, so it must outlive an impatient client.
			g.end(key, &result[V]{value, err})
		})
	}
	g.mu.Unlock()
	for ctx.Err() == nil {
		w.woken.WaitContext(ctx)
		if r := w.result.Load(); r != nil {
			return r.value, r.err
		}
	}
	w.left.Store(true)
	return none, ctx.Err()
}

// IsReading reports whether a read is in progress for a key.
func (g *Group[K, V]) IsReading(key K) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiters[key]) > 0
}

// IsAwaited reports whether a caller still waits for the read of a key.
func (g *Group[K, V]) IsAwaited(key K) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.waiters[key], func(w *waiter[V]) bool { return !w.left.Load() })
}

func (g *Group[K, V]) end(key K, r *result[V]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, w := range g.waiters[key] {
		w.result.Store(r)
		w.woken.Set()
	}
	if delete(g.waiters, key); len(g.waiters) == 0 {
		g.waiters = nil
	}
}

// Beside starts fn as what the caller is: a task, or a goroutine.
func Beside(fn func()) {
	if loop.InTask() {
		loop.Go(fn)
	} else {
		go fn()
	}
}
