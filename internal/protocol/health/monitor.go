// Package health tells slow nodes from sound ones, by comparing each with the others.
//
// It reads no clock and does no I/O. The transport, or the simulator's network,
// feeds it samples and asks it how long to wait. Its invariants:
//
//   - A node is slow only relative to the median node. So a cluster with long links, or one
//     that is busy throughout, has no slow node, and at most half of the nodes turn slow at once.
//   - A node is not slow for being busy. Its groups would move, and take their load with them.
//   - One delay, however long, makes no node slow.
//   - A mark describes the present. It ends once the node has been quick for a few seconds, whatever its past.
//     Relapses put off only the return of its groups, as each move of those costs some pushes a resolve.
//   - Nothing here bears on safety.
package health

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/protocol"
)

// Settings is what measurement cannot tell: how much delay is worth acting on.
type Settings struct {
	// OverdueAfter is how long a ping may go unanswered, beyond the slow round trips of the last seconds, before work avoids the node.
	OverdueAfter time.Duration
	// DownAfter is the least silence after which a node counts as down.
	DownAfter time.Duration
	// A node is slow if its round trips take NetworkMargin more than twice the
	// median node's, or its durable writes DiskMargin more than twice the median node's.
	NetworkMargin, DiskMargin time.Duration
	// SteadyAfter is how long a node that was slow or down must be well before it gets work back.
	SteadyAfter time.Duration
}

// Defaults returns the settings of a process that has none of its own.
func Defaults() Settings {
	return Settings{
		OverdueAfter: 3 * Tick, DownAfter: 500 * time.Millisecond,
		NetworkMargin: 5 * time.Millisecond, DiskMargin: 50 * time.Millisecond, SteadyAfter: 5 * time.Second,
	}
}

const (
	// Each relapse within forgetAfter multiplies the wait for its groups by relapseFactor, up to maxRelapses times.
	relapseFactor, maxRelapses = 4, 3
	// forgetAfter is also how long a silent node's estimates count toward the median.
	forgetAfter = 10 * time.Minute
	// slowPingGap keeps a slow node measured, though it is given little work.
	slowPingGap = time.Second
	// lateFor covers several of those pings.
	lateFor = 3 * slowPingGap
	// Messages pass a backlog, so however long that is, a node is overdue after maxBusySilence beyond its round trips.
	// Its groups' pushes need the rest of their time for the next coordinator.
	maxBusySilence = time.Second
	// Finding the medians walks all nodes, so that is done the less often the more there are.
	// Among more than fewNodes, one node's change is no reason to do it sooner.
	mediansGapPerNode, fewNodes = 100 * time.Microsecond, 32
)

// Report is what a node says of itself with everything that it sends.
type Report struct {
	// SyncDelay is how long its disk is taking over a durable write.
	SyncDelay time.Duration
	// PeerRoundTrip is its own monitor's. It shows a node that is near this process and far from its peers.
	PeerRoundTrip time.Duration
	// Backlog is how long its work waits for a thread.
	Backlog time.Duration
	// Busy is the longest that its own work, such as a collection, has just kept a message waiting.
	Busy time.Duration
	// Repairing says that it has many stale replicas.
	Repairing bool
	// CutOff is its own monitor's. It shows a node that answers this process, and can commit nothing.
	CutOff bool
}

// Liveness is what pings say of a node.
type Liveness int

// A node that is overdue is still up.
const (
	Down Liveness = iota
	Overdue
	Answering
)

// measure is a kind of delay.
type measure int

const (
	// roundTrip sets how long to wait for a node, and the limit for the next. No node is slow by it.
	roundTrip measure = iota
	// network is the part of a round trip that neither side's being busy explains.
	network
	peerRoundTrip
	syncDelay
	measures
)

type node struct {
	liveness Liveness
	// silent says that it has been overdue, and has not answered since.
	silent bool
	// steadyAt is when it has been back for long enough. It is zero if it was never seen to go down.
	steadyAt  time.Duration
	wasUp     bool
	sampledAt time.Duration
	report    Report
	series    [measures]series
	backlog   series
	// meanRoundTrip is a running mean, which one long delay barely moves.
	meanRoundTrip time.Duration
	// othersBacklog is the median other node's recent one. A node that gets no core cannot report its own, and its groups would only queue elsewhere.
	othersBacklog time.Duration

	// slow is Steady, or the cause for which the node is slow until it has been quick up to quickUntil.
	slow       protocol.Health
	quickUntil time.Duration
	// It gets its groups back at trustedAt, which is later after each relapse.
	trustedAt time.Duration
	relapses  int
	// Its last delay over the limit counts as present until lateUntil. After that a slow node is only recovering.
	lateUntil time.Duration
}

// excuse returns how much of a round trip, or of a write, may be due to the node's being busy. It goes by the
// usual backlog, as a node that is often paused has a long one now and then, and is slow.
func (n *node) excuse() time.Duration { return 2 * (n.backlog.usual + n.othersOverload()) }

func (n *node) recentBacklog() time.Duration { return max(n.report.Backlog, n.backlog.estimate) }

func (n *node) othersOverload() time.Duration { return asOverload(n.othersBacklog) }

// asOverload returns a backlog that is longer than any brief pause explains, or else zero.
func asOverload(backlog time.Duration) time.Duration {
	if backlog > window {
		return backlog
	}
	return 0
}

// patience is excuse for one silence. An overload begins faster than the usual backlog rises, so it counts at once.
// So does a short backlog that the others share, since one node's pause makes none for them.
func (n *node) patience() time.Duration {
	return max(n.excuse(), 2*(asOverload(n.recentBacklog())+n.othersOverload()), min(n.report.Backlog, n.othersBacklog))
}

// Monitor is one process's view of the other nodes. It is safe for concurrent
// use. Every now is from one monotonic clock.
type Monitor struct {
	// OwnBusy returns this process's Report.Busy. It may be replaced before the first use, and must not block.
	OwnBusy  func() time.Duration
	settings Settings

	mu    sync.Mutex
	nodes map[string]*node
	// medians is over the nodes' yardsticks at mediansAt.
	medians   [measures]time.Duration
	mediansAt time.Duration
	// answering and silent count such nodes.
	answering, silent int
	nextRollCall      time.Duration
	cutOff            atomic.Bool
}

// New returns a monitor to which every node is down.
func New(settings Settings) *Monitor {
	return &Monitor{OwnBusy: func() time.Duration { return 0 }, settings: settings, nodes: map[string]*node{}, mediansAt: -window}
}

func (m *Monitor) node(name string) *node {
	n := m.nodes[name]
	if n == nil {
		n = &node{slow: protocol.Steady}
		m.nodes[name] = n
	}
	return n
}

// SetLiveness takes note of what pings have shown.
func (m *Monitor) SetLiveness(now time.Duration, name string, liveness Liveness) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.node(name)
	if n.liveness == Down && n.wasUp {
		n.steadyAt = now + m.settings.SteadyAfter
	}
	m.count(n, -1)
	n.liveness, n.wasUp = liveness, n.wasUp || liveness != Down
	n.silent = liveness == Overdue || n.silent && liveness == Down
	m.count(n, 1)
	m.cutOff.Store(m.answering == 0 && m.silent >= 2)
}

// Verdict is what follows from a sample.
type Verdict struct {
	// Slow is Steady, or the cause for which the node is slow.
	Slow protocol.Health
	// Delay is the node's estimate for that cause, and Median the median node's.
	Delay, Median time.Duration
	// Stalled says that it is cut off, or that its disk is late with a write right now. Hung says that the write has taken HungAfter.
	Stalled, Hung bool
	// PingGap, unless zero, is how soon another sample is wanted.
	PingGap time.Duration
	// A node is pinged once a request has had no sign of being heard for PingAfter.
	// After OverdueAfter and DownAfter without an answer to that, the node is overdue and down.
	PingAfter, OverdueAfter, DownAfter time.Duration
}

// Worse reports whether v has bad news for those who went by an earlier verdict.
func (v *Verdict) Worse(was *Verdict) bool {
	return v.Slow.IsSlow() && !was.Slow.IsSlow() || v.Stalled && !was.Stalled || v.Hung && !was.Hung
}

// Observe takes in a node's report and, unless it is zero, the time of a round trip to it.
func (m *Monitor) Observe(now time.Duration, name string, took time.Duration, report Report) Verdict {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.node(name)
	before := n.recentBacklog()
	isNew := len(n.backlog.windows) == 0
	n.sampledAt, n.report = now, report
	if took > 0 {
		n.series[roundTrip].add(now, took)
		// Each side may have kept it waiting twice: to be read, and to be sent.
		n.series[network].add(now, max(took-2*(report.Busy+m.OwnBusy()), 0))
		n.meanRoundTrip += (min(took, 2*n.meanRoundTrip+SlowTick) - n.meanRoundTrip) / 8
	}
	n.series[peerRoundTrip].add(now, report.PeerRoundTrip)
	n.series[syncDelay].add(now, report.SyncDelay)
	n.backlog.add(now, report.Backlog)
	due := now-m.mediansAt >= max(window, time.Duration(len(m.nodes))*mediansGapPerNode)
	if due {
		m.findMedians(now)
	}
	if due || len(m.nodes) <= fewNodes && (isNew || n.recentBacklog() > before+Tick || asOverload(n.recentBacklog()) > 0 && before <= window) {
		m.findBacklogs(now)
	}

	// A silence that ends is a round trip too. So false alarms raise the limit past themselves, and cannot keep coming.
	trips := &n.series[roundTrip]
	v := Verdict{
		Stalled: m.stalled(n), Hung: report.SyncDelay >= HungAfter, PingAfter: Tick + n.meanRoundTrip,
		OverdueAfter: m.settings.OverdueAfter + max(trips.estimate, n.meanRoundTrip+min(n.patience(), maxBusySilence)),
		DownAfter:    max(m.settings.DownAfter, 4*trips.yardstick, 4*m.medians[roundTrip], 2*n.othersOverload()),
	}
	m.classify(now, n, &v)
	return v
}

// classify moves the node between slow and not, and says so in v.
func (m *Monitor) classify(now time.Duration, n *node, v *Verdict) {
	cause := protocol.Steady
	for kind := network; kind < measures; kind++ {
		s, limit := &n.series[kind], m.limit(kind)+n.excuse()
		if s.latest() > limit {
			n.lateUntil = max(n.lateUntil, s.latestAt()+lateFor+s.latest())
			v.PingGap = window // A pair with little traffic would take long to show whether that lasts.
		}
		if s.exceeds(limit) && cause == protocol.Steady {
			cause, v.Delay, v.Median = causeOf(kind), s.estimate, m.medians[kind]
		}
	}
	switch {
	case cause != protocol.Steady && now < n.lateUntil:
		if n.slow == protocol.Steady {
			n.relapses = min(n.relapses+1, maxRelapses)
			if n.trustedAt == 0 || now-n.trustedAt > forgetAfter {
				n.relapses = 0
			}
		}
		n.slow, n.quickUntil = cause, now+m.settings.SteadyAfter
	case now >= n.quickUntil:
		n.slow = protocol.Steady
	}
	if cause != protocol.Steady { // Few samples may miss a delay that comes and goes, so its groups wait until the bad ones have aged.
		hold := m.settings.SteadyAfter
		for range n.relapses {
			hold *= relapseFactor
		}
		n.trustedAt = now + hold
	}
	v.Slow = n.slow
	if n.slow != protocol.Steady {
		v.PingGap = slowPingGap
	}
}

func causeOf(kind measure) protocol.Health {
	if kind == syncDelay {
		return protocol.SlowDisk
	}
	return protocol.SlowNetwork
}

// limit holds a network to the others' whole round trips. Their being busy may explain more than it caused, and an idle node would then seem slow.
// So it does a node's report of its peers: those that are busy, or have just started, report less than any link takes.
func (m *Monitor) limit(kind measure) time.Duration {
	switch kind {
	case syncDelay:
		return 2*m.medians[syncDelay] + m.settings.DiskMargin
	case peerRoundTrip:
		return 2*max(m.medians[peerRoundTrip], m.medians[roundTrip]) + m.settings.NetworkMargin
	default:
		return 2*m.medians[roundTrip] + m.settings.NetworkMargin
	}
}

// stalled allows for the backlog, as a node times its writes on the threads that it is short of.
func (m *Monitor) stalled(n *node) bool {
	return n.report.CutOff || n.report.SyncDelay > m.limit(syncDelay)+n.patience()
}

// findMedians takes the higher of two middle round trips, so that neither half of a cluster in two places is slow.
// But of only two peers, one can be. Of disks it takes the lower, as half of a node's peers may be a minority of each group.
func (m *Monitor) findMedians(now time.Duration) {
	m.mediansAt = now
	estimates := make([]time.Duration, 0, len(m.nodes))
	for kind := range measures {
		estimates = estimates[:0]
		// An old sample counts for no more than the worst recent one. After a fault of its own, a node would otherwise go on reporting
		// the round trips to the peers that it rarely talks to.
		var worstRecent time.Duration
		for _, n := range m.nodes {
			if now-n.sampledAt <= maxAge {
				worstRecent = max(worstRecent, n.series[kind].yardstick)
			}
		}
		for _, n := range m.nodes {
			if len(n.series[kind].windows) > 0 && now-n.sampledAt < forgetAfter {
				estimates = append(estimates, min(n.series[kind].yardstick, worstRecent))
			}
		}
		if len(estimates) > 0 {
			slices.Sort(estimates)
			middle := max(min(len(estimates)/2, len(estimates)-2), 0)
			if kind == syncDelay {
				middle = (len(estimates) - 1) / 2
			}
			m.medians[kind] = estimates[middle]
		}
	}
}

// findBacklogs sets each node's othersBacklog. Of two middle values it takes the lower, so one busy node excuses no other that has a calm peer.
func (m *Monitor) findBacklogs(now time.Duration) {
	present := func(n *node) time.Duration {
		if now-n.sampledAt > maxAge {
			return 0
		}
		return n.recentBacklog()
	}
	all := make([]time.Duration, 0, len(m.nodes))
	for _, n := range m.nodes {
		if len(n.backlog.windows) > 0 {
			all = append(all, present(n))
		}
	}
	if len(all) < 2 {
		return
	}
	slices.Sort(all)
	middle := (len(all) - 2) / 2
	for _, n := range m.nodes {
		if n.othersBacklog = all[middle]; present(n) <= all[middle] {
			n.othersBacklog = all[middle+1]
		}
	}
}

// Health returns how well a node has been answering.
func (m *Monitor) Health(now time.Duration, name string) protocol.Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch n := m.node(name); {
	case n.liveness == Down:
		return protocol.Down
	case n.slow != protocol.Steady && now < n.lateUntil:
		return n.slow
	// Pings go by the verdict on its last sample, and the overload may have shown only since.
	case n.liveness == Overdue && now-n.sampledAt >= min(2*n.othersOverload(), maxBusySilence) || m.stalled(n):
		return protocol.Overdue
	case n.slow != protocol.Steady || n.report.Repairing || now < n.steadyAt:
		return protocol.Recovering
	case now < n.trustedAt:
		return protocol.Relapsed
	default:
		return protocol.Steady
	}
}

// SyncDelay returns how long a node's disk had been taking over a write at its last report.
func (m *Monitor) SyncDelay(name string) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node(name).report.SyncDelay
}

// RoundTrip returns the time that slow round trips to the median node take, or zero before any.
func (m *Monitor) RoundTrip() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.medians[roundTrip]
}

// PeerRoundTrip is RoundTrip without the time that either side was busy. A node reports it.
func (m *Monitor) PeerRoundTrip() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.medians[network]
}
