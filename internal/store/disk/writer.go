package disk

import (
	"io"
	"os"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// MaxLoopBytes is the most that a task copies from or to the page cache without detaching. It takes about 100 µs.
const MaxLoopBytes = 256 << 10

// WriteDurably writes data at an offset, and syncs it, on the caller's own thread. It is for the log, to which large writes give way.
// By io_uring a push waited twice as long for the log, and Linux's AIO delays a failover. journal/where-a-push-waits.md has the measurements.
func (d *Disk) WriteDurably(file vfs.File, data []byte, offset int64) error {
	defer d.sharing.logged(time.Now())
	if d.FS != vfs.Default { // It is a test's, which must see every sync.
		return writeAndSync(file, data, offset)
	}
	for len(data) > 0 {
		rest := unix.Iovec{Base: &data[0]}
		rest.SetLen(len(data))
		var n uintptr
		var errno unix.Errno
		loop.Block(func() { // RWF_DSYNC syncs only this range, and all before it is synced already.
			n, errno = loop.BlockingCall(unix.SYS_PWRITEV2, file.Fd(), uintptr(unsafe.Pointer(&rest)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_DSYNC)
		})
		switch {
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
	loop.Detach()
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
