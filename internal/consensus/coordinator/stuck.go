package coordinator

import (
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Members stay loyal to a coordinator that they hear, though they may be a majority only without it. So one whose poll
// finds no majority offers its group to the others, and names those that have failed it (rule 23).
// A member takes the group if its pre-vote finds a majority among the rest. Otherwise the term goes on.

const (
	// stuckAfter is the gap between resends from which a poll is stuck, and the least between a term's offers.
	stuckAfter = 500 * time.Millisecond
	// heirGap lets one heir claim the group before the next is asked.
	heirGap = firstResend / 2
)

// giveWay offers the group, unless no coordinator could do better.
func (p *poll) giveWay() {
	t, c := p.term, p.term.coordinator
	stuck, helpers := &pb.Stuck{Epoch: t.epoch}, slices.Clone(p.acks)
	for _, m := range protocol.Voters(t.config) {
		switch {
		case p.hasAckOf(m):
		case !slices.Contains(p.awaited, m.Node):
			helpers = append(helpers, ack{Peer: protocol.Peer{Node: m.Node, Disk: m.Disk}})
		case t.env.UpFor(m.Node) > 0 && !slices.Contains(p.excluding, m.Node):
			stuck.Failed = append(stuck.Failed, m.Node)
		}
	}
	failed := func(node string) bool { return slices.Contains(stuck.Failed, node) }
	if t.env.Now().Before(t.offerAt) || isQuorum(t.config, helpers) || !protocol.HasMajority(t.config, func(m *pb.Member) bool { return !failed(m.Node) }) {
		return
	}
	t.offerAt = t.env.Now().Add(stuckAfter)
	offer := leadRequest(t.config, t.epoch, true)
	offer.GetCampaign().Stuck = stuck
	for i, heir := range slices.DeleteFunc(without(c.candidates(t.config), c.Self), failed) {
		t.env.After(time.Duration(i)*heirGap, func() { t.env.Send(heir, offer) })
	}
}

// considerOffer claims the group if a majority that can commit together would have this node.
func (t *term) considerOffer(stuck *pb.Stuck) {
	highest := stuck.Epoch
	p := t.termPoll(&pb.Message_PreVote{PreVote: &pb.PreVote{Offered: stuck.Epoch}})
	p.deadline = t.env.Now().Add(preVoteTimeout)
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		if m.GetDone() == nil {
			return false
		}
		highest = protocol.MaxEpoch(highest, m.Epoch)
		if p.acknowledge(from, m.GetDone()); isQuorum(t.config, p.acks) {
			p.close()
			t.claim(highest)
		}
		return true
	}
	t.openTo(p, slices.DeleteFunc(slices.Clone(t.nodes), func(node string) bool { return slices.Contains(stuck.Failed, node) })...)
}
