// Package space keeps a store from filling its disk, on which it could not even delete.
//
// Every write has a Floor, the free space that it must leave. Writes that add data for good leave
// the whole reserve. What is under it is for work that gives its space back, or frees more.
package space

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

// ErrFull is wrapped by a write that was refused for lack of space.
var ErrFull = protocol.ErrFull

// Floor is a kind of write, by how much free space it must leave.
type Floor uint8

const (
	// Maintenance leaves half of the reserve. It is for repacks, the scratch files of reads, and copies that are set aside.
	Maintenance Floor = iota
	// Growth leaves the reserve. It is for pushes and copies with their scratch files, folds, merges and cached answers.
	Growth
	// Purge is for what must be written before much more can be deleted.
	Purge
	// Last is for promises, and for entries that bring no data or were let in earlier.
	Last
	// None is for writes to another disk.
	None
	// Floors is how many there are.
	Floors
)

const (
	// purgeBytes leaves room for the database's flushes.
	purgeBytes = 32 << 20
	// lastBytes is for the files that the database writes as it opens. It ends the process if it cannot.
	lastBytes = 1 << 20
	// watchGap is how often Watch measures. Stock Git writes at most about watchBytes in that time.
	watchGap   = 10 * time.Millisecond
	watchBytes = 2 << 20
)

// Meter knows the free space: as last measured, less what has been written since. It is safe for concurrent use.
//
// A filesystem's own figure may leave out writes, even synced ones, until all of it is synced: btrfs's does for half a minute.
// So those writes are counted again, and it is synced before they could cause a refusal.
type Meter struct {
	// Read calls Set. Sync, unless nil, has the next Read show every write so far.
	// Refusal is the answer to every write of a read-only store. All are set before the meter is shared.
	Read                 func() error
	Sync                 func()
	Refusal              error
	free, total, reserve atomic.Int64
	// buffered is what the log has taken and not yet written, which no measurement shows.
	buffered atomic.Int64
	// unsynced is what has been spent since the last Sync. Doubted is the part of it that free may lack.
	unsynced, doubted atomic.Int64
	// watched is a guess at what watched work has written since then.
	watched   atomic.Int64
	measuring sync.Mutex
}

// DefaultReserve is 1 GiB, or a twentieth of a smaller disk.
func DefaultReserve(diskBytes uint64) uint64 { return min(1<<30, diskBytes/20) }

// WorthOfInodes returns the most free bytes that a disk counts as having, for its free inodes. A reserve of inodes stands for
// that of bytes, so each floor keeps its share of both. What needs no new file is always allowed. A file system that counts no inodes has a total of zero.
func WorthOfInodes(free, total, reserveBytes uint64) uint64 {
	const fewest, most = 256, 1 << 16
	reserve := min(max(total/20, min(fewest, total/4)), most)
	if free >= 2*reserve {
		return math.MaxUint64
	}
	return max(reserveBytes/reserve*free, 2*lastBytes)
}

// Set takes a measurement.
func (m *Meter) Set(freeBytes, totalBytes, reserveBytes uint64) {
	m.free.Store(int64(freeBytes))
	m.total.Store(int64(totalBytes))
	m.reserve.Store(int64(reserveBytes))
}

// Measure reads the filesystem's figure. It syncs only if the writes in doubt are a quarter of the room above the reserve, which is rare on a roomy disk.
func (m *Meter) Measure() error { return m.measure(false) }

func (m *Meter) measure(exactly bool) error {
	loop.Detach()
	m.measuring.Lock()
	defer m.measuring.Unlock()
	if err := m.Read(); err != nil || m.Sync == nil {
		return err
	}
	unsynced := m.unsynced.Load()
	if unshown := unsynced + m.watched.Load(); unshown > 0 && (exactly || 4*unshown > m.free.Load()-m.reserve.Load()) {
		m.watched.Store(0)
		m.Sync()
		if err := m.Read(); err != nil {
			return err
		}
		m.unsynced.Add(-unsynced)
	}
	m.doubted.Store(m.unsynced.Load())
	return nil
}

// Spend counts a write.
func (m *Meter) Spend(bytes int64) {
	m.free.Add(-bytes)
	m.unsynced.Add(bytes)
}

// Buffer counts bytes that the log will write later, so that a burst of lazy writes cannot pass a floor.
func (m *Meter) Buffer(bytes int64) { m.buffered.Add(bytes) }

// Flushed is Spend for a write of the log, which may hold more than was given to Buffer. Only one caller may be in it at a time.
func (m *Meter) Flushed(bytes int64) {
	m.Spend(bytes)
	m.buffered.Add(-min(bytes, m.buffered.Load()))
}

// FreeBytes returns the free space, with the reserve.
func (m *Meter) FreeBytes() uint64 { return uint64(max(m.free.Load(), 0)) }

// TotalBytes returns the used and the free space together.
func (m *Meter) TotalBytes() uint64 { return uint64(m.total.Load()) }

// Allows returns an error unless there is room for that many bytes now. It keeps no room for them, and never waits for the disk.
func (m *Meter) Allows(floor Floor, bytes uint64) error {
	return m.allows(floor, int64(min(bytes, 1<<62))+m.doubted.Load())
}

func (m *Meter) allows(floor Floor, bytes int64) error {
	left := m.reserve.Load()
	switch floor {
	case None:
		return nil
	case Maintenance:
		left /= 2
	case Purge:
		left = min(left/4, purgeBytes)
	case Last:
		left = min(left/4, lastBytes)
	}
	return cmp.Or(m.Refusal, m.has(left+bytes))
}

// Admit is Allows for Growth.
func (m *Meter) Admit(bytes uint64) error { return m.Allows(Growth, bytes) }

// Expect is Allows, but it measures again before it refuses, as the meter does not hear of files that are deleted.
func (m *Meter) Expect(floor Floor, bytes uint64) error {
	if m.Allows(floor, bytes) == nil {
		return nil
	}
	return cmp.Or(m.measure(true), m.Allows(floor, bytes))
}

// Take is Expect for bytes that are about to be written, and counts them. So writers that run at once share one floor.
func (m *Meter) Take(floor Floor, bytes uint64) error {
	err := m.Expect(floor, bytes)
	if err == nil {
		m.Spend(int64(bytes))
	}
	return err
}

// Watch runs work whose writes cannot be counted, such as stock Git's, and ends its context if the free space falls under the floor.
func (m *Meter) Watch(ctx context.Context, floor Floor, work func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wake.After(ctx, watchGap) == nil {
			m.watched.Add(watchBytes) // Syncing is left to others, as the work would go on unwatched meanwhile.
			if m.Read() == nil && m.allows(floor, 0) != nil {
				stop(fmt.Errorf("%w: %d bytes are free", ErrFull, m.FreeBytes()))
			}
		}
	}()
	err := work(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrFull) {
		return cause
	}
	return err
}

// AllowsOpening returns an error unless there is room to open a store for writing.
func (m *Meter) AllowsOpening() error { return m.has(lastBytes) }

func (m *Meter) has(need int64) error {
	if free := m.free.Load() - m.buffered.Load(); free < need {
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
