// Package jobs schedules a node's long work: all that is too long for the event loop, with the Git processes that it starts.
//
// Each tick, the scheduler reads the processor time that each job has used, and chooses which run until the next tick.
// The others do not start, or are paused: a child process by SIGSTOP, and Go code at its next call of Yield.
// A job that waits for a disk or a peer uses no processor time, so it keeps no other job from running.
//
//	scheduler.go  how many cores all jobs may use
//	class.go      which jobs of a class run
//	floor.go      how much each class gets under any load
//	catchup.go    when upkeep waits for a replica that is catching up
//	account.go    the fair order of tenants, repositories, subjects and kinds of work
//	job.go        what a job's own code calls
//	transfer.go   a gateway's sending of long answers
//	mutex.go      a lock whose holder is not paused while others wait
//	permits.go    the same for a semaphore
//
// Invariants:
//   - Jobs may use all the cores, unless pushes are arriving and short work has to wait for a processor. Requests then get there gradually.
//   - Each class has a floor of processor time, and may start one job beyond its memory and disk space. So every job ends.
//     Only a replica that is catching up holds back Cleaning and Maintenance altogether, and for at most half of the time.
//   - A job is never paused while it holds a Mutex or one of Permits for which anybody waits.
package jobs

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/base/tenant"
)

const (
	tick = 10 * time.Millisecond
	// maxDelay is how long short work may wait for a processor. Go's timers are up to a millisecond late on an idle machine.
	maxDelay = 2 * time.Millisecond
	// A tick with a longer delay multiplies the limit by fall. Any other adds rise of all the cores.
	fall, rise = 0.75, 0.005
	// firstShare of the cores is what a burst of requests starts on while pushes arrive.
	firstShare = 0.3
	// remembered is how long a push, or a call of Spare, counts as recent.
	remembered = time.Second
)

// Options configures a Scheduler. The zero value suits this process.
type Options struct {
	// Cores is how many the jobs may use. The default is GOMAXPROCS.
	Cores int
	// MemoryBytes is what the started jobs of each class may reserve. The default is half of the process's budget.
	MemoryBytes int64
	// Delay says how long short work has lately waited. The default is loop.Delay.
	Delay func() time.Duration
}

// Scheduler runs jobs. It is safe for concurrent use, and costs nothing while it has none.
type Scheduler struct {
	options Options
	// alwaysYields has the jobs give way without a call of NotePush.
	alwaysYields bool
	// pushed is set by each push, and cleared by the next tick.
	pushed atomic.Bool

	mu      sync.Mutex
	classes [classes]class
	// limit is how many cores the jobs may use, apart from the floors.
	limit float64
	// window is how many of those the class Request may use. The limit falls only once pushes have waited, and a hundred CI jobs
	// that come together are over by then. So, as with TCP's, the window opens only while work waits for it, and else closes again.
	window                      float64
	ticking                     bool
	tickedAt, pushedAt, askedAt time.Time
	catchUp                     catchUp
	got                         usage
}

// New returns a scheduler.
func New(o Options) *Scheduler {
	if o.Cores == 0 {
		o.Cores = runtime.GOMAXPROCS(0)
	}
	if o.MemoryBytes == 0 {
		o.MemoryBytes = memory.Budget() / 2
	}
	if o.Delay == nil {
		o.Delay = loop.Delay
	}
	s := &Scheduler{options: o, window: float64(o.Cores), got: usage{cores: float64(o.Cores)}}
	for kind := range classes {
		s.classes[kind] = newClass(kind, o)
	}
	return s
}

// Run calls work once the job may start, or returns the error of ctx if that ends first. See also Spec.MayRefuse.
// Work must pass on the context that it is given, which is how Yield and Adopt find the job.
func (s *Scheduler) Run(ctx context.Context, spec Spec, work func(context.Context) error) error {
	loop.Detach()
	if spec.MayRefuse && s.isStanding(spec) {
		return admission.ErrOverloaded
	}
	spec.unbilled = tenant.IsUnbilled(ctx)
	j := s.add(spec)
	defer s.remove(j)
	if err := j.await(ctx); err != nil {
		return err
	}
	s.classes[spec.Class].metrics.waits.Observe(time.Since(j.arrived).Seconds())
	ctx = context.WithValue(ctx, jobKey{}, j)
	defer Join(ctx)()
	return work(ctx)
}

// NotePush says that a push has come, for which jobs are to give way.
func (s *Scheduler) NotePush() {
	if !s.pushed.Load() {
		s.pushed.Store(true)
	}
}

// Spare returns the part of the machine that long work may use now, from 0 to 1. It is for work that has a queue of its own.
func (s *Scheduler) Spare() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.pushed.Load() && !s.alwaysYields && time.Since(s.pushedAt) > remembered { // There is nothing to measure, and ticks would cost an idle node more than its work.
		return 1
	}
	s.askedAt = time.Now()
	s.startTicking(s.askedAt)
	return s.limit / float64(s.options.Cores)
}

func (s *Scheduler) isStanding(spec Spec) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.classes[spec.Class].isStanding(spec, time.Now())
}

func (s *Scheduler) add(spec Spec) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, c := time.Now(), &s.classes[spec.Class]
	s.startTicking(now)
	j := newJob(s, spec, now)
	c.add(j)
	s.plan(now)
	return j
}

func (s *Scheduler) remove(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.classes[j.Class].remove(j)
	if j.started {
		s.plan(time.Now())
	}
}

// The methods below need mu.

func (s *Scheduler) startTicking(now time.Time) {
	if s.ticking {
		return
	}
	s.ticking = true
	if s.pushed.Load() || s.alwaysYields || now.Sub(s.pushedAt) <= remembered {
		s.window = firstShare * float64(s.options.Cores)
	}
	if now.Sub(s.tickedAt) > remembered { // Nothing is known of the present load.
		s.limit = float64(s.options.Cores) / 2
	}
	s.charge(now)
	go s.tickWhileNeeded()
}

// tickWhileNeeded is also a probe. It waits for the kernel and for Go as a push does, whichever process keeps the cores busy.
func (s *Scheduler) tickWhileNeeded() {
	for needed := true; needed; {
		due := time.Now().Add(tick)
		time.Sleep(tick)
		now := time.Now()
		delay := max(now.Sub(due), s.options.Delay())
		s.mu.Lock()
		s.adjust(now, delay)
		s.charge(now)
		s.got.note(now, ownClock.read())
		s.ticking = s.plan(now) > 0 || now.Sub(s.askedAt) < remembered
		needed = s.ticking
		s.mu.Unlock()
	}
}

func (s *Scheduler) adjust(now time.Time, delay time.Duration) {
	if s.pushed.Swap(false) || s.alwaysYields {
		s.pushedAt = now
	}
	cores := float64(s.options.Cores)
	if s.classes[Request].wanting {
		s.window = min(s.window+rise*cores, cores)
	} else {
		s.window = max(s.window-rise*cores, firstShare*cores)
	}
	switch {
	case now.Sub(s.pushedAt) > remembered:
		s.limit, s.window = cores, cores
	case delay > maxDelay:
		s.limit *= fall
	default:
		s.limit = min(s.limit+rise*cores, cores)
	}
	limitCores.Set(s.limit)
}

func (s *Scheduler) charge(now time.Time) {
	for i := range s.classes {
		s.classes[i].charge(now.Sub(s.tickedAt))
	}
	s.tickedAt = now
}

// plan gives each class what the earlier ones leave, and returns the number of jobs.
func (s *Scheduler) plan(now time.Time) (jobs int) {
	left := s.limit
	for i := range s.classes {
		cores := left
		if Class(i) == Request {
			cores = min(left, s.window)
		}
		cores = max(cores, Class(i).floor(float64(s.options.Cores), s.got.cores))
		left -= s.classes[i].plan(now, cores, Class(i) >= Cleaning && s.catchUp.holds(now))
		jobs += len(s.classes[i].jobs)
	}
	return jobs
}
