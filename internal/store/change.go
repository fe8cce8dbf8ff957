package store

import (
	"bytes"
	"slices"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
)

// durability says whether a write waits for the disk.
type durability bool

const (
	durably durability = true
	lazily  durability = false
)

// change is one write to one repository: the head that it leads to, and the
// batch that makes the database agree. Nothing shows until it is committed.
type change struct {
	head
	s     *Store
	r     *repo
	was   *head
	batch batch

	// entry is the one that it publishes, if any.
	entry *StoredEntry
	// added is a new list of recent objects.
	added []recent
	// made and retired are the packs that it lists and unlists.
	made, retired []packFile
	purge         *StoredPurge
}

// update makes one change to a repository.
func (s *Store) update(name string, how durability, build func(*change) error) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	b := s.db.newBatch()
	defer b.close()
	r.writing.Lock()
	defer r.writing.Unlock()

	c := s.begin(r, b)
	var end uint64
	if err = build(c); err == nil {
		if how == durably {
			end, err = s.log.Commit("", b.bytes())
		} else {
			end, err = s.log.Append(name, b.bytes())
		}
	}
	if err == nil {
		c.show(end)
	} else if how == lazily { // A durable write that failed may yet be found after a crash.
		for _, p := range c.made {
			removePack(s.baseOf(r, p))
		}
	}
	return err
}

// begin starts a change. The caller holds r.writing.
func (s *Store) begin(r *repo, b batch) *change {
	was := r.head.Load()
	return &change{head: *was, s: s, r: r, was: was, batch: b}
}

// show makes the change visible, once the log has it up to end.
func (c *change) show(end uint64) {
	s, r := c.s, c.r
	if len(c.added) > 0 {
		c.recents.add(c.recents.next, c.added)
	}
	if c.entry != nil {
		c.remember(c.entry, end, s.log.Applied().Address)
	}
	r.written.Store(end)
	next := c.head // A copy, which lets go of the change and the heads before it.
	s.setHead(r, &next)
	if c.row.State != c.was.row.State {
		s.account(r.name, c.was.row.State, c.row.State)
	}
	for _, p := range c.retired {
		s.retire(s.baseOf(r, p), end)
	}
	if c.purge != nil {
		s.notePurge(r.name, c.purge)
	}
	if len(c.made) > 0 {
		s.plan(r.name, &next)
	} else if next.wantsFold() {
		s.keeper.folds.add(r.name)
	}
}

// setRow sets the row. Packs and checks belong to its recorded entry.
func (c *change) setRow(row *pb.Row, packs []uint64, checks []*checked) {
	if !c.listed {
		c.batch.set(namedKey(nameKeys, c.r.name), nil)
	}
	c.row, c.listed, c.recordedPacks, c.recordedChecks = row, true, packs, checks
	c.batch.put(c.s.rowKey(c.r.name), &StoredRow{Row: row, Packs: packs})
}

// ensureListed gives the repository a row, so that Drop and the scrub find it.
func (c *change) ensureListed() {
	if !c.listed {
		c.setRow(c.row, nil, nil)
	}
}

func (c *change) markDiverged() {
	c.setRow(&pb.Row{State: c.row.State, Recorded: c.row.Recorded, Diverged: true}, c.recordedPacks, c.recordedChecks)
}

// setRef sets a reference, or deletes one that has no id.
func (c *change) setRef(ref *pb.Ref) {
	if c.refs == c.was.refs {
		c.refs = c.refs.Clone()
	}
	if len(ref.Id) == 0 {
		c.refs.Delete(ref)
		c.batch.delete(c.r.keys.ref(ref.Name))
		return
	}
	c.refs.ReplaceOrInsert(ref)
	c.batch.set(c.r.keys.ref(ref.Name), append(slices.Clip(ref.Id), ref.Peeled...))
}

// setRefs replaces all the references, and writes only those that differ.
func (c *change) setRefs(refs []*pb.Ref) {
	doomed := map[string]bool{}
	for _, ref := range c.allRefs() {
		doomed[ref.Name] = true
	}
	for _, ref := range refs {
		delete(doomed, ref.Name)
		if old, _ := c.refs.Get(ref); !bytes.Equal(old.GetId(), ref.Id) || !bytes.Equal(old.GetPeeled(), ref.Peeled) {
			c.setRef(ref)
		}
	}
	for name := range doomed {
		c.setRef(&pb.Ref{Name: name})
	}
}

func (c *change) putEntry(stored *StoredEntry) {
	c.batch.put(c.r.keys.numbered(entryPart, stored.Entry.Position), stored)
	for _, v := range stored.Entry.Pushes {
		if key := v.Push.GetKey(); key != "" {
			c.batch.set(c.r.keys.keyed(key, stored.Entry.Position), nil)
		}
	}
}

// replacePacks unlists the packs for which doomed holds, and lists made.
func (c *change) replacePacks(doomed func(packFile) bool, made ...packFile) {
	var kept []packFile
	for _, p := range c.packs {
		if doomed(p) {
			c.retired = append(c.retired, p)
		} else {
			kept = append(kept, p)
		}
	}
	if len(kept) == len(c.packs) && len(made) == 0 {
		return
	}
	c.packs, c.made = slices.Concat(kept, made), append(c.made, made...)
	var stored StoredPacks
	for _, p := range c.packs {
		stored.Packs = append(stored.Packs, p.StoredPack)
	}
	c.batch.put(c.r.keys.part(packsPart, 0), &stored)
}

func (c *change) addPack(p packFile) { c.replacePacks(among(nil), p) }

func among(packs []packFile) func(packFile) bool {
	return func(p packFile) bool {
		return slices.ContainsFunc(packs, func(q packFile) bool { return q.Name == p.Name })
	}
}

// addRecents adds a list of objects, which are in the log already. A change adds at most one.
func (c *change) addRecents(objects []recent) {
	if c.added = objects; len(objects) == 0 {
		return
	}
	c.batch.set(c.r.keys.numbered(recentPart, c.recents.next), appendRecents(make([]byte, 0, 64*len(objects)), objects))
	var live int64
	for i := range objects {
		zone := objects[i].address / c.s.options.zoneBytes
		live += objects[i].liveBytes()
		if i+1 == len(objects) || objects[i+1].address/c.s.options.zoneBytes != zone {
			c.batch.add(liveKey(zone), live)
			live = 0
		}
	}
}

// dropRecents removes the lists of recent objects before one.
func (c *change) dropRecents(before uint64) {
	first, before := c.recents.first, min(before, c.recents.next)
	if first >= before {
		return
	}
	// Range deletions slow every read until they are flushed, so small repositories make none.
	if before-first > 64 {
		c.batch.deleteRange(c.r.keys.numbered(recentPart, first), c.r.keys.numbered(recentPart, before))
	} else {
		for list := first; list < before; list++ {
			c.batch.delete(c.r.keys.numbered(recentPart, list))
		}
	}
	objects, next, freed := c.recents.objects, c.recents.next, map[uint64]int64{}
	for ; len(objects) > 0 && objects[0].list < before; objects = objects[1:] {
		freed[objects[0].address/c.s.options.zoneBytes] += objects[0].liveBytes()
	}
	c.recents = newRecents(before)
	c.recents.next = next
	c.recents.insert(objects)
	for zone, bytes := range freed {
		c.batch.add(liveKey(zone), -bytes)
	}
}

// dropObjects removes every object but the packs brought for another storage id, and starts an era.
func (c *change) dropObjects(keptStorageId uint64) {
	c.dropRecents(allLists)
	c.replacePacks(func(p packFile) bool { return p.StorageId != keptStorageId })
	c.era = c.s.eras.Add(1)
}

// purgeNow notes that destruction is due, of what came before this change.
func (c *change) purgeNow(purge *StoredPurge) {
	purge.Before, purge.TimeMs = c.s.log.End(), time.Now().UnixMilli()
	c.setPurge(purge)
}

func (c *change) setPurge(purge *StoredPurge) {
	c.purge = purge
	c.batch.put(namedKey(purgeKeys, c.r.name), purge)
}

// adopt does what a change of meta demands of references and objects.
func (c *change) adopt(meta *pb.Meta) {
	if meta.GetStorageId() != c.storageId() && c.storageId() != 0 {
		c.setRefs(nil)
		c.dropObjects(meta.GetStorageId())
		c.purgeNow(&StoredPurge{})
	}
	if meta.GetPurgedMs() > c.meta().GetPurgedMs() {
		c.purgeNow(&StoredPurge{Prune: true})
	}
}
