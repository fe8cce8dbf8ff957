package process

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timeSlice is about as long as a few of the event loop's tasks. Linux's own is ten times that.
const timeSlice = 250 * time.Microsecond

// ShortenTimeSlices asks Linux to run this process's threads sooner and for less at a time, which leaves their share of the
// processors as it is. A push wakes a dozen threads, and on busy cores each would wait for another's whole slice.
// It needs no privilege. Linux before 6.12 ignores it, and new threads inherit it.
func ShortenTimeSlices() {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil || attr.Policy != unix.SCHED_NORMAL { // An operator has chosen otherwise.
		return
	}
	attr.Runtime = uint64(timeSlice)
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(attr)), 0) // It bears only on speed.
}
