package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/recovery"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (p *process) withRecovery(use func(*recovery.Recovery)) {
	p.set.ReplicaLoop.Do(func() { use(p.set.Recovery) })
}

// cluster is a process as its recovery sees it.
type cluster struct{ *process }

// DiskOf knows of a disk as soon as its node has examined it, and of a hang as far as the node's reports have come.
func (c cluster) DiskOf(node string) (uint64, time.Duration) {
	return c.named[node].watermark().Disk, c.measuring.monitor.SyncDelay(node)
}

func (c cluster) GivenUp(member protocol.Peer) bool {
	node := c.named[member.Node]
	return c.control.evidenceIn(c.savedRecords[node.index], node).GivesUp(member.Disk)
}

func (c cluster) Trusted() int64   { return int64(c.trusted) }
func (c cluster) TrustDisks() bool { return c.trustDisks }
func (c cluster) IsOld() bool      { return c.witness.IsOld(c.watermark().Disk) }

func (c cluster) IsConfirmed() bool { return c.disk.unconfirmed.GetDisk() != c.watermark().Disk }

func (c cluster) Recovered() { c.recovered, c.oldDisk = true, 0 }

func (c cluster) Voids(node string, disk uint64) uint64 {
	return c.savedRecords[c.named[node].index].voids[disk]
}

func (c cluster) Waive()             { c.counts["waivers of trusted disks"]++ }
func (c cluster) Waived(int64) int64 { return 0 }

func (c cluster) Loss() uint64 { return c.control.loss }

func (c cluster) KnowsVoids(since uint64) bool {
	return c.control.lone || c.mapIsCurrent && (c.control.loss == 0 || c.control.loss == since)
}

// Void may reach control though its answer is lost.
func (c cluster) Void(void *pb.Void) {
	if c.voiding {
		return
	}
	c.voiding = true
	c.after(c.between(time.Millisecond, 100*time.Millisecond), func() {
		if c.voiding = false; c.control.down > 0 {
			return
		}
		if record := &c.control.records[c.index]; record.voids[void.Disk] < void.Count {
			c.control.past = append(c.control.past, c.control.records)
			voids := map[uint64]uint64{}
			maps.Copy(voids, record.voids)
			voids[void.Disk], record.voids = void.Count, voids
			c.control.resume()
		}
		if !c.control.lone && c.control.short == 0 && (c.control.slow == 0 || c.chance(0.7)) {
			c.counts["notes voided"]++
			c.control.past = nil
			c.withRecovery(func(r *recovery.Recovery) { r.Voided(void) })
		}
	})
}

func (p *process) saveNotes(all []*pb.Note) error {
	for p.sleep(p.upTo(time.Millisecond)); p.stateHangs > 0; {
		p.sleep(100 * time.Millisecond)
	}
	p.earlierNotes, p.notes = append(p.earlierNotes, p.notes), all
	if p.stateFull > 0 {
		p.notes = nil
		return recovery.ErrNotesRemoved
	}
	p.counts["notes saved"] += len(all)
	return nil
}

// reported follows a report that control has taken.
func (p *process) reported() {
	if !p.mapIsCurrent {
		p.savedRecords, p.mapIsCurrent = p.control.records, true
	}
	if p.control.past = append(p.control.past, p.control.records); !p.control.lone && p.control.short == 0 {
		p.control.past = nil
	}
}

// lostWrites reports whether the disk was put back unnoticed, and has yet to get back what had committed by its next start.
func (d *disk) lostWrites() bool {
	if d.unnoticed == nil {
		return false
	}
	if p := d.process; p.dead || p.set == nil || d != p.disk || !p.set.Recovery.Idle() {
		return true
	}
	for _, r := range d.repos {
		member := protocol.HasMember(d.control.config(r.group), protocol.Peer{Node: d.name, Disk: d.Watermark().Disk})
		if member && d.images[d.synced].copies[r.index].position() < min(d.unnoticed[r.index], r.head().Position) {
			return true
		}
	}
	d.unnoticed = nil
	delete(d.undone, protocol.Peer{Node: d.name, Disk: d.Watermark().Disk})
	return false
}

// positions returns how far each repository may have committed.
func (w *world) positions() *[maxRepos]uint64 {
	var positions [maxRepos]uint64
	for _, r := range w.repos {
		positions[r.index] = r.head().Position
	}
	return &positions
}

// counts reports whether a member's answers about a repository can count with those of the members that are healthy.
func (m *machine) countsIn(r *repo, config *pb.Config) bool {
	set := m.process.set
	if set == nil || set.Recovery.Waits(r.group) {
		return false
	}
	held := set.Recovery.Lacks(r.name, m.disk.current().copies[r.index].position())
	healthy := func(node string) bool { return m.named[node].healthy() }
	away := func(node string) bool { // A member is a disk, so it is not there while its node works on another.
		return !healthy(node) || m.trustDisks && slices.ContainsFunc(protocol.Voters(config), func(v *pb.Member) bool {
			return v.Node == node && v.Disk != m.named[node].watermark().Disk && !(cluster{m.process}).GivenUp(protocol.Peer{Node: node, Disk: v.Disk})
		})
	}
	return !slices.ContainsFunc(protocol.NamesOf(m.excludedAndThere(config)), healthy) &&
		(held == nil || !slices.ContainsFunc(protocol.NodesOf(config), away))
}

// excludedAndThere returns the members that a node does not count with, though their disks are in their nodes.
func (m *machine) excludedAndThere(config *pb.Config) []protocol.Peer {
	return slices.DeleteFunc(m.process.set.Recovery.Excluded(config), func(member protocol.Peer) bool {
		return m.named[member.Node].watermark().Disk != member.Disk
	})
}

// checkNotForgotten demands that a commit rests on no record that an old disk has lost and knows nothing of.
// The ledger would otherwise notice only if a rival went on to commit.
func (r *repo) checkNotForgotten(e *pb.Entry) {
	forgotten := func(by protocol.Peer) bool {
		m := r.w.named[by.Node]
		held, p := m.disk.copyOf(r.name), m.process
		return m.disk.everUnnoticed && m.watermark().Disk == by.Disk && !p.dead && p.set != nil && !p.set.Recovery.Waits(r.group) &&
			held.row.Recorded == nil && max(held.position(), p.set.Recovery.Lacks(r.name, held.position()).GetPosition()) < e.Position
	}
	if !slices.ContainsFunc(r.tallies, func(t *tally) bool {
		since := r.w.control.versions[r.group][t.Epoch.Version-1:]
		return bytes.Equal(t.Entry.Id, e.Id) && protocol.IsQuorum(since[0], slices.DeleteFunc(slices.Clone(t.by), func(by protocol.Peer) bool {
			// One that left and has joined again may have dropped its record, if a majority without it has one.
			return forgotten(by) && protocol.HasMember(since[len(since)-1], by) && !slices.ContainsFunc(since, func(config *pb.Config) bool {
				return !protocol.HasMember(config, by) && protocol.IsQuorum(config, slices.DeleteFunc(slices.Clone(t.by), forgotten))
			})
		}))
	}) {
		r.w.failf("rule 20: entry %d of %s commits on a record that an old disk has lost", e.Position, r.name)
	}
}

// rollBackUnwitnessed puts a disk back as most other nodes lose power. Some of those stay down for long.
func (b blow) rollBackUnwitnessed() {
	b = b.onNode()
	wasOld := b.disk.old
	if b.rollBack(); b.disk.old && !wasOld && b.chance(0.5) {
		b.putBackState()
	}
	for _, m := range b.nodes {
		if !m.process.dead && b.chance(0.7) {
			m.process.kill()
			b.during(pick(b.world, b.while(), b.between(time.Second, 20*time.Second)), m.start)
		}
	}
}

// putBackMachine is rollBackUnwitnessed for a machine that has a member of control too.
func (b blow) putBackMachine() {
	b = b.onNode()
	wasOld := b.disk.old
	if b.rollBackUnwitnessed(); b.disk.old && !wasOld && len(b.control.past) > 0 {
		b.counts["controls put back"]++
		b.control.putBack(pick(b.world, b.control.past...))
		b.control.oldMap = slices.Clone(b.saved)
		d := b.between(time.Second, 20*time.Second)
		b.unsettle(d)
		b.during(d, func() { b.control.oldMap = nil; b.control.resume() })
	}
}

// putBack has control forget the reports since an earlier time.
func (c *control) putBack(earlier [maxMachines]record) {
	c.past = nil
	for i, was := range earlier {
		if r := &c.records[i]; was.watermark != nil && was.watermark.GetDisk() == r.watermark.GetDisk() {
			r.watermark, r.voids = was.watermark, was.voids
		}
	}
}

// dieWithControl takes a machine down that has a member of control too.
func (b blow) dieWithControl() {
	b = b.onNode()
	if !b.process.dead {
		b.process.kill()
		b.during(b.between(time.Second, 20*time.Second), b.start, &b.control.short)
	}
}

// putBackState has the state folder go back in time with the data folder, as in a snapshot of the whole machine.
func (m *machine) putBackState() {
	m.counts["state folders put back"]++
	m.memory, m.saved, m.forgotAt = memory{}, slices.Clone(m.saved), m.now
	m.notes = pick(m.world, append(m.earlierNotes, nil)...)
	for group, config := range m.saved {
		m.saved[group] = m.control.versions[group][m.rng.Uint64N(config.Version)]
	}
}

// longSilence lasts long enough for a node to be declared absent. Control may be down by the time that it returns.
func (b blow) longSilence() {
	b = b.onNode()
	d := b.between(time.Second, 5*time.Second)
	if other := pick(b.world, b.nodes...); other != b.machine && b.chance(0.5) {
		b.during(d, nil, &b.troubles, &b.cuts[b.index][other.index])
	} else {
		b.process.pausedUntil = max(b.process.pausedUntil, b.now+d)
		b.during(d, nil, &b.troubles)
	}
	if b.chance(0.5) {
		b.during(d-b.upTo(d/4), func() { b.during(b.between(time.Second, 10*time.Second), b.control.resume, &b.control.down) })
	}
}
