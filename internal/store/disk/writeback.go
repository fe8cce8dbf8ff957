package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const writeBackBytes = 1 << 20

// writeBack sends a file's bytes to the disk a little at a time, so that the
// fsync which follows has few left. All at once, they would stand in the disk's
// queue before the log's writes, and every push would wait for them.
func writeBack(file vfs.File, from, to int64) (err error) {
	for ; err == nil && from+writeBackBytes < to && file.Fd() != vfs.InvalidFd; from += writeBackBytes {
		err = unix.SyncFileRange(int(file.Fd()), from, writeBackBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
