package recovery

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// A node that finds a member down or hung, or its node on another disk, declares it absent: from then on, no majority may rest on the two alone.
// Control keeps that with the node's watermark. It spares either of them a wait for the other at a later start:
//
//   - The node itself has all that it shared with the peer, since control would notice a disk older than its report.
//   - The peer finds all that on the other members, once those have caught up with the node.
//
// When the peer returns, the two count together again only after the absence is withdrawn: by a report without it
// or, while control is down, by a note on enough of the group's other members. A node that starts asks both.
//
// Control can go back in time together with a node, if they share a machine, and would then forget both the node's
// later writes and the withdrawal. So it shows an absence only if it cannot have done so since the last report of it, or if that has keepers.

const (
	// absentAfter lets a short silence pass. Two members that fail within this time of each other wait for each other.
	absentAfter = 200 * time.Millisecond
	// longWrite is how long a peer's write may take before the peer is watched for a hang.
	longWrite = 50 * time.Millisecond
	// catchUpTimeout ends one attempt to have the other members catch up, and the next waits for catchUpGap.
	catchUpTimeout, catchUpGap = 5 * time.Second, time.Second
)

// absences is a node's part in that.
type absences struct {
	// downSince has the peers that are down.
	downSince map[protocol.Peer]time.Time
	// absent has the peers that the next report names. An absence has no Since until the disk has been synced.
	absent map[protocol.Peer]*pb.Absence
	// catchingUp has the absent peers for whose sake the other members are being asked to catch up.
	catchingUp map[protocol.Peer]bool
	// onRecord lists the peers that control's copy of the report may name, and sent those of the last attempt at a report.
	onRecord, sent []protocol.Peer
	// sentInFull lists those of sent that the others have caught up for, and logged is what it was at the last success.
	sentInFull, logged []protocol.Peer
	// recordUnknown is set from a start without control until the first report. Any peer may be on record then.
	recordUnknown bool
	// withdrawal voids all that is on record. It is nil until one is needed. The nodes in notedBy have saved it.
	withdrawal *pb.Watermark
	notedBy    []string
	// noted has the withdrawals that this node has saved, and withdrawn also those that its peers have, by disk.
	noted, withdrawn map[uint64]*pb.Watermark
	bindings         map[protocol.Peer]*binding
	// sentWithdrawn is what the last attempt at a report said of those.
	sentWithdrawn []*pb.Absence
	// notedUpTo has how far each keeper has noted that they are withdrawn, and asking those that are being asked to.
	notedUpTo map[string]*pb.Watermark
	asking    map[string]bool
	// saving is set while noted is being written.
	saving   bool
	stopping bool
	excluded atomic.Pointer[exclusions]
}

// resumeAbsences goes on with the absences of the last run, so that a node which keeps restarting does not lose them.
func (r *Recovery) resumeAbsences() {
	r.downSince, r.absent, r.catchingUp = map[protocol.Peer]time.Time{}, map[protocol.Peer]*pb.Absence{}, map[protocol.Peer]bool{}
	r.noted, r.recordUnknown = map[uint64]*pb.Watermark{}, !r.Start.ControlUp && !r.Start.NewDisk
	for _, withdrawal := range r.Start.Withdrawals {
		raise(r.noted, withdrawal)
	}
	r.withdrawn = maps.Clone(r.noted)
	r.bindings, r.notedUpTo, r.asking = map[protocol.Peer]*binding{}, map[string]*pb.Watermark{}, map[string]bool{}
	r.bind(r.Start.Reported)
	for _, a := range r.Start.Reported {
		member := absentee(a)
		if a.Since.GetDisk() != r.disk || a.Withdrawn {
			continue
		}
		r.onRecord, r.peer(member).absent = append(r.onRecord, member), a
		// Reporting it again makes it hold in every group.
		if !slices.ContainsFunc(r.sharedWith()[member], func(group uint32) bool { return !r.covers(a, member, r.Map.Config(group)) }) {
			r.absent[member] = a
		}
	}
	r.updateExcluded()
}

func absentee(a *pb.Absence) protocol.Peer { return protocol.Peer{Node: a.Node, Disk: a.Disk} }

// stands reports whether a is an absence that is not known to have been withdrawn.
func (r *Recovery) stands(a *pb.Absence) bool {
	return a != nil && compareWatermarks(a.Since, r.withdrawn[a.Since.Disk]) > 0
}

// reviewAbsences reports whether there is more to do later.
func (r *Recovery) reviewAbsences() (unfinished bool) {
	if r.stopping {
		return false
	}
	now, shared := r.Env.Now(), r.sharedWith()
	for _, member := range inOrder(r.absent) {
		if a := r.absent[member]; r.isUp(member) || a.Since != nil && !r.stands(a) || shared[member] == nil {
			delete(r.absent, member)
			r.Report()
		}
	}
	maps.DeleteFunc(r.downSince, func(member protocol.Peer, _ time.Time) bool { return shared[member] == nil })
	var due []protocol.Peer
	for _, member := range inOrder(shared) {
		// No event says when a write has taken too long, or has ended.
		if _, syncDelay := r.DiskOf(member.Node); syncDelay >= longWrite && r.Env.UpFor(member.Node) > 0 {
			r.Env.Ping(member.Node)
			unfinished = true
		}
		switch a := r.absent[member]; {
		case r.isUp(member):
			delete(r.downSince, member)
			continue
		case a.GetOthersCaughtUp() && !slices.ContainsFunc(a.Unasked, r.canCatchUp):
			continue
		case a.GetSince() != nil:
			r.haveOthersCatchUp(a)
		case r.downSince[member].IsZero():
			r.downSince[member] = now
		case a == nil && now.Sub(r.downSince[member]) >= absentAfter && r.hasAllSharedWith(member):
			due = append(due, member)
		}
		unfinished = true
	}
	r.declare(due, func() {})
	return unfinished
}

// canCatchUp reports whether a node is up, and so is every disk of it that votes beside this node's.
func (r *Recovery) canCatchUp(node string) bool {
	for member := range r.sharedWith() {
		if member.Node == node && !r.isUp(member) {
			return false
		}
	}
	return r.Env.UpFor(node) > 0
}

// hasAllSharedWith reports whether this node needs nothing more from a member. An old map may lack some of the groups that they share.
func (r *Recovery) hasAllSharedWith(member protocol.Peer) bool {
	return r.mapIsCurrent && r.lacking[member] == nil && !slices.ContainsFunc(r.sharedWith()[member], r.Waits)
}

// declare stops counting with some members, and then has their absences reported. The sync in between makes
// durable what the node has caught up with, and puts the absences after every earlier withdrawal.
func (r *Recovery) declare(members []protocol.Peer, done func()) {
	pending := make([]*pb.Absence, len(members))
	for i, member := range members {
		pending[i] = &pb.Absence{Node: member.Node, Disk: member.Disk}
		r.absent[member] = pending[i]
	}
	r.updateExcluded()
	if len(members) == 0 {
		done()
		return
	}
	r.write(r.Disk.Sync, func(err error) {
		for i, member := range members {
			switch {
			case r.absent[member] != pending[i]:
			case err != nil:
				delete(r.absent, member)
				delete(r.downSince, member)
			default:
				r.absent[member] = &pb.Absence{Node: member.Node, Disk: member.Disk, Since: r.Disk.Watermark()}
				r.Report()
				r.Review()
			}
		}
		r.updateExcluded()
		done()
	})
}

// Stop declares every peer absent, as the node will acknowledge nothing more. Its next start then needs only one member of each group.
func (r *Recovery) Stop(done func()) {
	r.stopping = true
	r.declare(slices.DeleteFunc(inOrder(r.sharedWith()), func(member protocol.Peer) bool {
		return r.absent[member].GetSince() != nil || !r.hasAllSharedWith(member)
	}), done)
}

// haveOthersCatchUp has every other member of the groups shared with an absent peer catch up with this node.
// Those that are down are named instead, so that one which stays down holds up only its own groups.
func (r *Recovery) haveOthersCatchUp(a *pb.Absence) {
	member := absentee(a)
	if r.catchingUp[member] {
		return
	}
	r.catchingUp[member] = true
	var unasked, keepers []string
	done := func(all bool) {
		if all && r.absent[member] == a {
			r.absent[member] = &pb.Absence{Node: a.Node, Disk: a.Disk, Since: a.Since, OthersCaughtUp: true, Keepers: keepers, Unasked: unasked}
			r.Report()
		}
		r.Env.After(catchUpGap, func() { delete(r.catchingUp, member) })
	}
	r.shared = nil // A claim changes the map without a word to the recovery.
	groups := map[string][]uint32{}
	for _, group := range r.sharedWith()[member] {
		for _, other := range r.others(r.Map.Config(group)) {
			groups[other.Node] = append(groups[other.Node], group)
		}
	}
	delete(groups, a.Node)
	unasked = slices.DeleteFunc(slices.Sorted(maps.Keys(groups)), r.canCatchUp)
	for _, node := range unasked {
		delete(groups, node)
	}
	if r.SeveralControls {
		keepers = slices.Sorted(maps.Keys(groups))
	}
	if r.mapLags() {
		done(false)
	} else {
		r.askInTurn(slices.Sorted(maps.Keys(groups)), groups, done)
	}
}

// mapLags reports whether the replica has worked for a configuration whose members it does not know.
func (r *Recovery) mapLags() bool {
	for group := range r.Map.Groups() {
		if r.Replica.Promised(group).GetVersion() > r.Map.Config(group).GetVersion() {
			return true
		}
	}
	return false
}

func (r *Recovery) askInTurn(nodes []string, groups map[string][]uint32, done func(all bool)) {
	if len(nodes) == 0 {
		done(true)
		return
	}
	r.calls.Ask(nodes[0], message(&pb.Message_CatchUp{CatchUp: &pb.CatchUp{Groups: groups[nodes[0]]}}), 2*catchUpTimeout, func(m *pb.Message) {
		if m.GetDone() == nil {
			done(false)
		} else {
			r.askInTurn(nodes[1:], groups, done)
		}
	})
}

// Reporting returns the absences for a report that is about to take the place of one with those stored. Read the watermark
// for that report afterwards. Reports must not overlap.
func (r *Recovery) Reporting(stored []*pb.Absence) (report []*pb.Absence) {
	r.sent, r.sentInFull = nil, nil
	for _, member := range inOrder(r.absent) {
		if a := r.absent[member]; a.Since != nil {
			report, r.sent = append(report, a), append(r.sent, member)
			if a.OthersCaughtUp && len(a.Unasked) == 0 {
				r.sentInFull = append(r.sentInFull, member)
			}
			r.withdrawal, r.notedBy = nil, nil
			if !slices.Contains(r.onRecord, member) {
				r.onRecord = append(r.onRecord, member)
			}
		}
	}
	r.bind(slices.Concat(stored, report))
	r.sentWithdrawn = r.withdrawing()
	if len(r.sentWithdrawn) > 0 {
		r.Review()
	}
	r.updateExcluded()
	return append(r.withGroups(report), r.sentWithdrawn...)
}

// Reported says that control has the last result of Reporting.
func (r *Recovery) Reported() {
	if !r.mapIsCurrent {
		r.shared = nil
		r.Review()
	}
	for _, member := range r.sentInFull {
		if !slices.Contains(r.logged, member) {
			r.Log.Info("reported a peer absent", "peer", member.Node, "disk", member.Disk)
		}
	}
	r.logged = r.sentInFull
	r.onRecord, r.recordUnknown, r.mapIsCurrent = slices.Clone(r.sent), false, true
	r.withdrawal, r.notedBy = nil, nil
	r.updateExcluded()
}

// ReportFailed has the peers note a withdrawal in control's place, if one that is on record has returned.
func (r *Recovery) ReportFailed() {
	if r.stopping || !r.recordUnknown && !slices.ContainsFunc(r.onRecord, r.isUp) {
		return
	}
	if r.withdrawal == nil {
		r.withdrawal = r.Disk.Watermark()
		raise(r.withdrawn, r.withdrawal)
		r.Review()
	}
	r.shared = nil // Without control, the map changes only by what peers tell.
	withdrawal := r.withdrawal
	for _, node := range r.peerNodes() {
		if !slices.Contains(r.notedBy, node) && r.Env.UpFor(node) > 0 {
			r.calls.Ask(node, message(&pb.Message_Withdraw{Withdraw: withdrawal}), askTimeout, func(m *pb.Message) {
				if m.GetDone() != nil && r.withdrawal == withdrawal && !slices.Contains(r.notedBy, node) {
					r.withdrawalNotedBy(node)
				}
			})
		}
	}
}

func (r *Recovery) peerNodes() []string {
	return slices.Compact(protocol.NamesOf(inOrder(r.sharedWith())))
}

func (r *Recovery) withdrawalNotedBy(node string) {
	r.notedBy = append(r.notedBy, node)
	r.updateExcluded()
	if len(r.notedBy) == len(r.peerNodes()) {
		r.Log.Info("peers have noted the withdrawal of its absences")
	}
}

// noteWithdrawal answers once it is durable that a peer's absences up to a watermark are void.
func (r *Recovery) noteWithdrawal(withdrawal *pb.Watermark, answer func(protocol.Body)) {
	if r.saving {
		r.Env.After(time.Millisecond, func() { r.noteWithdrawal(withdrawal, answer) })
		return
	}
	raise(r.noted, withdrawal)
	raise(r.withdrawn, withdrawal)
	r.saving = true
	all := sorted(r.noted)
	r.write(func() error { return r.SaveWithdrawals(all) }, func(err error) {
		r.saving = false
		answer(yesUnless(err))
	})
}

func compareWatermarks(a, b *pb.Watermark) int {
	return cmp.Or(cmp.Compare(a.GetStarts(), b.GetStarts()), cmp.Compare(a.GetWrites(), b.GetWrites()))
}

func raise(highest map[uint64]*pb.Watermark, w *pb.Watermark) {
	if compareWatermarks(w, highest[w.Disk]) > 0 {
		highest[w.Disk] = w
	}
}

func sorted(byDisk map[uint64]*pb.Watermark) []*pb.Watermark {
	return slices.SortedFunc(maps.Values(byDisk), func(a, b *pb.Watermark) int { return cmp.Compare(a.Disk, b.Disk) })
}
