package loop

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The poller has an epoll set of its own, and sleeps in one of two ways.
//
//   - A busy process sleeps in epoll_wait, without telling Go's scheduler. An event then wakes this one thread.
//     Go takes it for a goroutine that runs, and interrupts it a hundred times a second.
//   - A quiet one has Go's poller wait for the set. An event then wakes a second thread, which finds nothing to do.
//     But between events the whole process sleeps.
//
// A busy process with one processor must sleep in the second way. Go then looks at the set only every 10 ms while any goroutine can run,
// as its sweeper can for half a second after each collection. It looks at its timers between any two goroutines, so such a sleep has one.

const (
	// The process is busy from busyWakes in one window, until it has fewer than quietWakes.
	window                = 100 * time.Millisecond
	busyWakes, quietWakes = 40, 25
	maxEvents             = 256
)

var onBusy atomic.Pointer[func()]

// OnBusy has fn called on a goroutine whenever a quiet process turns busy. It replaces any earlier one.
func OnBusy(fn func()) { onBusy.Store(&fn) }

type poller struct {
	epoll int
	// bell interrupts a sleep. Alarm ends one in Go's poller, and is set for alarmAt.
	bell, alarm int
	alarmAt     time.Duration
	// nested is the epoll set as a file of Go's. It is nil while the process is busy, or Go's poller would wake for every event too.
	nested *os.File
	raw    syscall.RawConn
	// sleepsIn is nested while a runner sleeps there.
	sleepsIn atomic.Pointer[os.File]
	// tryPoll is made once, so that a sleep allocates nothing.
	tryPoll func(uintptr) bool
	events  [maxEvents]unix.EpollEvent
	found   int
	woken   []waiter

	windowBegan time.Duration
	wakes       int
	// naps says that the process is busy, and has one processor.
	naps bool

	mu sync.Mutex
	// watchers is by file descriptor.
	watchers []watcher
}

// watcher takes a file's events, and adds to woken whom they concern. It must not block.
type watcher func(events uint32, woken []waiter) []waiter

// must is for calls that fail only if the process has no file descriptors or memory at its start.
func must(fd int, err error) int {
	if err != nil {
		panic(fmt.Sprint("cannot start the event loop: ", err))
	}
	return fd
}

func newTimerFD() int {
	return must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
}

func newPoller() *poller {
	p := &poller{
		epoll: must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), bell: must(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)),
		alarm: newTimerFD(), alarmAt: never,
	}
	must(0, unix.SetNonblock(p.epoll, true)) // Go polls only such a file.
	// The set is edge-triggered, so neither is ever read.
	must(0, p.watch(p.bell, unix.EPOLLIN, func(_ uint32, woken []waiter) []waiter { return woken }))
	must(0, p.watch(p.alarm, unix.EPOLLIN, func(_ uint32, woken []waiter) []waiter {
		p.alarmAt = never
		return woken
	}))
	p.tryPoll = func(uintptr) bool {
		p.poll(0)
		return p.found > 0
	}
	p.nest()
	return p
}

// watch has ready called, by the runner that polls, for each edge of some events.
// It may be called once more after unwatch, and once for an earlier file with the same descriptor.
func (p *poller) watch(fd int, events uint32, ready watcher) error {
	p.mu.Lock()
	if fd >= len(p.watchers) {
		p.watchers = append(p.watchers, make([]watcher, fd+1-len(p.watchers))...)
	}
	p.watchers[fd] = ready
	p.mu.Unlock()
	return p.control(unix.EPOLL_CTL_ADD, fd, events|unix.EPOLLET)
}

// unwatch must come before the file is closed. A child that is being started has a copy of it, which would keep it in the set.
func (p *poller) unwatch(fd int) {
	_ = p.control(unix.EPOLL_CTL_DEL, fd, 0) // It fails only if the file is not in the set.
	p.mu.Lock()
	p.watchers[fd] = nil
	p.mu.Unlock()
}

func (p *poller) control(op, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.epoll), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	return syscallError("epoll_ctl", errno)
}

func (p *poller) interrupt() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.bell), uintptr(unsafe.Pointer(&one)), 8) // The counter cannot overflow.
}

// The methods below are for the runner that polls.

func (p *poller) isBusy() bool { return p.nested == nil }

// limitSleep returns when a sleep must end: at the next timer, or in time to notice that a busy process has gone quiet.
func (p *poller) limitSleep(at, timer time.Duration) time.Duration {
	if p.isBusy() {
		return min(timer, at+window)
	}
	return timer
}

// wait returns the events that there are, or that come by wakeAt.
func (p *poller) wait(at, wakeAt time.Duration, processors int) []unix.EpollEvent {
	switch {
	case wakeAt <= at:
		p.poll(0)
	case p.isBusy():
		p.poll(int((wakeAt - at + time.Millisecond - 1) / time.Millisecond))
	default:
		if wakeAt != p.alarmAt {
			p.alarmAt = wakeAt
			setTimerFD(p.alarm, at, wakeAt)
		}
		if p.naps {
			_ = p.nested.SetReadDeadline(time.Now().Add(giveWayGap)) // The file is open.
		}
		p.sleepsIn.Store(p.nested)
		err := p.raw.Read(p.tryPoll)
		if p.sleepsIn.Store(nil); err != nil { // The file is open, so this is a deadline: that one, or that of wakeIfDue.
			_ = p.nested.SetReadDeadline(time.Time{})
			p.poll(0)
		}
	}
	p.countWake(at, processors)
	return p.events[:p.found]
}

func (p *poller) poll(timeoutMs int) {
	var n uintptr
	var errno syscall.Errno
	if timeoutMs > 0 && blocked.Load() > 0 {
		n, errno = BlockingCall(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), maxEvents, uintptr(timeoutMs), 0, 0)
	} else {
		n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), maxEvents, uintptr(timeoutMs), 0, 0)
	}
	p.found = int(n)
	if errno != 0 { // Go's signal for preemption has interrupted it.
		p.found = 0
	}
}

// countWake chooses the way to sleep.
func (p *poller) countWake(at time.Duration, processors int) {
	if p.found > 0 {
		p.wakes++
	}
	elapsed := at - p.windowBegan
	if elapsed < window {
		return
	}
	wakes := p.wakes * int(window) / int(elapsed)
	p.windowBegan, p.wakes = at, 0
	p.naps = processors == 1 && (wakes >= busyWakes || p.naps && wakes >= quietWakes)
	// A busy poller keeps its processor as it sleeps, so there must be another.
	switch {
	case p.isBusy() && (wakes < quietWakes || processors == 1):
		p.nest()
	case !p.isBusy() && wakes >= busyWakes && processors > 1:
		_ = p.nested.Close() // Nothing is written to it.
		p.nested = nil
		if fn := onBusy.Load(); fn != nil {
			go (*fn)()
		}
	}
}

// nest gives Go's poller the epoll set. Without a file descriptor to spare, the process stays busy.
func (p *poller) nest() {
	if fd, err := unix.FcntlInt(uintptr(p.epoll), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		p.nested = os.NewFile(uintptr(fd), "epoll")
		p.raw, _ = p.nested.SyscallConn() // It fails only for a nil file.
	}
}

// dispatch returns whom the events concern, for the caller to wake under one hold of the scheduler's lock. That is valid until the next poll.
func (p *poller) dispatch(events []unix.EpollEvent) []waiter {
	p.woken = p.woken[:0]
	for _, event := range events {
		p.mu.Lock()
		ready := p.watchers[event.Fd]
		p.mu.Unlock()
		if ready != nil {
			p.woken = ready(event.Events, p.woken)
		}
	}
	return p.woken
}

// setTimerFD has a timerfd expire at a time, or never.
func setTimerFD(fd int, at, expiresAt time.Duration) {
	var spec unix.ItimerSpec
	if expiresAt != never {
		spec.Value = unix.NsecToTimespec(int64(max(expiresAt-at, 1)))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // The arguments are valid.
}

func syscallError(name string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(name, errno)
}
