package process

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"quorate/internal/auth"
)

const (
	ballastBytesPerCore = 32 << 20
	maxBallastBytes     = 256 << 20
	controlCores        = 4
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
