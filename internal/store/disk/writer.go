package disk

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// MaxLoopBytes is the most that a task copies from or to the page cache without detaching. It takes about 100 µs.
const MaxLoopBytes = 256 << 10

// writing counts the process's calls of WriteDurably that are in progress. While a disk is stalled, it soon stays above zero.
var writing atomic.Int32

// WriteDurably writes data at an offset, and syncs it, on the caller's own thread.
// By io_uring a push waited twice as long for the log, and Linux's AIO delays a failover. journal/log.md has the measurements.
func (d *Disk) WriteDurably(file vfs.File, data []byte, offset int64) error {
	loop.Detach()
	writing.Add(1)
	defer writing.Add(-1)
	if d.FS != vfs.Default { // It is a test's, which must see every sync.
		return writeAndSync(file, data, offset)
	}
	for len(data) > 0 {
		rest := unix.Iovec{Base: &data[0]}
		rest.SetLen(len(data))
		switch n, errno := writeAndSyncAside(file.Fd(), &rest, uint64(offset)); {
		case errno == unix.EINTR:
		case errno != 0:
			return os.NewSyscallError("write and sync", errno)
		case n == 0:
			return io.ErrShortWrite
		default:
			data, offset = data[n:], offset+int64(n)
		}
	}
	return nil
}

func writeAndSync(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// writeAndSyncAside returns how many bytes it has made durable. It gives its processor back to Go's scheduler first.
// After an ordinary system call has blocked, the runtime's monitor takes the processor away, and then polls fifty times in a row.
// The stack must not grow meanwhile.
//
//go:nosplit
//go:norace
func writeAndSyncAside(fd uintptr, data *unix.Iovec, offset uint64) (n uintptr, errno unix.Errno) {
	enterBlockingCall()
	n, _, errno = syscall.RawSyscall6(unix.SYS_PWRITEV, fd, uintptr(unsafe.Pointer(data)), 1, uintptr(offset), uintptr(offset>>32), 0)
	if errno == 0 {
		_, _, errno = syscall.RawSyscall6(unix.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	}
	leaveBlockingCall()
	return n, errno
}

// Go keeps these two for outside callers: see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname leaveBlockingCall runtime.exitsyscall
func leaveBlockingCall()
