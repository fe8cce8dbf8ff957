//go:build root

package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// stalledPage returns memory whose first use waits until faults is closed. See ioctl_userfaultfd(2).
func stalledPage(t *testing.T) (page []byte, faults *os.File) {
	const apiVersion, setAPI, register, modeMissing = 0xaa, 0xc018aa3f, 0xc020aa00, 1
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	require.Zero(t, errno)
	control := func(request uintptr, fields [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&fields)))
		require.Zero(t, errno)
	}
	control(setAPI, [4]uint64{apiVersion})
	control(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&page[0]))), uint64(len(page)), modeMissing})
	return page, os.NewFile(fd, "faults")
}

// A read that is hidden from the scheduler makes this test hang.
func TestRootACollectionDoesNotWaitForAReadThatWaitsInTheKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("cached"), 0o600))
	file, err := Open(vfs.Default, path)
	require.NoError(t, err)
	defer file.Close()
	page, faults := stalledPage(t)
	read := make(chan error, 1)
	go func() {
		_, err := file.ReadAt(page[:6], 0)
		read <- err
	}()
	_, err = faults.Read(make([]byte, 32))
	require.NoError(t, err)
	runtime.GC()
	require.Empty(t, read)
	require.NoError(t, faults.Close())
	require.NoError(t, <-read)
	require.Equal(t, "cached", string(page[:6]))
}
