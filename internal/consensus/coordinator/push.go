package coordinator

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/memory"
	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Bounds on unanswered pushes. A repository gets only a part of the node's, so
// that a storm on one leaves room for its neighbours.
const (
	maxRepoPushes = 4096
	// One repository may take one part in repoShare of the memory for waiting pushes.
	repoShare = 4
	// pushOverheadBytes stands for the bookkeeping of one push.
	pushOverheadBytes = 2 << 10
)

// push is a submission that has not been answered.
type push struct {
	*pb.Push
	pack  []byte
	asker request
	// arrival is the push's number among the coordinator's submissions.
	arrival  uint64
	deadline time.Time
	bytes    int
	// seenAt, if not nil, is the position at which its gateway has just seen a sound majority.
	seenAt *uint64
	// deferredAt is when it first gave up its turn to wait for an index, if it has.
	deferredAt time.Time

	// tickets are its places in the queues, and blocked counts those not yet granted.
	tickets []ticket
	blocked int
	// hadTurn is set once its turn has come.
	hadTurn bool
	stage   stage
	// ballot is the last that it was in.
	ballot *ballot
}

func (p *push) credentials() []*pb.Credential { return p.asker.GetSubmit().Credentials }

// stage is how far a push has come.
type stage int

const (
	// queued: it is in its queues, and in no ballot.
	queued stage = iota
	// voting: it is in one ballot, and keeps its turn until it is answered.
	voting
	// answered: it has left its queues.
	answered
)

func (c *Coordinator) submit(req request) {
	t := c.leading(req, req.Epoch)
	if t == nil {
		return
	}
	s := req.GetSubmit()
	if protocol.CompareEpochs(req.Epoch, t.epoch) != 0 || t.banned[string(s.Push.Id)] || c.Env.UpFor(c.Self) == 0 {
		c.answer(req, t.epoch, protocol.Refuse(pb.Why_NOT_COORDINATOR, ""))
		return
	}
	r, size := t.repo(req.Repo), s.SizeVT()+pushOverheadBytes
	maxHeldBytes := int(memory.Coordinating.Bytes())
	if len(r.pending) >= maxRepoPushes || r.pendingBytes >= maxHeldBytes/repoShare || c.heldBytes >= maxHeldBytes {
		overloads.Inc()
		c.refuse(req, pb.Why_BUSY, "too many pushes are waiting")
		return
	}
	c.arrivals++
	p := &push{
		Push: s.Push, pack: s.Pack, asker: req, arrival: c.arrivals, bytes: size, seenAt: s.SeenAt,
		deadline: c.Env.Now().Add(time.Duration(s.TimeoutMs) * time.Millisecond),
	}
	if policy.NeedsSecondClock(p.Push) {
		p.Push = p.CloneVT() // The sender may still hold the message.
		// A key also ends by this time, so another machine's fast clock must not move it.
		if p.ReceivedMs = c.Env.Now().UnixMilli(); p.Op == pb.Op_OP_DELETE {
			p.ReceivedMs = c.latestMs()
		}
	}
	r.pending[string(p.Id)] = p
	r.pendingBytes += size
	t.pushes++
	c.heldBytes += size
	r.enqueue(p)
}

// finish answers a push and gives up its turn.
func (r *repo) finish(p *push, answer protocol.Body) {
	protocol.Assert(p.stage != answered, "a push is answered once")
	r.coordinator.answer(p.asker, r.term.successor, answer)
	delete(r.pending, string(p.Id))
	r.pendingBytes -= p.bytes
	r.term.pushes--
	r.coordinator.heldBytes -= p.bytes
	r.turns.leave(p)
}

// overdueGap is how late a push may be told that its turn has not come in time.
const overdueGap = 500 * time.Millisecond

func overdue() protocol.Body {
	return protocol.Refuse(pb.Why_BUSY, "the push waited too long for its turn")
}

// deadlineOf returns until when a push may wait for its turn. That is put off while all wait for a replica to catch up, which is no load.
func (r *repo) deadlineOf(p *push) time.Time {
	return p.deadline.Add(min(max(r.catchingUpAt.Add(2*runningLasts).Sub(p.deadline), 0), protocol.MaxCatchUp))
}

// refuseOverdueLater ends the waits that pass their deadline, as a run ahead of them may take minutes.
func (r *repo) refuseOverdueLater() {
	if r.watching {
		return
	}
	r.watching = true
	r.env.After(overdueGap, func() {
		r.watching = false
		var late []*push
		for _, p := range r.pending {
			switch {
			case p.stage != queued || p.blocked == 0:
			case r.env.Now().Before(r.deadlineOf(p)):
				r.refuseOverdueLater()
			default:
				late = append(late, p)
			}
		}
		slices.SortFunc(late, func(a, b *push) int { return cmp.Compare(a.arrival, b.arrival) })
		for _, p := range late {
			r.finish(p, overdue())
		}
		if len(late) > 0 {
			r.proceed()
		}
	})
}

// result is the answer to a push that the committed state shows.
func (r *repo) result(outcome *pb.Outcome, holders ...*pb.Watermark) protocol.Body {
	result := protocol.ResultAt(r.state, r.state.Position, outcome)
	result.Holders = holders
	return &pb.Message_Result{Result: result}
}

// enqueue has a pending push join its queues.
func (r *repo) enqueue(p *push) {
	r.turns.join(p)
	if p.blocked > 0 {
		r.refuseOverdueLater()
	}
	r.proceed()
}
