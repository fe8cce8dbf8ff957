// Package eventloop is the real protocol.Env: a lock that admits one event at a
// time, the system's clock, and tasks of the process's loop for timers and for work.
package eventloop

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/loop"
)

// Network is the part of an Env that the transport provides.
type Network interface {
	Send(to string, m *pb.Message)
	UpFor(node string) time.Duration
	Health(node string) protocol.Health
	Ping(node string)
	Backlog(node string) time.Duration
	RoundTrip() time.Duration
}

// Loop runs events on whichever task or goroutine brings them, which saves a hand-off for each.
type Loop struct {
	Network

	mu      sync.Mutex
	stopped bool
	// waiters holds the calls of Await that have no answer yet.
	waiters map[*waiter]struct{}
	working sync.WaitGroup
}

// New returns a running loop.
func New(network Network) *Loop { return &Loop{Network: network, waiters: map[*waiter]struct{}{}} }

// Do runs fn as an event, unless the loop has stopped.
func (l *Loop) Do(fn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.stopped {
		fn()
	}
}

// Stop ends all events, and waits for the work in progress.
func (l *Loop) Stop() {
	l.Do(func() {
		l.stopped = true
		for w := range l.waiters {
			w.ended.Set()
		}
	})
	l.working.Wait()
}

// Now implements protocol.Env.
func (*Loop) Now() time.Time { return time.Now() }

// Random implements protocol.Env.
func (*Loop) Random() uint64 { return rand.Uint64() }

// After implements protocol.Env.
func (l *Loop) After(d time.Duration, fn func()) { l.NewTimer(fn).Reset(d) }

// NewTimer implements protocol.Env.
func (l *Loop) NewTimer(fn func()) protocol.Timer { return loop.NewTimer(func() { l.Do(fn) }) }

// Go implements protocol.Env. Callers bound how much work they start.
func (l *Loop) Go(repo string, work, done func()) {
	l.working.Add(1)
	loop.GoFor(repo, func() {
		work()
		l.Do(done)
		l.working.Done()
	})
}

// ErrStopped ends the waits on a loop that has stopped.
var ErrStopped = errors.New("the process is stopping")

type waiter struct{ ended loop.Signal }

// Await runs start as an event, and waits until that or a later event calls done.
func Await[T any](ctx context.Context, l *Loop, start func(done func(T, error))) (none T, _ error) {
	call := &struct {
		waiter
		answered bool
		value    T
		err      error
	}{}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return none, ErrStopped
	}
	start(func(value T, err error) {
		call.answered, call.value, call.err = true, value, err
		call.ended.Set()
	})
	if !call.answered {
		l.waiters[&call.waiter] = struct{}{}
		l.mu.Unlock()
		call.ended.WaitContext(ctx)
		l.mu.Lock()
		delete(l.waiters, &call.waiter)
	}
	switch {
	case call.answered:
		return call.value, call.err
	case l.stopped:
		return none, ErrStopped
	}
	return none, ctx.Err()
}
