package sim

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file has writes and messages that arrive long after they were sent, and the check that what was settled stays so (rules 26 and 27).

// lateness is the state of a run's late messages.
type lateness struct {
	// namesPositions has every push of the load name the position that its gateway saw, as from level 14.
	namesPositions bool
	// lateUntil is when the last late message will have arrived, and the last paused gateway resumed.
	lateUntil time.Duration
	// knowsRevoked has, for each revoked token, the machines that had been told when its revocation returned.
	knowsRevoked map[string][]string
}

// maxLateness is a good part of the time for which Linux sends a packet again.
const maxLateness = 5 * time.Minute

// straggle has the messages that one machine sends for a while arrive up to minutes later, among whatever is going on then.
func (b blow) straggle() {
	s := &storm{traffic: traffic{from: b.machine, to: pick(b.world, nil, b.other)}}
	if s.to == s.from {
		s.to = nil
	}
	d := b.while()
	b.unsettle(d)
	b.holdBack(s, d)
}

// holdBack makes late the messages that a storm matches for a time.
func (w *world) holdBack(s *storm, d time.Duration) {
	s.least, s.delay = w.between(time.Second, maxLateness), w.between(time.Millisecond, time.Second)
	w.storms, w.lateUntil = append(w.storms, s), max(w.lateUntil, w.now+d+s.least+s.delay+time.Second)
	w.during(d, func() { w.storms = slices.DeleteFunc(w.storms, func(other *storm) bool { return other == s }) })
	w.after(s.least, func() { w.unsettle(d + s.delay) }) // An old claim, say, may depose a coordinator.
	w.counts["times that messages were held back"]++
}

// strand keeps what a gateway is about to submit from arriving for long. The gateway is cut off, or paused, or both.
func (w *world) strand(gateway *process) {
	cut := w.chance(0.7)
	if cut {
		d := w.between(100*time.Millisecond, 8*time.Second)
		w.holdBack(&storm{traffic: traffic{from: gateway.machine, kind: pick(w, nil, kind[*pb.Message_Submit]())}}, d)
		w.during(d+aftermath, nil, &gateway.troubles)
	}
	if !cut || w.chance(0.3) {
		w.after(w.upTo(time.Millisecond), func() {
			d := w.between(time.Second, maxLateness)
			gateway.pausedUntil, w.lateUntil = max(gateway.pausedUntil, w.now+d), max(w.lateUntil, w.now+d)
			w.during(d, nil, &gateway.troubles)
			w.counts["gateways paused in a write"]++
		})
	}
}

// story is a write, and the one by which its client later undoes it.
type story struct {
	write   func() *pb.Push
	commits []*commit
	undo    func() *pb.Push
}

// story returns one that fits the repository as it is.
func (r *repo) story() story {
	w, head := r.w, r.head()
	only := func(op pb.Op) func() *pb.Push { return func() *pb.Push { return &pb.Push{Op: op} } }
	readOnly := func(is bool) func() *pb.Push {
		return func() *pb.Push {
			old := r.head().Meta.GetSettings()
			return &pb.Push{Op: pb.Op_OP_CONFIGURE, OldSettings: old, Meta: &pb.Meta{Settings: &pb.Settings{Landing: true, ReadOnly: is}}}
		}
	}
	ref := pick(w, refX, refY, refA, refAB)
	old := head.refs[ref]
	c := r.child(old)
	switch luck := w.rng.IntN(12); {
	case head.Meta.GetStorageId() == 0:
		return story{write: creation, undo: only(pb.Op_OP_PURGE)}
	case !protocol.Exists(head.State):
		return story{write: only(pb.Op_OP_UNDELETE), undo: only(pb.Op_OP_DELETE)}
	case luck == 0:
		return story{write: only(pb.Op_OP_DELETE), undo: only(pb.Op_OP_UNDELETE)}
	case luck == 1:
		return story{write: only(pb.Op_OP_PURGE), undo: creation}
	case luck == 2:
		return story{write: only(pb.Op_OP_PRUNE)}
	case luck == 3 || head.Meta.Settings.GetReadOnly():
		return story{write: readOnly(!head.Meta.Settings.GetReadOnly()), undo: readOnly(head.Meta.Settings.GetReadOnly())}
	case luck < 7 && head.refs[refMain] != nil:
		c = r.child(head.refs[refMain])
		return story{commits: []*commit{c}, write: func() *pb.Push { return &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, c)}} }}
	}
	s := story{commits: []*commit{c}, write: func() *pb.Push { return pushOf(update(ref, old, c)) }}
	if s.undo = func() *pb.Push { return pushOf(update(ref, c, old)) }; w.chance(0.2) { // An admin has the second send refused, and lifts that later.
		r.w.after(5*time.Millisecond, func() { r.submit(readOnly(true)()) })
		s.undo = readOnly(false)
	}
	return s
}

// send has a gateway submit a story's write, as it is now. It reports the op's answer to done.
func (s story) send(r *repo, gateway *process, push *pb.Push, done func(router.Answer)) *op {
	var pack []byte
	if s.commits != nil && push.Rejected == nil {
		pack = packOf(s.commits)
		push.Pack = protocol.InlinePack(pack)
	}
	if push.Seen == nil {
		push.Seen = new(r.head().GetPosition())
	}
	return r.push(gateway, push, pack, done)
}

// resend has a client give up on a write, and settle it as the manual says, through another gateway. It then undoes it.
func (r *repo) resend() {
	w, s, gateways := r.w, r.story(), shuffled(r.w, r.w.gateways)
	if !w.namesPositions || !gateways[0].healthy() {
		return
	}
	w.strand(gateways[0].process)
	first := s.send(r, gateways[0].process, s.write(), func(router.Answer) {})
	reopening := protocol.ReopeningID(w.control.config(r.group))
	var again func(push *pb.Push, tries int)
	again = func(push *pb.Push, tries int) {
		gateway := gateways[1].process
		gateway.after(w.between(10*time.Millisecond, time.Second), func() {
			if push.Pusher = first.name; w.calm || tries == 0 {
				return
			}
			s.send(r, gateway, push, func(a router.Answer) {
				switch verdict := a.Outcome.GetVerdict(); {
				case a.Status != router.Decided, verdict == pb.Verdict_STALE && push.Op == pb.Op_OP_CONFIGURE:
					again(s.write(), tries-1)
				case verdict == pb.Verdict_MISSING_OBJECT:
					again(policy.FenceFor(push, "a gateway fences this"), tries)
				default:
					first.settled, first.settledIn = true, reopening
					w.counts["writes settled"]++
					if s.undo != nil {
						r.submit(s.undo())
					}
				}
			})
		})
	}
	if second := s.write(); w.chance(0.3) && second.Op != pb.Op_OP_CONFIGURE {
		again(policy.FenceFor(second, "a webhook or a limit refuses this"), 3)
	} else {
		again(second, 3)
	}
}

// revoke ends a token while a write of it is on its way. The revocation returns once a majority of the group knows of it.
func (r *repo) revoke() {
	w, s, gateway := r.w, r.story(), pick(r.w, r.w.gateways...)
	if !gateway.healthy() {
		return
	}
	if w.chance(0.7) {
		w.strand(gateway.process)
	}
	push, token := s.write(), "token"+r.child(nil).String()
	push.Credentials = []*pb.Credential{{Names: []string{token}}}
	o := s.send(r, gateway.process, push, func(router.Answer) {})
	r.land() // These may share its chain.
	w.after(w.between(100*time.Microsecond, time.Second), func() {
		nodes := shuffled(w, protocol.NodesOf(w.control.versions[r.group][0]))
		w.knowsRevoked[token], o.revoked = nodes[:len(nodes)/2+1], true
		o.votedInTime = o.asked
		if len(w.ops)%2 == 0 { // Otherwise the gateway lets the write go on, so that the replicas' own check is tried.
			w.knowsRevoked[token] = append(w.knowsRevoked[token], gateway.name)
		}
	})
}

// isRevoked is roles.Options.IsRevoked. A node that has heard from control of a move has heard of every revocation.
func (p *process) isRevoked(credential *pb.Credential) bool {
	told, revoked := p.knowsRevoked[credential.Names[0]]
	hasMoved := func(r *repo) bool { return p.cluster.Config(r.group).GetVersion() > 1 }
	return revoked && (slices.Contains(told, p.name) || slices.ContainsFunc(p.repos, hasMoved) || !slices.Contains(protocol.NodesOf(p.control.versions[0][0]), p.name))
}

// erase destroys a commit that a push is about to bring, as if that push had waited unread. It names no position.
func (r *repo) erase() {
	old := r.head().refs[refY]
	c := r.child(old)
	r.submit(&pb.Push{Op: pb.Op_OP_PRUNE, Meta: &pb.Meta{Erased: [][]byte{c.id}}})
	r.w.after(r.w.upTo(50*time.Millisecond), func() { r.submit(pushOf(update(refY, old, c)), c) })
}

// bringsErased reports whether the op's pack has an object that was erased from v.
func (o *op) bringsErased(v *version) bool {
	brought := o.w.objects.unpack(o.pack)
	return slices.ContainsFunc(v.Meta.GetErased(), func(id []byte) bool { return brought.has(o.w.objects.find(id)) })
}

// noteRun takes note that a coordinator has asked for votes.
func (w *world) noteRun(run *pb.Run) {
	for _, push := range run.GetPushes() {
		w.ops[nameOf(push)].asked = true
	}
}

// checkNotLate demands that a write which is being committed on v was neither settled before, nor revoked before its vote.
func (o *op) checkNotLate(v *version, outcome *pb.Outcome) {
	changesSettings := o.push.Op != pb.Op_OP_CONFIGURE || !outcome.Meta.GetSettings().EqualVT(v.Meta.GetSettings())
	switch {
	case outcome.Verdict != pb.Verdict_ACCEPTED:
	case o.settled && changesSettings && o.settledIn == protocol.ReopeningID(o.w.control.config(o.group)):
		o.w.failf("rule 26: %s applies to %s after it was settled", o.name, o.repo.name)
	case o.revoked && !o.votedInTime:
		o.w.failf("rule 27: %s applies to %s though its token's revocation had returned", o.name, o.repo.name)
	}
}

// wasOvertaken is the specification of that verdict: since the push's position, something happened to one of its references
// or to the repository as a whole. Only another send of the same commit overtakes a landing.
func (o *op) wasOvertaken(last *version) bool {
	concerns := func(theirs *pb.Update) bool {
		return slices.ContainsFunc(o.push.Updates, func(ours *pb.Update) bool {
			return ours.Ref == theirs.Ref && (o.push.Op != pb.Op_OP_LAND || bytes.Equal(ours.New, theirs.New))
		})
	}
	overtakes := func(p *pb.Push) bool {
		if protocol.ChangesRefs(o.push) && p.Op == pb.Op_OP_PRUNE {
			return false
		}
		return !protocol.ChangesRefs(p) || protocol.ChangesRefs(o.push) && slices.ContainsFunc(p.Updates, concerns)
	}
	since := o.versions[min(o.push.GetSeen(), last.Position)+1 : last.Position+1]
	return o.push.Seen != nil && slices.ContainsFunc(since, func(v *version) bool { return v.voted(overtakes) != nil })
}
