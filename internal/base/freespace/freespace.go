// Package freespace measures the room on a filesystem.
package freespace

import (
	"os"

	"golang.org/x/sys/unix"
)

// In returns how many bytes an ordinary user can still write to the filesystem that has dir.
func In(dir string) (int64, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return 0, os.NewSyscallError("statfs", err)
	}
	return available(system), nil
}

// available counts blocks in units of Frsize. Bsize is only the best size for a write, and on virtiofs it can be 256 times as much.
func available(system unix.Statfs_t) int64 { return int64(system.Bavail) * system.Frsize }
