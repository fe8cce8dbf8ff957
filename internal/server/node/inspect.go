package node

import (
	"quorate/internal/consensus/protocol"
)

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
