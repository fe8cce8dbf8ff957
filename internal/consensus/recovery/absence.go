package recovery

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// A node that finds a member down or hung, or its node on another disk, declares it absent. It makes no more majorities with that
// member, and has the group's other members catch up and keep a note. Whichever of the two restarts can then do without the other.
//
// The node saves none of this, as its disk could go back. After a start it learns of its notes from the keepers' answers.

const (
	// absentAfter lets a short silence pass. Two members that fail within about this time of each other wait for each other.
	absentAfter = 200 * time.Millisecond
	// That grows by a round trip for every peersPerRoundTrip peers.
	peersPerRoundTrip = 12
	// declareGap spaces the declarations of members that fail together. A zone's would take the processors that its failovers need.
	declareGap = 150 * time.Millisecond
	// connectsWithin lets a node that has just started reach the members that are up.
	// That node, or one that was cut off, waits on for as long as it keeps reaching more, within connectsEach for each that it has.
	connectsWithin, connectsEach = time.Second, 250 * time.Millisecond
	// declaredGroups is how many groups one event looks at, and one declaration names. More would hold up pushes.
	declaredGroups = 1024
	// declareTimeout covers a keeper that asks about thousands of groups.
	declareTimeout = 4 * askTimeout
)

// absences is a node's part in that.
type absences struct {
	down   map[protocol.Peer]*outage
	absent map[protocol.Peer]*absence
	// connectedAt is when the node last reached another member in the wake of its start, or of being cut off.
	connectedAt time.Time
	// nextTurnAt is declareGap after the turn of the last outage.
	nextTurnAt time.Time
	// keeperChanges counts the changes to what the keepers are taken to have, other than their answers.
	keeperChanges uint64
	// loss is the last Cluster.Loss that the node has seen. No note from before it is believed until control has recovered.
	loss uint64
	// serial is that of the last declaration or withdrawal.
	serial *pb.Serial
	// stopped, once set, is called when no declaration is on its way.
	stopped  func()
	excluded atomic.Pointer[exclusions]
}

// outage is a member's being down. A walk over thousands of shared groups holds up pushes, so the node looks at a group
// again only when something has happened that may have made a note of it due.
type outage struct {
	// turnAt is when it began, or later if it must wait for others to be declared.
	turnAt time.Time
	// line has the groups that may lack a note, each once, and inLine the same. They are looked at a page at a time.
	line   []uint32
	inLine map[uint32]bool
	// incomplete has those that left the line because this node lacked something in them.
	incomplete map[uint32]bool
	// due has the members that lacked a note in the last page.
	due []protocol.Peer
	// The line has taken in all that had happened until those circumstances.
	linedIn circumstances
}

// circumstances changes whenever other notes may have become due.
type circumstances struct {
	// A change of keepers concerns every group, and one of the others only some.
	keepers    keeperState
	mapChanges uint64
	incomplete int
}

type keeperState struct {
	changes, voids uint64
	down           int
}

// absence is one member's, for as long as another may keep a note of it.
type absence struct {
	keepers map[protocol.Peer]*keeper
	// voided is the highest count that Voided has been given.
	voided uint64
	logged bool
}

// keeper is a member that may keep a note. An answer that is about an earlier value of it is ignored.
type keeper struct {
	// id is that of the declarations made to it, or zero once the absence is being withdrawn.
	id uint64
	// voids is the highest count that its note may have.
	voids uint64
	// noted has, for each group that it has stored, the last version in which that note is sure to hold.
	noted map[uint32]uint64
	// trusted is the operator's last word before it became a keeper, which says nothing about it.
	trusted int64
	// unasked is set until it first asks for the holdings. It can have no note before that.
	unasked bool
	// waived is set once the node has done without its withdrawal.
	waived bool
	// busy is set while a message is out, and failing if the last had no answer. Nothing more is sent before retryAt.
	busy, failing bool
	retryAt       time.Time
}

// addKeeper takes it that a member may keep a note with some count, and starts afresh with it.
func (r *Recovery) addKeeper(absent, member protocol.Peer, voids uint64) *keeper {
	if r.absent[absent] == nil {
		r.absent[absent] = &absence{keepers: map[protocol.Peer]*keeper{}}
	}
	keepers := r.absent[absent].keepers
	if earlier := keepers[member]; earlier != nil {
		voids = max(voids, earlier.voids)
	}
	keepers[member] = &keeper{voids: voids, noted: map[uint32]uint64{}}
	r.keeperChanges++
	r.updateExcluded()
	r.Review()
	return keepers[member]
}

func (r *Recovery) keeper(absent, member protocol.Peer) *keeper {
	if a := r.absent[absent]; a != nil {
		return a.keepers[member]
	}
	return nil
}

// readNotes takes up the absences of which a member keeps this node's notes, and sorts all its notes by group.
func (r *Recovery) readNotes(member protocol.Peer, notes []*pb.Note) map[uint32][]groupNote {
	byGroup := map[uint32][]groupNote{}
	for _, n := range notes {
		if p := pairOf(n); p.by == r.self && r.sharedWith()[p.absent] != nil && r.sharedWith()[member] != nil {
			if k := r.keeper(p.absent, member); k == nil || k.unasked || k.voids < n.Voids {
				r.addKeeper(p.absent, member, n.Voids)
			}
		}
		for _, g := range n.Groups {
			byGroup[g.Group] = append(byGroup[g.Group], groupNote{n, g.AfterLoss})
		}
	}
	return byGroup
}

// assumeNotes ends a wait in which some members have not answered. Each of those may keep a note about the members that have,
// unless this node has declared it absent: it declares nothing to a member that it excludes.
func (r *Recovery) assumeNotes(config *pb.Config) {
	for _, s := range sidesOf(config) {
		// Beside a majority of others that has answered, the rest are too few for their notes to excuse anybody.
		if !s.has(r.self) || protocol.IsMajority(s, func(m *pb.Member) bool { return r.answered(peerOf(m), config) }) {
			continue
		}
		for _, silent := range r.others(s) {
			if r.answered(silent, config) || r.isNoted(pair{r.self, silent}, s, config) {
				continue
			}
			for _, member := range r.others(s) {
				if k := r.keeper(member, silent); member != silent && (k == nil || k.unasked) {
					voids := r.Cluster.Voids(r.Self, member.Disk)
					r.addKeeper(member, silent, voids).waived = r.isWaived(silent)
					r.updateExcluded()
				}
			}
		}
	}
}

// declareAgainTo forgets what a member has stored.
func (r *Recovery) declareAgainTo(member protocol.Peer) {
	r.keeperChanges++
	for _, a := range r.absent {
		if k := a.keepers[member]; k != nil {
			k.noted = map[uint32]uint64{}
		}
	}
}

// reviewAbsences reports whether there is more to do later.
func (r *Recovery) reviewAbsences() (unfinished bool) {
	now, shared := r.Env.Now(), r.sharedWith()
	r.endOutages()
	if loss := r.Cluster.Loss(); loss != 0 && loss != r.loss {
		r.loss = loss
		for _, member := range r.membersInOrder() {
			r.declareAgainTo(member)
		}
	}
	for _, member := range inOrder(r.absent) {
		unfinished = r.reviewKeepers(member, r.absent[member]) || unfinished
	}
	r.updateExcluded()
	connecting := now.Sub(r.startedAt) < connectsWithin || now.Sub(r.connectedAt) < time.Duration(len(shared))*connectsEach
	for _, member := range r.membersInOrder() {
		if _, syncDelay := r.Cluster.DiskOf(member.Node); syncDelay >= health.HungAfter && r.Env.UpFor(member.Node) > 0 {
			unfinished = true // The member reports when the write has ended, but that is no event here.
		}
		if r.isUp(member) {
			if !r.peer(member).seen && connecting {
				r.connectedAt = now
			}
			r.peer(member).seen = true
		} else if r.down[member] == nil {
			turnAt := now.Add(min(max(r.nextTurnAt.Sub(now), 0), time.Duration(len(r.down))*declareGap))
			r.down[member] = &outage{turnAt: turnAt, inLine: map[uint32]bool{}, incomplete: map[uint32]bool{}}
			r.nextTurnAt = turnAt.Add(declareGap)
			r.keeperChanges++
		}
	}
	declaring := r.stopped != nil && slices.ContainsFunc(r.membersInOrder(), r.isOverdue)
	for _, member := range inOrder(r.down) {
		tooSoon := now.Sub(r.down[member].turnAt) < r.shortSilence() || !r.peer(member).seen && connecting
		declaring = tooSoon && r.stopped == nil || r.declare(member, r.down[member]) || declaring
	}
	if r.stopped != nil && !declaring {
		r.stopped()
		r.stopped = nil
	}
	return unfinished || declaring
}

// endOutages forgets those of the members that have returned or left. A node that had lost them all was most likely cut off
// itself, and its links come back one by one. So it waits for the rest as after a start. Otherwise each node of a zone that returns
// would declare half of its peers, and have the others list every group to catch up with it, when it is the one that is behind.
func (r *Recovery) endOutages() {
	shared := r.sharedWith()
	wasCutOff := len(r.down) == len(shared)
	maps.DeleteFunc(r.down, func(member protocol.Peer, _ *outage) bool { return shared[member] == nil || r.isUp(member) })
	if wasCutOff && len(r.down) < len(shared) {
		r.connectedAt = r.Env.Now()
		for member := range r.down {
			r.peer(member).seen = false
		}
	}
}

// shortSilence is longer for a node with many peers while all answer slowly. In a fleet that is short of processors
// some always seem down, and declaring those would take more of the processors.
func (r *Recovery) shortSilence() time.Duration {
	return min(absentAfter+time.Duration(len(r.sharedWith())/peersPerRoundTrip)*r.Env.RoundTrip(), askTimeout)
}

// Stop declares at once the members that are down, and calls done when the others keep the notes. It waits to learn whether those that are overdue are.
func (r *Recovery) Stop(done func()) {
	r.stopped = done
	r.Review()
}

// declare has every member that is up keep a note of an absence in each group. It reports whether one does not yet.
func (r *Recovery) declare(absent protocol.Peer, o *outage) (unfinished bool) {
	voids := r.Cluster.Voids(r.Self, absent.Disk)
	if a := r.absent[absent]; a != nil {
		voids = max(voids, a.voided)
	}
	isFree := func(member protocol.Peer) bool {
		return r.keeper(absent, member) == nil || !r.keeper(absent, member).busy
	}
	if !r.lineUp(absent, o, voids) && (len(o.line) == 0 || len(o.due) > 0 && !slices.ContainsFunc(o.due, isFree)) {
		return len(o.line) > 0
	}
	page := o.nextPage()
	for _, group := range page {
		if r.IsIncomplete(group) {
			o.incomplete[group] = true
		}
	}
	due := r.notesDue(absent, page, voids)
	if len(due) == 0 && len(o.line) > 0 {
		r.Review()
	}
	for _, member := range inOrder(due) {
		k := r.keeper(absent, member)
		if k == nil || k.id == 0 || k.voids < voids {
			unasked := k == nil || k.unasked
			k = r.addKeeper(absent, member, voids)
			k.id, k.trusted, k.unasked = r.Env.Random()|1, r.Cluster.Trusted(), unasked
			r.updateExcluded()
		}
		r.askToKeep(member, k, &pb.Note{By: memberOf(r.self), Absent: memberOf(absent), Voids: k.voids, Groups: due[member]})
		for _, g := range due[member] { // It leaves the line when it is next found to be stored.
			o.add(g.Group)
		}
	}
	o.due = inOrder(due)
	if a := r.absent[absent]; a != nil && len(o.line) == 0 && !a.logged && slices.ContainsFunc(inOrder(a.keepers), r.isUp) {
		a.logged = true
		r.Log.Info("reported a peer absent", "peer", absent.Node, "disk", absent.Disk)
	}
	return len(o.line) > 0
}

// lineUp puts in line the groups of which a note may have become due, and reports whether the circumstances have changed.
func (r *Recovery) lineUp(absent protocol.Peer, o *outage, voids uint64) (changed bool) {
	now := circumstances{keepers: keeperState{r.keeperChanges, voids, len(r.down)}, incomplete: len(r.waiting)}
	for _, theirs := range r.lacking {
		now.incomplete += len(theirs.groups)
	}
	if now.keepers != o.linedIn.keepers {
		now.mapChanges = r.Map.ChangesOf(r.Self)
		o.add(r.sharedWith()[absent]...)
	} else {
		var groups []uint32
		groups, now.mapChanges = r.Map.ChangedSince(r.Self, o.linedIn.mapChanges)
		o.add(slices.DeleteFunc(groups, func(group uint32) bool { return !votesIn(r.Map.Config(group), absent) })...)
	}
	if now.incomplete != o.linedIn.incomplete {
		o.add(slices.Sorted(maps.Keys(o.incomplete))...)
		clear(o.incomplete)
	}
	changed, o.linedIn = now != o.linedIn, now
	return changed
}

func (o *outage) add(groups ...uint32) {
	for _, group := range groups {
		if !o.inLine[group] {
			o.inLine[group], o.line = true, append(o.line, group)
		}
	}
}

func (o *outage) nextPage() []uint32 {
	page := o.line[:min(len(o.line), declaredGroups)]
	o.line = o.line[len(page):]
	for _, group := range page {
		delete(o.inLine, group)
	}
	return page
}

// notesDue returns the groups for which each member has yet to store a note. One that it has is renewed only if that makes it last longer.
// It does not when a group turns joint, so the refill of an absent disk's groups causes no declaration.
func (r *Recovery) notesDue(absent protocol.Peer, groups []uint32, voids uint64) map[protocol.Peer][]*pb.NotedGroup {
	due := map[protocol.Peer][]*pb.NotedGroup{}
	for _, group := range groups {
		config := r.Map.Config(group)
		until := lastVersionOf(config.Version, protocol.IsJoint(config))
		for _, member := range r.keepersFor(absent, config) {
			if k := r.keeper(absent, member); k == nil || k.id == 0 || k.voids < voids || k.noted[group] < until {
				due[member] = append(due[member], &pb.NotedGroup{Group: group, Version: config.Version, Joint: protocol.IsJoint(config), AfterLoss: r.loss})
			}
		}
	}
	return due
}

// MayJoin reports whether a move may make this node a voter (rule 15). Control may yet show that a disk for which only peers
// have vouched is old. It would then take a new id, and a group that had come to need it would have lost its majority.
func (r *Recovery) MayJoin(group uint32) bool { return r.Cluster.IsConfirmed() && !r.owesNote(group) }

// owesNote reports whether a member that a move keeps is down, and some keeper has yet to store that. After a crash the node would wait for that member.
func (r *Recovery) owesNote(group uint32) bool {
	return slices.ContainsFunc(r.others(r.Map.Config(group).GetNext()), func(member protocol.Peer) bool {
		return !r.isUp(member) && len(r.notesDue(member, []uint32{group}, r.Cluster.Voids(r.Self, member.Disk))) > 0
	})
}

// keepersFor returns the members that can take a note about a group now. They catch up with this node, so it must lack nothing itself.
func (r *Recovery) keepersFor(absent protocol.Peer, config *pb.Config) (members []protocol.Peer) {
	if r.IsIncomplete(config.Group) {
		return nil
	}
	for _, s := range sidesOf(config) {
		if !s.has(r.self) || !s.has(absent) {
			continue
		}
		for _, member := range r.others(s) {
			if member != absent && r.isUp(member) && !r.excludes(member, config) && !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return members
}

func (r *Recovery) askToKeep(member protocol.Peer, k *keeper, n *pb.Note) {
	noted := k.noted
	r.askKeeper(member, k, &pb.Message_Declare{Declare: &pb.Declare{Note: n, Id: k.id, Serial: r.nextSerial()}}, declareTimeout, func(m *pb.Message) {
		for _, g := range m.GetNoted().GetGroups() {
			noted[g.Group] = lastVersionOf(g.Version, g.Joint)
		}
	})
}

func (r *Recovery) nextSerial() *pb.Serial {
	r.serial = &pb.Serial{Run: r.serial.Run, Number: r.serial.Number + 1}
	return r.serial
}

// askKeeper sends one message at a time, and leaves a gap after each that fails.
func (r *Recovery) askKeeper(member protocol.Peer, k *keeper, body protocol.Body, timeout time.Duration, done func(*pb.Message)) {
	if k.busy || r.Env.Now().Before(k.retryAt) {
		return
	}
	k.busy = true
	r.askRepeatedly(member, message(body), timeout, func(m *pb.Message) {
		if k.busy, k.failing = false, m == nil || m.GetRefusal() != nil; k.failing {
			k.retryAt = r.Env.Now().Add(reviewGap / 2)
		}
		done(m)
		r.Review()
	})
}

// confirm reports whether the declaration that a keeper quotes still stands. If so, the absence binds from now on.
func (r *Recovery) confirm(member protocol.Peer, id uint64) bool {
	for _, a := range r.absent {
		if k := a.keepers[member]; k != nil && k.id == id && id != 0 {
			if k.unasked {
				k.unasked = false
				r.keeperChanges++
				r.updateExcluded()
			}
			return true
		}
	}
	return false
}
