package disk

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// Open opens a file for reading by tasks of the event loop. A read that the page cache can answer stays on the loop.
// Whatever may wait for the disk detaches first.
// The file must not be closed during a read.
func Open(system vfs.FS, path string, options ...vfs.OpenOption) (vfs.File, error) {
	loop.Detach()
	file, err := system.Open(path, options...)
	if err != nil {
		return nil, err
	}
	f := &cachedFile{File: file}
	if system == vfs.Default { // Any other is a test's, which must see every read.
		f.fd = file.Fd()
		f.triesCache.Store(true)
		// Noting the time of a read may wait for the file system's journal. Only a file's owner may turn that off.
		_, _ = unix.FcntlInt(f.fd, unix.F_SETFL, unix.O_NOATIME)
	}
	return f, nil
}

type cachedFile struct {
	vfs.File
	fd uintptr
	// triesCache is false if the file system cannot read without waiting.
	triesCache atomic.Bool
	// missed says that the page cache did not answer the last read.
	missed atomic.Bool
}

func (f *cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, atEnd := f.readCached(p, offset)
	f.missed.Store(n < len(p) && !atEnd)
	if atEnd {
		return n, io.EOF
	} else if n == len(p) {
		return n, nil
	}
	loop.Detach()
	more, err := f.File.ReadAt(p[n:], offset+int64(n))
	return n + more, err
}

// readCached reads up to the first byte that the page cache lacks. It leaves every error for an ordinary read to find.
func (f *cachedFile) readCached(p []byte, offset int64) (n int, atEnd bool) {
	for n < len(p) && len(p) <= MaxLoopBytes && offset >= 0 && f.triesCache.Load() {
		got, errno := readNoWait(f.fd, p[n:], uint64(offset)+uint64(n))
		if errno == unix.EOPNOTSUPP || errno == unix.ENOSYS || errno == unix.EPERM {
			f.triesCache.Store(false)
		}
		if errno != 0 || got == 0 {
			return n, errno == 0 && zeroMeansEnd()
		}
		n += int(got)
	}
	return n, false
}

// readNoWait never waits for data. But on recent kernels a miss starts readahead, which may wait for the device's queue or for a file's map
// of blocks. So Go's scheduler is told of the call: a hidden one that waits stops the whole process at its next collection.
func readNoWait(fd uintptr, p []byte, offset uint64) (n uintptr, errno unix.Errno) {
	into, low, high := unix.Iovec{Base: &p[0]}, uintptr(offset), uintptr(offset>>32)
	into.SetLen(len(p))
	n, _, errno = unix.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, low, high, unix.RWF_NOWAIT)
	return n, errno
}

// zeroMeansEnd is false on Linux 5.9 and 5.10, which may also read no bytes if none are cached. See BUGS in readv(2).
var zeroMeansEnd = sync.OnceValue(func() bool {
	var system unix.Utsname
	err := unix.Uname(&system)
	release := unix.ByteSliceToString(system.Release[:])
	return err == nil && !strings.HasPrefix(release, "5.9.") && !strings.HasPrefix(release, "5.10.")
})

func (f *cachedFile) Read(p []byte) (int, error) {
	loop.Detach()
	return f.File.Read(p)
}

func (f *cachedFile) Stat() (vfs.FileInfo, error) {
	loop.Detach()
	return f.File.Stat()
}

// Prefetch is asked for by every scan of a few blocks. It is worth another thread only if they come from the disk.
func (f *cachedFile) Prefetch(offset, length int64) error {
	if !f.missed.Load() {
		return nil
	}
	loop.Detach()
	return f.File.Prefetch(offset, length)
}

func (f *cachedFile) Close() error {
	loop.Detach()
	return f.File.Close()
}
