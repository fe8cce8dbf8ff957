package sim

import (
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// healTimeout covers two routine comparisons, which alone find an entry whose every message was lost.
const healTimeout = 2 * time.Minute

// heal lets the faults end. The cluster must then converge with no client's
// help but repeatPurges, take a push and a read on every repository, and come to rest.
func (w *world) heal() {
	w.calm = true
	if w.now < w.lateUntil {
		w.after(w.lateUntil-w.now, w.heal)
		return
	}
	if w.roughness > 0 {
		w.roughness = 0
		w.turmoil--
		w.unsettle(w.roughest)
	}
	w.tracef("sim", "no more faults")
	w.await(w.disturbed, func() {
		w.repeatPurges()
		w.await(w.unconverged, func() {
			left := len(w.repos)
			for _, r := range w.repos {
				r.progress(func() {
					left--
					if left == 0 {
						w.await(w.restless, w.finish)
					}
				})
			}
			w.after(healTimeout, func() {
				if left > 0 {
					w.failf("no progress: a push or read to a healed cluster has no answer")
				}
			})
		})
	})
}

// repeatPurges is the admin whose purge had an unknown outcome, after every member that is left gave up objects for it (rule 13).
func (w *world) repeatPurges() {
	for _, r := range w.repos {
		if !slices.ContainsFunc(w.control.config(r.group).Members, func(m *pb.Member) bool {
			d := w.named[m.Node].disk
			return !d.gaveUpObjects[r.index] || d.copyOf(r.name).sound()
		}) {
			r.push(w.gateways[0].process, &pb.Push{Op: pb.Op_OP_PURGE}, nil, func(router.Answer) {})
		}
	}
}

// await calls then once nothing is amiss, and fails the run if that takes too long.
func (w *world) await(amiss func() string, then func()) {
	deadline := w.now + healTimeout
	var poll func(gap time.Duration)
	poll = func(gap time.Duration) {
		switch what := amiss(); {
		case what == "":
			then()
		case w.now > deadline:
			w.failf("no convergence: %s", what)
		default:
			w.after(gap, func() { poll(min(2*gap, 2*time.Second)) })
		}
	}
	poll(20 * time.Millisecond)
}

func (w *world) disturbed() string {
	for _, m := range w.machines {
		if !m.healthy() || w.lasting > 0 {
			return m.name + " has not come back"
		}
	}
	return ""
}

func (w *world) unconverged() string {
	w.scrub()
	if len(w.open) > 0 {
		return w.open[0].name + " has no answer"
	}
	for _, config := range w.control.configs() {
		if _, waiting := w.stragglers(config); waiting != nil {
			return fmt.Sprintf("%s does not count in group %d", waiting[0].name, config.Group)
		}
		if protocol.IsMoving(config) || slices.ContainsFunc(config.Members, func(m *pb.Member) bool { return w.named[m.Node].watermark().Disk != m.Disk }) {
			return fmt.Sprintf("a move is unfinished: %s", configText{config})
		}
	}
	for _, r := range w.repos {
		members := protocol.NodesOf(w.control.config(r.group))
		for _, node := range w.nodes {
			s, head := node.disk.current().copies[r.index], r.head()
			switch {
			case !slices.Contains(members, node.name):
				if s.hasRow() {
					return fmt.Sprintf("a former member keeps its data: %s on %s", r.name, node.name)
				}
			case protocol.OwesReset(w.control.config(r.group), head.Position, head.Reopening):
				return fmt.Sprintf("%s still owes a reset, of which feeds have yet to hear", r.name)
			case s.position() != head.Position || s.row.Diverged || s.row.Recorded != nil || s.refs != head.refs || !s.objects().covers(s.refs.reach()):
				return fmt.Sprintf("a replica differs: %s on %s is %s with %v, not at %d with %v", r.name, node.name, rowText{s.row}, s.refs, head.Position, head.refs)
			}
		}
	}
	return ""
}

// scrub finds the damage that no vote or read has.
func (w *world) scrub() {
	for _, node := range w.nodes {
		for _, r := range w.repos {
			if s := node.disk.current().copies[r.index]; s.damaged && !s.row.Diverged && !s.sound() {
				node.process.suspect(r.name)
			}
		}
	}
}

// progress creates the repository if need be, pushes to it and reads it.
func (r *repo) progress(done func()) {
	gateway := pick(r.w, r.w.gateways...).process
	push, pack := creation(), []byte(nil)
	if old := r.head().refs[refMain]; protocol.Exists(r.head().State) {
		c := r.child(old)
		push, pack = pushOf(update(refMain, old, c)), packOf([]*commit{c})
		push.Pack = protocol.InlinePack(pack)
	}
	r.push(gateway, push, pack, func(a router.Answer) {
		if a.Status != router.Decided {
			r.w.failf("no progress: a push to a healed cluster was told %s", answerText{&a})
		}
		r.locateAndRead(gateway, &pb.Read{What: &pb.Read_Refs{Refs: &pb.ReadRefs{}}}, done)
	})
}

func (w *world) restless() string {
	for _, node := range w.nodes {
		switch set := node.process.set; {
		case !set.Coordinator.Idle():
			return "a leak: the coordinator of " + node.name + " is not idle"
		case !set.Recovery.Idle():
			return "the recovery of " + node.name + " has not ended"
		case !set.Replica.Idle():
			return "a leak: the replica of " + node.name + " is not idle"
		}
	}
	return w.unconverged()
}

func (w *world) finish() {
	for _, r := range w.repos {
		r.checkLandings(r.head())
	}
	w.healed = true
}
