package replica

import (
	"bytes"

	"quorate/internal/protocol/pb"
)

// This file is a member's side of a move (rule 15): it says when it durably holds what the coordinator names.

// secure answers once the replica holds a committed position durably.
func (p *repo) secure(req request, s *pb.Secure) {
	p.learn(s.Position, s.Id, req.from.Node)
	p.awaitFor(req, s.Position, func() { p.replica.acknowledgeDurably(req) })
}

func (r *Replica) acknowledgeDurably(req request) {
	r.write(r.Store.Sync, func(err error) {
		if err != nil {
			r.abstain(req)
		} else {
			r.acknowledge(req)
		}
	})
}

// securing is a SecureAll that waits for repairs. It has no timeout: a coordinator that still cares asks again, which replaces it.
type securing struct {
	req request
	// lacking has the position that each repository has yet to reach.
	lacking map[string]uint64
}

// secureAll is secure for many repositories. It loads none that the store already holds, and none before its turn to be copied.
func (g *group) secureAll(req request) {
	r := g.replica
	work(r, "", func() ([]*pb.Summary, error) { return r.Store.List(g.id) }, func(listed []*pb.Summary, err error) {
		if err != nil {
			r.failed("list", "", err)
		}
		if err != nil || g.leaving {
			r.abstain(req)
			return
		}
		stored := make(map[string]*pb.Summary, len(listed))
		for _, own := range listed {
			stored[own.Repo] = own
		}
		s := &securing{req: req, lacking: map[string]uint64{}}
		var empty []*pb.Summary
		for _, wanted := range req.GetSecureAll().Repos {
			own, p := stored[wanted.Repo], r.inMemory(wanted.Repo)
			held := own.GetPosition() >= wanted.Position && !own.GetDiverged()
			if p != nil && p.row != nil { // It may have been written since the listing.
				held = p.satisfies(waiter{position: wanted.Position})
			}
			if !held {
				s.lacking[wanted.Repo] = wanted.Position
			}
			if own == nil && !held {
				empty = append(empty, wanted)
			} else if !held || own.GetPosition() == wanted.Position && !bytes.Equal(own.GetId(), wanted.Id) {
				r.Learn(wanted, req.from.Node)
			}
		}
		g.securing = s
		r.refill(empty, req.from.Node, true)
		g.answerIfSecured()
	})
}

// noteHeld takes note of a repository's new row.
func (g *group) noteHeld(p *repo) {
	if g.securing == nil {
		return
	}
	if position, lacks := g.securing.lacking[p.name]; lacks && p.satisfies(waiter{position: position}) {
		delete(g.securing.lacking, p.name)
		g.answerIfSecured()
	}
}

func (g *group) answerIfSecured() {
	if s := g.securing; s != nil && len(s.lacking) == 0 {
		g.securing = nil
		g.replica.acknowledgeDurably(s.req)
	}
}
