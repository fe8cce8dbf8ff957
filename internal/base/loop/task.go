package loop

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/petermattis/goid"
)

// maxIdleTasks bounds the coroutines that are kept for their grown stacks.
const maxIdleTasks = 1024

type taskState int

const (
	ready taskState = iota
	running
	// woken is running, and to be made ready again as soon as it waits.
	woken
	waiting
)

// task is a coroutine that runs one function after another. The scheduler's lock guards the fields down to runner.
type task struct {
	// fn is nil between functions.
	fn      func()
	state   taskState
	readyAt time.Duration
	// account is "" if it has none.
	account string
	// detached is set once it has left the loop in this turn.
	detached bool
	runner   *runner
	// The next four are the task's own during a turn. Worked leaves out its waits, and the time since workingSince, unless that is zero.
	nextAccount          string
	unbilled             bool
	worked, workingSince time.Duration
	turn                 *turn
	// leavesForGood says that Work started it. Left is set once it has then detached, and has it wait as a goroutine does.
	leavesForGood, left bool
	// moves counts its turns on a runner, and the times that it has detached.
	moves atomic.Uint64
	// goroutine is the coroutine's id.
	goroutine atomic.Int64

	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// tasks finds a task by the id of its coroutine. Recent has those found last, at one read of memory where the map takes several.
var (
	tasks  sync.Map
	recent [4096]atomic.Pointer[task]
)

func recentAt(id int64) *atomic.Pointer[task] { return &recent[uint64(id)%uint64(len(recent))] }

// current returns the task that is calling, or nil. A goroutine that a task starts is not that task.
func current() *task {
	id := goid.Get()
	if t := recentAt(id).Load(); t != nil && t.goroutine.Load() == id {
		return t
	}
	found, _ := tasks.Load(id)
	t, _ := found.(*task)
	if t != nil {
		recentAt(id).Store(t)
	}
	return t
}

// disown is called by a task, which is then taken for a goroutine.
func (t *task) disown() {
	tasks.Delete(t.goroutine.Load())
	recentAt(t.goroutine.Load()).CompareAndSwap(t, nil)
}

// InTask reports whether the caller is a task.
func InTask() bool { return current() != nil }

// LockOSThread is runtime.LockOSThread for code that a task may call. Go ends the process if a coroutine
// switches while its thread is locked. So until unlock is called, a task is detached and waits as a goroutine does.
func LockOSThread() (unlock func()) {
	Detach()
	t := current()
	if t != nil {
		t.disown()
	}
	runtime.LockOSThread()
	return func() {
		runtime.UnlockOSThread()
		if t != nil {
			tasks.Store(goid.Get(), t)
		}
	}
}

// newTask returns a task that has no coroutine yet.
func (s *scheduler) newTask(account string, fn func()) *task {
	t := takeLast(&s.blank)
	if t == nil {
		t = &task{}
	}
	t.fn, t.account, t.nextAccount, t.leavesForGood = fn, account, account, false
	return t
}

// withCoroutine moves a task that is about to start onto the coroutine that ended last, whose stack is likely to be in this processor's cache.
func (s *scheduler) withCoroutine(t *task) *task {
	if t.next != nil || len(s.idle) == 0 {
		return t
	}
	used := takeLast(&s.idle)
	used.fn, used.account, used.nextAccount, used.readyAt = t.fn, t.account, t.account, t.readyAt
	used.leavesForGood, used.left = t.leavesForGood, false
	if t.fn = nil; len(s.blank) < maxIdleTasks {
		s.blank = append(s.blank, t)
	}
	return used
}

func takeLast(tasks *[]*task) (t *task) {
	if last := len(*tasks) - 1; last >= 0 {
		t, (*tasks)[last], *tasks = (*tasks)[last], nil, (*tasks)[:last]
	}
	return t
}

func (s *scheduler) retire(t *task) {
	if len(s.idle) < maxIdleTasks {
		s.idle = append(s.idle, t)
	} else {
		t.stop()
	}
}

func (t *task) resume() {
	if t.next == nil {
		t.next, t.stop = iter.Pull(t.serve)
	}
	t.next()
}

func (t *task) serve(yield func(struct{}) bool) {
	t.yield = yield
	t.goroutine.Store(goid.Get())
	tasks.Store(goid.Get(), t)
	defer t.disown()
	defer rethrow()
	for more := true; more; more = yield(struct{}{}) {
		t.fn()
		t.fn = nil
	}
}

// rethrow adds a task's stack to its panic. The panic passes to the runner, whose stack says nothing.
func rethrow() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\nin a task:\n%s", cause, debug.Stack()))
	}
}

// waiter is what a Signal has to wake: a task that has waited or is about to, or else the function of a new one.
type waiter struct {
	task *task
	next func()
}

// wake makes a waiter ready. It needs mu.
func (s *scheduler) wake(w waiter, at time.Duration) {
	switch {
	case w.task == nil:
		s.enqueue(s.newTask("", w.next), at)
	case w.task.state == waiting:
		s.enqueue(w.task, at)
	default:
		w.task.state = woken
	}
}

// Signal wakes one task or goroutine, which waits for it. A Set that comes first is kept for the next Wait.
// Its zero value is ready for use.
type Signal struct {
	mu   sync.Mutex
	set  bool
	task *task
	// next is a task that Set is to start, in place of a waiter.
	next func()
	// parked is for a waiter that is not a task.
	parked sync.Cond
}

// Set ends the Wait in progress, or else the next one. It does not block.
func (s *Signal) Set() {
	for _, w := range s.setFor(make([]waiter, 0, 1)) {
		at := now()
		shared.mu.Lock()
		shared.wake(w, at)
		shared.ensureRunner()
		shared.unlock()
	}
}

// setFor is Set, but leaves a waiter on the loop to the caller, by adding it to woken.
func (s *Signal) setFor(woken []waiter) []waiter {
	s.mu.Lock()
	w := waiter{s.task, s.next}
	s.set, s.task, s.next = w.next == nil, nil, nil
	s.mu.Unlock()
	if w.task == nil && w.next == nil {
		s.parked.Signal()
		return woken
	}
	return append(woken, w)
}

// then runs next as a task when Wait would return.
func (s *Signal) then(next func()) {
	s.mu.Lock()
	wasSet := s.set
	if s.set = false; !wasSet {
		s.next = next
	}
	s.mu.Unlock()
	if wasSet {
		Go(next)
	}
}

// Wait returns once Set has been called since it last returned. Only one caller may wait at a time.
func (s *Signal) Wait() {
	s.mu.Lock()
	for !s.set {
		t := current()
		if t != nil && !t.left {
			s.task = t
			s.mu.Unlock()
			t.yield(struct{}{})
			s.mu.Lock()
			continue
		}
		if t != nil {
			t.stopWork()
		}
		s.parked.L = &s.mu
		s.parked.Wait()
	}
	s.set = false
	s.mu.Unlock()
}

// WaitContext is Wait, but also returns once ctx has ended. Then, and at the next Wait, it may do so without a Set.
func (s *Signal) WaitContext(ctx context.Context) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, s.Set)()
	}
	s.Wait()
}

// Lock locks a mutex whose holder may be waiting, or on a disk.
func Lock(m *sync.Mutex) {
	if !m.TryLock() {
		Detach()
		m.Lock()
	}
}
