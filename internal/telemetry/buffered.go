package telemetry

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/config"
	"quorate/internal/loop"
)

const (
	flushAfter       = 50 * time.Millisecond
	maxBufferedBytes = 4 << 20
	// lineBytes is about what a line takes that has yet to be made.
	lineBytes = 256
)

var droppedLines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_log_dropped_lines_total", Help: "Lines left out of the log because it could not keep up.",
})

// Buffered is a log for a hot path: it writes in batches, and drops lines rather than wait for a stalled disk.
type Buffered struct {
	Logger *slog.Logger

	mu       sync.Mutex
	pending  []byte
	deferred []Line
	// due is set from when the timer is until the batch has been taken.
	due   bool
	timer *loop.Timer

	flushing sync.Mutex
	spare    []byte
}

// Line is something that can log itself.
type Line interface{ Log() }

// NewBuffered returns a log, which must be flushed before the process exits.
func NewBuffered(p *config.Process) *Buffered {
	b := &Buffered{}
	b.Logger, b.timer = newLogger(p, b), loop.NewTimer(func() { go b.Flush() })
	return b
}

// Later has a line logged with the next batch. Made together, lines take a third of the time, and no request waits for that.
func (b *Buffered) Later(line Line) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hasRoom() {
		b.deferred = append(b.deferred, line)
	}
}

func (b *Buffered) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hasRoom() {
		b.pending = append(b.pending, line...)
	}
	return len(line), nil
}

// hasRoom comes before a line is added, and counts it as dropped if there is none. It needs mu.
func (b *Buffered) hasRoom() bool {
	if !b.due {
		b.due = true
		b.timer.Reset(flushAfter)
	}
	full := len(b.pending)+len(b.deferred)*lineBytes >= maxBufferedBytes
	if full {
		droppedLines.Inc()
	}
	return !full
}

// Flush writes what is waiting.
func (b *Buffered) Flush() {
	b.flushing.Lock()
	defer b.flushing.Unlock()
	b.mu.Lock()
	deferred := b.deferred
	b.deferred = make([]Line, 0, len(deferred))
	b.mu.Unlock()
	for _, line := range deferred {
		line.Log()
	}
	b.mu.Lock()
	b.pending, b.spare = b.spare[:0], b.pending
	if b.due = len(b.deferred) > 0; b.due {
		b.timer.Reset(flushAfter)
	}
	b.mu.Unlock()
	_, _ = os.Stderr.Write(b.spare)
}
