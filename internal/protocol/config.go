package protocol

import (
	"slices"

	"quorate/internal/protocol/pb"

	"github.com/cespare/xxhash/v2"
)

// IsJoint reports whether the group is in the second stage of a move, in which its new members count.
func IsJoint(c *pb.Config) bool { return len(c.GetNext()) > 0 }

// IsMoving reports whether the group is in either stage of a move.
func IsMoving(c *pb.Config) bool { return len(Target(c)) > 0 }

// Target returns the members that a group will have after its move, or nil if it is not moving.
func Target(c *pb.Config) []*pb.Member {
	if IsJoint(c) {
		return c.Next
	}
	return c.GetPlanned()
}

// NextStage returns the members and next of the configuration that follows c, once its coordinator has finished copying.
// Pushes commit without the learners, so only a joint configuration can make sure that the new members have them all.
func NextStage(c *pb.Config) (members, next []*pb.Member) {
	if IsJoint(c) {
		return c.Next, nil
	}
	return c.Members, c.Planned
}

// HasMajority reports whether the members for which yes holds are a majority:
// in a joint configuration, of the old members and of the new.
func HasMajority(c *pb.Config, yes func(*pb.Member) bool) bool {
	return IsMajority(c.GetMembers(), yes) && (!IsJoint(c) || IsMajority(c.Next, yes))
}

// IsMajority reports whether yes holds for more than half of members.
func IsMajority(members []*pb.Member, yes func(*pb.Member) bool) bool {
	n := 0
	for _, m := range members {
		if yes(m) {
			n++
		}
	}
	return 2*n > len(members)
}

// IsQuorum reports whether peers include a majority.
func IsQuorum(c *pb.Config, peers []Peer) bool {
	return HasMajority(c, func(m *pb.Member) bool { return IsAmong(m, peers) })
}

// Reachable reports whether a majority seems to be up, without some members.
func Reachable(c *pb.Config, env Env, without ...Peer) bool {
	return HasMajority(c, func(m *pb.Member) bool { return IsUp(c, env, m) && !IsAmong(m, without) })
}

// IsUp reports whether a member seems to be up. A disk that its node has replaced is not, though the node is.
func IsUp(c *pb.Config, env Env, m *pb.Member) bool {
	return !IsReplaced(c, m) && env.UpFor(m.Node) > 0 && isOnDisk(m, env.Disk(m.Node))
}

// IsReplaced reports whether a move gives a member's place to another disk of the same node.
func IsReplaced(c *pb.Config, m *pb.Member) bool {
	return slices.ContainsFunc(Target(c), func(next *pb.Member) bool { return next.Node == m.Node && next.Disk != m.Disk })
}

// isOnDisk reports whether a member's node is on that member's disk, given the one from which it was last heard.
func isOnDisk(m *pb.Member, heard uint64) bool { return heard == 0 || heard == m.Disk }

// IsStranger reports whether one of a group's nodes is on a disk that is no member of it, old or new. A node that has
// lost its disk is a stranger to each of its groups until that group's turn to be refilled. Its answers count for nothing there.
func IsStranger(c *pb.Config, env Env, node string) bool {
	disk := env.Disk(node)
	return disk != 0 && !HasMember(c, Peer{node, disk})
}

// Voters returns the members that count toward a majority: in a joint configuration, the old and the new.
func Voters(c *pb.Config) []*pb.Member {
	if IsJoint(c) {
		return slices.Concat(c.Members, c.Next)
	}
	return c.GetMembers()
}

// MayCoordinate reports whether node may lead a group, if it still has the disk that votes.
func MayCoordinate(c *pb.Config, node string) bool {
	return slices.ContainsFunc(Voters(c), func(m *pb.Member) bool { return m.Node == node })
}

// HasMember reports whether p is an old or a new member. A learner is a new one.
func HasMember(c *pb.Config, p Peer) bool {
	return slices.ContainsFunc(c.GetMembers(), p.Is) || slices.ContainsFunc(Target(c), p.Is)
}

// Additions returns the members that a move adds.
func Additions(c *pb.Config) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(Target(c)), func(m *pb.Member) bool { return slices.ContainsFunc(c.Members, m.EqualVT) })
}

// IsAdded reports whether one of Additions is on a node.
func IsAdded(c *pb.Config, node string) bool {
	return slices.ContainsFunc(Target(c), func(m *pb.Member) bool { return m.Node == node && !slices.ContainsFunc(c.Members, m.EqualVT) })
}

// Needed returns the members without which a move must not end: those that it adds or, if it makes the group smaller, all that stay.
// Otherwise it could drop a good copy and keep a dead one.
func Needed(c *pb.Config) []*pb.Member {
	if len(Target(c)) < len(c.Members) {
		return Target(c)
	}
	return Additions(c)
}

// Believes reports whether a peer's word on what is committed is about this lineage.
// A disk from before a reopening has the name of a member, but another id and an older epoch.
func Believes(c *pb.Config, p Peer, epoch *pb.Epoch) bool {
	return c.GetLineage() == 0 || HasMember(c, p) || epoch.GetVersion() >= c.Version
}

// NodesOf returns each member's node once, the group's home first.
func NodesOf(c *pb.Config) []string {
	nodes := make([]string, 0, len(c.GetMembers())+1)
	for _, members := range [][]*pb.Member{c.GetMembers(), Target(c)} {
		for _, m := range members {
			if !slices.Contains(nodes, m.Node) {
				nodes = append(nodes, m.Node)
			}
		}
	}
	return nodes
}

// GroupOf returns the group of a repository in a cluster of that many groups.
// A fork, named parent~anything, lives beside its parent.
func GroupOf(repo string, groups uint32) uint32 {
	return uint32(xxhash.Sum64String(FamilyOf(repo)) % uint64(groups))
}

// IsAmong reports whether one of peers is the member.
func IsAmong(m *pb.Member, peers []Peer) bool { return slices.Contains(peers, Peer{m.Node, m.Disk}) }

// NamesOf returns the node of each peer.
func NamesOf(peers []Peer) []string {
	names := make([]string, len(peers))
	for i, p := range peers {
		names[i] = p.Node
	}
	return names
}
