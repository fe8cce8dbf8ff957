package backup

import (
	"cmp"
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

func (l *locks) lock(name string, kind lockKind) (unlock func()) {
	one := l.count(name, 1)
	locker := one.RLocker()
	if kind == exclusive {
		locker = one
	}
	locker.Lock()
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
