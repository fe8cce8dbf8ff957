package loop

import (
	"sync/atomic"
	"time"
)

// A message also waits where the loop cannot see it: in its socket, while a collection or a long task has the processors.
// To a peer that looks like a slow network. What tells the two apart is the processor time that the process used meanwhile.
// One that is paused, or gets no processor from its machine, uses none. It is not busy, and its peers should find it slow.

// Busy returns the longest that the process's own work has kept a message waiting, in the last window or two.
func Busy() time.Duration { return shared.load.busy.asOf(now()) }

// busyMeter measures that. The scheduler's lock guards it, but for the atomic fields.
type busyMeter struct {
	// used is the process's processor time at the last look, and wait what that look found.
	used, wait time.Duration
	// peaks has the longest wait of the window that began at windowBegan, and then of the one before.
	peaks       [2]atomic.Int64
	windowBegan atomic.Int64
}

// busySample is what the loop knows as a poll ends.
type busySample struct {
	// used is the process's processor time, and elapsed the time since the last sample.
	used, elapsed time.Duration
	processors    int
	// unpolled is how long the events that it found may have waited. Queued is how long the oldest task for messages has.
	unpolled, queued time.Duration
}

func (m *busyMeter) look(at time.Duration, s busySample) {
	// All of the time counts if the processors were full, and none if they were half idle.
	full := max(2*(s.used-m.used)/time.Duration(s.processors)-s.elapsed, 0)
	// A task may have been queued since before a pause, so its wait counts only as far as the last look explains it.
	m.used, m.wait = s.used, min(full, s.unpolled)+min(m.wait, s.queued)
	if age := at - time.Duration(m.windowBegan.Load()); age >= window {
		last := m.peaks[0].Load()
		if age >= 2*window {
			last = 0
		}
		m.peaks[1].Store(last)
		m.peaks[0].Store(0)
		m.windowBegan.Store(int64(at))
	}
	m.peaks[0].Store(max(m.peaks[0].Load(), int64(m.wait)))
}

func (m *busyMeter) asOf(at time.Duration) time.Duration {
	if at-time.Duration(m.windowBegan.Load()) >= 2*window {
		return 0
	}
	return time.Duration(max(m.peaks[0].Load(), m.peaks[1].Load()))
}
