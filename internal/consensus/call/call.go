// Package call matches answers to the requests that await them, and says when one is late.
package call

import (
	"slices"
	"time"

	"quorate/internal/base/minheap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const (
	// minWake spaces the timers, however many calls fall due.
	minWake = health.Tick
	// pingAfter, and a round trip, is how long a call to one node waits before that is pinged, and again between pings.
	pingAfter = health.SlowTick
	// A call passes through up to queuesPassed queues. They excuse it for at most maxExcuse each time that it is waited for.
	queuesPassed = 2
	maxExcuse    = 2 * time.Second
)

// Call is an open request.
type Call struct {
	// Node, if set, is the one node that can answer: the call is late as soon as it goes down.
	Node string
	// Among, if set, lists the nodes that may be asked. The comings and goings of others do not concern the call.
	Among []string
	// Answer receives each answer until the call is closed.
	Answer func(from protocol.Peer, m *pb.Message)
	// Late is called once each time the call falls due. The call stays open.
	Late func()

	id            uint64
	openedAt, due time.Time
	// place is in the table's heap while the call is due to be late.
	place minheap.Place
	// excused is how far a backlog has put that off.
	excused time.Duration
}

// ID is what the call's messages must carry.
func (c *Call) ID() uint64 { return c.id }

// Excused returns for how long backlogs have prolonged the call's last wait.
func (c *Call) Excused() time.Duration { return c.excused }

// Table holds the open calls of one Env. It keeps no timer for a call that has ended.
type Table struct {
	env    protocol.Env
	lastID uint64
	open   map[uint64]*Call
	// byDue has its keys from began.
	byDue minheap.Heap[*Call]
	began time.Time
	// timer is set for wakeAt, unless that is zero.
	timer  protocol.Timer
	wakeAt time.Time
	// pinger is set while pinging is. Watched counts the open calls that have a Node.
	pinger  protocol.Timer
	pinging bool
	watched int
}

// NewTable starts its ids at random, so that an answer to an earlier process matches nothing.
func NewTable(env protocol.Env) *Table {
	t := &Table{env: env, lastID: env.Random() >> 1, open: map[uint64]*Call{}, began: env.Now()}
	t.timer, t.pinger = env.NewTimer(t.wake), env.NewTimer(t.ping)
	return t
}

// Open registers c, which falls due after wait, and returns its id.
func (t *Table) Open(c *Call, wait time.Duration) uint64 {
	t.lastID++
	c.id, c.openedAt = t.lastID, t.env.Now()
	t.open[c.id] = c
	if c.Node != "" {
		t.watched++
		t.pingLater()
	}
	t.Wait(c, wait)
	return c.id
}

// Renew gives an open call another id, so that no answer to an earlier message reaches it.
func (t *Table) Renew(c *Call) {
	delete(t.open, c.id)
	t.lastID++
	c.id = t.lastID
	t.open[c.id] = c
}

// Wait makes an open call fall due after wait, instead of whenever it would have.
func (t *Table) Wait(c *Call, wait time.Duration) {
	if !t.IsOpen(c) {
		return
	}
	c.due, c.excused = t.env.Now().Add(wait), 0
	t.byDue.Set(&c.place, c, c.due.Sub(t.began))
	t.wakeLater()
}

// Hurry makes c fall due after wait, unless it does sooner.
func (t *Table) Hurry(c *Call, wait time.Duration) {
	if !c.place.InHeap() || t.env.Now().Add(wait).Before(c.due) {
		t.Wait(c, wait)
	}
}

// IsOpen reports whether c has been opened and not closed.
func (t *Table) IsOpen(c *Call) bool { return t.open[c.id] == c }

// Close ends c. It may be closed already.
func (t *Table) Close(c *Call) {
	if !t.IsOpen(c) {
		return
	}
	delete(t.open, c.id)
	t.byDue.Remove(&c.place)
	t.wakeLater()
	if c.Node != "" {
		t.watched--
		t.pingLater()
	}
}

// Ask sends m to one node and calls done once: with the answer, or with nil
// if none comes within wait or the node goes down.
func (t *Table) Ask(node string, m *pb.Message, wait time.Duration, done func(*pb.Message)) {
	t.env.Send(node, t.Expect(node, m, wait, done))
}

// Expect is Ask for a caller that sends the returned message itself.
func (t *Table) Expect(node string, m *pb.Message, wait time.Duration, done func(*pb.Message)) *pb.Message {
	c := &Call{Node: node}
	c.Answer = func(_ protocol.Peer, answer *pb.Message) {
		t.Close(c)
		done(answer)
	}
	c.Late = func() { c.Answer(protocol.Peer{}, nil) }
	m.Id = t.Open(c, wait)
	return m
}

// Deliver hands an answer to its call, if that is still open.
func (t *Table) Deliver(from protocol.Peer, m *pb.Message) {
	if c := t.open[m.Id]; c != nil {
		c.Answer(from, m)
	}
}

// Changed makes late the calls that a node's coming or going bears on: those
// that wait for it alone if it went down, and those sent to it among others either way.
func (t *Table) Changed(node string, up bool) {
	for _, c := range slices.Collect(t.byDue.All) {
		several := c.Node == "" && (c.Among == nil || slices.Contains(c.Among, node))
		if c.place.InHeap() && (several || c.Node == node && !up) {
			t.byDue.Remove(&c.place)
			c.Late()
		}
	}
}

// wakeLater has the timer follow the call that is due first.
func (t *Table) wakeLater() {
	switch first := t.first(); {
	case first != nil && !first.due.Equal(t.wakeAt):
		t.wakeAt = first.due
		t.timer.Reset(max(t.wakeAt.Sub(t.env.Now()), minWake))
	case first == nil && !t.wakeAt.IsZero():
		t.wakeAt = time.Time{}
		t.timer.Stop()
	}
}

func (t *Table) first() (c *Call) {
	if t.byDue.Len() > 0 {
		c, _ = t.byDue.Min()
	}
	return c
}

func (t *Table) wake() {
	now := t.env.Now()
	// Each call at most once, even one that makes itself due again at once.
	for left := t.byDue.Len(); left > 0 && t.first() != nil && !t.first().due.After(now); left-- {
		c := t.first()
		if excuse := t.excuse(c); excuse > c.excused {
			c.due, c.excused = c.due.Add(excuse-c.excused), excuse
			t.byDue.Set(&c.place, c, c.due.Sub(t.began))
		} else {
			t.byDue.Remove(&c.place)
			c.Late()
		}
	}
	t.wakeAt = time.Time{}
	t.wakeLater()
}

// excuse returns how long a call may have spent in its nodes' queues. That time does not make it late,
// as asking again, or asking another, would only lengthen the queues.
func (t *Table) excuse(c *Call) time.Duration {
	backlog := protocol.BacklogOf(c.Among, t.env)
	if len(c.Among) == 0 && c.Node != "" {
		backlog = t.env.Backlog(c.Node)
	}
	return min(queuesPassed*backlog, maxExcuse)
}

// pingLater has the nodes that calls wait for pinged. One that took in a request and then fell silent would otherwise go unnoticed.
func (t *Table) pingLater() {
	switch {
	case t.watched > 0 && !t.pinging:
		t.pinger.Reset(t.pingGap())
	case t.watched == 0 && t.pinging:
		t.pinger.Stop()
	}
	t.pinging = t.watched > 0
}

func (t *Table) pingGap() time.Duration { return pingAfter + t.env.RoundTrip() }

func (t *Table) ping() {
	now, gap := t.env.Now(), t.pingGap()
	for c := range t.byDue.All {
		if c.Node != "" && now.Sub(c.openedAt) >= gap/2 {
			t.env.Ping(c.Node)
		}
	}
	t.pinging = false
	t.pingLater()
}
