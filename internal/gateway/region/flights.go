package region

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// flights runs one piece of work at a time for each key. A caller gets the result of a run that began after its call, and shares it with others.
type flights[T any] struct {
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

// do waits for a run until ctx ends. The run goes on without it.
func (fs *flights[T]) do(ctx context.Context, key string, work func() (T, error)) (none T, _ error) {
	f := fs.join(key, work, true)
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// begin starts a run, unless one is in progress.
func (fs *flights[T]) begin(key string, work func() (T, error)) { fs.join(key, work, false) }

func (fs *flights[T]) join(key string, work func() (T, error), queues bool) *flight[T] {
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

func (fs *flights[T]) run(key string) {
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

// tally is a set of names, each of which stays until all who added it are done.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(name string) (done func()) {
	count := func(n int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.counts == nil {
			t.counts = map[string]int{}
		}
		if t.counts[name] += n; t.counts[name] == 0 {
			delete(t.counts, name)
		}
	}
	count(1)
	return func() { count(-1) }
}

func (t *tally) has(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts[name] > 0
}

// some returns up to most of the names.
func (t *tally) some(most int) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.counts))[:min(len(t.counts), most)]
}
