package jobs

import (
	"context"
	"io"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// The first unscheduledBytes of each transfer are never paused, and the first shortBytes do not even yield.
	unscheduledBytes, shortBytes = 1 << 20, 64 << 10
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
	if t.sent += bytes; t.sent > shortBytes {
		runtime.Gosched() // A socket that takes all never waits, and Go would leave the loop's goroutines behind this one for 10 ms.
	}
	if t.sent <= unscheduledBytes {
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

// Reader makes the reading of an answer a transfer, until it is closed. Any goroutine may close it, and more than once.
func (t Transfers) Reader(ctx context.Context, repo, subject string, from io.ReadCloser) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	return &transferReader{ReadCloser: from, ctx: ctx, cancel: cancel, transfer: t.Begin(repo, subject)}
}

type transferReader struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelFunc

	mu sync.Mutex
	// transfer is nil once the reader is closed.
	transfer *Transfer
}

func (r *transferReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.transfer != nil && n > 0 {
		_ = r.transfer.Sent(r.ctx, n) // The answer itself says why it has ended.
	}
	return n, err
}

func (r *transferReader) Close() error {
	r.cancel()
	r.mu.Lock()
	if r.transfer != nil {
		r.transfer.End()
		r.transfer = nil
	}
	r.mu.Unlock()
	return r.ReadCloser.Close()
}
