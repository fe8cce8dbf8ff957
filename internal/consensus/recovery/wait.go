package recovery

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The node hears from each side of a group. A majority that counts itself is always enough, as it holds every write. A member that
// waits may be on an old disk too, so failing that, the whole side must answer, apart from those that are excused.
//
// Control may have gone back in time together with the node, so no map shows in which groups the disk has counted. A group that
// the node is not in is therefore dormant, and waits as soon as any map has the node in it. That is also why a learner asks, and why
// a voter asks the side that it is not on: their promises show whether a later configuration has taken effect.

// patientFor is how long a node whose disk is trusted waits for members that are away.
// Within that time every gateway has dialled it again, and so has said whether it remembers a later write.
const patientFor = 10 * time.Second

// recheckGap spaces the questions to a member that was waiting itself.
const recheckGap = time.Second

// peer is the state of the recovery from one other disk.
type peer struct {
	// answers has its last answer about each waiting group.
	answers map[uint32]answer
	// busy is set while a question is out, and failing if the last one got no answer.
	busy, failing bool
	askedAt       time.Time
	// seen is set once it has been up since the node started, or was last cut off.
	seen bool
}

// answer is a member's word about one version of a group, past which it had promised none.
type answer struct {
	version uint64
	// waits says that the member may have lost a promise itself, and lacks that it may have lost only entries.
	waits, lacks bool
	// notes has those that it keeps for the group, and that name this node.
	notes []groupNote
}

// groupNote is a note as it stands for one group.
type groupNote struct {
	*pb.Note
	afterLoss uint64
}

func (r *Recovery) peer(member protocol.Peer) *peer {
	if r.peers[member] == nil {
		r.peers[member] = &peer{answers: map[uint32]answer{}}
	}
	return r.peers[member]
}

// Waits reports whether the replica must not yet count in a group.
func (r *Recovery) Waits(group uint32) bool { return int(group) < len(r.counts) && !r.counts[group] }

// MustWait is Waits for a replica that has been asked something. Its sender may have brought a map of which the recovery has not heard.
func (r *Recovery) MustWait(group uint32) bool {
	if r.hasJoined(group) {
		r.MapChanged()
	}
	return r.Waits(group)
}

// hasJoined reports whether the node is in a group that was dormant.
func (r *Recovery) hasJoined(group uint32) bool {
	return r.Waits(group) && !r.waiting[group] && protocol.HasMember(r.Map.Config(group), r.self)
}

// wakeGroups has the dormant groups wait that the node has joined.
func (r *Recovery) wakeGroups() {
	var changed []uint32
	changed, r.wokenAt = r.Map.ChangedSince(r.Self, r.wokenAt)
	for _, group := range changed {
		if r.hasJoined(group) {
			r.waiting[group] = true
		}
	}
}

func (r *Recovery) reviewGroups() {
	r.wakeGroups()
	if r.isAskingEverybody() { // Each answer ends the waits that it can, and a review follows the last.
		return
	}
	questions := map[protocol.Peer][]uint32{}
	for _, group := range slices.Sorted(maps.Keys(r.waiting)) {
		config := r.Map.Config(group)
		others := r.others(protocol.Voters(config))
		if r.endWait(group) || r.isMember(config) && r.isTelling(others) {
			continue
		}
		for _, member := range others {
			p := r.peer(member)
			if r.isUp(member) && !p.busy && (!r.answered(member, config) || r.mayHaveRecovered(member, config)) {
				questions[member] = append(questions[member], group)
			}
		}
	}
	for _, member := range inOrder(questions) {
		r.recoverFrom(member, r.occupiedFirst(questions[member]))
	}
}

func (r *Recovery) isAskingEverybody() bool {
	members := r.membersInOrder()
	return len(members) > 0 && !slices.ContainsFunc(members, func(member protocol.Peer) bool { return r.isAway(member) || !r.peer(member).busy })
}

func (r *Recovery) answered(member protocol.Peer, config *pb.Config) bool {
	return r.peer(member).answers[config.Group].version == config.Version
}

// mayHaveRecovered reports whether to ask again of a member that was waiting. Among three, a majority without this node is the whole side anyway.
func (r *Recovery) mayHaveRecovered(member protocol.Peer, config *pb.Config) bool {
	p := r.peer(member)
	said := p.answers[config.Group]
	return (said.waits || said.lacks) && r.Env.Now().Sub(p.askedAt) >= recheckGap &&
		slices.ContainsFunc(sidesOf(config), func(s side) bool { return s.has(member) && (!s.has(r.self) || len(s) > 3) })
}

// occupiedFirst moves the groups that hold repositories to the front. A node of a small cluster is in
// thousands of empty groups, and its users should not wait for the pages that ask about those.
func (r *Recovery) occupiedFirst(groups []uint32) []uint32 {
	var occupied, empty []uint32
	for _, group := range groups {
		if r.Disk.GroupDigest(group) != 0 {
			occupied = append(occupied, group)
		} else {
			empty = append(empty, group)
		}
	}
	return append(occupied, empty...)
}

// endWait lets the replica count in a group if it may, and reports whether there is nothing more to ask about that.
func (r *Recovery) endWait(group uint32) bool {
	config := r.Map.Config(group)
	others := r.others(protocol.Voters(config))
	switch {
	case !protocol.HasMember(config, r.self): // The group is dormant.
	case r.Replica.Promised(group).GetVersion() > config.Version: // The group has members that this map lacks.
		return false
	case slices.ContainsFunc(sidesOf(config), func(s side) bool { return len(r.awaitedOn(s, config)) > 0 }):
		return false
	default:
		for _, s := range sidesOf(config) {
			r.waive(r.neededOn(s, config)...)
		}
		r.assumeNotes(config)
		r.counts[group] = true
	}
	delete(r.waiting, group)
	for _, member := range others {
		delete(r.peer(member).answers, group)
	}
	return true
}

// awaitedOn returns the members for which the node waits on one side of a group.
func (r *Recovery) awaitedOn(s side, config *pb.Config) []protocol.Peer {
	needed := r.neededOn(s, config)
	if s.enough(func(member protocol.Peer) bool { return r.answered(member, config) }) {
		return slices.DeleteFunc(needed, r.isWaived)
	}
	return needed
}

// neededOn is awaitedOn with the members that are waived.
func (r *Recovery) neededOn(s side, config *pb.Config) []protocol.Peer {
	answered := func(member protocol.Peer) bool { return r.answered(member, config) }
	counts := func(m *pb.Member) bool {
		said := r.peer(peerOf(m)).answers[config.Group]
		return said.version == config.Version && !said.waits && (!said.lacks || !s.has(r.self)) // Of another side only the promises matter.
	}
	silent := slices.DeleteFunc(r.others(s), answered)
	switch {
	case protocol.IsMajority(s, counts):
		return nil
	case !s.enough(answered):
		return silent
	}
	return slices.DeleteFunc(silent, func(member protocol.Peer) bool {
		return s.has(r.self) && r.isAway(member) && (r.isNoted(pair{r.self, member}, s, config) || r.isNoted(pair{member, r.self}, s, config))
	})
}

// mayLackPromises is Waits, but for a node that waits only for a move's other side. Otherwise the two sides could wait for each other.
func (r *Recovery) mayLackPromises(group uint32) bool {
	config := r.Map.Config(group)
	return r.Waits(group) && (!r.isMember(config) ||
		slices.ContainsFunc(sidesOf(config), func(s side) bool { return s.has(r.self) && len(r.awaitedOn(s, config)) > 0 }))
}

// isNoted reports whether enough of a side's answers show that one member has declared another absent.
func (r *Recovery) isNoted(p pair, s side, config *pb.Config) bool {
	return !r.IsOld() && s.enough(func(keeper protocol.Peer) bool {
		return r.answered(keeper, config) && slices.ContainsFunc(r.peer(keeper).answers[config.Group].notes, func(n groupNote) bool {
			return pairOf(n.Note) == p && r.Cluster.KnowsVoids(n.afterLoss) && n.Voids >= r.Cluster.Voids(p.by.Node, p.absent.Disk)
		})
	})
}

// isWaived reports whether the node does without whatever a member may hold. That gives up nothing that can still be had.
func (r *Recovery) isWaived(member protocol.Peer) bool {
	return r.isAway(member) && (r.Cluster.GivenUp(member) || r.IsTrusted())
}

// IsTrusted reports whether an operator's word, for this disk or for all, has ended the wait for those who are away.
func (r *Recovery) IsTrusted() bool {
	trusted := r.Cluster.Trusted() != 0 || r.Cluster.TrustDisks() && r.Env.Now().Sub(r.startedAt) >= patientFor
	return trusted && !r.IsOld()
}

// waive has it recorded that the node does without some members on trust in its disk. An operator's word has a time too, but by another clock.
func (r *Recovery) waive(members ...protocol.Peer) {
	if slices.ContainsFunc(members, func(member protocol.Peer) bool { return !r.Cluster.GivenUp(member) }) {
		r.Cluster.Waive()
	}
}

// IsOld reports whether the disk is known to be an old copy, and has yet to get back what it lost.
func (r *Recovery) IsOld() bool { return !r.recovered && r.Cluster.IsOld() }

// recoverFrom asks a member what it holds of some groups. Each group goes on as soon as its own answers are in.
func (r *Recovery) recoverFrom(member protocol.Peer, groups []uint32) {
	p, progress := r.peer(member), false
	p.busy, p.askedAt = true, r.Env.Now()
	restarted := func(question *pb.AskHoldings) { r.sayRestarted(member, question) }
	r.askHoldings(member, groups, restarted, func(asked []*pb.Config, said *pb.Holdings, theirs *holdings) {
		if r.lacking[member] == nil {
			r.lacking[member] = newHoldings(r.Env.Now())
		}
		r.lacking[member].add(theirs)
		notes := r.readNotes(member, said.Notes)
		for _, config := range withNoLaterPromise(asked, said) {
			if group := config.Group; r.waiting[group] {
				progress = progress || !r.answered(member, config)
				p.answers[group] = answer{config.Version, slices.Contains(said.Waiting, group), slices.Contains(said.Lacking, group), notes[group]}
				r.endWait(group)
			}
		}
	}, func() {
		if p.busy = false; progress {
			r.Review()
		} else {
			r.reviewAfter(reviewGap, &r.reviewing)
		}
	})
}

// Awaited returns the nodes of the members that are away and that some group or repository waits for, and how many groups wait.
func (r *Recovery) Awaited() (nodes []string, groups int) {
	awaited, barred := r.awaitedKeepers()
	for group := range r.waiting {
		if config := r.Map.Config(group); r.isMember(config) {
			groups++
			for _, s := range sidesOf(config) {
				for _, member := range r.awaitedOn(s, config) {
					awaited[member] = true
				}
			}
		}
	}
	for member, theirs := range r.lacking {
		awaited[member] = awaited[member] || len(theirs.groups) > 0
	}
	maps.DeleteFunc(awaited, func(member protocol.Peer, is bool) bool { return !is || !r.isAway(member) })
	if len(awaited) == 0 { // An absence is being withdrawn. Until then the node could not mask another fault.
		groups = max(groups, len(barred))
	}
	return slices.Compact(protocol.NamesOf(inOrder(awaited))), groups
}

// HeldGroups returns, in order, the groups that wait for the nodes of Awaited. The node counts in the others that it shares with them.
func (r *Recovery) HeldGroups() []uint32 {
	if awaited, _ := r.Awaited(); len(awaited) == 0 {
		return nil
	}
	_, held := r.awaitedKeepers()
	maps.Copy(held, r.waiting)
	for member, theirs := range r.lacking {
		for group := range theirs.groups {
			held[group] = held[group] || r.isAway(member)
		}
	}
	maps.DeleteFunc(held, func(_ uint32, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(held))
}

// Idle reports whether the replica counts in all its groups, and has caught up with all that it may have lost.
func (r *Recovery) Idle() bool {
	waits := func(group uint32) bool { return r.Waits(group) && r.isMember(r.Map.Config(group)) }
	for group := range r.waiting {
		if waits(group) {
			return false
		}
	}
	unwoken, _ := r.Map.ChangedSince(r.Self, r.wokenAt)
	return len(r.lacking) == 0 && !slices.ContainsFunc(unwoken, waits)
}
