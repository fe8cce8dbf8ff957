package loop

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go lets a goroutine keep its processor for 10 ms, and looks at the sockets only as often while any goroutine can run. So in a process
// with one processor, every message of a push would wait that long behind a copy or a repack. With two, the end of each sync would.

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
