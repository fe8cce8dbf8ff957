package jobs

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// unscheduledBytes of each transfer are sent at once.
	unscheduledBytes = 1 << 20
	// timePerByte is about what it takes to read a byte from the page cache, encrypt it and write it to a socket.
	timePerByte = time.Nanosecond
)

// Transfers schedules the sending of long answers by a gateway. There may be thousands, which mostly
// wait for their clients. So they reserve no memory and keep no thread, and are charged by their bytes.
type Transfers struct{ scheduler *Scheduler }

// SharedTransfers is shared by the process, as its cores are. It is made after their number has been set.
var SharedTransfers = sync.OnceValue(NewTransfers)

// NewTransfers returns a scheduler of transfers. They give way to any short work, with or without pushes.
func NewTransfers() Transfers {
	s := New(Options{MemoryBytes: math.MaxInt64})
	s.alwaysYields = true
	return Transfers{s}
}

// Transfer is one answer. It is for one goroutine, which is not a task of the loop.
type Transfer struct {
	scheduler *Scheduler
	spec      Spec
	sent      int
	job       *job
}

// Begin returns a transfer, which must be ended.
func (t Transfers) Begin(repo, subject string) *Transfer {
	return &Transfer{scheduler: t.scheduler, spec: Spec{Class: Request, Repo: repo, Subject: subject}}
}

// Sent counts bytes, and waits until more may be sent or ctx ends.
func (t *Transfer) Sent(ctx context.Context, bytes int) error {
	runtime.Gosched() // A socket that takes all never waits, and Go would leave the loop's goroutines behind this one for 10 ms.
	if t.sent += bytes; t.sent <= unscheduledBytes {
		return nil
	}
	if t.job == nil {
		t.job = t.scheduler.add(t.spec)
	}
	t.scheduler.mu.Lock()
	t.job.unpaid += time.Duration(bytes) * timePerByte
	t.job.arrived = time.Now() // One subject's transfers take turns, so that no connection is silent for long.
	t.scheduler.mu.Unlock()
	return t.job.await(ctx)
}

// End must be called once.
func (t *Transfer) End() {
	if t.job != nil {
		t.scheduler.remove(t.job)
	}
}
