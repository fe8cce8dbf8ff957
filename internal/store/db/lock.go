package db

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadLocking returns a file system on which Lock writes nothing. The lock keeps a node out, but no other reader.
func ReadLocking(system vfs.FS) vfs.FS { return readLocking{system} }

type readLocking struct{ vfs.FS }

func (readLocking) Lock(name string) (io.Closer, error) {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) { // No node has this copy of the folder open.
		return os.Open(filepath.Dir(name))
	} else if err != nil {
		return nil, err
	}
	// Unlike Pebble's kind of lock, this one also conflicts with one that this process holds.
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
