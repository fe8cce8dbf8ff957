package telemetry

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A process has one log, and logging never waits for it. So any code may log, on the event loop and under any lock.

const (
	// batchGap is how long the lines given to Later wait for others.
	batchGap         = 50 * time.Millisecond
	maxBufferedBytes = 4 << 20
	// maxKeptBytes bounds a buffer that is kept for later lines.
	maxKeptBytes = 1 << 20
	// flushTimeout keeps a stalled log from holding up the end of the process.
	flushTimeout = 2 * time.Second
)

var (
	droppedLines = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_log_dropped_lines_total", Help: "Lines left out of the log because it could not keep up, or could not be written.",
	})
	stderr   = &buffered{to: os.Stderr}
	deferred batch
)

// Line is something that can log itself.
type Line interface{ Log() }

// Later has a line logged with the next batch. Made together, lines take a third of the time, and no request waits for that.
func Later(line Line) { deferred.add(line) }

// Flush returns once all that has been logged is written, or the log has proved to be stalled.
func Flush() {
	deferred.log()
	stderr.flush(flushTimeout)
}

// Exit ends the process as failed, once the line that says why is written.
func Exit() {
	Flush()
	os.Exit(1)
}

// batch holds lines for at most batchGap, even while the log is stalled. They keep their requests in memory.
type batch struct {
	mu    sync.Mutex
	lines []Line
	// logging keeps batches in order.
	logging sync.Mutex
}

func (b *batch) add(line Line) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lines = append(b.lines, line); len(b.lines) == 1 {
		time.AfterFunc(batchGap, b.log)
	}
}

func (b *batch) log() {
	b.logging.Lock()
	defer b.logging.Unlock()
	b.mu.Lock()
	lines := b.lines
	b.lines = make([]Line, 0, len(lines))
	b.mu.Unlock()
	for _, line := range lines {
		line.Log()
	}
}

// buffered passes lines on from a goroutine, and drops them rather than wait.
type buffered struct {
	to io.Writer

	mu sync.Mutex
	// spare takes the place of pending while that is written.
	pending, spare []byte
	// drained is nil unless the goroutine runs, and is closed as that ends.
	drained chan struct{}
}

func (b *buffered) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pending) >= maxBufferedBytes {
		droppedLines.Inc()
		return len(line), nil
	}
	b.pending = append(b.pending, line...)
	if b.drained == nil {
		b.drained = make(chan struct{})
		go b.drain()
	}
	return len(line), nil
}

func (b *buffered) drain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.pending) > 0 {
		lines := b.pending
		b.pending, b.spare = b.spare, nil
		b.mu.Unlock()
		if n, err := b.to.Write(lines); err != nil {
			droppedLines.Add(float64(bytes.Count(lines[n:], []byte("\n"))))
		}
		b.mu.Lock()
		if cap(lines) <= maxKeptBytes {
			b.spare = lines[:0]
		}
	}
	close(b.drained)
	b.drained = nil
}

func (b *buffered) flush(timeout time.Duration) {
	b.mu.Lock()
	drained := b.drained
	b.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
