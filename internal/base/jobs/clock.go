package jobs

import (
	"time"

	"golang.org/x/sys/unix"
)

// clock counts the processor time of a thread or a process. Its value is what
// pthread_getcpuclockid(3) and clock_getcpuclockid(3) return on Linux, and reading it needs no privilege.
type clock int32

const scheduledTime, perThread = 2, 4

// ownClock is that of this process.
const ownClock clock = unix.CLOCK_PROCESS_CPUTIME_ID

// threadClock returns the clock of the calling thread, which any thread of this process may read.
func threadClock() clock { return clock(^unix.Gettid()<<3 | perThread | scheduledTime) }

func processClock(pid int) clock { return clock(^pid<<3 | scheduledTime) }

// read returns zero for a process that has ended.
func (c clock) read() time.Duration {
	var t unix.Timespec
	if unix.ClockGettime(int32(c), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}
