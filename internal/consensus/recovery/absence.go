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

// A node that finds a peer down declares it absent: from then on, no majority may rest on the two alone.
// Control keeps that with the node's watermark. It spares either of them a wait for the other at a later start:
//
//   - The node itself has all that it shared with the peer, since control would notice a disk older than its report.
//   - The peer finds all that on the other members, once those have caught up with the node.
//
// When the peer returns, the two count together again only after the absence is withdrawn: by a report without it
// or, while control is down, by a note on each other member of the group. A node that starts asks both.

const (
	// absentAfter lets a short silence pass. Two members that fail within this time of each other wait for each other.
	absentAfter = 200 * time.Millisecond
	// catchUpTimeout ends one attempt to have the other members catch up, and the next waits for catchUpGap.
	catchUpTimeout, catchUpGap = 5 * time.Second, time.Second
)

// absences is a node's part in that.
type absences struct {
	// downSince has the peers that are down.
	downSince map[string]time.Time
	// absent has the peers that the next report names. An absence has no Since until the disk has been synced.
	absent map[string]*pb.Absence
	// catchingUp has the absent peers for whose sake the other members are being asked to catch up.
	catchingUp map[string]bool
	// onRecord lists the peers that control's copy of the report may name, and sent those of the last attempt at a report.
	onRecord, sent []string
	// sentInFull lists those of sent that the others have caught up for, and logged is what it was at the last success.
	sentInFull, logged []string
	// recordUnknown is set from a start without control until the first report. Any peer may be on record then.
	recordUnknown bool
	// withdrawal voids all that is on record. It is nil until one is needed. The peers in notedBy have saved it.
	withdrawal *pb.Watermark
	notedBy    []string
	// noted has the withdrawals that this node has saved, and withdrawn also those that its peers have, by disk.
	noted, withdrawn map[uint64]*pb.Watermark
	// saving is set while noted is being written.
	saving   bool
	stopping bool
	excluded atomic.Pointer[exclusions]
}

// resumeAbsences goes on with the absences of the last run, so that a node which keeps restarting does not lose them.
func (r *Recovery) resumeAbsences() {
	r.downSince, r.absent, r.catchingUp = map[string]time.Time{}, map[string]*pb.Absence{}, map[string]bool{}
	r.noted, r.recordUnknown = map[uint64]*pb.Watermark{}, !r.Start.ControlUp && !r.Start.NewDisk
	for _, withdrawal := range r.Start.Withdrawals {
		raise(r.noted, withdrawal)
	}
	r.withdrawn = maps.Clone(r.noted)
	for _, a := range r.Start.Reported {
		if a.Since.GetDisk() == r.disk {
			r.onRecord = append(r.onRecord, a.Node)
			r.absent[a.Node], r.peer(a.Node).absent = a, a
		}
	}
	r.updateExcluded()
}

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
	for _, node := range slices.Sorted(maps.Keys(r.absent)) {
		if a := r.absent[node]; r.Env.UpFor(node) > 0 || a.Since != nil && !r.stands(a) || shared[node] == nil {
			delete(r.absent, node)
			r.Report()
		}
	}
	var due []string
	for _, node := range slices.Sorted(maps.Keys(shared)) {
		switch a := r.absent[node]; {
		case r.Env.UpFor(node) > 0:
			delete(r.downSince, node)
			continue
		case a.GetOthersCaughtUp() && !slices.ContainsFunc(a.Unasked, r.isUp):
			continue
		case a.GetSince() != nil:
			r.haveOthersCatchUp(a)
		case r.downSince[node].IsZero():
			r.downSince[node] = now
		case a == nil && now.Sub(r.downSince[node]) >= absentAfter && r.hasAllSharedWith(node):
			due = append(due, node)
		}
		unfinished = true
	}
	r.declare(due, func() {})
	return unfinished
}

func (r *Recovery) isUp(node string) bool { return r.Env.UpFor(node) > 0 }

// hasAllSharedWith reports whether this node needs nothing more from a peer. An old map may lack some of the groups that they share.
func (r *Recovery) hasAllSharedWith(node string) bool {
	return r.mapIsCurrent && r.lacking[node] == nil && !slices.ContainsFunc(r.sharedWith()[node], r.Waits)
}

// declare stops counting with some peers, and then has their absences reported. The sync in between makes
// durable what the node has caught up with, and puts the absences after every earlier withdrawal.
func (r *Recovery) declare(nodes []string, done func()) {
	pending := make([]*pb.Absence, len(nodes))
	for i, node := range nodes {
		pending[i] = &pb.Absence{Node: node}
		r.absent[node] = pending[i]
	}
	r.updateExcluded()
	if len(nodes) == 0 {
		done()
		return
	}
	r.write(r.Disk.Sync, func(err error) {
		for _, a := range pending {
			switch {
			case r.absent[a.Node] != a:
			case err != nil:
				delete(r.absent, a.Node)
				delete(r.downSince, a.Node)
			default:
				r.absent[a.Node] = &pb.Absence{Node: a.Node, Since: r.Disk.Watermark()}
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
	r.declare(slices.DeleteFunc(slices.Sorted(maps.Keys(r.sharedWith())), func(node string) bool {
		return r.absent[node].GetSince() != nil || !r.hasAllSharedWith(node)
	}), done)
}

// haveOthersCatchUp has every other member of the groups shared with an absent peer catch up with this node.
// Those that are down are named instead, so that one which stays down holds up only its own groups.
func (r *Recovery) haveOthersCatchUp(a *pb.Absence) {
	if r.catchingUp[a.Node] {
		return
	}
	r.catchingUp[a.Node] = true
	var unasked []string
	done := func(all bool) {
		if all && r.absent[a.Node] == a {
			r.absent[a.Node] = &pb.Absence{Node: a.Node, Since: a.Since, OthersCaughtUp: true, Unasked: unasked}
			r.Report()
		}
		r.Env.After(catchUpGap, func() { delete(r.catchingUp, a.Node) })
	}
	r.shared = nil // A claim changes the map without a word to the recovery.
	groups := map[string][]uint32{}
	for _, group := range r.sharedWith()[a.Node] {
		for _, node := range r.others(r.Map.Config(group)) {
			groups[node] = append(groups[node], group)
		}
	}
	delete(groups, a.Node)
	unasked = slices.DeleteFunc(slices.Sorted(maps.Keys(groups)), r.isUp)
	for _, node := range unasked {
		delete(groups, node)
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

// Reporting returns the absences for a report that is about to be written. Read the watermark for that report afterwards.
// Reports must not overlap.
func (r *Recovery) Reporting() (report []*pb.Absence) {
	r.sent, r.sentInFull = nil, nil
	for _, node := range slices.Sorted(maps.Keys(r.absent)) {
		if a := r.absent[node]; a.Since != nil {
			report, r.sent = append(report, a), append(r.sent, node)
			if a.OthersCaughtUp && len(a.Unasked) == 0 {
				r.sentInFull = append(r.sentInFull, node)
			}
			r.withdrawal, r.notedBy = nil, nil
			if !slices.Contains(r.onRecord, node) {
				r.onRecord = append(r.onRecord, node)
			}
		}
	}
	r.updateExcluded()
	return report
}

// Reported says that control has the last result of Reporting.
func (r *Recovery) Reported() {
	if !r.mapIsCurrent {
		r.shared = nil
		r.Review()
	}
	for _, node := range r.sentInFull {
		if !slices.Contains(r.logged, node) {
			r.Log.Info("reported a peer absent", "peer", node)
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
	for _, node := range slices.Sorted(maps.Keys(r.sharedWith())) {
		if !slices.Contains(r.notedBy, node) && r.Env.UpFor(node) > 0 {
			r.calls.Ask(node, message(&pb.Message_Withdraw{Withdraw: withdrawal}), askTimeout, func(m *pb.Message) {
				if m.GetDone() != nil && r.withdrawal == withdrawal && !slices.Contains(r.notedBy, node) {
					r.withdrawalNotedBy(node)
				}
			})
		}
	}
}

func (r *Recovery) withdrawalNotedBy(node string) {
	r.notedBy = append(r.notedBy, node)
	r.updateExcluded()
	if len(r.notedBy) == len(r.sharedWith()) {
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
