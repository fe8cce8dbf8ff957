package loop

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"
)

const (
	// The queue is looked at each backlogGap, and the process's use of the processors each useGap.
	backlogGap, useGap = 5 * time.Millisecond, 20 * time.Millisecond
	// delaySamples is about how many tasks' waits make up Delay.
	delaySamples = 32
	// While its tasks wait for processors, it has at most roomFactor runners for each core that it has used, and roomPlus more.
	roomFactor, roomPlus = 1.25, 2
)

func init() {
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_loop_delay_seconds", Help: "How long short work has lately waited for a thread, on average.",
	}, func() float64 { return Delay().Seconds() })
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_loop_backlog_seconds", Help: "How long the busiest repositories' short work has lately waited for a thread.",
	}, func() float64 { return Backlog().Seconds() })
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_loop_at_peak", Help: "1 while short work is heavy and the process's processors are hardly ever idle.",
	}, func() float64 {
		if AtPeak() {
			return 1
		}
		return 0
	})
}

// load is what the loop measures of itself. The scheduler's lock guards it, but for the atomic fields.
type load struct {
	// delay is a moving mean of the tasks' waits in the queue, as of takenAt.
	delay, takenAt time.Duration
	// backlog is as of backlogAt.
	backlog, backlogAt atomic.Int64
	// emptyAt is when a task last found the queue empty.
	emptyAt atomic.Int64
	// measuredAt is when the queue was last looked at.
	measuredAt time.Duration

	// used is the process's processor time at usedAt. Worked is how long its tasks have taken since, by the clock.
	used, usedAt, worked time.Duration
	// maxRunners and the pace follow from that.
	maxRunners int
	pace
	peak peak
	idle idleMeter
	busy busyMeter
	// processors follows GOMAXPROCS.
	processors   int
	processorsAt time.Duration
}

// Delay returns how long tasks have lately waited for a thread, on average. It falls to zero when none come.
func Delay() time.Duration {
	s := &shared
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue.len() == 0 && now()-s.load.takenAt > window {
		return 0
	}
	return s.load.delay
}

// Backlog returns how long the tasks of the busiest accounts have lately waited for a thread.
func Backlog() time.Duration { return shared.load.backlogAsOf(now()) }

// StandingBacklog is Backlog, but for no longer than the queue has stood. Once that has run dry there is time to spare, whatever came before.
func StandingBacklog() time.Duration { return shared.load.standingAsOf(now()) }

func (l *load) standingAsOf(at time.Duration) time.Duration {
	return min(l.backlogAsOf(at), max(at-time.Duration(l.emptyAt.Load()), 0))
}

// backlogAsOf lets the last peak fade over a window, so that those who hold back work do not all let go at once.
func (l *load) backlogAsOf(at time.Duration) time.Duration {
	peak := time.Duration(l.backlog.Load())
	return peak / 1024 * (1024 * max(window-max(at-time.Duration(l.backlogAt.Load()), 0), 0) / window)
}

func (l *load) noteBacklog(at, wait time.Duration) {
	l.backlog.Store(int64(max(wait, l.backlogAsOf(at))))
	l.backlogAt.Store(int64(at))
}

// measure follows each poll. The one before ended at lastPoll.
func (s *scheduler) measure(at, lastPoll time.Duration) {
	l := &s.load
	if at-l.measuredAt < backlogGap {
		return
	}
	used := processorTime()
	l.busy.look(at, busySample{
		used: used, elapsed: at - l.measuredAt, processors: l.processors,
		// Long work that gives way wakes the poller if there are events.
		unpolled: max(at-max(lastPoll, time.Duration(gaveWayAt.Load())), 0), queued: at - min(at, s.queue.urgent.since()),
	})
	l.measuredAt = at
	l.noteBacklog(at, at-s.queue.oldest(at))
	s.lookForFlood(at)
	if halvings := int64((at - s.halvedAt) / halfLife); halvings > 0 {
		s.halvedAt = at
		s.queue.accounts.forget(halvings)
		s.turns.waiting.forget(halvings)
	}
	if at-l.processorsAt >= window {
		s.countProcessors(at)
	}
	if at-l.usedAt >= useGap && s.poller.isBusy() {
		l.countRunners(at, used)
	} else if !s.poller.isBusy() {
		l.maxRunners, l.pace, l.peak = l.processors, thrifty, peak{}
	}
	l.peak.announce()
}

func (s *scheduler) countProcessors(at time.Duration) {
	l := &s.load
	l.processors, l.processorsAt = runtime.GOMAXPROCS(0), at
	if scarce := l.processors <= scarceProcessors; scarce != isScarce.Load() {
		isScarce.Store(scarce)
	}
}

// processorTime returns how much the process has used.
func processorTime() time.Duration {
	var spec unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&spec)), 0) // The arguments are valid.
	return time.Duration(spec.Nano())
}

func (l *load) countRunners(at, used time.Duration) {
	cores := float64(used-l.used) / float64(at-l.usedAt)
	wanted := float64(l.worked) / float64(at-l.usedAt)
	l.maxRunners = runnersFor(cores, wanted, l.processors)
	l.peak.look(min(cores, wanted), l.processors, at < time.Duration(followUntil.Load()), l.idle.share)
	l.pace = choosePace(l.pace, cores, l.processors, l.idle.share)
	l.used, l.usedAt, l.worked = used, at, 0
}

// runnersFor lets the runners follow the processors that the process really gets. If it got fewer cores than its tasks
// wanted, more runners would only queue in the kernel, which knows nothing of accounts, and hold locks meanwhile.
// Otherwise low use means only that there was little to do, and a crowd that comes next may have them all.
func runnersFor(usedCores, wantedCores float64, processors int) int {
	if usedCores >= wantedCores {
		return processors
	}
	return min(int(usedCores*roomFactor+roomPlus), processors)
}
