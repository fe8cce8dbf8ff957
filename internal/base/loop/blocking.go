package loop

import (
	"sync/atomic"
	"syscall"
	_ "unsafe" // For linkname.
)

// blocked counts the calls of Block that are in progress.
var blocked atomic.Int32

// Block is Detach for the one wait that every push has, which is the log's sync. Fn must wait only in BlockingCall.
// Meanwhile the poller keeps no processor while it sleeps, so the caller finds one even if other goroutines have all the rest.
func Block(fn func()) {
	blocked.Add(1)
	defer blocked.Add(-1)
	if t := current(); t != nil {
		t.leave()
	}
	fn()
}

// BlockingCall makes a system call that is sure to wait, and gives its processor back to Go's scheduler first.
// After an ordinary call has blocked, the runtime's monitor takes the processor away, and then polls fifty times in a row.
//
//go:uintptrescapes
//go:nosplit
//go:norace
func BlockingCall(trap, a1, a2, a3, a4, a5, a6 uintptr) (result uintptr, errno syscall.Errno) {
	enterBlockingCall() // The stack must not grow until the end.
	result, _, errno = syscall.RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	leaveBlockingCall()
	return result, errno
}

// Go keeps these two for outside callers: see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname leaveBlockingCall runtime.exitsyscall
func leaveBlockingCall()
