package node

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// watchMounts returns a function that waits until something is mounted or unmounted, or a time has passed.
func watchMounts() (wait func(time.Duration), stop func()) {
	table, err := unix.Open("/proc/self/mountinfo", os.O_RDONLY|unix.O_CLOEXEC, 0) // Not an os.File, whose poller would take the events.
	if err != nil {
		return time.Sleep, func() {}
	}
	wait = func(limit time.Duration) {
		// After an error, as from a signal, the caller only looks early.
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, int(limit.Milliseconds()))
	}
	return wait, func() { _ = unix.Close(table) }
}
