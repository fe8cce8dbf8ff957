package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/auth"
)

const (
	ballastBytesPerCore = 32 << 20
	maxBallastBytes     = 256 << 20
	controlCores        = 4

	// A process is idle if it allocates under idleAllocBytes in idleCheckGap. It may keep spareBytes.
	idleCheckGap   = 10 * time.Second
	idleAllocBytes = 2 << 20
	spareBytes     = 16 << 20
)

// ballast is never touched, so it takes no memory. It raises the heap size at
// which the collector starts, which would otherwise run many times a second on
// a small, busy heap. A higher GOGC would also multiply a large heap.
var ballast []byte

// Tune sizes the collector for a role, unless GOGC or GOMEMLIMIT is set.
func Tune(role auth.Role) {
	if role != auth.Control && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, min(runtime.GOMAXPROCS(0)*ballastBytesPerCore, maxBallastBytes))
		// The runtime clears all of it if one page was used before. Give those pages back.
		_ = unix.Madvise(ballast, unix.MADV_DONTNEED)
		go releaseWhenIdle()
	}
}

// releaseWhenIdle gives garbage back to the system. The runtime would keep
// enough for the next collection, which the ballast puts far off.
func releaseWhenIdle() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	var before uint64
	for range time.Tick(idleCheckGap) {
		metrics.Read(samples)
		allocated, live, held := value(0), value(1), value(2)+value(3)
		if allocated-before < idleAllocBytes && held > live+spareBytes {
			debug.FreeOSMemory()
		}
		before = allocated
	}
}

// Cores returns the GOMAXPROCS for one of several nodes and gateways that share
// this machine: twice its even share. Threads, the collector's workers and the
// ballast all grow with it, and a hundred nodes cannot each have the whole machine's.
func Cores(role auth.Role, sharers int) int {
	cores := runtime.GOMAXPROCS(0)
	if role == auth.Control {
		return min(cores, controlCores)
	}
	return min(cores, max(2, (2*cores+sharers-1)/sharers))
}
