package process

import (
	"math"

	"golang.org/x/sys/unix"
)

// roomyDescriptors take 128 KB of the kernel's memory.
const roomyDescriptors = 1 << 14

// DescriptorLimit returns how many files and sockets the process may have open.
func DescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, math.MaxInt32))
}

// GrowDescriptorTable has Linux enlarge the process's table of file descriptors now. It would otherwise double
// the table during the first bursts of connections, and each time hold up whoever accepts one until every processor has passed through its scheduler.
func GrowDescriptorTable() {
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, min(DescriptorLimit(), roomyDescriptors)-1); err == nil {
		unix.Close(fd)
	}
}
