package sim

import (
	"slices"
	"time"

	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// As in internal/node.
const (
	examineGap = 100 * time.Millisecond
	saveGap    = 5 * time.Millisecond
	syncGap    = 250 * time.Millisecond
)

const clusterID = 1

// identity is what a disk's folder says of itself, and the truth about it.
type identity struct {
	// owner is nil in a folder that is new, or is from the first release.
	owner       *witness.Owner
	unconfirmed *pb.Watermark
	heeded      witness.Heeded

	// old is set from when the disk is put back in time until its node has examined it.
	old bool
	// disproved is set while an old disk serves that control, and only control, knows to be old.
	disproved bool
	// unnoticed is set if an old disk has kept its id, and has the positions that it must reach to be sound again.
	unnoticed *[maxRepos]uint64
	// everUnnoticed stays set until the disk has a new id. A witness that was away may call it old at any later start.
	everUnnoticed bool
	// doomed is set from when the disk is lost for good until its node has another.
	doomed bool
	// foreign is set in the disk of another node or cluster.
	foreign bool
	// passing is set in a stand-in that control gives no groups.
	passing bool
	// hides is the node's own disk, while this one stands in its place.
	hides *disk
}

// memory is a node's file of watermarks: as the kernel has it, and as a power cut would leave it.
type memory struct{ written, synced []*pb.Watermark }

// examination is what a starting process has been told of its disk.
type examination struct {
	// remembered is what its own witness started with.
	remembered []*pb.Watermark
	saving     bool
	// The rest is about the answers to the Recall with that id. Warned is set once one has a watermark later than the disk's.
	recallID uint64
	warned   bool
	vouchers []string
}

func later(a, b *pb.Watermark) bool {
	return a.GetDisk() == b.GetDisk() && (a.GetStarts() > b.GetStarts() || a.GetWrites() > b.GetWrites())
}

// mayBeCalledOld reports whether a disk that went back unnoticed would lose its id at a start, on a witness's word.
func (d *disk) mayBeCalledOld() bool {
	return d.oldDisk == d.Watermark().Disk || d.everUnnoticed && slices.ContainsFunc(d.machines, func(m *machine) bool {
		heard := slices.Concat(m.memory.written, m.memory.synced)
		if m.process.witness != nil {
			heard = append(heard, m.process.witness.Watermarks()...)
		}
		return slices.ContainsFunc(heard, func(w *pb.Watermark) bool { return later(w, d.Watermark()) })
	})
}

// claimFolder goes on to examine the disk once it is known to be the node's. A process that refuses it does nothing more.
func (p *process) claimFolder() {
	self, d := witness.Owner{Cluster: clusterID, Node: p.name}, p.disk
	record, controlUp := p.control.recordOf(p)
	switch witness.Claim(self, d.owner, d.Watermark().Disk, record, controlUp) {
	case witness.Wait:
		p.after(examineGap, p.claimFolder)
	case witness.Refuse:
		p.counts["foreign disks refused"]++
		if !d.foreign {
			p.failf("rule 16: %s refuses its own disk", p.name)
		}
	default:
		if d.foreign {
			p.failf("rule 16: %s takes a foreign disk for its own", p.name)
		}
		d.owner = &self
		p.startWitness()
		p.examine()
	}
}

func (p *process) startWitness() {
	p.witnessLoop, p.exam.remembered = &loop{process: p}, p.memory.written
	p.witness = witness.New(witness.Options{
		Env: p.witnessLoop, Saved: p.memory.written, Rose: p.saveWatermarks,
		Own: func() *pb.Watermark {
			if p.set == nil {
				return nil
			}
			return p.watermark()
		},
		OldDisk: p.oldDisk,
		Disproved: func(disk uint64, by string) {
			if !p.recovered {
				p.oldDisk = disk
			}
			if !p.disk.old && !p.disk.everUnnoticed {
				p.failf("rule 16: %s takes the sound disk of %s for an old one", by, p.name)
			}
		},
		Replaced: func(node string, disk uint64) bool {
			return slices.Contains(p.savedRecords[p.named[node].index].dead, disk)
		},
	})
}

func (p *process) saveWatermarks() {
	if p.exam.saving {
		return
	}
	p.exam.saving = true
	p.after(p.upTo(saveGap), func() {
		written, unsynced := p.witness.Watermarks(), !slices.Equal(p.memory.written, p.memory.synced)
		p.exam.saving, p.memory.written = false, written
		if !unsynced {
			p.after(p.upTo(syncGap), func() { p.memory.synced = p.memory.written })
		}
	})
}

// hear takes a message's watermark, and the message too if it is for the witness.
func (p *process) hear(from protocol.Peer, watermark *pb.Watermark, m *pb.Message) {
	sender := p.named[from.Node]
	p.witnessLoop.Do(func() {
		switch {
		case watermark == nil || sender == p.machine:
		case p.greeted[sender.index] != p.latest[sender.index]:
			p.greeted[sender.index] = p.latest[sender.index]
			p.witness.Greet(from.Node, watermark)
		default:
			p.witness.Heard(watermark)
		}
		for _, holder := range m.GetResult().GetHolders() {
			p.witness.Heard(holder)
		}
	})
	p.heardOf[sender.index] = protocol.LaterWatermark(p.heardOf[sender.index], watermark)
	if m.To != pb.Role_WITNESS {
		return
	}
	if recalled := m.GetRecalled().GetWatermark(); m.Id != 0 && m.Id == p.exam.recallID && recalled != nil {
		p.exam.warned, p.exam.vouchers = p.exam.warned || later(recalled, p.watermark()), append(p.exam.vouchers, from.Node)
	}
	p.witnessLoop.Do(func() { p.witness.Receive(from, m) })
}

// checkTestimony demands that a witness answers with no less than it had saved before its restart.
func (p *process) checkTestimony(to *machine, m *pb.Message) {
	if m.GetRecall() != nil && m.From == pb.Role_WITNESS && m.Id != p.exam.recallID {
		p.exam.recallID, p.exam.vouchers = m.Id, nil
	}
	if m.GetRecalled() == nil || m.Id == 0 || m.Id != to.process.exam.recallID || to.process.dead || to.process.set != nil {
		return
	}
	proves := func(w *pb.Watermark) bool { return later(w, to.watermark()) }
	if slices.ContainsFunc(p.exam.remembered, proves) {
		p.counts["old disks that a restarted witness remembered"]++
		if !proves(m.GetRecalled().Watermark) {
			p.failf("rule 16: %s has forgotten what it saved of the disk of %s", p.name, to.name)
		}
	}
}

func (p *process) examine() {
	e := witness.Evidence{Own: p.watermark(), Unconfirmed: p.disk.unconfirmed, Heeded: p.disk.heeded, TrustDisks: p.trustDisks}
	e.Record, e.ControlUp = p.control.recordOf(p)
	peers := slices.DeleteFunc(protocol.SharingOf(p.cluster, p.name).Peers(), func(peer string) bool {
		return p.savedRecords[p.named[peer].index].lost
	})
	p.witnessLoop.Do(func() {
		p.witness.Ask(e.Own, peers, func(t witness.Testimony) {
			e.Peers = t
			verdict, warned := witness.Decide(e), p.exam.warned
			unanimous := len(peers) > 0 && !slices.ContainsFunc(peers, func(peer string) bool { return !slices.Contains(p.exam.vouchers, peer) })
			p.after(0, func() {
				switch {
				case verdict == witness.Wait || !p.disk.working():
					p.counts["waits for a disk to be vouched for"]++
					p.after(examineGap, p.examine)
				case verdict == witness.Keep:
					p.keep(e, warned, unanimous)
				default:
					p.renew(verdict)
				}
			})
		})
	})
}

// keep checks the verdict that the disk keeps its id. Warned says that a peer called it old in time.
func (p *process) keep(e witness.Evidence, warned, unanimous bool) {
	d, own := p.disk, p.watermark()
	reported := p.control.records[p.index].watermarkOf(own.Disk)
	switch {
	case warned || e.ControlUp && (d.disproved || later(e.Record.Of(own.Disk), own)):
		p.failf("rule 16: %s kept a disk that it was told is old", p.name)
	case e.ControlUp && p.control.givenUp(p.machine, e.Record):
		p.failf("rule 17: %s kept a disk from before a reopening", p.name)
	case !d.old:
	case !e.ControlUp && !unanimous && !p.trustDisks:
		p.failf("rule 16: %s kept an old disk with neither control's word nor every peer's", p.name)
	default:
		// Every witness is away, or crashed before it had saved what it heard. Only rule 20 keeps this safe.
		p.counts["old disks that nobody could notice"]++
		d.disproved, d.unnoticed = d.disproved || later(reported, own) && !e.ControlUp, p.positions()
		self := protocol.Peer{Node: p.name, Disk: own.Disk}
		d.everUnnoticed, p.undone[self] = true, append(p.undone[self], p.durable[self])
	}
	if !e.ControlUp && d.unconfirmed.GetDisk() != own.Disk {
		d.unconfirmed = own
	}
	if e.ControlUp && slices.Contains(e.Record.Replaced, own.Disk) {
		p.counts["former disks that returned"]++
	}
	p.mapIsCurrent = e.ControlUp
	p.begin(own.Disk, false)
}

func (p *process) renew(verdict witness.Verdict) {
	d, id := p.disk, p.watermark().Disk
	record := p.control.records[p.index]
	switch {
	case id == 0:
	case d.old || d.disproved || d.everUnnoticed:
		p.counts["old disks noticed"]++
	case record.watermark.GetDisk() == id:
		p.failf("rule 16: an ordinary restart of %s looked like an old disk", p.name)
	case p.control.reopenings() == 0 && record.watermarkOf(id) != nil:
		p.failf("rule 16: %s does not take back its intact disk", p.name)
	}
	p.failedDisk = id
	if verdict == witness.Quarantine {
		p.counts["disks set aside"]++
		d.erase()
	}
	d.disproved, d.doomed, d.unnoticed, d.everUnnoticed = false, false, nil, false
	id = p.control.newDiskID(p.machine)
	p.passing[id] = d.passing
	p.mapIsCurrent = true
	p.begin(id, true)
}

func (p *process) begin(id uint64, newDisk bool) {
	p.tracef(p.name, "has examined its disk, and serves as disk %d", id)
	p.disk.begin(id)
	p.checkDurable()
	p.serve(newDisk)
}

// reportToControl has control confirm a start that it has not seen, and take the disk's watermark. If it refuses, the node starts again.
func (p *process) reportToControl() (accepted bool) {
	if p.control.down > 0 {
		return false
	}
	d := p.disk
	if d.unconfirmed.GetDisk() == p.watermark().Disk && p.control.evidence(p.machine).Disproves(d.unconfirmed) || !p.control.report(p) {
		p.counts["disks that control refused"]++
		blow{machine: p.machine}.crash()
		return false
	}
	if d.disproved {
		p.failf("rule 16: control's proof that the disk of %s is old was overwritten", p.name)
	}
	d.unconfirmed = nil
	p.reported()
	return true
}

// rollBackUnwatched puts a disk back while control is down, and restarts most other nodes too.
func (b blow) rollBackUnwatched() {
	b.during(3*b.while(), b.control.resume, &b.control.down)
	b.rollBack()
	for _, m := range b.nodes {
		if b.chance(0.7) {
			pick(b.world, blow.crash, blow.crash, blow.forget)(blow{machine: m})
		}
	}
}

// forget loses a node's state folder.
func (b blow) forget() {
	b = b.onNode()
	b.crash()
	b.memory, b.notes, b.oldDisk, b.forgotAt = memory{}, nil, 0, b.now
}

// atRest reports whether every member of every group has its own sound disk, and nothing else is about to be lost.
func (w *world) atRest() bool {
	for _, config := range w.control.configs() {
		for _, m := range slices.Concat(config.Members, protocol.Target(config)) {
			if !w.soundMember(m) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(w.nodes, func(m *machine) bool {
		return m.disk.hides != nil || m.disk.old || m.disk.disproved || m.disk.doomed || m.disk.lostWrites()
	})
}

// cover has a node start on another disk for a time.
func (m *machine) cover(with *disk, d time.Duration) {
	blow{machine: m}.crash()
	with.hides, m.disk = m.disk, with
	m.during(d, func() {
		blow{machine: m}.crash()
		m.tracef(m.name, "has its own disk again")
		m.disk = with.hides
	}, &m.troubles)
}

func (m *machine) blankDisk() *disk {
	return &disk{machine: m, images: []*image{blankImage()}, fsync: m.disk.fsync}
}

// unmount has some nodes, perhaps all, start on empty folders until their volumes are back.
func (b blow) unmount() {
	// A group that is short of members could move onto two of the stand-ins, and would lose both at once.
	short := func(c *pb.Config) bool { return len(c.Members) < 3 }
	if !b.atRest() || slices.ContainsFunc(b.control.configs(), short) {
		return
	}
	d := 3 * b.while()
	b.unsettle(d + b.longest)
	for _, m := range shuffled(b.world, b.nodes)[b.rng.IntN(len(b.nodes)):] {
		m.cover(m.blankDisk(), d/2+b.upTo(d/2))
	}
}

// mountLate has one node start on an empty folder, whatever else is amiss.
func (b blow) mountLate() {
	b = b.onNode()
	if b.closing || b.disk.hides != nil || b.disk.doomed {
		return
	}
	standIn, d := b.blankDisk(), 3*b.while()
	standIn.passing = true
	b.unsettle(d + b.longest)
	b.cover(standIn, d)
}

// exchange gives a node, for a time, a copy of another node's disk or the disk of its namesake in another cluster.
func (b blow) exchange() {
	b = b.onNode()
	other := pick(b.world, b.nodes...)
	if b.disk.hides != nil || b.disk.doomed || other.watermark().Disk == 0 || other.disk.foreign {
		return
	}
	d, contents := b.blankDisk(), *other.disk.images[other.disk.synced]
	d.foreign, d.images, d.owner = true, []*image{&contents}, &witness.Owner{Cluster: clusterID, Node: other.name}
	if other == b.machine {
		d.owner.Cluster++
		contents.watermark = &pb.Watermark{Disk: b.control.newDiskID(other), Starts: 1}
	}
	if b.chance(0.5) {
		d.owner = nil
	}
	b.cover(d, 2*b.while())
}
