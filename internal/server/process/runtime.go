package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quorate/internal/auth"
)

const (
	// The collector starts once this much garbage has gathered.
	headroomBytesPerCore = 64 << 20
	maxNodeHeadroom      = 352 << 20
	maxGatewayHeadroom   = 224 << 20
	// The headroom shrinks as the heap nears this, which leaves a node room under 1 GB for Pebble's own memory.
	heapCeilingBytes = 544 << 20
	// A heap that is large anyway gets headroom in proportion, or collecting would never end.
	minGCPercent = 50
	// The runtime scales its least heap, of this size, by the percentage too.
	leastHeapBytes = 4 << 20
	controlCores   = 4

	// A process is idle if it allocates under idleAllocBytes in idleCheckGap. It may keep spareBytes.
	idleCheckGap   = 10 * time.Second
	idleAllocBytes = 2 << 20
	spareBytes     = 16 << 20
)

// Tune sizes the collector for a role, unless GOGC or GOMEMLIMIT is set.
func Tune(role auth.Role) {
	if role == auth.Control || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	headroom := maxNodeHeadroom
	if role == auth.Gateway {
		headroom = maxGatewayHeadroom
	}
	room := uint64(min(runtime.GOMAXPROCS(0)*headroomBytesPerCore, headroom))
	heap := reserveHeap(2 * room)
	heap.useHugePages(true)
	keepHeadroom(room)
	go releaseWhenIdle(heap)
}

// keepHeadroom sets the percentage anew after each collection. A fixed one
// would collect a small, busy heap many times a second, or multiply full caches.
func keepHeadroom(bytes uint64) {
	scanned := total("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
	room := min(bytes, heapCeilingBytes-min(scanned, heapCeilingBytes))
	debug.SetGCPercent(max(minGCPercent, int(100*room/max(scanned, leastHeapBytes))))
	runtime.AddCleanup(new([32]byte), keepHeadroom, bytes)
}

// releaseWhenIdle gives garbage back to the system. The runtime would keep it until the headroom is used up.
func releaseWhenIdle(heap heapRange) {
	before := total("/gc/heap/allocs:bytes")
	for range time.Tick(idleCheckGap) {
		allocated, live := total("/gc/heap/allocs:bytes"), total("/gc/heap/live:bytes")
		held := total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes")
		idle := allocated-before < idleAllocBytes
		if heap.useHugePages(!idle); idle && held > live+spareBytes {
			debug.FreeOSMemory()
		}
		before = allocated
	}
}

func total(names ...string) (sum uint64) {
	for _, name := range names {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		sum += sample[0].Value.Uint64()
	}
	return sum
}

// Cores returns the GOMAXPROCS for one of several nodes and gateways that share
// this machine: twice its even share. Threads, the collector's workers and its
// headroom all grow with it, and a hundred nodes cannot each have the whole machine's.
func Cores(role auth.Role, sharers int) int {
	cores := runtime.GOMAXPROCS(0)
	if role == auth.Control {
		return min(cores, controlCores)
	}
	return min(cores, max(2, (2*cores+sharers-1)/sharers))
}
