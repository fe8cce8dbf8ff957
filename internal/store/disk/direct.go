package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadDirectly returns once the device has answered a read of a file's first page, or the system has refused it.
func ReadDirectly(path string) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return
	}
	defer file.Close()
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON) // It must be aligned.
	if err != nil {
		return
	}
	_, _ = file.Read(page) // A failure is an answer too.
	_ = unix.Munmap(page)
}
