package recovery

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// exclusions has the keepers of each absence, in order, for other loops to read. It never changes.
// While a member is absent, it is consulted for every message of every push.
type exclusions []exclusion

type exclusion struct {
	absent  protocol.Peer
	keepers []protocol.Peer
}

func (r *Recovery) updateExcluded() {
	var e exclusions
	for _, absent := range inOrder(r.absent) {
		var keepers []protocol.Peer
		for member, k := range r.absent[absent].keepers {
			if !k.unasked && !k.waived {
				keepers = append(keepers, member)
			}
		}
		if keepers != nil {
			e = append(e, exclusion{absent, keepers})
		}
	}
	r.excluded.Store(&e)
}

func (r *Recovery) exclusions() exclusions {
	if e := r.excluded.Load(); e != nil {
		return *e
	}
	return nil
}

// bars reports whether so many members of a group may keep a note that it would excuse one of the two from the other's restart.
func (e exclusion) bars(self protocol.Peer, config *pb.Config) bool {
	barsOn := func(s side) bool {
		return len(s) > 2 && s.has(e.absent) && s.has(self) && s.enough(func(member protocol.Peer) bool { return slices.Contains(e.keepers, member) })
	}
	return barsOn(config.GetMembers()) || barsOn(config.GetNext())
}

// excludes reports whether a member is among Excluded.
func (r *Recovery) excludes(member protocol.Peer, config *pb.Config) bool {
	return slices.ContainsFunc(r.exclusions(), func(e exclusion) bool { return e.absent == member && e.bars(r.self, config) })
}

// Excluded returns the members with which this one may make no majority of a configuration. Any goroutine may call it.
func (r *Recovery) Excluded(config *pb.Config) (members []protocol.Peer) {
	for _, e := range r.exclusions() {
		if e.bars(r.self, config) {
			members = append(members, e.absent)
		}
	}
	return members
}

// ExcludedAnywhere is Excluded for a configuration that this node does not know.
func (r *Recovery) ExcludedAnywhere() (members []protocol.Peer) {
	for _, e := range r.exclusions() {
		members = append(members, e.absent)
	}
	return members
}

// awaitedKeepers returns the groups in which the node still excludes a member that has returned, and the keepers on whom that depends.
func (r *Recovery) awaitedKeepers() (keepers map[protocol.Peer]bool, groups map[uint32]bool) {
	keepers, groups = map[protocol.Peer]bool{}, map[uint32]bool{}
	for absent, a := range r.absent {
		if !r.isUp(absent) {
			continue
		}
		for _, group := range r.sharedWith()[absent] {
			if config := r.Map.Config(group); r.excludes(absent, config) {
				groups[group] = true
				for member, k := range a.keepers {
					keepers[member] = keepers[member] || !k.waived && votesIn(config, member)
				}
			}
		}
	}
	return keepers, groups
}
