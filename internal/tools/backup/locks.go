package backup

import (
	"cmp"
	"context"
	"sync"
)

type lockKind bool

const shared, exclusive lockKind = false, true

// locks has a lock for each name that is in use.
type locks struct {
	mu   sync.Mutex
	held map[string]*countedLock
}

type countedLock struct {
	sync.RWMutex
	users int
}

// lock gives up ctx's worker, if it has one, for as long as it must wait.
func (l *locks) lock(ctx context.Context, name string, kind lockKind) (unlock func()) {
	one := l.count(name, 1)
	locker, try := one.RLocker(), one.TryRLock
	if kind == exclusive {
		locker, try = one, one.TryLock
	}
	if w, working := ctx.Value(workerKey{}).(*worker); !working {
		locker.Lock()
	} else if !try() {
		w.idle(locker.Lock)
	}
	return func() {
		locker.Unlock()
		l.count(name, -1)
	}
}

func (l *locks) count(name string, users int) *countedLock {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil {
		l.held = map[string]*countedLock{}
	}
	one := cmp.Or(l.held[name], &countedLock{})
	l.held[name] = one
	if one.users += users; one.users == 0 {
		delete(l.held, name)
	}
	return one
}

// workers bounds the jobs that run at once. A job that waits for a lock does not count, so it holds up only those that need that lock.
type workers chan struct{}

type workerKey struct{}

// worker is one job's place among the workers.
type worker struct {
	mu  sync.Mutex
	all workers
}

// take waits for a free worker, which the context that it returns then has.
func (all workers) take(ctx context.Context) (_ context.Context, release func()) {
	all <- struct{}{}
	return context.WithValue(ctx, workerKey{}, &worker{all: all}), func() { <-all }
}

func (w *worker) idle(wait func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	<-w.all
	wait()
	w.all <- struct{}{}
}
