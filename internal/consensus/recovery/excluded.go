package recovery

import (
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// exclusions is a copy of the absences for other loops to read. It never changes.
type exclusions struct {
	absent, onRecord []protocol.Peer
	notedBy          []string
	// keepers has those of each member with a binding.
	keepers       map[protocol.Peer]keeping
	recordUnknown bool
}

func (r *Recovery) updateExcluded() {
	keepers := map[protocol.Peer]keeping{}
	for member, b := range r.bindings {
		if unnoted := r.unnoted(b); len(unnoted) > 0 {
			keepers[member] = keeping{b.keepers, unnoted}
		}
	}
	if len(r.absent)+len(r.onRecord)+len(keepers) == 0 && !r.recordUnknown {
		r.excluded.Store(nil)
		return
	}
	r.excluded.Store(&exclusions{
		absent: inOrder(r.absent), onRecord: slices.Clone(r.onRecord), notedBy: slices.Clone(r.notedBy),
		keepers: keepers, recordUnknown: r.recordUnknown,
	})
}

// Excluded returns the members with which this one may not make a majority of a configuration alone. Any goroutine may call it.
func (r *Recovery) Excluded(config *pb.Config) []protocol.Peer {
	e := r.excluded.Load()
	if e == nil {
		return nil
	}
	others := r.others(config)
	return slices.DeleteFunc(slices.Clone(others), func(member protocol.Peer) bool {
		withdrawn := !eitherSide(config, func(members []*pb.Member) bool {
			return mayGoUnheard(members, others, member, func(node string) bool { return !slices.Contains(e.notedBy, node) })
		})
		onRecord := e.recordUnknown || slices.Contains(e.onRecord, member)
		kept := e.keepers[member].bind(config, others, member)
		return !kept && !slices.Contains(e.absent, member) && (!onRecord || withdrawn)
	})
}

// mayGoUnheard reports whether this node or an absent member, at a later start, could hear only from those of some members that are unaware of the absence's withdrawal.
func mayGoUnheard(members []*pb.Member, others []protocol.Peer, absent protocol.Peer, unaware func(node string) bool) bool {
	return countNodes(others, func(other protocol.Peer) bool {
		return other.Node != absent.Node && hasNode(members, other.Node) && unaware(other.Node)
	}) >= leastAnswers(members)
}

// eitherSide reports whether something holds of a group's old members or of its new ones.
func eitherSide(config *pb.Config, holds func([]*pb.Member) bool) bool {
	return holds(config.Members) || holds(config.Next)
}

// ExcludedAnywhere is Excluded for a configuration that this node does not know. It is not ok if any node might be.
func (r *Recovery) ExcludedAnywhere() (members []protocol.Peer, ok bool) {
	if e := r.excluded.Load(); e != nil {
		return slices.Concat(e.absent, e.onRecord, inOrder(e.keepers)), !e.recordUnknown
	}
	return nil, true
}
