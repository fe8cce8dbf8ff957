package store

import (
	"errors"
	"os"
	"time"

	"quorate/internal/store/disk"
	"quorate/internal/store/space"
	"quorate/internal/store/staged"
)

func (s *Store) measureSpace() error {
	usage, err := s.options.fs.GetDiskUsage(s.path())
	if err != nil {
		return err
	}
	s.space.Set(usage.AvailBytes, usage.TotalBytes, s.options.ReserveBytes)
	freeBytes.Set(float64(usage.AvailBytes))
	return nil
}

// room returns an error unless the store could be opened for writing.
func (s *Store) room() error {
	if err := s.space.AllowsOpening(); err != nil {
		return err
	}
	// Free bytes say nothing of inodes and quotas.
	probe := s.path(tempDir, disk.UniqueName())
	defer os.Remove(probe)
	if err := space.AsFull(os.WriteFile(probe, make([]byte, 4<<10), 0o600)); errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// awaitRoom is all the housekeeping of a read-only store.
func (s *Store) awaitRoom() {
	for s.sleep(time.Second/2) == nil {
		_ = s.run("expire", "", func() error { return errors.Join(s.expireStaged(s.space.Cutoff(staged.Lifetime)), s.measureSpace()) })
		if s.room() == nil {
			s.options.Roomy()
			return
		}
	}
}

// synced hears of each attempt to write the log.
func (s *Store) synced(bytes int, took time.Duration, err error) {
	if err != nil {
		syncFailures.Inc()
		s.options.Log.Error("a write to the disk failed", "error", err)
		return
	}
	s.space.Spend(int64(bytes))
	logBytes.Add(float64(bytes))
	syncSeconds.Observe(took.Seconds())
}

// Usage says how full the disk is.
type Usage struct {
	Repositories          uint64
	FreeBytes, TotalBytes uint64
	// Writable is false below the reserve, and while writes fail.
	Writable bool
}

// Writable implements replica.Store.
func (s *Store) Writable() bool {
	return s.space.Admit(0) == nil && s.log.Failure() == nil
}

// Usage does not wait for the disk.
func (s *Store) Usage() Usage {
	return Usage{
		Repositories: uint64(s.existing.Load()),
		FreeBytes:    s.space.FreeBytes(), TotalBytes: s.space.TotalBytes(),
		Writable: s.Writable(),
	}
}
