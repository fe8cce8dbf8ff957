// Package call matches answers to the requests that await them, and says when one is late.
package call

import (
	"slices"
	"time"

	"quorate/internal/protocol"
)

const (
	// minWake spaces the scans for late calls, however many fall due.
	minWake = 2 * time.Millisecond
	// watchGap is how often the nodes that calls wait for are asked about.
	// The transport notices silence quickly only in those.
	watchGap = 40 * time.Millisecond
)

// Call is an open request.
type Call struct {
	// Node, if set, is the one node that can answer: the call is late as soon as it goes down.
	Node string
	// Answer receives each answer until the call is closed.
	Answer func(from protocol.Peer, m *protocol.Message)
	// Late is called once each time the call falls due. The call stays open.
	Late func()

	id  uint64
	due time.Time // Zero once Late has been called.
}

// ID is what the call's messages must carry.
func (c *Call) ID() uint64 { return c.id }

// wake returns when the table must next look at c.
func (c *Call) wake(now time.Time) time.Time {
	if c.Node != "" && c.due.Sub(now) > watchGap {
		return now.Add(watchGap)
	}
	return c.due
}

// Table holds the open calls of one Env. It keeps one timer, and none when idle.
type Table struct {
	env    protocol.Env
	lastID uint64
	open   map[uint64]*Call
	wakeAt time.Time // Zero if no timer is set.
}

// NewTable starts its ids at random, so that an answer to an earlier process matches nothing.
func NewTable(env protocol.Env) *Table {
	return &Table{env: env, lastID: env.Random() >> 1, open: map[uint64]*Call{}}
}

// Open registers c, which falls due after wait, and returns its id.
func (t *Table) Open(c *Call, wait time.Duration) uint64 {
	t.lastID++
	c.id = t.lastID
	t.open[c.id] = c
	t.Wait(c, wait)
	return c.id
}

// Wait makes c fall due after wait, instead of whenever it would have.
func (t *Table) Wait(c *Call, wait time.Duration) {
	now := t.env.Now()
	c.due = now.Add(wait)
	t.wakeBy(c.wake(now), now)
}

// Hurry makes c fall due after wait, unless it does sooner.
func (t *Table) Hurry(c *Call, wait time.Duration) {
	if c.due.IsZero() || t.env.Now().Add(wait).Before(c.due) {
		t.Wait(c, wait)
	}
}

// Close ends c. It may be closed already.
func (t *Table) Close(c *Call) { delete(t.open, c.id) }

// Ask sends m to one node and calls done once: with the answer, or with nil
// if none comes within wait or the node goes down.
func (t *Table) Ask(node string, m *protocol.Message, wait time.Duration, done func(*protocol.Message)) {
	t.env.Send(node, t.Expect(node, m, wait, done))
}

// Expect is Ask for a caller that sends the returned message itself.
func (t *Table) Expect(node string, m *protocol.Message, wait time.Duration, done func(*protocol.Message)) *protocol.Message {
	c := &Call{Node: node}
	c.Answer = func(_ protocol.Peer, answer *protocol.Message) {
		t.Close(c)
		done(answer)
	}
	c.Late = func() { c.Answer(protocol.Peer{}, nil) }
	m.Id = t.Open(c, wait)
	return m
}

// Deliver hands an answer to its call, if that is still open.
func (t *Table) Deliver(from protocol.Peer, m *protocol.Message) {
	if c := t.open[m.Id]; c != nil {
		c.Answer(from, m)
	}
}

// Changed makes late the calls that a node's coming or going bears on: those
// that wait for it alone if it went down, and those sent to several either way.
func (t *Table) Changed(node string, up bool) {
	t.expire(func(c *Call) bool { return c.Node == "" || c.Node == node && !up })
}

func (t *Table) wakeBy(due, now time.Time) {
	if !t.wakeAt.IsZero() && !due.Before(t.wakeAt) {
		return
	}
	t.wakeAt = due
	t.env.After(max(due.Sub(now), minWake), func() {
		if !t.wakeAt.Equal(due) {
			return
		}
		t.wakeAt = time.Time{}
		now := t.env.Now()
		t.expire(func(c *Call) bool { return !c.due.After(now) })
		var next time.Time
		for _, c := range t.open {
			if c.Node != "" {
				t.env.UpFor(c.Node)
			}
			if at := c.wake(now); !at.IsZero() && (next.IsZero() || at.Before(next)) {
				next = at
			}
		}
		if !next.IsZero() {
			t.wakeBy(next, now)
		}
	})
}

func (t *Table) expire(late func(*Call) bool) {
	var ids []uint64
	for id, c := range t.open {
		if !c.due.IsZero() && late(c) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids) // The simulator needs one order.
	for _, id := range ids {
		if c := t.open[id]; c != nil {
			c.due = time.Time{}
			c.Late()
		}
	}
}
