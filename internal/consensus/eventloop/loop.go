// Package eventloop is the real protocol.Env: a lock that admits one event at a
// time, the system's clock, and tasks of the process's loop for timers and for work.
package eventloop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Network is the part of an Env that the transport provides.
type Network interface {
	Send(to string, m *pb.Message)
	UpFor(node string) time.Duration
	Health(node string) protocol.Health
	Disk(node string) uint64
	Ping(node string)
	Backlog(node string) time.Duration
	RoundTrip() time.Duration
}

// maxRounds bounds the batches of others' events that one caller runs before it leaves the rest to a new task.
const maxRounds = 4

// Loop runs events on whichever task or goroutine brings them, which saves a hand-off for each.
// Events run in the order in which Post and Do were called.
type Loop struct {
	Network

	// running is held during an event, and guards the fields below it.
	running sync.Mutex
	stopped bool
	// waiters holds the calls of Await that have no answer yet, in no order.
	waiters []*waiter
	spare   []event

	// posted holds the events that came during another. Whoever releases running looks for them afterwards.
	postedMu  sync.Mutex
	posted    []event
	hasPosted atomic.Bool

	working sync.WaitGroup
}

type event struct {
	fn func()
	// call, if set, takes the place of fn. It waits for this event or a later one to answer it.
	call interface {
		begin()
		end()
	}
}

// New returns a running loop.
func New(network Network) *Loop { return &Loop{Network: network} }

// Do runs fn as an event, unless the loop has stopped, and returns after that.
func (l *Loop) Do(fn func()) {
	l.running.Lock()
	l.runAndUnlock(event{fn: fn})
	l.runPosted()
}

// Post is Do, but leaves fn to the runner of the event in progress if there is one.
// To wait for that would put a thread to sleep, which costs more than several events.
func (l *Loop) Post(fn func()) { l.post(event{fn: fn}) }

func (l *Loop) post(e event) {
	if l.running.TryLock() {
		l.runAndUnlock(e)
	} else {
		l.postedMu.Lock()
		l.posted = append(l.posted, e)
		l.hasPosted.Store(true)
		l.postedMu.Unlock()
	}
	l.runPosted()
}

func (l *Loop) runPosted() {
	for round := 0; l.hasPosted.Load(); round++ {
		if round == maxRounds {
			loop.Go(l.runPosted)
			return
		}
		if !l.running.TryLock() {
			return
		}
		l.runAndUnlock(event{fn: func() {}})
	}
}

// runAndUnlock runs the posted events, and then last.
func (l *Loop) runAndUnlock(last event) {
	defer l.running.Unlock()
	defer endOnPanic()
	if l.hasPosted.Load() {
		l.postedMu.Lock()
		events := l.posted
		l.posted = l.spare
		l.hasPosted.Store(false)
		l.postedMu.Unlock()
		for _, e := range events {
			l.run(e)
		}
		clear(events)
		l.spare = events[:0]
	}
	l.run(last)
}

// endOnPanic ends the process if an event panics. The caller may be any request, whose own recovery would
// hide that the state is half changed, and that the calls of the other posted events will never be answered.
func endOnPanic() {
	if cause := recover(); cause != nil {
		report := fmt.Sprintf("%v\n\nin an event:\n%s", cause, debug.Stack())
		go panic(report)
		select {}
	}
}

func (l *Loop) run(e event) {
	switch {
	case e.call != nil && l.stopped:
		e.call.end()
	case e.call != nil:
		e.call.begin()
	case !l.stopped:
		e.fn()
	}
}

// Stop ends all events, and waits for the work in progress.
func (l *Loop) Stop() {
	l.Do(func() {
		l.stopped = true
		for _, w := range l.waiters {
			w.end()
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
func (l *Loop) NewTimer(fn func()) protocol.Timer { return loop.NewTimer(func() { l.Post(fn) }) }

// Go implements protocol.Env. Callers bound how much work they start.
func (l *Loop) Go(repo string, work, done func()) {
	l.working.Add(1)
	j, reused := jobs.Get().(*job)
	if !reused {
		j = &job{}
		j.task = j.run
	}
	j.loop, j.work, j.done = l, work, done
	loop.Work(repo, j.task)
}

// job is a call of Go. It is used again, with task bound to it.
type job struct {
	loop             *Loop
	work, done, task func()
}

var jobs sync.Pool

func (j *job) run() {
	l, work, done := j.loop, j.work, j.done
	*j = job{task: j.task}
	jobs.Put(j)
	work()
	l.Post(done)
	l.working.Done()
}

// ErrStopped ends the waits on a loop that has stopped.
var ErrStopped = errors.New("the process is stopping")

type waiter struct {
	ended loop.Signal
	// index is its place in Loop.waiters.
	index int
}

func (w *waiter) end() { w.ended.Set() }

// awaited is a call of Await.
type awaited[T any] struct {
	waiter
	loop     *Loop
	start    func(done func(T, error))
	answered atomic.Bool
	value    T
	err      error
}

func (a *awaited[T]) begin() {
	a.index, a.loop.waiters = len(a.loop.waiters), append(a.loop.waiters, &a.waiter)
	a.start(a.answer)
}

func (a *awaited[T]) answer(value T, err error) {
	if a.answered.Load() {
		return
	}
	waiters, last := a.loop.waiters, len(a.loop.waiters)-1
	waiters[a.index], waiters[last].index = waiters[last], a.index
	waiters[last], a.loop.waiters = nil, waiters[:last]
	a.value, a.err = value, err
	a.answered.Store(true)
	a.end()
}

// Await runs start as an event, and waits until that or a later event calls done, which must happen in bounded time.
//
// A task does not stop waiting just because ctx is cancelled, unless ctx has a deadline. Its client has then left, the call
// goes on in the cluster all the same, and to watch for that would cost each request as much as the call.
func Await[T any](ctx context.Context, l *Loop, start func(done func(T, error))) (none T, _ error) {
	call := &awaited[T]{loop: l, start: start}
	l.post(event{call: call})
	if _, bounded := ctx.Deadline(); bounded || !loop.InTask() {
		call.ended.WaitContext(ctx)
	} else {
		call.ended.Wait()
	}
	if !call.answered.Load() {
		return none, cmp.Or(ctx.Err(), ErrStopped)
	}
	return call.value, call.err
}
