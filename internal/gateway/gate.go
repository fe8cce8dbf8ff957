package gateway

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// sessionBytes is what a session counts for, apart from what its client sends
// or fetches. So a bound on bytes is also one on sessions.
const sessionBytes = 32 << 10

// gate shares out a number of bytes, and never makes anybody wait. A repository
// gets more only while it leaves as much free as its other sessions hold, so
// a storm on one takes half, and storms on many still leave room for the quiet.
type gate struct {
	limit int64
	gauge prometheus.Gauge

	mu     sync.Mutex
	used   int64
	byRepo map[string]int64
}

func newGate(limit int64, gauge prometheus.Gauge) *gate {
	return &gate{limit: limit, gauge: gauge, byRepo: map[string]int64{}}
}

// ticket is one session's share of a gate.
type ticket struct {
	gate  *gate
	repo  string
	bytes int64
}

// take adds to the ticket, or returns errBusy.
func (t *ticket) take(bytes int64) error {
	if !t.takeWithin(bytes, t.gate.limit) {
		busyRefusals.Inc()
		return errBusy
	}
	return nil
}

// takeSpare adds to the ticket only if the gate is mostly free. It is for what could do without.
func (t *ticket) takeSpare(bytes int64) bool { return t.takeWithin(bytes, t.gate.limit/4) }

func (t *ticket) takeWithin(bytes, limit int64) bool {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if others := g.byRepo[t.repo] - t.bytes; g.used+bytes > min(limit, g.limit-others) {
		return false
	}
	t.change(bytes)
	return true
}

// release gives back all that the ticket holds.
func (t *ticket) release() {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.change(-t.bytes)
}

func (t *ticket) change(bytes int64) {
	g := t.gate
	t.bytes += bytes
	g.used += bytes
	if held := g.byRepo[t.repo] + bytes; held > 0 {
		g.byRepo[t.repo] = held
	} else {
		delete(g.byRepo, t.repo)
	}
	g.gauge.Set(float64(g.used))
}
