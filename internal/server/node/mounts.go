package node

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"quorate/internal/wake"
)

// watchMounts signals whenever something is mounted or unmounted, until ctx ends. If it cannot watch, it returns.
func watchMounts(ctx context.Context, changed chan<- struct{}) {
	table, err := unix.Open("/proc/self/mountinfo", os.O_RDONLY|unix.O_CLOEXEC, 0) // Not an os.File, whose poller would take the events.
	if err != nil {
		return
	}
	defer unix.Close(table)
	ended, end, err := os.Pipe()
	if err != nil {
		return
	}
	defer ended.Close()
	context.AfterFunc(ctx, func() { _ = end.Close() })
	watched := []unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}, {Fd: int32(ended.Fd()), Events: unix.POLLIN}}
	for ctx.Err() == nil && (err == nil || errors.Is(err, unix.EINTR)) {
		wake.Signal(changed) // The first is for a mount from before the table was opened.
		_, err = unix.Poll(watched, -1)
	}
}
