package node

import (
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/recovery"
)

// listed returns the groups whose repositories the node can list in full.
func (n *node) listed() []uint32 {
	groups := n.memberOf()
	n.withRecovery(func(r *recovery.Recovery) { groups = slices.DeleteFunc(groups, r.IsIncomplete) })
	return groups
}

// memberOf returns the groups that the node's map gives to its present disk.
func (n *node) memberOf() (groups []uint32) {
	self, placement := protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}, n.control.Map()
	for group := range placement.Groups() {
		if protocol.HasMember(placement.Config(group), self) {
			groups = append(groups, group)
		}
	}
	return groups
}
