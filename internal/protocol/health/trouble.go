package health

import (
	"slices"
	"time"
)

// A node knows some troubles before any other process can measure them. It reports those unasked when they begin and
// when they end, so nobody polls it.

const (
	// StalledAfter is how long a write takes that is worth a report of its own.
	StalledAfter = 250 * time.Millisecond
	// HungAfter is how long a write takes before its disk counts as absent, though the node answers (rule 20).
	HungAfter = 5 * time.Second
	// LateAfter is how long a request may go unanswered, beyond Verdict.PingAfter, before its node is pinged. It covers a durable write.
	LateAfter = 2 * SlowTick
	// rollCallGap bounds the pings of roll calls to one in that time, however many peers a node has.
	rollCallGap = 20 * time.Millisecond
)

// Trouble is the part of a Report whose every change is sent at once. Its zero value is none.
type Trouble struct{ stalled, hung, repairing, cutOff bool }

// Trouble returns what is wrong with the node that made the report.
func (r Report) Trouble() Trouble {
	return Trouble{r.SyncDelay >= StalledAfter, r.SyncDelay >= HungAfter, r.Repairing, r.CutOff}
}

// CutOff reports whether several nodes have left this process's pings unanswered, and none answers. One that does
// shows that the silence is the others' fault, as when a zone has been lost.
func (m *Monitor) CutOff() bool { return m.cutOff.Load() }

// count adds a node to the counts of those that answer and those that are silent, or with -1 takes it out.
func (m *Monitor) count(n *node, by int) {
	switch {
	case n.liveness == Answering:
		m.answering += by
	case n.silent:
		m.silent += by
	}
}

// RollCall returns the nodes to ping once one is overdue. If that is not the only one, this process
// may be cut off, and the nodes that it happens not to have asked would hide that.
func (m *Monitor) RollCall(now time.Duration) (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.silent < 2 || now < m.nextRollCall {
		return nil
	}
	for name, n := range m.nodes {
		if n.liveness == Answering {
			names = append(names, name)
		}
	}
	m.nextRollCall = now + time.Duration(len(names))*rollCallGap
	slices.Sort(names)
	return names
}
