// Package eventloop is the real protocol.Env: a lock that admits one event at a
// time, the system's clock, and goroutines for work that blocks.
package eventloop

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// maxIdleWorkers bounds the goroutines kept for their grown stacks.
const maxIdleWorkers = 128

// Network is the part of an Env that the transport provides.
type Network interface {
	// Post is Env.Send, but the message may wait for a call of the Flusher, unless that is nil.
	Post(to string, m *pb.Message) Flusher
	UpFor(node string) time.Duration
	Health(node string) protocol.Health
	Ping(node string)
	RoundTrip() time.Duration
}

// Flusher writes the messages that were posted for one process. It does not block.
type Flusher interface{ Flush() }

// Loop runs events on whichever goroutine brings them, which saves a hand-off for each.
type Loop struct {
	Network

	mu      sync.Mutex
	stopped bool
	// ended is closed once stopped is set.
	ended chan struct{}
	// posted is what the event in progress has yet to flush.
	posted []Flusher

	jobs    chan job
	idle    atomic.Int32
	working sync.WaitGroup
}

type job struct{ work, done func() }

// New returns a running loop.
func New(network Network) *Loop {
	return &Loop{Network: network, ended: make(chan struct{}), jobs: make(chan job)}
}

// Do runs fn as an event, unless the loop has stopped. The event's messages are written afterwards, outside the lock.
func (l *Loop) Do(fn func()) {
	var few [4]Flusher
	for _, queue := range l.run(fn, few[:0]) {
		queue.Flush()
	}
}

// run appends to posted what fn leaves to flush.
func (l *Loop) run(fn func(), posted []Flusher) []Flusher {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.stopped {
		fn()
	}
	posted, l.posted = append(posted, l.posted...), l.posted[:0]
	return posted
}

// Send implements protocol.Env.
func (l *Loop) Send(to string, m *pb.Message) {
	if queue := l.Post(to, m); queue != nil {
		l.posted = append(l.posted, queue)
	}
}

// Stop ends all events, and waits for the work in progress.
func (l *Loop) Stop() {
	l.Do(func() {
		l.stopped = true
		close(l.ended)
		close(l.jobs)
	})
	l.working.Wait()
}

// Now implements protocol.Env.
func (*Loop) Now() time.Time { return time.Now() }

// Random implements protocol.Env.
func (*Loop) Random() uint64 { return rand.Uint64() }

// After implements protocol.Env.
func (l *Loop) After(d time.Duration, fn func()) { time.AfterFunc(d, func() { l.Do(fn) }) }

// Go implements protocol.Env. Callers bound how much work they start.
func (l *Loop) Go(work, done func()) {
	select {
	case l.jobs <- job{work, done}:
	default:
		l.working.Go(func() { l.serve(job{work, done}) })
	}
}

func (l *Loop) serve(j job) {
	for more := true; more; l.idle.Add(-1) {
		j.work()
		l.Do(j.done)
		more = l.idle.Add(1) <= maxIdleWorkers
		if more {
			j, more = <-l.jobs
		}
	}
}

// ErrStopped ends the waits on a loop that has stopped.
var ErrStopped = errors.New("the process is stopping")

// Await runs start as an event, and waits until that or a later event calls done.
func Await[T any](ctx context.Context, l *Loop, start func(done func(T, error))) (none T, _ error) {
	var value T
	answered := make(chan error, 1)
	l.Do(func() {
		start(func(v T, err error) {
			value = v
			answered <- err
		})
	})
	select {
	case err := <-answered:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-l.ended:
		return none, ErrStopped
	}
}
