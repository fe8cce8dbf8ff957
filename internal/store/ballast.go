package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"quorate/internal/store/disk"
	"quorate/internal/store/space"
)

// The reserve does not bind the database's own writes, nor other programs. So the store also holds a file of
// ballastBytes, and gives it up when the disk has no room left even to settle a recorded entry or to take a purge.
const ballastBytes = 4 << 20

// keepBallast makes the ballast once there is room above the reserve.
func (s *Store) keepBallast() error {
	path := s.path(disk.BallastFile)
	var held unix.Stat_t
	switch exists := unix.Stat(path, &held) == nil; {
	case exists && s.space.Allows(space.Last, 0) != nil:
		return s.dropBallast()
	case held.Blocks*512 >= ballastBytes || s.space.Admit(ballastBytes) != nil: // A copy of the folder may have made the file sparse.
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

func (s *Store) dropBallast() error {
	return errors.Join(os.RemoveAll(s.path(disk.BallastFile)), s.measureSpace())
}
