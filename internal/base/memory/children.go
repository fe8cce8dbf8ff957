package memory

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Children is what a process with full caches leaves for child processes. Only work in progress takes it from them.
const Children Share = 250

// remeasuring bounds the collections that refusals start.
var remeasuring = rate.Sometimes{Interval: 5 * time.Second}

// guided is set if GuideCollector has taken charge.
var guided atomic.Bool

// MakeRoomForChildren reports whether child processes that hold so many bytes fit in the budget, beside what the process cannot
// do without. Until its next cycle, the collector then keeps the process's garbage out of their part.
func MakeRoomForChildren(bytes int64) (fits bool) {
	tuning.Lock()
	defer tuning.Unlock()
	needed := outsideHeap() + total("/gc/heap/live:bytes")*(100+minGCPercent)/100
	if bytes > max(0, Budget()-needed) {
		// The live heap is that of the last collection, and a process that has fallen idle since may not make another for long.
		remeasuring.Do(func() { go runtime.GC() })
		return false
	}
	if limit := max(needed, Budget()-bytes); guided.Load() && limit < total("/gc/gomemlimit:bytes") {
		debug.SetMemoryLimit(limit)
	}
	return true
}
