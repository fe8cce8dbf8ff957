package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"quorate/internal/store/disk"
)

// space refuses writes before the disk is really full, as the database cannot
// work there. Free is measured every second, and lowered by writes in between.
type space struct {
	free, total, reserve atomic.Int64
	// refusal is set if the store is read-only.
	refusal error
}

// minOpenBytes is for the files that the database writes as it opens. It ends the process if it cannot.
const minOpenBytes = 1 << 20

// admit allows a write of that many bytes.
func (p *space) admit(bytes uint64) error {
	return p.above(p.reserve.Load() + int64(min(bytes, 1<<62)))
}

// admitSmall allows writes that bring no objects into most of the reserve, so
// that a full node can still promise, publish, delete and tidy up.
func (p *space) admitSmall() error { return p.above(p.reserve.Load() / 4) }

func (p *space) above(need int64) error { return cmp.Or(p.refusal, p.has(need)) }

func (p *space) has(need int64) error {
	if free := p.free.Load(); free < need {
		return fmt.Errorf("%w: %d bytes are free, and this needs %d", ErrFull, max(free, 0), need)
	}
	return nil
}

func (p *space) tight() bool { return p.has(max(2*p.reserve.Load(), p.total.Load()/10)) != nil }

// cutoff returns the time before which something with that lifetime is over. On a tight disk it lasts a tenth as long.
func (p *space) cutoff(lifetime time.Duration) time.Time {
	if p.tight() {
		lifetime /= 10
	}
	return time.Now().Add(-lifetime)
}

func (s *Store) measureSpace() error {
	usage, err := s.options.fs.GetDiskUsage(s.path())
	if err != nil {
		return err
	}
	s.space.free.Store(int64(usage.AvailBytes))
	s.space.total.Store(int64(usage.TotalBytes))
	s.space.reserve.Store(int64(cmp.Or(s.options.ReserveBytes, min(1<<30, usage.TotalBytes/20))))
	freeBytes.Set(float64(usage.AvailBytes))
	return nil
}

// room returns an error unless the store could be opened for writing.
func (s *Store) room() error {
	if err := s.space.has(max(s.space.reserve.Load()/4, minOpenBytes)); err != nil {
		return err
	}
	// Free bytes say nothing of inodes and quotas.
	probe := s.path(tempDir, disk.UniqueName())
	defer os.Remove(probe)
	if err := asFull(os.WriteFile(probe, make([]byte, 4<<10), 0o600)); errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// asFull marks an error by which the system says that there is no room.
func asFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// awaitRoom is all the housekeeping of a read-only store.
func (s *Store) awaitRoom() {
	for s.sleep(time.Second/2) == nil {
		_ = s.run("expire", "", func() error { return errors.Join(s.expireStaged(s.space.cutoff(stagedLifetime)), s.measureSpace()) })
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
	s.space.free.Add(-int64(bytes))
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
	return s.space.refusal == nil && s.space.free.Load() >= s.space.reserve.Load() && s.log.Failure() == nil
}

// Usage does not wait for the disk.
func (s *Store) Usage() Usage {
	return Usage{
		Repositories: uint64(s.existing.Load()),
		FreeBytes:    uint64(max(s.space.free.Load(), 0)), TotalBytes: uint64(s.space.total.Load()),
		Writable: s.Writable(),
	}
}
