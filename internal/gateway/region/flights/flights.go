// Package flights lets callers share work that must have begun after their calls.
package flights

import (
	"context"
	"sync"
)

// Group runs one piece of work at a time for each key. A caller gets the result of a run that began after its call, and shares it with others.
type Group[T any] struct {
	mu sync.Mutex
	// next has an entry for each key with a run in progress. It is nil unless somebody waits for another.
	next map[string]*flight[T]
}

type flight[T any] struct {
	work   func() (T, error)
	done   chan struct{}
	result T
	err    error
}

// Do waits for a run until ctx ends. The run goes on without it.
func (fs *Group[T]) Do(ctx context.Context, key string, work func() (T, error)) (none T, _ error) {
	f := fs.join(key, work, true)
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Begin starts a run, unless one is in progress.
func (fs *Group[T]) Begin(key string, work func() (T, error)) { fs.join(key, work, false) }

// Queue starts a run that begins after the call, and does not wait for it.
func (fs *Group[T]) Queue(key string, work func() (T, error)) { fs.join(key, work, true) }

func (fs *Group[T]) join(key string, work func() (T, error), queues bool) *flight[T] {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f, running := fs.next[key]
	if f != nil || running && !queues {
		return f
	}
	f = &flight[T]{work: work, done: make(chan struct{})}
	if fs.next == nil {
		fs.next = map[string]*flight[T]{}
	}
	if fs.next[key] = f; !running {
		go fs.run(key)
	}
	return f
}

func (fs *Group[T]) run(key string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for f := fs.next[key]; f != nil; f = fs.next[key] {
		fs.next[key] = nil
		fs.mu.Unlock()
		f.result, f.err = f.work()
		close(f.done)
		fs.mu.Lock()
	}
	delete(fs.next, key)
}
