package coordinator

// A push holds its turn while it is voted on, and all that conflict with it wait.
// This file keeps a push that the replicas cannot decide from holding up the others (rule 6).

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// yieldAfter is how long a push that one replica cannot judge keeps its turn while the others give no sign, besides their round trips.
const yieldAfter = 500 * time.Millisecond

// mayDoWithout reports whether the members that answer are a majority without some replicas.
func (b *ballot) mayDoWithout(replicas []protocol.Peer) bool {
	env := b.repo.env
	return protocol.HasMajority(b.repo.term.config, func(m *pb.Member) bool {
		return !protocol.IsAmong(m, replicas) && env.UpFor(m.Node) > 0 && env.Health(m.Node) != protocol.Overdue
	})
}

// yield ends the ballot, and passes the pushes with some ids to leave. The rest of a chain is run again, ahead of those.
func (b *ballot) yield(ids [][]byte, leave func(*push)) {
	b.poll.close()
	b.repo.turns.again(b.pushes)
	for _, p := range b.pushes {
		if slices.ContainsFunc(ids, func(id []byte) bool { return bytes.Equal(id, p.Id) }) {
			leave(p)
		}
	}
	b.repo.proceed()
}

// deferPush has a push that is in no ballot leave its queues, and join them again later. A push leaves only once, so a copy joins.
func (r *repo) deferPush(p *push, deadline time.Time) {
	again := &push{Push: p.Push, pack: p.pack, asker: p.asker, bytes: p.bytes, deadline: deadline, deferredAt: cmp.Or(p.deferredAt, r.env.Now())}
	r.pending[string(p.Id)] = again
	r.turns.leave(p)
	r.env.After(deferGap, func() {
		r.coordinator.arrivals++
		again.arrival = r.coordinator.arrivals
		r.enqueue(again)
	})
}

// lacksHistory takes a replica's word that its history is too short to show whether some of the pushes were sent before.
// Unless the others may be about to vote, those pushes give up their turn. They try again until their deadline,
// as a replica may be copying that history, or one that has it may return.
func (b *ballot) lacksHistory(replica protocol.Peer, ids [][]byte) (ended bool) {
	r, now := b.repo, b.repo.env.Now()
	if !slices.Contains(b.forgetful, replica) {
		b.forgetful = append(b.forgetful, replica)
	}
	hopeful := now.Sub(b.openedAt) < yieldAfter+4*r.env.RoundTrip() || b.poll.isRunning(now)
	if r.phase != settled || b.mayDoWithout(b.forgetful) && hopeful {
		return false
	}
	b.yield(ids, func(p *push) {
		if now.Add(deferGap).Before(p.deadline) {
			r.deferPush(p, p.deadline)
		} else {
			r.finish(p, protocol.Refuse(pb.Why_EXPIRED, "too few have the history that shows whether this write was sent before"))
		}
	})
	return true
}

// donorFallsShort reports whether the ballot's push takes its objects from a position that its parent or its stage has not committed.
// A reopening has then lost that position. The replicas cannot tell it from one that they have missed, and would seek it for seconds.
func (b *ballot) donorFallsShort() bool {
	t := b.repo.term
	name, position := protocol.SourceOfObjects(b.repo.name, b.pushes[0].Push)
	if name == "" {
		return false
	}
	if donor := t.repos[name]; donor != nil && donor.phase == settled {
		return donor.state.GetPosition() < position
	}
	// Only a ballot that has to ask again pays for settling the donor.
	if b.poll.resend > firstResend && t.coordinator.Map.Group(name) == t.config.Group {
		t.repo(name).proceed()
	}
	return false
}
