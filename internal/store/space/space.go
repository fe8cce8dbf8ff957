// Package space refuses a store's writes before the disk is really full, as the database cannot work there.
//
// Pushes stop at the reserve, housekeeping that copies objects at half of it, and all other writes at a quarter.
package space

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrFull is wrapped by a write that was refused for lack of space.
var ErrFull = errors.New("the disk is full")

// minOpenBytes is for the files that the database writes as it opens. It ends the process if it cannot.
const minOpenBytes = 1 << 20

// Meter knows the free space: as last measured, less what has been written since. It is safe for concurrent use.
type Meter struct {
	// Refusal is the answer to every write of a read-only store. It is set before the meter is shared.
	Refusal              error
	free, total, reserve atomic.Int64
}

// Set takes a measurement. A reserve of zero is 1 GiB, or a twentieth of a smaller disk.
func (m *Meter) Set(freeBytes, totalBytes, reserveBytes uint64) {
	m.free.Store(int64(freeBytes))
	m.total.Store(int64(totalBytes))
	m.reserve.Store(int64(cmp.Or(reserveBytes, min(1<<30, totalBytes/20))))
}

// Spend counts a write.
func (m *Meter) Spend(bytes int64) { m.free.Add(-bytes) }

// FreeBytes returns the free space, with the reserve.
func (m *Meter) FreeBytes() uint64 { return uint64(max(m.free.Load(), 0)) }

// TotalBytes returns the size of the disk.
func (m *Meter) TotalBytes() uint64 { return uint64(m.total.Load()) }

// Admit allows a write of that many bytes.
func (m *Meter) Admit(bytes uint64) error { return m.above(m.reserve.Load(), bytes) }

// AdmitUpkeep allows housekeeping to copy that many bytes, which may free more.
func (m *Meter) AdmitUpkeep(bytes uint64) error { return m.above(m.reserve.Load()/2, bytes) }

// AdmitSmall allows a write that brings no objects, so that a full node can still promise, publish, delete and tidy up.
func (m *Meter) AdmitSmall() error { return m.above(m.reserve.Load()/4, 0) }

// AllowsOpening returns an error unless there is room to open a store for writing.
func (m *Meter) AllowsOpening() error { return m.has(max(m.reserve.Load()/4, minOpenBytes)) }

func (m *Meter) above(floor int64, bytes uint64) error {
	return cmp.Or(m.Refusal, m.has(floor+int64(min(bytes, 1<<62))))
}

func (m *Meter) has(need int64) error {
	if free := m.free.Load(); free < need {
		return fmt.Errorf("%w: %d bytes are free, and this needs %d", ErrFull, max(free, 0), need)
	}
	return nil
}

// Tight reports whether less than a tenth of the disk, or twice the reserve, is free.
func (m *Meter) Tight() bool { return m.free.Load() < max(2*m.reserve.Load(), m.total.Load()/10) }

// Cutoff returns the time before which something with that lifetime is over. On a tight disk it lasts a tenth as long.
func (m *Meter) Cutoff(lifetime time.Duration) time.Time {
	if m.Tight() {
		lifetime /= 10
	}
	return time.Now().Add(-lifetime)
}

// AsFull marks an error by which the system says that there is no room.
func AsFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
