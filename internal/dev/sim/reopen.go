package sim

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/witness"
)

// reopen takes a majority of one group away, often just after the others have
// missed some pushes, and has an operator declare them lost. They come back later, with their disks.
func (b blow) reopen() {
	w := b.world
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
		w.after(w.between(10*time.Millisecond, 6*time.Second), func() { w.declareLost(lost) })
	})
}

func (w *world) survivors(c *pb.Config, lost []*machine) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m *pb.Member) bool {
		return slices.Contains(lost, w.named[m.Node]) || w.control.replaced(m)
	})
}

// declareLost waits until the other nodes' disks stand still, so that it is plain where each history is cut.
func (w *world) declareLost(lost []*machine) {
	c := &w.control
	busy := func(m *machine) bool {
		return !m.gone && (m.process.dead || m.process.paused() || m.disk.hides != nil || m.process.working > 0)
	}
	if c.down > 0 || slices.ContainsFunc(w.nodes, busy) {
		w.after(w.upTo(50*time.Millisecond), func() { w.declareLost(lost) })
		return
	}
	for _, m := range lost {
		r := c.records[m.index]
		c.records[m.index] = record{dead: append(slices.Clip(r.dead), m.watermark().Disk), lost: true}
	}
	var reopened []*pb.Config
	for _, old := range c.configs() {
		if members := w.survivors(old, lost); 2*len(members) <= len(old.Members) {
			reopened = append(reopened, &pb.Config{Group: old.Group, Version: old.Version + 1, Members: members, Lineage: old.Lineage + 1})
			for _, r := range w.repos {
				if r.group == old.Group {
					r.cutBackTo(members)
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
			m.gone = false
			m.start()
		})
	}
	w.closing = false
	w.turmoil--
	w.lasting--
	w.unsettle(5 * time.Second) // Gateways may hear of it that late.
}

// cutBackTo forgets the entries that no survivor has published.
func (r *repo) cutBackTo(survivors []*pb.Member) {
	r.reopenedAt = 0
	recorded := map[string]bool{}
	var entries []*pb.Entry
	for _, m := range survivors {
		d := r.w.named[m.Node].disk
		d.syncTo(len(d.images) - 1)
		r.reopenedAt = max(r.reopenedAt, d.copyOf(r.name).position())
		entry := d.copyOf(r.name).row.GetRecorded().GetEntry()
		entries = append(entries, entry)
		for _, v := range entry.GetPushes() {
			recorded[v.Push.Pusher] = true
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
		o.revivable = o.revivable || o.answer == nil || recorded[o.name]
	}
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
		r.heeded = known
		c.w.after(c.w.between(time.Millisecond, time.Second), c.plan)
	}
}

// mayJoin reports whether a node's present disk may be added to a group.
func (c *control) mayJoin(config *pb.Config, node *machine) bool {
	r := c.records[node.index]
	return r.watermark != nil && (config.Lineage == 0 || r.heeded == c.reopenings())
}

// givenUp reports whether a record says that a node's disk was declared lost.
func (c *control) givenUp(m *machine, record witness.Record) bool {
	return m.disk.doomed && !c.w.closing && slices.Contains(record.Replaced, m.watermark().Disk)
}
