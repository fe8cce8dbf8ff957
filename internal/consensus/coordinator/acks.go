package coordinator

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A replica that restarts on an old disk gets back what it has lost from the other members (rule 20).
// So its word that something is durable counts only if no restart has come between, and only beside members that it would ask.

// ack is a member's word that a promise or an entry is durable.
type ack struct {
	protocol.Peer
	// excluded lists the nodes that it has declared absent.
	excluded []string
}

// restarted voids every acknowledgement so far in the teller's groups, even one that is still on its way. Some disk may no longer have those writes.
// Other groups are told by their own members. To void theirs too would let no push through while a zone returns.
func (c *Coordinator) restarted(req request) {
	for _, t := range c.terms {
		if slices.Contains(t.nodes, req.from.Node) {
			t.restarts++
		}
	}
	c.answer(req, nil, protocol.Yes)
}

// startAfresh asks again for the acknowledgements that a restart has voided, and reports whether there was one.
func (p *poll) startAfresh() bool {
	if p.restarts == p.term.restarts {
		return false
	}
	for _, a := range p.acks {
		p.await(a.Node)
	}
	p.restarts, p.acks = p.term.restarts, nil
	p.term.coordinator.calls.Renew(&p.Call)
	for _, node := range p.awaited {
		p.ask(node)
	}
	return true
}

// acknowledge takes a member's yes, in place of any earlier one.
func (p *poll) acknowledge(from protocol.Peer, yes *pb.Done) {
	p.acks = append(slices.DeleteFunc(p.acks, func(a ack) bool { return a.Peer == from }), ack{from, yes.Excluded})
}

func (p *poll) hasAckOf(m *pb.Member) bool {
	return slices.ContainsFunc(p.acks, func(a ack) bool { return a.Is(m) })
}

// isDurableOn reports whether a majority of members has acknowledged, none of which excludes another.
func (p *poll) isDurableOn(members []*pb.Member) bool { return hasMajority(p.acks, members) }

func hasMajority(acks []ack, members []*pb.Member) bool {
	without := func(i int) []ack { return slices.Delete(slices.Clone(acks), i, i+1) }
	for i, a := range acks {
		if j := slices.IndexFunc(acks, func(b ack) bool { return slices.Contains(a.excluded, b.Node) }); j >= 0 {
			return hasMajority(without(i), members) || hasMajority(without(j), members)
		}
	}
	return protocol.IsMajority(members, func(m *pb.Member) bool { return slices.ContainsFunc(acks, func(a ack) bool { return a.Is(m) }) })
}

// isDurable is isDurableOn the group's members and, in a joint configuration, on the new ones too.
func (p *poll) isDurable() bool { return isQuorum(p.term.config, p.acks) }

func isQuorum(config *pb.Config, acks []ack) bool {
	return hasMajority(acks, config.Members) && (!protocol.IsJoint(config) || hasMajority(acks, config.Next))
}

// awaitBetterAcks has those asked again whose acknowledgements exclude another that has come.
func (p *poll) awaitBetterAcks() {
	for _, a := range p.acks {
		if slices.ContainsFunc(p.acks, func(b ack) bool { return slices.Contains(a.excluded, b.Node) }) {
			p.await(a.Node)
		}
	}
}

// holders returns how far the disks have come that have acknowledged. A gateway hears of this node's own anyway.
func (p *poll) holders() (watermarks []*pb.Watermark) {
	for _, a := range p.acks {
		if w := p.term.coordinator.HeardOf(a.Node); w != nil && a.Node != p.term.coordinator.Self {
			watermarks = append(watermarks, w)
		}
	}
	return watermarks
}

// reachable reports whether a majority seems to be up, among the members whose acknowledgements this coordinator may count.
func (c *Coordinator) reachable(config *pb.Config) bool {
	return protocol.Reachable(config, c.Env, c.Excluded(config)...)
}
