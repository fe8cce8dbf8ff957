package memory

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
)

const (
	// The collector starts once this much garbage has gathered, or the share garbage if that is less.
	garbageBytesPerCore       = 64 << 20
	garbage             Share = 200
	// A collection costs as much as the heap is large. So a busy process gets room for
	// busyCycle of its garbage, up to maxBusyFactor times its heap, as far as the budget goes.
	busyCycle     = 30 * time.Second
	maxBusyFactor = 3
	// A heap that is large anyway gets room in proportion, even beyond the budget, or collecting would never end.
	minGCPercent = 30
	// Only memory that this many collections in a row have found live may take the process beyond its budget.
	lastingCycles = 3
	// Each cycle gives up a random part of its room, up to one in staggerPart. Replicas make the same garbage,
	// and would otherwise collect together, which leaves no quick majority.
	staggerPart = 4
	// The runtime scales its least heap, of this size, by the percentage too.
	leastHeapBytes = 4 << 20
	// mappedBytes is about the most that mapped files add to a process's memory.
	mappedBytes = 128 << 20

	// A process is idle if it allocates under idleAllocBytes in idleCheckGap. It may keep spareBytes.
	idleCheckGap   = 10 * time.Second
	idleAllocBytes = 2 << 20
	spareBytes     = 16 << 20
	// After settledChecks idle checks in a row, the caches have dropped what they keep for minutes.
	settledChecks = 30
)

// GuideCollector has Go's collector keep the process inside its budget, unless GOGC or GOMEMLIMIT is set.
func GuideCollector() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	guided.Store(true)
	// The heap fills from its start. Only half of it has huge pages, as the kernel may keep all of those resident.
	hot := reserveHeap(min(Budget(), maxDefaultBytes) / 2)
	loop.OnBusy(func() { hot.useHugePages(true) })
	retune(markCycle())
	go releaseWhenIdle(hot)
}

// tuning is held while the collector's percentage and limit change together.
var tuning sync.Mutex

// cycle is the start of the time between two collections.
type cycle struct {
	began          time.Time
	allocatedBytes int64
	// scannedBytes is what the last few collections found live, the latest first.
	scannedBytes [lastingCycles]int64
}

func markCycle() cycle {
	return cycle{began: time.Now(), allocatedBytes: total("/gc/heap/allocs:bytes")}
}

// follow takes in what a collection has found after the last cycle, and returns how much has been live for lastingCycles.
//
// A collection counts as live all that is allocated while it marks. So one that was kept from its processor finds twice
// what there is. A limit that followed that would let the next cycle's garbage take the process out of its container.
func (c *cycle) follow(last cycle, scannedBytes int64) (lastingBytes int64) {
	c.scannedBytes[0] = scannedBytes
	copy(c.scannedBytes[1:], last.scannedBytes[:])
	return slices.Min(c.scannedBytes[:])
}

// heap is what the collector's goals follow from.
type heap struct {
	// scannedBytes is live memory that a collection visits, and outsideBytes what the runtime holds apart from the heap.
	scannedBytes, outsideBytes int64
	// passingBytes is the part of scannedBytes that has not lasted yet.
	passingBytes          int64
	garbageBytesPerSecond float64
}

// retune runs after each collection. A fixed percentage would collect a small,
// busy heap many times a second, or multiply full caches. A fixed limit would
// collect without pause once the memory in use reached it.
func retune(last cycle) {
	tuning.Lock()
	defer tuning.Unlock()
	next, scanned := markCycle(), total("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
	h := heap{
		scannedBytes: scanned, passingBytes: scanned - next.follow(last, scanned), outsideBytes: outsideHeap(),
		garbageBytesPerSecond: float64(next.allocatedBytes-last.allocatedBytes) / max(next.began.Sub(last.began), time.Millisecond).Seconds(),
	}
	percent, limit := collectorGoals(runtimeBudget(), runtime.GOMAXPROCS(0), h)
	debug.SetGCPercent(staggered(percent, limit, h, rand.Float64()))
	debug.SetMemoryLimit(limit)
	runtime.AddCleanup(new([32]byte), retune, next)
}

// runtimeBudget leaves out what the runtime does not count: the program's own pages, and mapped files while they are read.
func runtimeBudget() int64 { return Budget() - min(mappedBytes, Budget()/4) }

func collectorGoals(budgetBytes int64, cores int, h heap) (percent int, limitBytes int64) {
	usualRoom := min(int64(cores)*garbageBytesPerCore, budgetBytes/1000*int64(garbage))
	busyRoom := min(int64(h.garbageBytesPerSecond*busyCycle.Seconds()), maxBusyFactor*h.scannedBytes)
	percent = max(minGCPercent, int(100*max(usualRoom, busyRoom)/max(h.scannedBytes, leastHeapBytes)))
	return percent, max(budgetBytes, h.outsideBytes+(h.scannedBytes-h.passingBytes)*(100+minGCPercent)/100)
}

// staggered returns the percentage for one cycle, given a draw from 0 to 1. The room is what the limit leaves, if that is less.
func staggered(percent int, limitBytes int64, h heap, draw float64) int {
	belowLimit := 100 * float64(limitBytes-h.outsideBytes-h.scannedBytes) / float64(max(h.scannedBytes, leastHeapBytes))
	return max(minGCPercent, int(min(float64(percent), belowLimit)*(1-draw/staggerPart)))
}

// releaseWhenIdle gives garbage back to the system. The runtime would keep it until the next collection.
func releaseWhenIdle(hot heapRange) {
	allocated, idleChecks := total("/gc/heap/allocs:bytes"), 0
	for {
		time.Sleep(wake.OnBeat(idleCheckGap))
		before := allocated
		allocated = total("/gc/heap/allocs:bytes")
		if allocated-before >= idleAllocBytes {
			idleChecks = 0
			continue
		}
		if idleChecks++; idleChecks == 1 {
			hot.useHugePages(false)
		}
		held := total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes")
		if held > total("/gc/heap/live:bytes")+spareBytes || idleChecks == settledChecks {
			debug.FreeOSMemory()
		} else {
			stopTimedCollections()
		}
	}
}

// stopTimedCollections ends the runtime's collection every two minutes, which it makes only while a percentage is set.
// A limit stands in for the percentage, so that the next collection comes at the same size. Then retune sets both again.
func stopTimedCollections() {
	tuning.Lock()
	defer tuning.Unlock()
	if total("/gc/gogc:percent") < 0 {
		return
	}
	debug.SetMemoryLimit(min(total("/gc/gomemlimit:bytes"), outsideHeap()+total("/gc/heap/goal:bytes")))
	debug.SetGCPercent(-1)
}

func outsideHeap() (bytes int64) {
	return total("/memory/classes/total:bytes") -
		total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/released:bytes")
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
