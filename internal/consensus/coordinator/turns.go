package coordinator

import (
	"iter"
	"slices"

	"quorate/internal/protocol"
)

// turns orders the pushes of one repository. A push joins all its queues in
// one step and each queue is first come, first served, so pushes wait only for
// earlier ones: there is no deadlock, and nobody starves.
type turns struct {
	queues map[string]*queue
	// wide holds the pushes of many references, in order.
	wide []*widePush
	// ready holds the pushes whose turn has come, in order.
	ready []*push
}

// queue exists only while some push holds or wants its name.
type queue struct {
	name string
	// holders counts the granted tickets: any number of shared ones, or one that is alone.
	holders int
	alone   bool
	waiting []*ticket
	room    [1]*ticket
}

type ticket struct {
	push    *push
	queue   *queue
	shared  bool
	granted bool
}

func (t *turns) join(p *push) {
	if t.queues == nil {
		t.queues = map[string]*queue{}
	}
	p.blocked = 1 // Its turn must not come before it has all its tickets.
	if p.isWide() {
		t.joinWide(p)
	} else {
		t.queueFor(p, protocol.NeedsOf(p.Push))
	}
	t.unblock(p)
}

func (t *turns) queueFor(p *push, needs []protocol.Need) {
	p.tickets = make([]ticket, len(needs))
	for i, need := range needs {
		q := t.queues[need.Name]
		if q == nil {
			q = &queue{name: need.Name}
			t.queues[need.Name], q.waiting = q, q.room[:0]
			for _, earlier := range t.wide {
				t.enterIfNeeded(earlier, q)
			}
		}
		p.tickets[i] = ticket{push: p, queue: q, shared: need.Shared}
		t.enter(&p.tickets[i])
	}
}

func (t *turns) enter(k *ticket) {
	k.push.blocked++
	k.queue.waiting = append(k.queue.waiting, k)
	t.grant(k.queue)
}

func (t *turns) unblock(p *push) {
	if p.blocked--; p.blocked == 0 && !p.hadTurn {
		p.hadTurn, t.ready = true, append(t.ready, p)
	}
}

// leave takes a push out of its queues, whether or not its turn has come.
func (t *turns) leave(p *push) {
	p.stage = answered
	for i := range p.tickets {
		t.giveUp(&p.tickets[i])
	}
	if p.isWide() {
		t.leaveWide(p)
	}
}

func (t *turns) giveUp(k *ticket) {
	q := k.queue
	if k.granted {
		protocol.Assert(q.holders > 0, "a turn is given up once")
		q.holders--
	}
	t.grant(q)
	if q.holders == 0 {
		delete(t.queues, q.name)
	}
}

func (t *turns) grant(q *queue) {
	for ; len(q.waiting) > 0; q.waiting = q.waiting[1:] {
		head := q.waiting[0]
		if head.push.stage == answered {
			continue
		}
		if q.holders > 0 && (q.alone || !head.shared) {
			return
		}
		q.holders, q.alone, head.granted = q.holders+1, !head.shared, true
		t.unblock(head.push)
	}
}

// next returns a push whose turn has come and that is in no ballot yet, or nil.
func (t *turns) next() *push {
	for len(t.ready) > 0 {
		p := t.ready[0]
		t.ready[0], t.ready = nil, t.ready[1:]
		if p.stage == queued {
			return p
		}
	}
	return nil
}

// behind yields the pushes that wait in ref's queue, in order. They may leave meanwhile.
func (t *turns) behind(ref string) iter.Seq[*push] {
	return func(yield func(*push) bool) {
		q := t.queues[ref]
		if q == nil {
			return
		}
		for _, waiting := range slices.Clone(q.waiting) {
			if waiting.push.stage != answered && !yield(waiting.push) {
				return
			}
		}
	}
}

// again takes a chain out of its ballot. Its first push has its turn, and goes to next once more. The others wait for theirs.
func (t *turns) again(chain []*push) {
	for _, p := range chain {
		p.stage = queued
	}
	t.ready = append(t.ready, chain[0])
}
