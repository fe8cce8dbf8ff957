package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const writeBackBytes = 1 << 20

// writeBack sends a file's bytes to the disk a little at a time, so that the
// fsync which follows has few left. All at once, they would stand in the disk's
// queue before the log's writes, and every push would wait for them.
func writeBack(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	for offset := int64(0); err == nil && offset+writeBackBytes < info.Size(); offset += writeBackBytes {
		err = unix.SyncFileRange(int(file.Fd()), offset, writeBackBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, file.Close())
}
