package loop

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pace is how a process trades processor time for short waits. journal/eager-runners.md has the measurements.
type pace struct {
	// spillAfter is how long a task waits in the queue before another runner starts. Starting one costs about 50 µs of processor time.
	spillAfter time.Duration
	// pollGap is how long the sockets and timers wait while there are tasks to run.
	pollGap time.Duration
	// keepsPoller has another runner start to poll whenever the last one takes a task.
	keepsPoller bool
}

var (
	thrifty = pace{spillAfter: 400 * time.Microsecond, pollGap: 200 * time.Microsecond}
	// eager halves a push's wait, for three fifths more processor time.
	eager = pace{spillAfter: 100 * time.Microsecond, pollGap: 50 * time.Microsecond, keepsPoller: true}
)

const (
	// In a process that uses under minEagerCores, tasks seldom wait for each other.
	minEagerCores = 0.5
	// Eagerness itself uses idle time. With one limit, a process near it would give up what had just been affordable, and begin again.
	minIdleShare, keptIdleShare = 0.3, 0.2
)

// choosePace spends only time that nothing else would use. The process's own processors may be fewer than the machine's, under a quota.
func choosePace(last pace, usedCores float64, processors int, idleShare func() (share float64, known bool)) pace {
	if usedCores >= minEagerCores && usedCores+roomPlus < float64(processors) {
		if idle, _ := idleShare(); idle > minIdleShare || last == eager && idle > keptIdleShare {
			return eager
		}
	}
	return thrifty
}

// HasIdleProcessors reports whether the processors that the process may run on have lately had time to spare.
// It never waits, and says no until it has been asked for a tenth of a second.
func HasIdleProcessors() bool {
	idle, _ := shared.load.idle.share()
	return idle > minIdleShare
}

// idleMeter measures how much of their time the processors that the process may run on are idle. It works only while it is asked.
type idleMeter struct {
	measuring atomic.Bool
	last      atomic.Pointer[idleShare]
}

type idleShare struct {
	// seconds is meanIdleSeconds at the end of the time that share is of.
	share, seconds float64
	at             time.Duration
}

// share never waits. It is zero, and not known, if there is no recent measurement.
func (m *idleMeter) share() (_ float64, known bool) {
	if !m.measuring.Swap(true) {
		go m.measure()
	}
	if last := m.last.Load(); last != nil && now()-last.at < 2*window {
		return last.share, last.seconds > 0
	}
	return 0, false
}

func (m *idleMeter) measure() {
	defer m.measuring.Store(false)
	before := m.last.Load() // A reading takes most of a millisecond, so each serves twice.
	if before == nil || now()-before.at > window {
		before = &idleShare{seconds: meanIdleSeconds(), at: now()}
	}
	time.Sleep(window)
	seconds, at := meanIdleSeconds(), now()
	m.last.Store(&idleShare{(seconds - before.seconds) / (at - before.at).Seconds(), seconds, at})
}

// meanIdleSeconds is since the machine's start. It is zero if the system does not tell, so the process is then thrifty.
func meanIdleSeconds() (seconds float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return 0
	}
	times, _ := proc.Stat()
	for processor, spent := range times.CPU {
		if allowed.IsSet(int(processor)) {
			seconds += (spent.Idle + spent.Iowait) / float64(allowed.Count())
		}
	}
	return seconds
}
