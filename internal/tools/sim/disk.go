package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// image is a disk's contents after some write. It is never changed, and nor is anything in it.
type image struct {
	watermark *pb.Watermark
	promises  [maxGroups]*pb.Epoch
	copies    [maxRepos]*stored
}

// stored is one repository in an image.
type stored struct {
	row  *pb.Row
	refs refs
	// storage ids holds the visible objects: those of the published storage id, and any brought for another.
	storageIDs map[uint64]objectSet
	// entries are consecutive, and end at the published position.
	entries []*pb.Entry
	// packs holds the packs of published pushes and staged packs, until they expire.
	packs []keptPack
	// recordedPacks and relied are the recorded entry's packs, and the objects at their edge.
	recordedPacks []keptPack
	relied        objectSet
	// aside holds the ids of the entries whose objects have been kept for an operator.
	aside []string
	// damaged says that a fault altered the copy.
	damaged bool
	// enlisted says that it has a row though it is empty, as after a create that never committed.
	enlisted bool
}

// keptPack is an inline pack of the entry at position, or a staged one.
type keptPack struct {
	*pb.Pack
	position uint64
	data     []byte
}

func blankCopy() *stored { return &stored{row: &pb.Row{}} }

func blankImage() *image {
	blank := &image{watermark: &pb.Watermark{}}
	for i := range blank.copies {
		blank.copies[i] = blankCopy()
	}
	return blank
}

func (s *stored) position() uint64   { return s.row.State.GetPosition() }
func (s *stored) storageID() uint64  { return s.row.State.GetMeta().GetStorageId() }
func (s *stored) objects() objectSet { return s.storageIDs[s.storageID()] }

func (s *stored) hasRow() bool {
	return s.position() > 0 || s.row.Recorded != nil || s.row.Diverged || s.enlisted
}

// sound reports whether the copy passes a scrub.
func (s *stored) sound() bool {
	return protocol.MatchesDigest(s.row.State, s.refs.list()) && s.objects().covers(s.refs.reach())
}

func (s *stored) setStorageID(storageID uint64, objects objectSet) {
	storageIDs := map[uint64]objectSet{}
	maps.Copy(storageIDs, s.storageIDs)
	storageIDs[storageID], s.storageIDs = objects, storageIDs
}

// prune destroys the objects that neither a reference nor the recorded entry needs, and reports whether there were any.
func (s *stored) prune(o *objects) bool {
	if slices.ContainsFunc(s.row.Recorded.GetEntry().GetPushes(), func(v *pb.Voted) bool { return protocol.CreatesWithRefs(v.Push) }) {
		return false
	}
	garbage := s.objects().minus(s.refs.reach())
	for edge := range o.each(s.relied) {
		garbage = garbage.minus(edge.history)
	}
	s.storageIDs = map[uint64]objectSet{s.storageID(): s.objects().minus(garbage)}
	return garbage != objectSet{}
}

// disk is a roles.Disk that keeps the contract of replica.Store and no more,
// and fails the run if the replica does not keep its side.
type disk struct {
	*machine
	// shortHistories is set only by scenarios.
	shortHistories []string
	// images holds the contents after each write. Reads see the last, and those up to synced survive a crash.
	images []*image
	synced int
	// writing marks the repositories with a write in progress.
	writing [maxRepos]bool

	fsync        time.Duration
	stalledUntil time.Duration
	// unindexedUntil is when a landing from behind stops taking long.
	unindexedUntil time.Duration
	// syncing holds when each write in progress began.
	syncing []time.Duration
	full    int
	identity
	// everDamaged marks the repositories that may rightly be called diverged here.
	everDamaged [maxRepos]bool
	// purgeWaited marks those for which the node has heard of a waiting purge that could apply. It may then do without objects.
	purgeWaited [maxRepos]bool
	// gaveUpObjects is set once it has taken an entry without its objects for that.
	gaveUpObjects [maxRepos]bool
	// verified marks those that have passed a full check.
	verified [maxRepos]bool
}

func newDisk(m *machine) *disk {
	d := &disk{machine: m, images: []*image{blankImage()}, fsync: m.between(100*time.Microsecond, 5*time.Millisecond)}
	d.begin(uint64(m.index+1) * 100)
	return d
}

func (d *disk) current() *image            { return d.images[len(d.images)-1] }
func (d *disk) copyOf(repo string) *stored { return d.current().copies[d.repoNamed(repo).index] }
func (d *disk) Watermark() *pb.Watermark   { return d.images[d.synced].watermark }
func (d *disk) working() bool              { return d.full == 0 && d.now >= d.stalledUntil }
func (d *disk) member() *pb.Member         { return &pb.Member{Node: d.name, Disk: d.Watermark().Disk} }

// begin sets the disk's id and raises its start counter.
func (d *disk) begin(id uint64) {
	next := *d.current()
	next.watermark = &pb.Watermark{Disk: id, Starts: next.watermark.Starts + 1, Writes: next.watermark.Writes}
	if id != d.Watermark().Disk {
		d.images = nil
	}
	d.images, d.old = append(d.images, &next), false
	d.syncTo(len(d.images) - 1)
}

func (d *disk) syncTo(index int) {
	d.synced = index
	self := protocol.Peer{Node: d.name, Disk: d.Watermark().Disk}
	d.durable[self] = d.images[index]
	for _, r := range d.repos {
		if recorded := d.images[index].copies[r.index].row.Recorded; recorded != nil {
			r.recorded(self, recorded)
		}
	}
}

// crash keeps a prefix of the writes that were not synced.
func (d *disk) crash() {
	d.writing, d.syncing = [maxRepos]bool{}, nil
	if unsynced := len(d.images) - 1 - d.synced; unsynced > 0 {
		d.syncTo(d.synced + pick(d.world, 0, d.rng.IntN(unsynced+1)))
		d.images = d.images[:d.synced+1]
	}
}

func (d *disk) erase() { d.images, d.synced, d.unconfirmed = []*image{blankImage()}, 0, nil }

// putBack undoes writes that were durable.
func (d *disk) putBack(writes int) {
	d.synced = max(d.synced-writes, 0)
	d.images, d.old = d.images[:d.synced+1], true
}

// change applies edit to a copy of the contents, which replaces them unless it fails.
func (d *disk) change(edit func(*image) error) error {
	next := *d.current()
	err := edit(&next)
	if err == nil {
		d.images = append(d.images, &next)
	}
	return err
}

func (r *repo) editing(edit func(*stored) error) func(*image) error {
	return func(next *image) error {
		s := *next.copies[r.index]
		next.copies[r.index] = &s
		return edit(&s)
	}
}

// alter changes a repository at once and durably, behind the replica's back.
func (d *disk) alter(r *repo, edit func(*stored)) {
	_ = d.change(r.editing(func(s *stored) error { edit(s); return nil })) // The edit cannot fail.
	d.syncTo(len(d.images) - 1)
}

func (d *disk) awaitStall() {
	for d.now < d.stalledUntil {
		d.process.watchTrouble()
		d.sleep(d.stalledUntil - d.now)
	}
}

func (d *disk) syncDelay() time.Duration {
	if len(d.syncing) == 0 {
		return 0
	}
	return d.now - d.syncing[0]
}

// write blocks. A durable write can be read before it has become so.
func (d *disk) write(durable bool, edit func(*image) error) error {
	began := d.now
	d.syncing = append(d.syncing, began)
	defer func() { d.syncing = slices.DeleteFunc(d.syncing, func(at time.Duration) bool { return at == began }) }()
	if d.chance(0.5) {
		d.awaitStall()
	}
	if d.full > 0 {
		return protocol.ErrFull
	}
	if err := d.change(edit); err != nil || !durable {
		return err
	}
	index, next := len(d.images)-1, d.current()
	next.watermark = &pb.Watermark{Disk: next.watermark.Disk, Starts: next.watermark.Starts, Writes: next.watermark.Writes + 1}
	d.tempt(d.machine, d.machine, nil)
	d.sleep(d.fsync/2 + d.upTo(d.fsync) + d.hiccup())
	d.awaitStall()
	d.syncTo(max(d.synced, index))
	return nil
}

// writeRepo is one of the replica's own writes to a repository.
func (d *disk) writeRepo(what, name string, durable bool, edit func(*repo, *stored) error) error {
	r := d.repoNamed(name)
	if d.writing[r.index] {
		d.failf("contract: %s has two writes to %s in progress", d.name, name)
	}
	d.writing[r.index] = true
	err := d.write(durable, r.editing(func(s *stored) error { return edit(r, s) }))
	d.writing[r.index] = false
	d.traceWrite(what, name, err)
	return err
}

func (d *disk) Sync() error { return d.write(true, func(*image) error { return nil }) }

func (d *disk) Durable(name string) bool {
	kept := d.images[d.synced]
	return kept == d.current() || name != "" && kept.copies[d.repoNamed(name).index] == d.copyOf(name)
}

func (d *disk) Promise(group uint32, epoch *pb.Epoch) error {
	return d.write(true, func(next *image) error {
		if protocol.CompareEpochs(epoch, next.promises[group]) < 0 {
			d.failf("contract: %s lowered its promise", d.name)
		}
		next.promises[group] = epoch
		return nil
	})
}

func (d *disk) Record(name string, recorded *pb.Recorded, checks []replica.Checked) error {
	return d.writeRepo("record", name, true, func(r *repo, s *stored) (err error) {
		r.checkKept(d.name, s, recorded)
		s.row = &pb.Row{State: s.row.State, Recorded: recorded, Diverged: s.row.Diverged}
		_, s.relied, s.recordedPacks, err = d.takeIn(r, s, recorded.Entry, checks)
		return err
	})
}

// takeIn returns the objects that an entry brings, those that it relies on, and its packs.
func (d *disk) takeIn(r *repo, s *stored, e *pb.Entry, checks []replica.Checked) (brought, relied objectSet, packs []keptPack, err error) {
	if e.Position != s.position()+1 || !bytes.Equal(e.Parent, s.row.State.GetId()) {
		d.failf("contract: %s writes entry %d on top of position %d, or of another parent", d.name, e.Position, s.position())
	}
	held := s.objects()
	for i, v := range e.Pushes {
		if c, ok := checks[i].(*checked); ok {
			if c.storageID != 0 {
				held = s.storageIDs[c.storageID]
			}
			relied, brought = relied.plus(c.relied.minus(brought)), brought.plus(c.brought)
			if v.Push.Pack != nil {
				packs = append(packs, keptPack{v.Push.Pack, e.Position, c.pack})
			}
		}
	}
	if !held.covers(relied) {
		return brought, relied, nil, replica.ErrRecheck
	}
	for ref := range protocol.RefsSetBy(e) {
		switch {
		case s.damaged || held.plus(brought).covers(d.objects.find(ref.Id).reach()):
		case s.row.Diverged && d.purgeWaited[r.index]:
			s.damaged, d.everDamaged[r.index], d.gaveUpObjects[r.index] = true, true, true
			d.counts["entries taken without their objects"]++
		default:
			d.failf("promise 1: %s writes entry %d without the objects of %s", d.name, e.Position, ref.Id)
		}
	}
	return brought, relied, packs, nil
}

func (d *disk) Publish(name string, state *pb.State, e *pb.Entry, checks []replica.Checked) error {
	return d.PublishAll(name, []replica.Step{{State: state, Entry: e, Checked: checks}}, false)
}

func (d *disk) PublishAll(name string, steps []replica.Step, farBehind bool) error {
	if farBehind {
		d.counts["writes far behind"]++
	}
	return d.writeRepo("publish", name, false, func(r *repo, s *stored) error {
		d.counts["writes that publish"]++
		for _, step := range steps {
			e := step.Entry
			brought, _, packs, err := d.takeIn(r, s, e, step.Checked)
			if err != nil {
				return err
			}
			s.setState(step.State)
			s.setStorageID(s.storageID(), s.objects().plus(brought))
			s.refs, s.entries, s.packs = d.objects.set(s.refs, protocol.RefsSetBy(e)), append(slices.Clip(s.entries), e), slices.Concat(s.packs, packs)
			r.checkPublished(d.name, s)
		}
		return nil
	})
}

// setState drops the recorded entry and, if the storage id changes, all that was on the old one.
func (s *stored) setState(state *pb.State) {
	if state.GetMeta().GetStorageId() != s.storageID() {
		s.setStorageID(s.storageID(), objectSet{})
		s.refs = refs{}
	}
	s.row, s.recordedPacks, s.relied = &pb.Row{State: state, Diverged: s.row.Diverged}, nil, objectSet{}
}

func (d *disk) Install(name string, snapshot *pb.Snapshot) error {
	return d.writeRepo("install", name, true, func(r *repo, s *stored) error {
		state, before := snapshot.State, s.position()
		switch {
		case before > r.head().Position || !bytes.Equal(s.row.State.GetId(), r.versions[before].Id): // It held a fork.
			s.setState(state)
			s.entries, before = nil, 0
		case state.GetPosition() < before:
			d.failf("contract: %s lowers its position of %s", d.name, name)
		case state.GetPosition() > before:
			s.setState(state)
		}
		if len(snapshot.Entries) != int(state.GetPosition()-before) {
			s.entries = nil
		}
		s.row = &pb.Row{State: state, Recorded: s.row.Recorded}
		s.refs, s.entries = d.objects.set(refs{}, slices.Values(snapshot.Refs)), slices.Concat(s.entries, snapshot.Entries)
		if !s.objects().covers(s.refs.reach()) {
			return replica.ErrRecheck
		}
		s.damaged = s.damaged && !d.objects.closed(s.objects())
		r.checkPublished(d.name, s)
		d.counts["snapshots"]++
		return nil
	})
}

func (d *disk) MarkDiverged(name string) error {
	return d.writeRepo("mark diverged", name, true, func(r *repo, s *stored) error {
		if !d.everDamaged[r.index] && !d.purgeWaited[r.index] {
			d.failf("a sound replica was marked diverged: %s on %s", name, d.name)
		}
		s.row = &pb.Row{State: s.row.State, Recorded: s.row.Recorded, Diverged: true}
		d.counts["replicas marked diverged"]++
		return nil
	})
}

func (d *disk) Drop(group uint32) error {
	defer d.checkDurable()
	return d.write(true, func(next *image) error {
		d.tracef(d.name, "drops group %d", group)
		for _, r := range d.repos {
			if r.group == group {
				next.copies[r.index] = blankCopy()
			}
		}
		return nil
	})
}

func (d *disk) Writable() bool { return d.full == 0 }
