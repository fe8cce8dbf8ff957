package db

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/loop"
)

// Pebble flushes and compacts on goroutines of its own, which would each keep a processor for as long as they have work.
// No push waits for them unless they fall behind, so they give way after each block that they write.
// journal/background-work.md has the measurements.

// pacer decides how far flushes and compactions give way.
type pacer struct {
	compactions   *compactionScheduler
	memtableBytes int64
	// While a flush runs, unflushedBytes is about how much has been written that waits for the next one.
	flushing       atomic.Bool
	unflushedBytes atomic.Int64
	// newStepper returns what the writer of one table calls after each block. Tests replace it.
	newStepper func() (step func(isBehind bool))
}

// newPacer draws the size of a memtable, which is from two thirds of mostBytes to all of them. The replicas of a repository write
// the same bytes. With memtables of one size they would flush and compact together, and no quick majority would be left.
func newPacer(mostBytes int64) *pacer {
	return &pacer{
		compactions: newCompactionScheduler(), memtableBytes: mostBytes - rand.Int64N(mostBytes/3),
		newStepper: func() func(bool) { return new(loop.Background).Step },
	}
}

func (p *pacer) flushBegan(info pebble.FlushInfo) {
	p.unflushedBytes.Store(max(int64(info.InputBytes)-p.memtableBytes, 0))
	p.flushing.Store(true)
}

func (p *pacer) flushEnded(pebble.FlushInfo) { p.flushing.Store(false) }

// isBehind reports whether the work must stop resting. Both of its signs come long before Pebble would hold up a write.
func (p *pacer) isBehind() bool {
	return p.compactions.behind.Load() || p.flushing.Load() && p.unflushedBytes.Load() > p.memtableBytes/4
}
