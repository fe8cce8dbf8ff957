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
func (g *Group[K, V]) Share(ctx context.Context, key K, read func(context.Context) (V, error)) (V, error) {
	w, isFirst := g.join(key)
	if isFirst {
		Beside(func() {
			value, err := read(context.WithoutCancel(ctx)) // Others wait for it, so it must outlive an impatient client.
			g.end(key, &result[V]{value, err})
		})
	}
	return w.await(ctx)
}

// ShareOwn is Share for a read that mostly has one caller, who then needs no second task. The others get that caller's error if it leaves.
func (g *Group[K, V]) ShareOwn(ctx context.Context, key K, read func(context.Context) (V, error)) (V, error) {
	w, isFirst := g.join(key)
	if !isFirst {
		return w.await(ctx)
	}
	r := &result[V]{err: context.Canceled} // That stands if read panics.
	defer g.end(key, r)
	r.value, r.err = read(ctx)
	return r.value, r.err
}

func (g *Group[K, V]) join(key K) (w *waiter[V], isFirst bool) {
	w = &waiter[V]{}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiters == nil {
		g.waiters = map[K][]*waiter[V]{}
	}
	g.waiters[key] = append(g.waiters[key], w)
	return w, len(g.waiters[key]) == 1
}

func (w *waiter[V]) await(ctx context.Context) (none V, _ error) {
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
