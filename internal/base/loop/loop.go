// Package loop runs a process's short work on as few threads as keep up with it.
//
// Go wakes another thread whenever a goroutine becomes runnable and a processor is idle, which costs ten times
// as much as a message. Here work runs as tasks, which are coroutines, so passing from one to the next wakes nobody.
// One runner waits for all the sockets and timers, and runs the tasks that they make ready. More runners start when tasks queue,
// when a task blocks, or when processors are idle. journal/one-loop.md has the measurements.
//
//	loop.go      the runners
//	queue.go     which task runs next
//	account.go   the fair order of tenants and their repositories
//	quiet.go     the repositories that are no part of an overload
//	compute.go   how much long work may run at once
//	giveway.go   long work on one or two processors
//	background.go  long work that rests while short work queues
//	load.go      how long tasks wait, and how many runners there may be
//	busy.go      how long the process's own work keeps messages waiting
//	pace.go      how soon another runner starts
//	peak.go      whether the machine is full of short work
//	task.go      tasks, and the Signal that they wait for
//	poller.go    waiting for sockets and timers
//	blocking.go  system calls that are sure to wait
//	timer.go     timers
//	watchdog.go  tasks that block without saying so
//	conn.go      connections
//
// A task is ordinary blocking code, and may run beside others, so it needs the usual locks. It waits for a Signal or a
// Conn at no cost. Before it waits for anything else, such as a disk or a channel, it calls Detach.
// Before it works for long, it calls Compute.
//
// Invariants:
//   - Some runner is always polling, running a task that has not detached, or about to start.
//   - A task that holds a runner for stallAfter is detached by the watchdog. So a missing call of Detach costs time, and never a deadlock.
//   - At most one runner polls at a time.
package loop

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/minheap"
	"quorate/internal/base/tenant"
)

// keepAfter returns how long a runner keeps its processor from other goroutines, once the runners have all the processors.
// That is as long as those last kept it. Go lets one that never gives way run for 10 to 20 ms, so a fixed millisecond would leave the loop a twentieth.
func keepAfter(yielded time.Duration) time.Duration {
	const least, most = time.Millisecond, 10 * time.Millisecond
	return min(max(yielded, least), most)
}

// scheduler is the one loop of a process. Like Go's own scheduler it is global, so that any code can call Detach.
type scheduler struct {
	poller *poller

	mu    sync.Mutex
	queue queue
	turns turns
	// halvedAt is when the accounts of those two last forgot half of their use.
	halvedAt time.Duration
	// idle holds the tasks whose coroutines can be used again, and blank those that have none.
	idle, blank []*task
	timers      minheap.Heap[*Timer]
	// running has the runners whose tasks have not detached.
	running []*runner
	// starting is set from when a runner is started until it first runs.
	starting bool
	// polling is set while a runner polls. Unless wakeAt is zero, it sleeps until then, and must be interrupted for anything earlier.
	polling  bool
	wakeAt   time.Duration
	polledAt time.Duration
	// due is what unlock is to do.
	due      effects
	load     load
	watchdog watchdog
}

// effects are the system calls that follow from a change of the scheduler's state.
// Each takes as long as a short task, so the other runners must not wait for it.
type effects struct {
	runners             int
	interrupt, watchdog bool
}

// runner is a goroutine that runs tasks.
type runner struct {
	// task is nil while it lets other goroutines run.
	task *task
}

var (
	started = time.Now()
	shared  scheduler
	start   = sync.OnceFunc(func() {
		shared.mu.Lock()
		defer shared.unlock()
		shared.poller = newPoller()
		shared.countProcessors(now())
		shared.load.maxRunners, shared.load.pace = shared.load.processors, thrifty
		shared.watchdog.start(&shared)
		shared.startRunner()
	})
)

// now reads a monotonic clock that is never zero.
func now() time.Duration { return time.Since(started) + 1 }

// Go runs fn as a task that has no account. Any goroutine may call it.
func Go(fn func()) { GoFor("", fn) }

// GoFor runs fn as a task, in an account's share of the time. An account is a repository's name, or one that no repository can have.
func GoFor(account string, fn func()) { launch(account, fn, false) }

// Work is GoFor for one piece of work, as opposed to serving a connection. Once such a task has detached, it stays
// off the loop until it ends. So code that detaches at its start need not know which of its calls wait for a Signal.
func Work(account string, fn func()) { launch(account, fn, true) }

func launch(account string, fn func(), leavesForGood bool) {
	start()
	s := &shared
	s.mu.Lock()
	t := s.newTask(account, fn)
	t.leavesForGood = leavesForGood
	s.enqueue(t, now())
	s.ensureRunner()
	s.unlock()
}

// Charge gives the calling task an account, or none, from its next wait on. Outside a task it does nothing.
func Charge(account string) {
	if t := current(); t != nil {
		t.nextAccount = account
	}
}

// Unbilled keeps the calling task's turns off its tenant's bill, up to the one in which it ends its Charge.
func Unbilled() {
	if t := current(); t != nil {
		t.unbilled = true
	}
}

// Detach lets the calling task block: the other tasks go on without its runner, and its account is not charged for the time.
// It lasts until the task next waits for a Signal or a Conn, unless Work started the task. It never waits itself. Outside a task it does nothing.
func Detach() {
	if t := current(); t != nil {
		t.detach()
	}
}

func (t *task) detach() {
	if t.leave() {
		detached.Inc()
	}
}

// leave reports whether the task was on the loop.
func (t *task) leave() (wasOn bool) {
	t.stopWork()
	t.left = t.leavesForGood
	t.moves.Add(1)
	s := &shared
	s.mu.Lock()
	defer s.unlock()
	if t.detached, wasOn = true, s.release(t.runner); wasOn {
		s.ensureRunner()
	}
	return wasOn
}

// The methods below need mu.

// unlock releases mu, and then does what has become due.
func (s *scheduler) unlock() {
	due := s.due
	s.due = effects{}
	s.mu.Unlock()
	if due.interrupt {
		s.poller.interrupt()
	}
	for range due.runners {
		go s.run()
	}
	if due.watchdog {
		setTimerFD(s.watchdog.fd, 0, stallAfter)
	}
}

func (s *scheduler) enqueue(t *task, at time.Duration) {
	t.state, t.readyAt = ready, at
	if s.queue.len() == 0 {
		s.load.emptyAt.Store(int64(at))
	}
	s.queue.push(t)
}

// release takes a runner out of those that can be counted on, and reports whether it was among them.
func (s *scheduler) release(r *runner) bool {
	i := slices.Index(s.running, r)
	if i >= 0 {
		s.running = slices.Delete(s.running, i, i+1)
	}
	return i >= 0
}

// ensureRunner sees to it that the queue and the sockets are served.
func (s *scheduler) ensureRunner() {
	if len(s.running) == 0 && (!s.polling || s.queue.len() > 0) {
		s.addRunner()
	}
}

// addRunner has one more runner take tasks: the one that is polling, if there is one.
func (s *scheduler) addRunner() {
	if s.polling {
		s.interrupt()
	} else if !s.starting {
		s.startRunner()
	}
}

func (s *scheduler) startRunner() {
	s.starting = true
	runners.Inc()
	s.due.runners++
}

func (s *scheduler) interrupt() {
	if s.wakeAt != 0 {
		s.wakeAt, s.due.interrupt = 0, true
	}
}

// run is a runner. It ends when there is nothing to do, and another is polling.
func (s *scheduler) run() {
	r := &runner{}
	s.mu.Lock()
	s.starting = false
	for yieldAt := now() + keepAfter(0); ; {
		at := now()
		switch {
		case !s.polling && (s.queue.len() == 0 || at-s.polledAt > s.load.pollGap):
			s.poll(at)
		case s.queue.len() == 0:
			s.unlock()
			return
		case len(s.running)+1 >= s.load.processors && at > yieldAt:
			s.running, r.task = append(s.running, r), nil
			s.due.watchdog = s.watchdog.postpone(at)
			s.unlock()
			runtime.Gosched()
			s.mu.Lock()
			s.release(r)
			back := now()
			yieldAt = back + keepAfter(back-at)
		default:
			s.runNext(r, at)
		}
	}
}

// runNext runs the first task of the queue until it ends or waits. It releases mu meanwhile.
func (s *scheduler) runNext(r *runner, at time.Duration) {
	t := s.withCoroutine(s.queue.pop(at))
	t.state, t.runner, r.task = running, r, t
	t.workingSince, t.worked, t.detached = at, 0, false
	t.moves.Add(1)
	s.running = append(s.running, r)
	waited, l := at-t.readyAt, &s.load
	l.delay, l.takenAt = l.delay+(waited-l.delay)/delaySamples, at
	if (s.queue.len() > 0 && waited > l.spillAfter || l.keepsPoller && !s.polling) && len(s.running) < l.maxRunners {
		s.addRunner()
	}
	s.due.watchdog = s.watchdog.postpone(at)
	s.unlock()
	t.resume()
	t.stopWork()
	if !t.unbilled {
		tenant.Turn(cmp.Or(t.account, t.nextAccount), t.worked)
	}
	t.unbilled = t.unbilled && t.nextAccount != ""
	s.mu.Lock()
	s.release(r)
	s.endTurn(t)
}

// endTurn charges for the turn of a task that has now ended or waits.
func (s *scheduler) endTurn(t *task) {
	s.load.worked += t.worked
	if t.detached || s.queue.len() > 0 {
		s.queue.charge(cmp.Or(t.account, t.nextAccount), t.worked)
	}
	t.account = t.nextAccount
	switch {
	case t.fn == nil:
		s.retire(t)
	case t.state == woken:
		s.enqueue(t, now())
	default:
		t.state = waiting
	}
}

// poll makes ready the tasks whose sockets or timers are. It sleeps if there is nothing else to do, and releases mu meanwhile.
func (s *scheduler) poll(at time.Duration) {
	var wakeAt time.Duration
	if s.queue.len() == 0 {
		wakeAt = s.poller.limitSleep(at, s.nextTimer())
		if len(s.running) == 0 {
			wakeAt = s.watchdog.beforeSleep(at, wakeAt, s.poller.isBusy())
		}
	}
	s.polling, s.wakeAt = true, wakeAt
	processors := s.load.processors
	s.unlock()
	events := s.poller.wait(at, wakeAt, processors)
	woken := s.poller.dispatch(events)
	s.mu.Lock()
	lastPoll := s.polledAt
	s.polling, s.wakeAt, s.polledAt = false, 0, now()
	for _, w := range woken {
		s.wake(w, s.polledAt)
	}
	clear(woken)
	s.measure(s.polledAt, lastPoll)
	s.fireTimers(s.polledAt)
}
