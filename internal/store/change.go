package store

import (
	"slices"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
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
	batch db.Batch

	// refChange changes head.refs, and rewindChange head.rewinds.
	refChange, rewindChange refs.Change
	// entry is the one that it publishes, if any.
	entry *db.StoredEntry
	// added is a new list of recent objects.
	added []recent
	// made and retired are the packs that it lists and unlists.
	made, retired []packFile
	purge         *db.StoredPurge
}

// update makes one change to a repository.
func (s *Store) update(name string, how durability, build func(*change) error) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	b := s.db.NewBatch()
	defer b.Close()
	r.writing.Lock()
	defer r.writing.Unlock()

	c := s.begin(r, b)
	defer c.refChange.Cancel()
	defer c.rewindChange.Cancel()
	var end uint64
	if err = build(c); err == nil {
		if how == durably {
			end, err = s.log.Commit("", b.Bytes())
		} else {
			end, err = s.log.Append(name, b.Bytes())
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
func (s *Store) begin(r *repo, b db.Batch) *change {
	was := r.head.Load()
	c := &change{head: *was, s: s, r: r, was: was, batch: b}
	c.refChange, c.rewindChange = c.refs.Change(b), c.rewinds.Change(b)
	return c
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
	c.refChange.Keep()
	c.rewindChange.Keep()
	if end <= s.log.Applied().Address {
		c.refs.Applied()
		c.rewinds.Applied()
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
		c.batch.Set(db.NamedKey(db.NameKeys, c.r.name), nil)
	}
	c.row, c.listed, c.recordedPacks, c.recordedChecks = row, true, packs, checks
	c.batch.Put(c.s.rowKey(c.r.name), &db.StoredRow{Row: row, Packs: packs})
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

func (c *change) putEntry(stored *db.StoredEntry) {
	c.batch.Put(c.r.keys.Numbered(db.EntryPart, stored.Entry.Position), stored)
	for _, v := range stored.Entry.Pushes {
		if key := v.Push.GetKey(); key != "" {
			c.batch.Set(c.r.keys.Keyed(key, stored.Entry.Position), nil)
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
	var stored db.StoredPacks
	for _, p := range c.packs {
		stored.Packs = append(stored.Packs, p.StoredPack)
	}
	c.batch.Put(c.r.keys.Part(db.PacksPart, 0), &stored)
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
	c.batch.Set(c.r.keys.Numbered(db.RecentPart, c.recents.next), appendRecents(make([]byte, 0, 64*len(objects)), objects))
	var live int64
	for i := range objects {
		zone := objects[i].address / c.s.options.zoneBytes
		live += objects[i].liveBytes()
		if i+1 == len(objects) || objects[i+1].address/c.s.options.zoneBytes != zone {
			c.batch.Add(db.LiveKey(zone), live)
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
		c.batch.DeleteRange(c.r.keys.Numbered(db.RecentPart, first), c.r.keys.Numbered(db.RecentPart, before))
	} else {
		for list := first; list < before; list++ {
			c.batch.Delete(c.r.keys.Numbered(db.RecentPart, list))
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
		c.batch.Add(db.LiveKey(zone), -bytes)
	}
}

// dropObjects removes every object but the packs brought for another storage id, and starts an era.
func (c *change) dropObjects(keptStorageId uint64) {
	c.dropRecents(allLists)
	c.replacePacks(func(p packFile) bool { return p.StorageId != keptStorageId })
	c.era = c.s.eras.Add(1)
}

// purgeNow notes that destruction is due, of what came before this change.
func (c *change) purgeNow(purge *db.StoredPurge) {
	purge.Before, purge.TimeMs = c.s.log.End(), time.Now().UnixMilli()
	c.setPurge(purge)
}

func (c *change) setPurge(purge *db.StoredPurge) {
	c.purge = purge
	c.batch.Put(db.NamedKey(db.PurgeKeys, c.r.name), purge)
}

// adopt does what a change of meta demands of references and objects.
func (c *change) adopt(meta *pb.Meta) {
	if meta.GetStorageId() != c.storageId() && c.storageId() != 0 {
		c.refChange.Clear()
		c.rewindChange.Clear()
		c.dropObjects(meta.GetStorageId())
		c.purgeNow(&db.StoredPurge{})
	}
	if meta.GetPurgedMs() > c.meta().GetPurgedMs() {
		c.purgeNow(&db.StoredPurge{Prune: true})
	}
}
