package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The collector starts once this much garbage has gathered, or the share garbage if that is less.
	garbageBytesPerCore       = 64 << 20
	garbage             Share = 200
	// A heap that is large anyway gets room in proportion, even beyond the budget, or collecting would never end.
	minGCPercent = 30
	// The runtime scales its least heap, of this size, by the percentage too.
	leastHeapBytes = 4 << 20

	// A process is idle if it allocates under idleAllocBytes in idleCheckGap. It may keep spareBytes.
	idleCheckGap   = 10 * time.Second
	idleAllocBytes = 2 << 20
	spareBytes     = 16 << 20
)

// GuideCollector has Go's collector keep the process inside its budget, unless GOGC or GOMEMLIMIT is set.
func GuideCollector() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	retune(Budget())
	go releaseWhenIdle()
}

// retune runs after each collection. A fixed percentage would collect a small,
// busy heap many times a second, or multiply full caches. A fixed limit would
// collect without pause once the memory in use reached it.
func retune(budgetBytes int64) {
	scanned := total("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
	outsideHeap := total("/memory/classes/total:bytes") -
		total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/released:bytes")
	percent, limit := collectorGoals(budgetBytes, scanned, outsideHeap, runtime.GOMAXPROCS(0))
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(limit)
	runtime.AddCleanup(new([32]byte), retune, budgetBytes)
}

func collectorGoals(budgetBytes, scannedBytes, outsideHeapBytes int64, cores int) (percent int, limitBytes int64) {
	room := min(int64(cores)*garbageBytesPerCore, budgetBytes/1000*int64(garbage))
	percent = max(minGCPercent, int(100*room/max(scannedBytes, leastHeapBytes)))
	return percent, max(budgetBytes, outsideHeapBytes+scannedBytes*(100+minGCPercent)/100)
}

// releaseWhenIdle gives garbage back to the system. The runtime would keep it until the next collection.
func releaseWhenIdle() {
	before := total("/gc/heap/allocs:bytes")
	for range time.Tick(idleCheckGap) {
		allocated, live := total("/gc/heap/allocs:bytes"), total("/gc/heap/live:bytes")
		held := total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes")
		if allocated-before < idleAllocBytes && held > live+spareBytes {
			debug.FreeOSMemory()
		}
		before = allocated
	}
}

func total(names ...string) (sum int64) {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += int64(sample.Value.Uint64())
	}
	return sum
}
