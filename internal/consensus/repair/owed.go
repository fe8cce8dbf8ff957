package repair

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Both ends see a link break, but mostly only one has missed anything. A member is sent every entry for as long as it hears the
// coordinator, so it has been away from a group only if it has lost the node that it promised, or so many members that they may have chosen another.
// Only then does it owe a comparison, and one with a member that is current settles that. When a zone returns, each
// of its groups is thus compared once, and not four times. The routine comparison finds whatever this overlooks.

// gatherFor is how long a group that has a member down waits for it. Links come back one by one, and each would cause a comparison.
const gatherFor = 250 * time.Millisecond

// debts is the comparisons that a node owes since it was away.
type debts struct {
	// broken holds the peers whose link has broken since all of their groups were last compared.
	broken map[string]bool
	// owed holds, for each peer, the groups in which it may have more than this node, each with the number of the event that showed that.
	owed   map[string]map[uint32]uint64
	events uint64
	// eventAt is when the last of those was, and gathering is set while a payment waits for gatherFor.
	eventAt   time.Time
	gathering bool
}

// oweFor takes note of the groups from which the node has been away, now that its link to a peer is back.
func (f *Finder) oweFor(peer string) {
	f.events, f.eventAt = f.events+1, f.Env.Now()
	stayed := map[string]bool{f.Self: true}
	for other := range f.sharedGroups() {
		stayed[other] = !f.broken[other] && f.Env.UpFor(other) > 0
	}
	var attended []uint32
	for _, group := range f.sharedGroups()[peer] {
		if f.Replica.Promised(group).GetNode() != peer && protocol.HasMajority(f.Map.Config(group), func(m *pb.Member) bool { return stayed[m.Node] }) {
			attended = append(attended, group)
		} else {
			f.oweAll(group)
		}
	}
	f.askForClaims(peer, attended)
}

// askForClaims finds the groups that a peer took over while only the link between the two was broken. This node has heard
// nothing of those terms. A peer that was away itself has only earlier epochs to show, so its return costs one short message.
func (f *Finder) askForClaims(peer string, groups []uint32) {
	if len(groups) == 0 || !f.broken[peer] {
		return
	}
	promised := make(map[uint32]*pb.Epoch, len(groups)) // The peer's next push would raise them, and bring only its own repository.
	for _, group := range groups {
		promised[group] = f.Replica.Promised(group)
	}
	m := &pb.Message{To: pb.Role_REPAIR, From: pb.Role_REPAIR, Body: &pb.Message_Compare{Compare: &pb.Compare{ClaimsOf: groups}}}
	f.calls.Ask(peer, m, compareTimeout, func(answer *pb.Message) {
		if answer == nil && f.Env.UpFor(peer) > 0 { // Otherwise the link's next return asks again.
			f.askForClaims(peer, groups)
			return
		}
		f.events++
		for _, claimed := range answer.GetListed().GetClaimed() {
			if known, asked := promised[claimed.Group]; asked && protocol.CompareEpochs(claimed.Epoch, known) > 0 {
				f.oweAll(claimed.Group)
			}
		}
		f.pay()
	})
}

// claimsOf answers askForClaims.
func (f *Finder) claimsOf(groups []uint32) *pb.Listed {
	listed := &pb.Listed{}
	for _, group := range groups {
		if epoch := f.Replica.Promised(group); epoch.GetNode() == f.Self {
			listed.Claimed = append(listed.Claimed, &pb.Claimed{Group: group, Epoch: epoch})
		}
	}
	return listed
}

func (f *Finder) oweAll(group uint32) {
	_, nodes := f.Map.ConfigAndNodes(group)
	for _, node := range nodes {
		if node != f.Self {
			f.owe(node, group)
		}
	}
}

func (f *Finder) owe(peer string, group uint32) {
	if f.owed[peer] == nil {
		f.owed[peer] = map[uint32]uint64{}
	}
	f.owed[peer][group] = f.events
}

// pay starts the comparisons that are owed, each group with one peer at a time, and the healthiest first.
func (f *Finder) pay() {
	if len(f.owed) == 0 {
		return
	}
	taken := map[uint32]bool{}
	for _, c := range f.running {
		if !c.stalled {
			for _, group := range slices.Concat(c.groups, c.unexplained) {
				taken[group] = true
			}
		}
	}
	peers := slices.Sorted(maps.Keys(f.owed))
	slices.SortStableFunc(peers, func(a, b string) int { return int(f.Env.Health(b)) - int(f.Env.Health(a)) })
	self := f.self()
	isEarly := f.Env.Now().Sub(f.eventAt).Abs() < gatherFor
	for _, peer := range peers {
		if f.isDown(peer) || f.running[peer] != nil {
			continue
		}
		var groups []uint32
		for _, group := range slices.Sorted(maps.Keys(f.owed[peer])) {
			switch config, nodes := f.Map.ConfigAndNodes(group); {
			case !slices.Contains(nodes, peer) || !slices.ContainsFunc(config.GetMembers(), self.Is): // A move fills a new disk, a group at a time.
				f.forgive(peer, group, f.events)
			case taken[group]:
			case isEarly && slices.ContainsFunc(nodes, f.isDown):
				f.payLater()
			default:
				groups, taken[group] = append(groups, group), true
			}
		}
		if len(groups) > 0 {
			f.comparing[peer] = nil
			f.run(&comparison{peer: peer, groups: groups})
		}
	}
}

func (f *Finder) payLater() {
	if !f.gathering {
		f.gathering = true
		f.Env.After(gatherFor, func() {
			f.gathering, f.eventAt = false, time.Time{}
			f.pay()
		})
	}
}

// forgive ends a debt, unless an event after the given one has renewed it.
func (f *Finder) forgive(peer string, group uint32, event uint64) {
	if f.owed[peer][group] <= event {
		if delete(f.owed[peer], group); len(f.owed[peer]) == 0 {
			delete(f.owed, peer)
		}
	}
}

// paid takes note of the groups that a peer has compared. Where it is current, no other member need be asked.
func (f *Finder) paid(c *comparison, compared, current []uint32) {
	for _, group := range compared {
		f.forgive(c.peer, group, c.askedAfter)
	}
	for _, group := range current {
		if _, asked := slices.BinarySearch(compared, group); asked {
			_, nodes := f.Map.ConfigAndNodes(group)
			for _, node := range nodes {
				f.forgive(node, group, c.askedAfter)
			}
		}
	}
}

// currentIn returns those of groups in which this node knows of nothing that it has missed, unless from the asker.
func (f *Finder) currentIn(groups []uint32, asker string) (current []uint32) {
	if f.Replica.Backlog() > 0 {
		return nil
	}
	for _, group := range groups {
		if group >= f.Map.Groups() {
			continue
		}
		_, nodes := f.Map.ConfigAndNodes(group)
		mayHaveMore := func(node string) bool {
			_, owed := f.owed[node][group]
			return node != asker && node != f.Self && (owed || f.Env.UpFor(node) == 0)
		}
		if !slices.ContainsFunc(nodes, mayHaveMore) {
			current = append(current, group)
		}
	}
	return current
}
