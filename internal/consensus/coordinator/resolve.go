package coordinator

import (
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxBanned bounds a term's bans. A new epoch bans every earlier submission at once.
const maxBanned = 4096

// resolve makes sure that a push has applied already or never will, and names
// a position by which it has. The asker then looks for it in the history.
func (c *Coordinator) resolve(req request) {
	asked := req.GetResolve()
	t := c.leading(req, protocol.MaxEpoch(req.Epoch, asked.Epoch))
	if t == nil {
		return
	}
	r := t.repo(req.Repo)
	sameEpoch := protocol.CompareEpochs(asked.Epoch, t.epoch) == 0
	if p := r.pending[string(asked.Id)]; p != nil || !sameEpoch && r.fence == 0 && r.awaitsRun(nil) {
		c.answer(req, nil, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_BUSY, Detail: "the push is in progress", Running: r.awaitsRun(p)}})
		return
	}
	if sameEpoch {
		if len(t.banned) >= maxBanned {
			t.end(pb.Why_NOT_COORDINATOR)
			c.refuse(req, pb.Why_NOT_COORDINATOR, "")
			return
		}
		if t.banned == nil {
			t.banned = map[string]bool{}
		}
		t.banned[string(asked.Id)] = true
	}
	r.wait(waiter{asker: req, met: func() bool { return sameEpoch || r.fence > 0 }, done: func() {
		if sameEpoch {
			r.answerPosition(req, r.state.Position)
		} else { // Mostly that is where the asker began, and it need not look.
			r.answerPosition(req, r.fence-1)
		}
	}})
}

// awaitsRun reports whether a run that is getting further holds up p's ballot or, if p is nil or has its votes, the entry in flight.
func (r *repo) awaitsRun(p *push) bool {
	if p != nil && p.stage == voting && p.ballot.winner == nil {
		return p.ballot.poll.isRunning(r.env.Now())
	}
	return r.proposal != nil && r.proposal.poll.isRunning(r.env.Now())
}

// advance commits up to a position that some replica has recorded, so that
// readers need not wonder whether that entry committed.
func (c *Coordinator) advance(req request) {
	t := c.leading(req, req.Epoch)
	if t == nil {
		return
	}
	r := t.repo(req.Repo)
	r.wait(waiter{
		asker: req,
		met:   func() bool { return r.state.Position >= req.GetAdvance().Position },
		done: func() {
			r.publish()
			r.answerPosition(req, r.state.Position)
		},
	})
}

func (r *repo) answerPosition(req request, position uint64) {
	r.coordinator.answer(req, r.term.epoch, &pb.Message_Fenced{Fenced: &pb.Fenced{Position: position}})
}
