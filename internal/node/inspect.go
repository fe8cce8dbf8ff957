package node

import (
	"slices"

	"quorate/internal/consensus/recovery"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// listed returns the groups whose repositories the node can list in full, and the version that it has promised to each.
func (n *node) listed() (groups []uint32, versions []uint64) {
	groups = n.memberOf()
	n.withRecovery(func(r *recovery.Recovery) { groups = slices.DeleteFunc(groups, r.IsIncomplete) })
	promises := n.store.Promises()
	for _, group := range groups {
		versions = append(versions, promises[group].GetVersion())
	}
	return groups, versions
}

// memberOf returns the groups that the node's map gives to its present disk.
func (n *node) memberOf() (groups []uint32) {
	self, placement := protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}, n.control.Map()
	for _, group := range placement.GroupsOf(self.Node) {
		if protocol.HasMember(placement.Config(group), self) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (n *node) heldGroups() (held []uint32) {
	n.withRecovery(func(r *recovery.Recovery) { held = r.HeldGroups() })
	return held
}

func (n *node) isCatchingUp(repo string) (is bool) {
	if roles := n.roles.Load(); roles != nil {
		n.replicaLoop.Do(func() { is = roles.Replica.IsCatchingUp(repo) })
	}
	return is
}

func (n *node) nodesVersion() uint64 { return n.control.View().NodesVersion() }

func (n *node) voter() clustermap.Voter {
	return clustermap.Voter{
		Peer: protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}, Waits: !n.recovered.Load(), Renewed: n.renewed,
		Trusted: func() bool { return false }, Met: func(m *pb.Member) bool { return n.network.HeardOf(m.Node).GetDisk() == m.Disk },
	}
}

// isTrusted is about the node's rights. That disks are never put back says nothing of one that was emptied.
func (n *node) isTrusted(r *recovery.Recovery) bool {
	return r.IsTrusted() && (!n.renewed || n.cluster.Trusted() != 0)
}

// awaitedVoters is roles.Options.AwaitedVoters.
func (n *node) awaitedVoters(r *recovery.Recovery) []string {
	return n.control.AwaitedVoters(n.voter(), n.isTrusted(r), func(node string) bool { return n.network.UpFor(node) > 0 })
}

func (n *node) tables(digest uint64, offered []byte) []byte {
	self := n.voter()
	if roles := n.roles.Load(); roles != nil {
		self.Trusted = func() (trusted bool) {
			n.withRecovery(func(r *recovery.Recovery) { trusted = n.isTrusted(r) })
			return trusted
		}
		self.Absent = slices.DeleteFunc(roles.Recovery.ExcludedAnywhere(), func(absent protocol.Peer) bool {
			return absent.Disk != n.control.View().Node(absent.Node).GetDisk()
		})
		if self.Waits {
			n.withRecovery(func(r *recovery.Recovery) {
				_, groups := r.Awaited()
				self.Waits = groups > 0
			})
		}
	}
	return n.control.Tables(self, digest, offered)
}
