package loop

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// stallAfter is the longest that the tasks wait for one which has not detached. The watchdog is moved on once in postponeGap.
	stallAfter, postponeGap = 5 * time.Millisecond, 1500 * time.Microsecond
	// DebugVariable names the environment variable that has a process log each task that it finds blocked.
	DebugVariable = "QUORATE_DEBUG_LOOP"
	// BlockedMessage is that of the log's line.
	BlockedMessage = "a task blocked the event loop"
)

var (
	stalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_loop_stalls_total", Help: "Times that a task held up the event loop for 5 ms, as when the process had no processor.",
	})
	detached = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_loop_detached_total", Help: "Times that a task left the event loop, to wait for a disk or to work for long. The log's syncs do not count.",
	})
	runners = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_loop_runners_started_total", Help: "Times that the event loop took another thread.",
	})
)

// watchdog is a timer that keeps being put off while tasks are taken from the queue. It costs no wake-up unless they stop.
// The scheduler's lock guards it.
type watchdog struct {
	fd        int
	expiresAt time.Duration
	// streak counts the stalls since the loop last slept.
	streak int
}

func (w *watchdog) start(s *scheduler) {
	w.fd, w.expiresAt = newTimerFD(), never
	file, debug := os.NewFile(uintptr(w.fd), "watchdog"), os.Getenv(DebugVariable) != ""
	go func() {
		for count := make([]byte, 8); ; {
			if _, err := file.Read(count); err != nil {
				panic(fmt.Sprint("the event loop's watchdog failed: ", err))
			}
			if stalled := s.detachAll(); debug {
				for _, stack := range blockedAmong(stalled) {
					slog.Warn(BlockedMessage, "stack", stack)
				}
			}
		}
	}()
}

// postpone reports whether the timer must be set again, for stallAfter.
func (w *watchdog) postpone(at time.Duration) bool {
	due := w.expiresAt == never || w.expiresAt-at < stallAfter-postponeGap
	if due {
		w.expiresAt = at + stallAfter
	}
	return due
}

// beforeSleep keeps the watchdog from expiring while no task runs, and returns when the sleep must end for that.
// A busy process will most likely wake first, and is spared two system calls.
func (w *watchdog) beforeSleep(at, wakeAt time.Duration, busy bool) time.Duration {
	const margin = 1500 * time.Microsecond // A sleep is rounded up to a millisecond.
	w.streak = 0
	switch {
	case w.expiresAt == never:
	case busy && w.expiresAt-margin > at:
		return min(wakeAt, w.expiresAt-margin)
	default:
		w.expiresAt = never
		setTimerFD(w.fd, at, never)
	}
	return wakeAt
}

// stall is a task that held up the loop, with its moves until then.
type stall struct {
	task  *task
	moves uint64
}

// detachAll detaches every task that is running, and returns those.
// Whatever blocked them may block the next ones too, so each stall in a row starts twice as many runners.
func (s *scheduler) detachAll() (stalled []stall) {
	s.mu.Lock()
	defer s.unlock()
	if now() < s.watchdog.expiresAt || len(s.running) == 0 {
		return nil
	}
	stalls.Inc()
	for _, r := range s.running {
		if r.task != nil {
			stalled = append(stalled, stall{r.task, r.task.moves.Load()})
			r.task.detached = true
		}
	}
	s.running, s.watchdog.expiresAt = nil, never
	s.ensureRunner()
	for range min(1<<min(s.watchdog.streak, 16)-1, s.queue.len()) {
		s.startRunner()
	}
	s.watchdog.streak++
	return stalled
}

// blockedAmong returns the stacks of the tasks that wait for something and have not said so. The others only lack a processor, or work for long.
func blockedAmong(stalled []stall) (stacks []string) {
	if len(stalled) == 0 {
		return nil
	}
	all := make([]byte, 16<<20)
	for stack := range bytes.SplitSeq(all[:runtime.Stack(all, true)], []byte("\n\n")) {
		for _, s := range stalled {
			state, isIt := bytes.CutPrefix(stack, fmt.Appendf(nil, "goroutine %d [", s.task.goroutine.Load()))
			if isIt && s.task.moves.Load() == s.moves && !bytes.HasPrefix(state, []byte("runn")) && !bytes.HasPrefix(state, []byte("coroutine")) {
				stacks = append(stacks, string(stack))
			}
		}
	}
	return stacks
}
