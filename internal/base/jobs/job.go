package jobs

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"quorate/internal/base/loop"
)

type jobKey struct{}

// job is one call of Scheduler.Run.
type job struct {
	Spec
	scheduler *Scheduler
	arrived   time.Time
	// resumed is nil while the job runs. Otherwise it is closed when the job starts or goes on.
	resumed atomic.Pointer[chan struct{}]

	// The scheduler's lock guards the rest.
	path              path
	started, reserved bool
	// cores is how many the job has lately kept busy while it ran.
	cores   float64
	workers []*worker
	// unpaid is processor time that has not been charged yet.
	unpaid time.Duration
	// paused is the sum of the pauses that have ended. The present one began at pausedAt.
	paused   time.Duration
	pausedAt time.Time
	// held has the number of waiters for each lock or permit that it holds.
	held []*atomic.Int32
}

// worker is the job's thread, or one of its child processes.
type worker struct {
	// pid is zero for the thread.
	pid   int
	clock clock
	read  time.Duration
}

func newJob(s *Scheduler, spec Spec, now time.Time) *job {
	spec.MemoryBytes = max(spec.MemoryBytes, leastMemoryBytes)
	j := &job{Spec: spec, scheduler: s, arrived: now, cores: 1}
	j.pause(now)
	return j
}

func jobOf(ctx context.Context) *job {
	j, _ := ctx.Value(jobKey{}).(*job)
	return j
}

// Yield waits while the job of ctx is paused, and returns an error once ctx has ended. Long work calls it
// at least every few milliseconds, and never under a lock that a push may need. Outside a job it does not wait.
func Yield(ctx context.Context) error {
	loop.GiveWay()
	if j := jobOf(ctx); j != nil {
		return j.await(ctx)
	}
	return ctx.Err()
}

// Meter returns Yield in the form of a pack.Source's Meter.
func Meter(ctx context.Context) func(uint64) error { return func(uint64) error { return Yield(ctx) } }

// Adopt makes a child process, which leads its own process group, a part of the job of ctx.
// The caller calls ended once it has waited for the process, with the processor time that it took.
func Adopt(ctx context.Context, pid int) (ended func(total time.Duration)) {
	if j := jobOf(ctx); j != nil {
		return j.watch(pid, processClock(pid))
	}
	return func(time.Duration) {}
}

// Join makes the calling goroutine a part of the job of ctx, until it calls leave. It should call Yield as the job's own does.
func Join(ctx context.Context) (leave func()) {
	j := jobOf(ctx)
	if j == nil {
		return func() {}
	}
	unlock := loop.LockOSThread() // The thread's processor time is then the job's.
	ended := j.watch(0, threadClock())
	return func() {
		ended(0)
		unlock()
	}
}

// Unreserve lets other jobs start in place of one that will wait for a client from now on, which may take any time.
// The job keeps its memory, so the caller must have charged that to a budget of its own.
func Unreserve(ctx context.Context) {
	if j := jobOf(ctx); j != nil {
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		j.scheduler.classes[j.Class].unreserve(j)
	}
}

// WithTimeout is context.WithTimeout, but does not count the job's pauses. At its end, context.Cause is context.DeadlineExceeded.
func WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	j := jobOf(ctx)
	if j == nil {
		return context.WithTimeout(ctx, timeout)
	}
	timed, cancel := context.WithCancelCause(ctx)
	deadline := j.timeRun() + timeout
	go func() {
		for left := timeout; left > 0; left = deadline - j.timeRun() {
			select {
			case <-time.After(max(left, tick)):
			case <-timed.Done():
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return timed, func() { cancel(nil) }
}

// TimeRun returns for how long the job of ctx has been free to run. There must be one.
func TimeRun(ctx context.Context) time.Duration { return jobOf(ctx).timeRun() }

func (j *job) timeRun() time.Duration {
	j.scheduler.mu.Lock()
	defer j.scheduler.mu.Unlock()
	if j.running() {
		return time.Since(j.arrived) - j.paused
	}
	return j.pausedAt.Sub(j.arrived) - j.paused
}

func (j *job) await(ctx context.Context) error {
	if resumed := j.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// watch charges the job with a worker's processor time, and pauses the worker with the job.
func (j *job) watch(pid int, c clock) (ended func(total time.Duration)) {
	w := &worker{pid: pid, clock: c}
	if pid == 0 {
		w.read = c.read()
	}
	j.scheduler.mu.Lock()
	defer j.scheduler.mu.Unlock()
	j.workers = append(j.workers, w)
	if !j.running() {
		w.signal(syscall.SIGSTOP)
	}
	return func(total time.Duration) {
		if pid == 0 {
			total = c.read()
		}
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		j.advance(w, total)
		j.workers = slices.DeleteFunc(j.workers, func(other *worker) bool { return other == w })
	}
}

// hold notes that the job has taken a lock or a permit. J may be nil, as for release.
func (j *job) hold(waiters *atomic.Int32) {
	if j != nil {
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		j.held = append(j.held, waiters)
	}
}

func (j *job) release(waiters *atomic.Int32) {
	if j != nil {
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		at := slices.Index(j.held, waiters)
		j.held = slices.Delete(j.held, at, at+1)
	}
}

// The methods below need the scheduler's lock.

func (j *job) running() bool { return j.resumed.Load() == nil }

func (j *job) mustRun() bool {
	return j.started && slices.ContainsFunc(j.held, func(waiters *atomic.Int32) bool { return waiters.Load() > 0 })
}

func (j *job) pause(now time.Time) {
	if !j.running() {
		return
	}
	resumed := make(chan struct{})
	j.resumed.Store(&resumed)
	j.pausedAt = now
	for _, w := range j.workers {
		w.signal(syscall.SIGSTOP)
	}
}

func (j *job) resume(now time.Time) {
	if j.running() {
		return
	}
	close(*j.resumed.Swap(nil))
	j.paused += now.Sub(j.pausedAt)
	for _, w := range j.workers {
		w.signal(syscall.SIGCONT)
	}
}

func (j *job) takeUsed() time.Duration {
	for _, w := range j.workers {
		j.advance(w, w.clock.read())
	}
	used := j.unpaid
	j.unpaid = 0
	return used
}

// advance adds what is new of a worker's total time to the unpaid.
func (j *job) advance(w *worker, total time.Duration) {
	added := max(total-w.read, 0)
	w.read += added
	j.unpaid += added
	if w.pid != 0 {
		j.scheduler.got.children += added
	}
}

func (w *worker) signal(signal syscall.Signal) {
	if w.pid != 0 {
		_ = syscall.Kill(-w.pid, signal) // Fails if it has just ended.
	}
}
