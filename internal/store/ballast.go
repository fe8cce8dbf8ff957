package store

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"quorate/internal/store/disk"
	"quorate/internal/store/space"
)

// The reserve does not bind the database's own writes, nor other programs. So the store also holds a file of
// ballastBytes, and gives it up when the disk has no room left even to settle a recorded entry or to take a purge.
const ballastBytes = 4 << 20

// keepBallast makes the ballast once there is room above the reserve. It is in the scratch folder, so a start gives it up too.
func (s *Store) keepBallast() error {
	path := s.path(disk.TempDir, "ballast")
	_, err := os.Stat(path)
	switch held := !errors.Is(err, fs.ErrNotExist); {
	case held && s.space.Allows(space.Last, 0) != nil:
		return errors.Join(os.Remove(path), s.measureSpace())
	case held || s.space.Admit(ballastBytes) != nil:
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, ballastBytes); !errors.Is(err, unix.EOPNOTSUPP) { // Some file systems cannot hold space.
		return os.NewSyscallError("fallocate", err)
	}
	return nil
}
