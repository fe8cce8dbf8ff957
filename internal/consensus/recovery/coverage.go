package recovery

import (
	"sort"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// A node may have shared more groups with a peer than its map shows, and have lost what it held of them.
// So an absence holds only in the groups that it lists, where the node needed nothing from the peer.

// lists reports whether an absence names a group. One with no list is a new disk's or an earlier release's, and names all.
func lists(a *pb.Absence, group uint32) bool {
	return len(a.GroupBounds) == 0 || sort.Search(len(a.GroupBounds), func(i int) bool { return a.GroupBounds[i] > group })%2 == 1
}

// withGroups returns copies of absences that list their groups.
func (r *Recovery) withGroups(absences []*pb.Absence) (copies []*pb.Absence) {
	if r.Start.NewDisk || len(absences) == 0 {
		return absences
	}
	byMember := map[protocol.Peer]*pb.Absence{}
	for _, a := range absences {
		a = a.CloneVT()
		a.GroupBounds = []uint32{0, 0}
		byMember[absentee(a)], copies = a, append(copies, a)
	}
	for group := range r.Map.Groups() {
		config := r.Map.Config(group)
		if !r.takesPart(config) {
			continue
		}
		for member, a := range byMember {
			switch last := len(a.GroupBounds) - 1; {
			case !protocol.HasMember(config, member) || !r.needsNothingFrom(member, config):
			case a.GroupBounds[last] == group:
				a.GroupBounds[last]++
			default:
				a.GroupBounds = append(a.GroupBounds, group, group+1)
			}
		}
	}
	return copies
}

// needsNothingFrom is about an absent member. One that has answered is up, and so no longer absent.
func (r *Recovery) needsNothingFrom(member protocol.Peer, config *pb.Config) bool {
	return !r.Waits(config.Group) || r.covers(r.peer(member).absent, member, config)
}
