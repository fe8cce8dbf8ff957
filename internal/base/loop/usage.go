package loop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A process that gets one part in fairPart of its processors is not being kept from them. Processes that share a machine
// are given twice their even share of its cores, so each gets only half of those when all are busy.
const fairPart = 3

// Usage follows the processor time of the whole process. It is not safe for concurrent use.
type Usage struct{ used, at time.Duration }

// GetsItsProcessors reports whether the process has used a fair part of its processors since the last call.
func (u *Usage) GetsItsProcessors() bool {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Every Linux has that clock.
	last := *u
	*u = Usage{used: time.Duration(used.Nano()), at: now()}
	return fairPart*(u.used-last.used) >= time.Duration(runtime.GOMAXPROCS(0))*(u.at-last.at)
}
