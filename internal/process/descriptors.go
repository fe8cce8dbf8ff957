package process

import "golang.org/x/sys/unix"

// roomyDescriptors take 128 KB of the kernel's memory.
const roomyDescriptors = 1 << 14

// GrowDescriptorTable has Linux enlarge the process's table of file descriptors now. It would otherwise double
// the table during the first bursts of connections, and each time hold up whoever accepts one until every processor has passed through its scheduler.
func GrowDescriptorTable() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // All of this bears only on speed.
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, roomyDescriptors))-1); err == nil {
		unix.Close(fd)
	}
}
