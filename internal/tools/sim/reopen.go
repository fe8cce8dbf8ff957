package sim

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// reopen takes a majority of one group away, often just after the others have
// missed some pushes, and has an operator declare them lost. They come back later, with their disks.
func (b blow) reopen() {
	w := b.world
	if w.chance(0.2) {
		w.handOver(pick(w, w.control.configs()...))
		return
	}
	members := shuffled(w, pick(w, w.control.configs()...).Members)
	var lost, kept []*machine
	for i, m := range members {
		if i <= len(members)/2 {
			lost = append(lost, w.named[m.Node])
		} else {
			kept = append(kept, w.named[m.Node])
		}
	}
	bereft := func(c *pb.Config) bool { return len(w.survivors(c, lost)) == 0 }
	moving := slices.ContainsFunc(w.control.configs(), protocol.IsMoving)
	if w.closing || moving || !w.atRest() || slices.ContainsFunc(w.control.configs(), bereft) {
		return
	}
	w.closing = true
	w.turmoil++
	w.lasting++
	for _, m := range lost {
		m.disk.doomed = true
	}
	alone := w.between(time.Millisecond, 2*time.Second)
	for _, m := range kept {
		for _, other := range lost {
			w.during(alone, nil, &w.cuts[other.index][m.index])
		}
	}
	w.after(alone, func() {
		for _, m := range lost {
			m.gone = true
			if !m.process.dead {
				m.process.kill()
			}
			for _, p := range append(m.earlier, m.process) {
				p.muted = true
			}
		}
		w.after(w.between(time.Millisecond, 3*time.Second), func() {
			chosen := w.choose(lost, func() bool { return w.chance(0.5) })
			w.after(w.between(10*time.Millisecond, 3*time.Second), func() { w.declareLost(lost, chosen...) })
		})
	})
}

func (w *world) survivors(c *pb.Config, lost []*machine) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m *pb.Member) bool {
		return slices.Contains(lost, w.named[m.Node]) || w.control.replaced(m)
	})
}

// choose lists the entries that the survivors cannot settle, and returns those that the operator wants applied.
func (w *world) choose(lost []*machine, wanted func() bool) (chosen []*pb.Entry) {
	for _, r := range w.repos {
		if _, orphan := protocol.Newest(r.rowsOf(w.survivors(w.control.config(r.group), lost))); orphan != nil && wanted() {
			chosen = append(chosen, orphan.Entry)
		}
	}
	return chosen
}

func (r *repo) rowsOf(members []*pb.Member) (rows []*pb.Row) {
	for _, m := range members {
		rows = append(rows, r.w.named[m.Node].disk.copyOf(r.name).row)
	}
	return rows
}

// declareLost waits until the other nodes' disks stand still, so that it is plain where each history is cut.
func (w *world) declareLost(lost []*machine, chosen ...*pb.Entry) {
	busy := func(m *machine) bool {
		return !m.gone && (m.process.dead || m.process.paused() || m.disk.hides != nil || m.process.working > 0)
	}
	if w.control.down > 0 || slices.ContainsFunc(w.nodes, busy) {
		w.after(w.upTo(50*time.Millisecond), func() { w.declareLost(lost, chosen...) })
		return
	}
	w.declareLostNow(lost, chosen...)
}

func (w *world) declareLostNow(lost []*machine, chosen ...*pb.Entry) {
	c := &w.control
	for _, m := range lost {
		r := c.records[m.index]
		c.records[m.index] = record{dead: append(slices.Clip(r.dead), m.watermark().Disk), lost: true}
	}
	var applied [][]byte
	for _, e := range chosen {
		applied = append(applied, e.Id)
	}
	var reopened []*pb.Config
	now := w.reopeningClock()
	for _, old := range c.configs() {
		if members := w.survivors(old, lost); 2*len(members) <= len(old.Members) {
			reopened = append(reopened, protocol.Reopened(old, old.Version+1, members, applied, w.rng.Uint64(), now))
			for _, r := range w.repos {
				if r.group == old.Group {
					r.cutBackTo(members, chosen)
				}
			}
		}
	}
	for _, config := range reopened {
		c.publish(config)
	}
	for _, m := range w.nodes {
		if !m.gone {
			m.savedRecords = c.records
			m.process.learn(c.configs())
		}
	}
	for _, m := range lost {
		w.during(w.while(), func() {
			if m.gone = false; w.trustDisks { // Trusted disks would vouch for each other while control is down.
				m.disk.erase()
			}
			m.start()
		})
	}
	w.closing = false
	w.turmoil--
	w.lasting--
	w.unsettle(5 * time.Second) // Gateways may hear of it that late.
}

// cutBackTo forgets the entries that no survivor has published.
func (r *repo) cutBackTo(survivors []*pb.Member, chosen []*pb.Entry) {
	for _, m := range survivors {
		d := r.w.named[m.Node].disk
		d.syncTo(len(d.images) - 1)
	}
	rows := r.rowsOf(survivors)
	published, orphan := protocol.Newest(rows)
	r.reopenedAt, r.chosen, r.discarded = published.Position, nil, map[string]bool{}
	if orphan != nil && slices.ContainsFunc(chosen, orphan.Entry.EqualVT) {
		r.chosen = orphan.Entry
		r.w.counts["entries applied at a reopening"]++
	}
	var entries []*pb.Entry
	for _, row := range rows {
		e := row.Recorded.GetEntry()
		entries = append(entries, e)
		if e.GetPosition() == r.reopenedAt+1 && !e.EqualVT(r.chosen) {
			r.discarded[string(e.Id)] = true
			r.w.counts["entries discarded at a reopening"]++
		}
	}
	r.salvaged = nil
	if r.reopenedAt < r.head().Position {
		next := r.versions[r.reopenedAt+1].entry
		if slices.ContainsFunc(entries, func(e *pb.Entry) bool { return bytes.Equal(e.GetId(), next.Id) }) {
			r.salvaged = next
		}
		r.w.counts["reopenings that lost pushes"]++
	}
	r.w.tracef("ledger", "REOPEN %s at %d of %d", r.name, r.reopenedAt, r.head().Position)
	r.versions, r.tallies = slices.Clip(r.versions[:r.reopenedAt+1]), nil
	for _, o := range r.w.ops {
		if o.repo != r {
			continue
		}
		o.floor, o.void, o.excused = min(o.floor, r.reopenedAt), true, true
		if o.entered > r.reopenedAt { // A survivor may yet have it recorded.
			o.entered, o.answer = 0, nil
		}
		isOp := func(v *pb.Voted) bool { return v.Push.Pusher == o.name }
		o.revivable = o.revivable || o.answer == nil || slices.ContainsFunc(r.chosen.GetPushes(), isOp)
	}
}

// checkChoice demands that the first entry to commit after a reopening is what the operator chose.
func (r *repo) checkChoice(e *pb.Entry) {
	switch {
	case r.discarded[string(e.Id)]:
		r.w.failf("rule 17: entry %d of %s commits though the operator did not choose it", e.Position, r.name)
	case e.Position == r.chosen.GetPosition() && !slices.EqualFunc(e.Pushes, r.chosen.Pushes, (*pb.Voted).EqualVT):
		r.w.failf("rule 17: another entry %d of %s commits than the one that the operator chose", e.Position, r.name)
	}
}

// checkKept demands that a replica has set a discarded entry's objects aside before it records another in its place.
func (r *repo) checkKept(node string, s *stored, next *pb.Recorded) {
	id, reopening := string(s.row.Recorded.GetEntry().GetId()), r.w.control.config(r.group).Reopening
	if r.discarded[id] && r.chosen == nil && next.Epoch.Version >= reopening.Version && !slices.Contains(s.aside, id) {
		r.w.failf("rule 17: %s drops the objects of a discarded entry of %s", node, r.name)
	}
}

func (*disk) Overruled() []*pb.AsideCopy { return nil }

func (d *disk) ShortHistories() []string { return d.shortHistories }

func (d *disk) KeepOverruled(name string) error {
	return d.writeRepo("keep overruled", name, true, func(_ *repo, s *stored) error {
		s.aside = append(slices.Clip(s.aside), string(s.row.State.Id))
		return nil
	})
}

func (d *disk) SetAside(name string) error {
	return d.writeRepo("set aside", name, true, func(_ *repo, s *stored) error {
		s.aside = append(slices.Clip(s.aside), string(s.row.Recorded.Entry.Id))
		return nil
	})
}

func (c *control) reopenings() (n uint64) {
	for _, config := range c.configs() {
		n += config.Lineage
	}
	return n
}

// heed notes that a node holds nothing of the reopened groups that it is not in.
func (c *control) heed(p *process) {
	var reopened []*pb.Config
	var known uint64
	for _, config := range p.saved {
		if config.Lineage > 0 {
			reopened, known = append(reopened, config), known+config.Lineage
		}
	}
	if r := &c.records[p.index]; known > r.heeded && p.set.Left(reopened) {
		r.heeded, p.disk.heeded = known, witness.Heeded{Reopenings: known, From: p.watermark()}
		c.w.after(c.w.between(time.Millisecond, time.Second), c.plan)
	}
}

// mayJoin reports whether a node's present disk may be added to a group.
func (c *control) mayJoin(config *pb.Config, node *machine) bool {
	r := c.records[node.index]
	return r.watermark != nil && !c.w.passing[r.watermark.Disk] && (config.Lineage == 0 || r.heeded == c.reopenings())
}

// givenUp reports whether a record says that a node's disk was declared lost.
func (c *control) givenUp(m *machine, record witness.Record) bool {
	return m.disk.doomed && !c.w.closing && slices.Contains(record.Replaced, m.watermark().Disk)
}
