package coordinator

import (
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// A replica that restarts on an old disk gets back what it has lost from the other members (rule 20).
// So its word that something is durable counts only beside that of a member which it would ask.

// ack is a member's word that a promise or an entry is durable.
type ack struct {
	protocol.Peer
	// excluded lists the nodes that it might not ask.
	excluded []string
	// restarts is how often its node may have restarted by then.
	restarts uint64
	// early is set if the coordinator still excluded its node. That may end unseen, as acknowledgements are counted only when one comes.
	early bool
}

// restarted voids the acknowledgements that the sender gave before. Its disk may no longer have those writes.
func (c *Coordinator) restarted(req request) {
	c.restarts[req.from.Node]++
	c.answer(req, nil, protocol.Yes)
}

// acknowledge takes a member's yes, in place of any earlier one.
func (p *poll) acknowledge(from protocol.Peer, yes *pb.Done) {
	p.acks = slices.DeleteFunc(p.acks, func(a ack) bool { return a.Peer == from })
	c := p.term.coordinator
	p.acks = append(p.acks, ack{from, yes.Excluded, c.restarts[from.Node], slices.Contains(c.Excluded(p.term.config), from)})
}

// ackOf returns a member's acknowledgement, or nil if it has given none that this coordinator may count.
func (p *poll) ackOf(m *pb.Member) *ack {
	c := p.term.coordinator
	i := slices.IndexFunc(p.acks, func(a ack) bool { return a.Is(m) })
	if i < 0 || p.acks[i].restarts != c.restarts[m.Node] {
		return nil
	}
	// If one of the two has declared the other absent, that node may restart without telling this one.
	if slices.Contains(p.acks[i].excluded, c.Self) || protocol.IsAmong(m, c.Excluded(p.term.config)) {
		return nil
	}
	return &p.acks[i]
}

// isDurableOn reports whether a majority of members has acknowledged, each beside another that it would ask.
func (p *poll) isDurableOn(members []*pb.Member) bool {
	return protocol.IsMajority(members, func(m *pb.Member) bool {
		a := p.ackOf(m)
		return a != nil && (len(members) == 1 || slices.ContainsFunc(members, func(other *pb.Member) bool {
			b := p.ackOf(other)
			return b != nil && b != a && !slices.Contains(a.excluded, b.Node) && !slices.Contains(b.excluded, a.Node)
		}))
	})
}

// isDurable is isDurableOn the group's members and, in a joint configuration, on the new ones too.
func (p *poll) isDurable() bool {
	config := p.term.config
	return p.isDurableOn(config.Members) && (!protocol.IsJoint(config) || p.isDurableOn(config.Next))
}

// awaitBetterAcks has those asked again whose acknowledgements were restricted or are void.
func (p *poll) awaitBetterAcks() {
	for _, a := range p.acks {
		if len(a.excluded) > 0 || a.early || p.ackOf(&pb.Member{Node: a.Node, Disk: a.Disk}) == nil {
			p.await(a.Node)
		}
	}
}

// reachable reports whether a majority seems to be up, among the members whose acknowledgements this coordinator may count.
func (c *Coordinator) reachable(config *pb.Config) bool {
	return protocol.Reachable(config, c.Env, c.Excluded(config)...)
}
