package db

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/wake"
)

// compactionScheduler allows as many compactions as Pebble's own does, but that one looks for work ten times a second.
// The allowance changes only when a flush or a compaction ends, and Pebble tells of both.
//
// Only the goroutine in grant starts compactions, so no two callers can take the same free place.
type compactionScheduler struct {
	running atomic.Int64
	// behind says that Pebble allows more than one compaction. It does once level 0 is ten tables deep,
	// a gigabyte awaits compaction, or a fifth of the tables' bytes have been deleted.
	behind        atomic.Bool
	changed, stop chan struct{}
	granting      sync.WaitGroup
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{changed: make(chan struct{}, 1), stop: make(chan struct{})}
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.granting.Go(func() {
		for {
			select {
			case <-s.changed:
				s.grant(db)
			case <-s.stop:
				return
			}
		}
	})
}

func (s *compactionScheduler) grant(db pebble.DBForCompaction) {
	allowed := int64(db.GetAllowedWithoutPermission())
	s.behind.Store(allowed > 1)
	for s.running.Load() < allowed && db.Schedule(s) {
		s.running.Add(1)
	}
}

func (s *compactionScheduler) Unregister() {
	close(s.stop)
	s.granting.Wait()
}

// TrySchedule refuses, after which Pebble keeps the compaction for the next call of Schedule.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	wake.Signal(s.changed)
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { wake.Signal(s.changed) }

// The scheduler is also the handle of every compaction that it has granted.

func (s *compactionScheduler) Done() {
	s.running.Add(-1)
	wake.Signal(s.changed)
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
