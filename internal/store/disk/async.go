package disk

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/loop"
)

// Syncer makes one file's data durable at a time, while its caller's thread goes on with other tasks of the event loop.
// A worker of the kernel runs the fdatasync, by Linux's AIO, and an eventfd tells the loop when it has ended.
// Where the system refuses that, the caller detaches and runs the fdatasync itself. journal/log.md has the measurements.
type Syncer struct {
	refused func(error)
	// context is zero if syncs are plain.
	context uintptr
	event   int
	unwatch func()
	ended   loop.Signal
	request *aioRequest
}

// aioRequest is struct iocb of <linux/aio_abi.h>.
type aioRequest struct {
	_            [2]uint64
	operation, _ uint16
	file         uint32
	_            [4]uint64
	flags, event uint32
}

// aioResult is struct io_event.
type aioResult struct {
	_, _      uint64
	result, _ int64
}

const (
	aioFdatasync = 3 // IOCB_CMD_FDSYNC
	aioSetsEvent = 1 // IOCB_FLAG_RESFD
)

// NewSyncer returns a syncer for the disk's files. Refused is told, at most once, why their syncs are plain from then on.
func (d *Disk) NewSyncer(refused func(error)) *Syncer {
	s := &Syncer{refused: refused}
	if d.FS == vfs.Default { // Any other is a test's, which must see every sync.
		if err := s.setUp(); err != nil {
			refused(err)
		}
	}
	return s
}

func (s *Syncer) setUp() (err error) {
	if s.event, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	// The loop hears of each change of the counter, so that is never read.
	if s.unwatch, err = loop.Watch(s.event, &s.ended); err == nil {
		// This takes one of the machine's fs.aio-max-nr requests, and no locked memory.
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno != 0 {
			err = os.NewSyscallError("io_setup", errno)
		}
	}
	if err != nil {
		s.unwatch()
		return errors.Join(err, unix.Close(s.event))
	}
	s.request = &aioRequest{operation: aioFdatasync, flags: aioSetsEvent, event: uint32(s.event)}
	return nil
}

// SyncData is file.SyncData.
func (s *Syncer) SyncData(file vfs.File) error {
	if s.context != 0 {
		// Go's scheduler is not told of this call, so it must never block. Unlike a write, a sync is only queued: see aio_fsync in Linux.
		s.request.file = uint32(file.Fd())
		_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.request)))
		if errno == 0 {
			return s.await()
		}
		// No sync has begun, so the one below repeats none.
		s.Close()
		s.refused(os.NewSyscallError("io_submit", errno))
	}
	loop.Detach()
	return file.SyncData()
}

func (s *Syncer) await() error {
	var got aioResult
	var atOnce unix.Timespec
	for {
		s.ended.Wait()
		n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1,
			uintptr(unsafe.Pointer(&got)), uintptr(unsafe.Pointer(&atOnce)), 0)
		switch {
		case errno == unix.EINTR:
			s.ended.Set()
		case errno != 0: // The result stays in the context, where it must not pass for that of a later sync.
			err := os.NewSyscallError("io_getevents", errno)
			s.Close()
			s.refused(err)
			return err
		case n == 1 && got.result < 0:
			return os.NewSyscallError("fdatasync", syscall.Errno(-got.result))
		case n == 1:
			return nil
		}
	}
}

// Close gives the kernel its resources back. Later syncs are plain.
func (s *Syncer) Close() {
	if s.context == 0 {
		return
	}
	s.unwatch()
	go func(context uintptr, event int) { // The kernel takes tens of milliseconds.
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) // It fails only for an unknown context.
		_ = unix.Close(event)
	}(s.context, s.event)
	s.context = 0
}
