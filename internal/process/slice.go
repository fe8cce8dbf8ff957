package process

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// slicing is how Linux is asked to run a thread. None changes its share of the processors, or needs a privilege.
// Linux before 6.12 ignores the length of a slice.
type slicing struct {
	policy uint32
	slice  time.Duration
}

var (
	// prompt runs a thread sooner and for less at a time: about as long as a few of the event loop's tasks, where Linux's own slice is ten times that.
	// A push wakes a dozen threads, and on busy cores each would wait for another's whole slice.
	prompt = slicing{unix.SCHED_NORMAL, 250 * time.Microsecond}
	// steady never has a thread that wakes take the processor from another. At the peak that other is one of the cluster's
	// own, and often holds a lock or a batch that many wait for. journal/capacity.md has what that gains.
	steady = slicing{unix.SCHED_BATCH, 4 * time.Millisecond}
)

// TuneTimeSlices has this process's threads run promptly, or steadily while the event loop is at its peak.
func TuneTimeSlices() {
	if attr, err := unix.SchedGetAttr(os.Getpid(), 0); err != nil || attr.Policy != unix.SCHED_NORMAL { // Any other is an operator's choice.
		return
	}
	var changing sync.Mutex
	follow := func() {
		changing.Lock()
		defer changing.Unlock()
		if loop.AtPeak() {
			steady.apply()
		} else {
			prompt.apply()
		}
	}
	loop.OnPeak(follow)
	follow()
}

// apply goes over the threads twice. A new thread inherits from the one that starts it, which may not have been changed by then.
func (s slicing) apply() {
	for range 2 {
		// Each thread has its own niceness and policy. So syscall.AllThreadsSyscall may be refused for some, and Go then ends the process.
		threads, _ := os.ReadDir("/proc/self/task") // All of this bears only on speed.
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && (attr.Policy == prompt.policy || attr.Policy == steady.policy) {
				attr.Policy, attr.Runtime = s.policy, uint64(s.slice)
				_ = unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
