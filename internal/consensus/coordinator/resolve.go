package coordinator

import (
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// maxBanned bounds a term's bans. A new epoch bans every earlier submission at once.
const maxBanned = 4096

// resolve makes sure that a push has applied already or never will, and names
// a position by which it has. The asker then looks for it in the history.
func (c *Coordinator) resolve(req request) {
	asked := req.GetResolve()
	g := c.leading(req, protocol.MaxEpoch(req.Epoch, asked.Epoch))
	if g == nil {
		return
	}
	r := g.repo(req.Repo)
	sameEpoch := protocol.CompareEpochs(asked.Epoch, g.epoch) == 0
	if sameEpoch {
		if r.pending[string(asked.Id)] != nil {
			c.refuse(req, pb.Why_BUSY, "the push is in progress")
			return
		}
		if len(g.banned) >= maxBanned {
			g.end(pb.Why_NOT_COORDINATOR)
			c.refuse(req, pb.Why_NOT_COORDINATOR, "")
			return
		}
		if g.banned == nil {
			g.banned = map[string]bool{}
		}
		g.banned[string(asked.Id)] = true
	}
	r.wait(waiter{asker: req, met: func() bool { return sameEpoch || r.fenced }, done: func() { r.answerPosition(req) }})
}

// advance commits up to a position that some replica has recorded, so that
// readers need not wonder whether that entry committed.
func (c *Coordinator) advance(req request) {
	g := c.leading(req, req.Epoch)
	if g == nil {
		return
	}
	r := g.repo(req.Repo)
	r.wait(waiter{
		asker: req,
		met:   func() bool { return r.state.Position >= req.GetAdvance().Position },
		done: func() {
			r.publish()
			r.answerPosition(req)
		},
	})
}

func (r *repo) answerPosition(req request) {
	r.answer(req, r.epoch, &pb.Message_Fenced{Fenced: &pb.Fenced{Position: r.state.Position}})
}
