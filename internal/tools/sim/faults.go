package sim

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// faults is the state of a run's ill luck. Every fault ends by itself.
type faults struct {
	kinds []fault
	// odds is the chance that a message or a write sets off a fault, and left bounds them.
	odds         float64
	left, struck int
	// trigger, if set, is the only kind of message that does.
	trigger reflect.Type
	// victim, if set, takes them all.
	victim *machine
	// shortest and longest bound how long one lasts.
	shortest, longest time.Duration
	// lasting counts those that have not ended, and turmoil those of them that hurt every machine.
	lasting, turmoil int
	// In a rough run, that share of all steps is late by up to roughest, and maps are always late.
	roughness float64
	roughest  time.Duration
	// closing is set from when disks are lost for good until their groups are reopened.
	closing bool
	// calm is set once there will be no more.
	calm bool
}

type fault struct {
	name   string
	strike func(blow)
}

// blow is the occasion of a fault: one end of a message, which may be nil, and its other end.
type blow struct {
	*machine
	other   *machine
	message *pb.Message
}

// maskable lists the faults that must fail no push or read while they strike only a minority.
func maskable() []fault {
	return []fault{
		{"crash", blow.crash}, {"stop", blow.stop}, {"pause", blow.pause}, {"cut", blow.cut}, {"isolation", blow.isolate},
		{"stall", blow.stall}, {"full disk", blow.fill}, {"old disk", blow.rollBack}, {"empty disk", blow.wipe}, {"damage", blow.damage},
		{"lag", blow.lag}, {"stutter", blow.stutter}, {"slow disk", blow.slowDisk},
		{"move", blow.move}, {"coup", blow.coup}, {"control down", blow.stopControl}, {"late maps", blow.slowControl},
	}
}

func allFaults() []fault {
	return append(maskable(), []fault{
		{"unmounted disks", blow.unmount}, {"foreign disk", blow.exchange}, {"forgetful witness", blow.forget}, {"reopening", blow.reopen},
		{"old disk without control", blow.rollBackUnwatched}, {"old disk without witnesses", blow.rollBackUnwitnessed},
		{"long silence", blow.longSilence}, {"late volume", blow.mountLate}, {"machine put back", blow.putBackMachine},
		{"machine down", blow.dieWithControl}, {"long death", blow.dieForLong}, {"long death", blow.dieForLong}, {"site loses power", blow.cutSitesPower},
		{"power cut", blow.powerCut}, {"storm", blow.storm}, {"storm", blow.storm}, {"split", blow.split}, {"lie", blow.lie},
		{"old release's plea", blow.pleadAsOldRelease},
		{"false alarm", blow.falseAlarm}, {"clock jump", blow.jump}, {"prune", blow.prune}, {"trim", blow.trim}, {"expired packs", blow.expirePacks},
		{"late messages", blow.straggle}, {"late messages", blow.straggle},
	}...)
}

// chooseFaults gives a run only a few kinds, so that each is common enough to meet the others at a bad moment.
func (w *world) chooseFaults() {
	if w.chance(0.25) { // One node suffers, for longer than any client would wait.
		w.victim, w.kinds = pick(w, w.nodes...), shuffled(w, maskable())[:1+w.rng.IntN(5)]
		w.left, w.shortest, w.longest = 1+w.rng.IntN(8), time.Second, 20*time.Second
		w.odds = float64(w.left) / 700
		return
	}
	w.kinds = shuffled(w, allFaults())[:1+w.rng.IntN(7)]
	w.left = pick(w, 1, 3, 8, 20, 40)
	w.odds = float64(w.left) / pick(w, 500.0, 1000, 1500)
	w.shortest, w.longest = time.Millisecond, w.between(20*time.Millisecond, 10*time.Second)
	if w.chance(0.5) {
		w.roughness, w.roughest = pick(w, 0.03, 0.1, 0.25), w.between(3*time.Millisecond, 300*time.Millisecond)
		w.turmoil++
	}
	if w.chance(0.4) { // Most rules are about rival coordinators.
		w.kinds = append(w.kinds[:min(len(w.kinds), 2)], fault{"split", blow.split}, pick(w, fault{"coup", blow.coup}, fault{"move", blow.move}))
	}
	if w.chance(0.5) {
		w.odds, w.trigger = pick(w, 0.03, 0.1, 0.3), pick(w, kind[*pb.Message_Run](), kind[*pb.Message_Vote](),
			kind[*pb.Message_Record](), kind[*pb.Message_Done](), kind[*pb.Message_Publish]())
	}
}

func kind[T protocol.Body]() reflect.Type { return reflect.TypeFor[T]() }

// tempt may set off a fault as a message is sent or a write begins. Faults at random times would mostly find nothing going on.
func (w *world) tempt(from, to *machine, m *pb.Message) {
	if w.left == 0 || w.calm || len(w.ops) == 0 || w.trigger != nil && w.trigger != reflect.TypeOf(m.GetBody()) || !w.chance(w.odds) {
		return
	}
	w.left--
	f, b := pick(w, w.kinds...), pick(w, blow{from, to, m}, blow{to, from, m}, blow{pick(w, w.machines...), from, m})
	b.machine = cmp.Or(w.victim, b.machine)
	w.after(pick(w, 0, w.between(10*time.Microsecond, 3*time.Millisecond)), func() {
		if !w.calm {
			w.tracef(b.name, "FAULT %s", f.name)
			w.counts["fault: "+f.name]++
			w.struck++
			f.strike(b)
		}
	})
}

func (w *world) while() time.Duration { return w.between(w.shortest, w.longest) }

// during raises some counters for a time, and then calls end, unless it is nil.
func (w *world) during(d time.Duration, end func(), counters ...*int) {
	add := func(n int) {
		w.lasting += n
		for _, counter := range counters {
			*counter += n
		}
		w.changed()
	}
	add(1)
	w.after(d, func() {
		w.tracef("sim", "a fault ends after %v", d)
		if end != nil {
			end()
		}
		add(-1)
	})
}

// unsettle excuses failures while something lasts that no quorum can mask, and for as long as it may take to show.
func (w *world) unsettle(d time.Duration) { w.during(d+aftermath, nil, &w.turmoil) }

// aftermath is longer than the longest pause between retries.
const aftermath = 2500 * time.Millisecond

func (b blow) crash() {
	if !b.process.dead {
		b.process.kill()
		b.during(b.while(), b.start)
	}
}

func (b blow) powerCut() {
	for _, m := range b.machines {
		if b.chance(0.8) {
			blow{machine: m}.crash()
		}
	}
}

func (b blow) stop() {
	if p := b.process; !p.dead && p.serving && !p.paused() {
		p.stop(b.crash)
	}
}

func (b blow) pause() {
	d := b.while()
	b.process.pausedUntil = max(b.process.pausedUntil, b.now+d)
	b.during(d, nil, &b.troubles)
}

// cut breaks one link, one way or both.
func (b blow) cut() {
	if b.other == b.machine {
		b.other = b.machines[(b.index+1)%len(b.machines)]
	}
	b.cutFrom(b.other)
}

// isolate breaks all of a machine's links, or some.
func (b blow) isolate() {
	b.cutFrom(slices.DeleteFunc(slices.Clone(b.machines), func(m *machine) bool { return m == b.machine || b.chance(0.2) })...)
}

func (b blow) cutFrom(others ...*machine) {
	counters, ways := []*int{&b.troubles}, pick(b.world, "to", "from", "to and from")
	for _, other := range others {
		b.tracef(b.name, "is cut %s %s", ways, other.name)
		if ways != "from" {
			counters = append(counters, &b.cuts[b.index][other.index])
		}
		if ways != "to" {
			counters = append(counters, &b.cuts[other.index][b.index])
		}
	}
	b.during(b.while(), nil, counters...)
}

// storm loses or delays messages without the failure detector noticing: all, one machine's, or those of one kind.
func (b blow) storm() {
	w, s := b.world, &storm{loss: pick(b.world, 0, 0, 0.1, 0.5, 1), delay: b.while()}
	if b.message != nil && w.chance(0.6) {
		s.kind = reflect.TypeOf(b.message.Body)
	}
	s.from, s.to = pick(w, nil, b.machine), pick(w, nil, b.other)
	if s.from == s.to {
		s.from = nil
	}
	w.storms = append(w.storms, s)
	d := w.while()
	w.unsettle(d + s.delay)
	w.during(d, func() { w.storms = slices.DeleteFunc(w.storms, func(other *storm) bool { return other == s }) })
}

func (b blow) lie() {
	node := pick(b.world, b.nodes...)
	if lie := &b.lies[b.index][node.index]; node != b.machine && *lie == 0 {
		*lie = pick(b.world, -1, -1, 1)
		d := b.while()
		b.unsettle(d)
		b.during(d, func() { *lie, b.forgotAt = 0, b.now })
	}
}

// coup has a member claim a group at once, as it would on a handover that came very late.
func (b blow) coup() {
	config := pick(b.world, b.control.configs()...)
	b.named[pick(b.world, protocol.NodesOf(config)...)].usurp(config.Group)
}

// split jams a node's links to the others, one of which takes over. Gateways still reach it, and it suspects nothing.
func (b blow) split() {
	b = b.onNode()
	var links []traffic
	both := b.chance(0.5)
	others := slices.DeleteFunc(slices.Clone(b.nodes), func(m *machine) bool { return m == b.machine })
	for _, other := range others {
		links = append(links, traffic{from: other, to: b.machine})
		if both {
			links = append(links, traffic{from: b.machine, to: other})
		}
	}
	d := b.between(5*time.Millisecond, time.Second)
	b.unsettle(d)
	b.during(d, b.jam(links...))
	b.after(b.upTo(2*time.Millisecond), func() { pick(b.world, others...).usurp(b.message.GetGroup()) })
}

func (m *machine) usurp(group uint32) {
	if p := m.process; p.serving && !p.dead {
		p.send(m.name, &pb.Message{
			To: pb.Role_COORDINATOR, From: pb.Role_COORDINATOR, Group: group, Epoch: m.disk.current().promises[group],
			Body: &pb.Message_Campaign{Campaign: &pb.Campaign{Handover: true}},
		})
	}
}

// jump moves even the clock that measures waits, which a real process's never does.
func (b blow) jump() {
	d := b.between(10*time.Millisecond, 10*time.Second)
	b.process.skew += pick(b.world, d, -d, 20*d)
	b.unsettle(d)
}

// onNode moves a blow that fell on a gateway.
func (b blow) onNode() blow {
	if b.disk == nil {
		b.machine = pick(b.world, b.nodes...)
		b.tracef(b.name, "takes the fault")
	}
	return b
}

func (b blow) stall() {
	b, d := b.onNode(), b.while()
	b.disk.stalledUntil = max(b.disk.stalledUntil, b.now+d)
	b.during(d, nil, &b.troubles)
}

func (b blow) fill() {
	b = b.onNode()
	b.during(b.while(), nil, &b.troubles, &b.disk.full)
}

// bearable reports whether every group would keep a majority of sound disks without that one, which may be nil.
func (w *world) bearable(without *machine, configs ...*pb.Config) bool {
	return !slices.ContainsFunc(configs, func(config *pb.Config) bool {
		return !protocol.HasMajority(config, func(member *pb.Member) bool { return w.named[member.Node] != without && w.soundMember(member) })
	})
}

// soundMember reports whether a member's disk is in its node, undamaged, and there to stay.
func (w *world) soundMember(member *pb.Member) bool {
	d := w.named[member.Node].disk
	return !d.old && !d.disproved && !d.lostWrites() && !d.mayBeCalledOld() && d.hides == nil && !d.doomed && d.Watermark().Disk == member.Disk &&
		!slices.ContainsFunc(d.images[d.synced].copies[:], func(s *stored) bool { return s.damaged })
}

func (b blow) mayLoseDisk() bool {
	return !b.closing && !b.disk.doomed && !b.disk.old && !b.disk.disproved && b.disk.hides == nil && b.bearable(b.machine, b.control.configs()...)
}

// rollBack crashes a node and puts back its disk, mostly by only a write or two.
func (b blow) rollBack() {
	b = b.onNode()
	if !b.mayLoseDisk() || b.process.dead || b.trustDisks {
		return
	}
	b.crash()
	b.disk.putBack(1 + b.rng.IntN(pick(b.world, 1, 3, len(b.disk.images))))
}

func (b blow) wipe() {
	b = b.onNode()
	if b.mayLoseDisk() {
		b.crash()
		b.disk.erase()
	}
}

// inStore changes one repository on a running node, and returns it.
func (b blow) inStore(edit func(*repo, *stored)) {
	r := pick(b.world, b.repos...)
	if name := b.message.GetRepo(); name != "" {
		r = b.repoNamed(name)
	}
	if !b.process.dead && b.process.serving && b.disk.copyOf(r.name).position() > 0 {
		b.disk.alter(r, func(s *stored) { edit(r, s) })
		b.excuse()
	}
}

// damage alters a reference or loses an object.
func (b blow) damage() {
	b = b.onNode()
	if !b.mayLoseDisk() {
		return
	}
	b.inStore(func(r *repo, s *stored) {
		s.damaged, b.disk.everDamaged[r.index] = true, true
		ref := pick(b.world, refX, refMain, b.rng.IntN(len(refNames)))
		if tip := s.refs[ref]; tip != nil && b.chance(0.3) {
			s.setStorageID(s.storageID(), s.objects().minus(objectSet{}.with(pick(b.world, slices.Collect(b.objects.each(tip.history))...))))
		} else {
			s.refs[ref] = pick(b.world, pick(b.world, r.versions...).refs[ref], r.child(nil))
		}
		b.tracef(b.name, "now has %v in %s", s.refs, r.name)
	})
}

// prune strikes several nodes, but seldom all.
func (b blow) prune() {
	for _, b.machine = range shuffled(b.world, b.nodes)[b.rng.IntN(len(b.nodes)):] {
		b.inStore(func(r *repo, s *stored) {
			if s.prune(&b.objects) {
				b.tracef(b.name, "prunes %s", r.name)
				b.unsettle(aftermath) // A push that was voted on may find its objects gone everywhere.
			}
		})
	}
}

// trim forgets old entries, but none with a key: history must outlast keys.
func (b blow) trim() {
	b.onNode().inStore(func(r *repo, s *stored) {
		for n := b.rng.IntN(len(s.entries) + 1); n > 0 && !hasKey(s.entries[0]); n-- {
			s.entries, r.trimmed = s.entries[1:], true
		}
		b.unsettle(0) // Real history outlasts any push in flight.
	})
}

func hasKey(e *pb.Entry) bool {
	return slices.ContainsFunc(e.Pushes, func(v *pb.Voted) bool { return v.Push.Key != "" })
}

func (b blow) expirePacks() {
	b.onNode().inStore(func(_ *repo, s *stored) {
		s.packs = nil
		b.unsettle(0) // A real staged pack outlasts its push.
	})
}

// move starts a move to any members, abandons one, or only changes a group's home.
func (b blow) move() {
	c := &b.control
	old := pick(b.world, c.configs()...)
	next := shuffled(b.world, old.Members)
	for _, node := range shuffled(b.world, b.nodes) {
		if !slices.ContainsFunc(next, func(m *pb.Member) bool { return m.Node == node.name }) && c.mayJoin(old, node) && b.chance(0.8) {
			next = append(next, &pb.Member{Node: node.name, Disk: c.records[node.index].watermark.Disk})
		}
	}
	if size := pick(b.world, len(old.Members), len(old.Members), 3, 5); size < len(next) {
		next = next[len(next)-size:]
	}
	switch {
	case c.down > 0 || b.closing:
	case protocol.IsMoving(old) && b.chance(0.5):
		b.counts["moves abandoned"]++
		c.write(old, old.Members, nil)
	case b.chance(0.1):
		c.write(old, shuffled(b.world, old.Members), nil)
	case !b.bearable(nil, &pb.Config{Members: next}):
	case b.chance(0.5):
		c.beginMove(old, shuffled(b.world, next))
	default: // Safety must not rest on what the new members copied as learners.
		c.write(old, old.Members, shuffled(b.world, next))
	}
}

func (b blow) stopControl() { b.during(b.while(), b.control.resume, &b.control.down) }

func (b blow) slowControl() { b.during(b.while(), nil, &b.control.slow) }
