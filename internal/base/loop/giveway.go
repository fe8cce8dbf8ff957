package loop

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go lets a goroutine keep its processor for 10 ms, and looks at the sockets only as often while any goroutine can run. So in a process
// with one processor, every message of a push would wait that long behind a copy or a repack. With two, the end of each sync would.
//
// Two goroutines that hand each other blocks, as Pebble's do, are worse. They share one slice, which starts afresh whenever a timer
// has run another goroutine, so a timer of 10 ms keeps them from ever being interrupted. A runner that has yielded, or that the sockets
// have woken, is in Go's global queue. While others can run, that is looked at once in 61 slices, which is every 0.6 s.

const (
	// scarceProcessors is the most on which long work can leave the loop without one.
	scarceProcessors = 2
	// giveWayGap is long beside the ten microseconds that it takes to give way, and short beside a sync.
	giveWayGap = 500 * time.Microsecond
)

var (
	// isScarce is set while the loop runs on so few processors.
	isScarce  atomic.Bool
	gaveWayAt atomic.Int64
)

// GiveWay lets the loop's short work go first, if processors are scarce. Long work calls it after each small step. It is cheap, and waits for nothing else.
func GiveWay() {
	if !isScarce.Load() || now()-time.Duration(gaveWayAt.Load()) < giveWayGap {
		return
	}
	gaveWayAt.Store(int64(now()))
	shared.poller.wakeIfDue()
	runtime.Gosched()
}

// Steps gives way once in many steps that take well under a microsecond each, so short work never does. The zero value is ready for use.
type Steps struct{ taken uint }

// Take counts a step.
func (s *Steps) Take() {
	const stepsPerLook = 1024
	if s.taken++; s.taken%stepsPerLook == 0 {
		GiveWay()
	}
}

// Sort is slices.SortFunc for a list that may be long, such as the objects of a pack. It gives way as it goes.
func Sort[T any](list []T, compare func(a, b T) int) {
	const shortList = 1024
	if len(list) <= shortList || !isScarce.Load() {
		slices.SortFunc(list, compare)
		return
	}
	var steps Steps
	slices.SortFunc(list, func(a, b T) int {
		steps.Take()
		return compare(a, b)
	})
}

// wakeIfDue makes a runner that sleeps in Go's poller runnable, if it has events. Any goroutine may call it.
func (p *poller) wakeIfDue() {
	nested := p.sleepsIn.Load()
	if nested == nil {
		return
	}
	set, noWait := unix.PollFd{Fd: int32(p.epoll), Events: unix.POLLIN}, unix.Timespec{}
	if n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&set)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0); errno == 0 && n > 0 {
		_ = nested.SetReadDeadline(started) // If the runner has woken meanwhile, the file is closed or its next sleep is cut short.
	}
}
