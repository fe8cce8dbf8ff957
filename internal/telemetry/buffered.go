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
)

var droppedLines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_log_dropped_lines_total", Help: "Lines left out of the log because it could not keep up.",
})

// Buffered returns a logger for a hot path: it writes in batches, and drops
// lines rather than wait for a stalled disk. Call flush before exiting.
func Buffered(p *config.Process) (log *slog.Logger, flush func()) {
	b := &buffer{}
	b.timer = loop.NewTimer(func() { go b.flush() })
	return newLogger(p, b), b.flush
}

type buffer struct {
	mu      sync.Mutex
	pending []byte
	timer   *loop.Timer

	flushing sync.Mutex
	spare    []byte
}

func (b *buffer) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pending) == 0 {
		b.timer.Reset(flushAfter)
	}
	if len(b.pending) < maxBufferedBytes {
		b.pending = append(b.pending, line...)
	} else {
		droppedLines.Inc()
	}
	return len(line), nil
}

func (b *buffer) flush() {
	b.flushing.Lock()
	defer b.flushing.Unlock()
	b.mu.Lock()
	b.pending, b.spare = b.spare[:0], b.pending
	b.mu.Unlock()
	_, _ = os.Stderr.Write(b.spare)
}
