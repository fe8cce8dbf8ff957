package objects

import (
	"bytes"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
)

// Change turns a copy of the newest set into the next one, and fills the batch
// that makes the database agree. A repository has one change at a time.
type Change struct {
	set   *Set
	batch db.Batch
	keys  db.Contents
	// added is a new list of recent objects.
	added []Single
	// made and retired are the files that it lists and unlists.
	made, retired []Pack
	// listed says that it writes the list of packs.
	listed bool
}

// Change begins a change of s, which no reader may have yet.
func (s *Set) Change(batch db.Batch, keys db.Contents) Change {
	return Change{set: s, batch: batch, keys: keys}
}

// Keep says that the log has taken the batch. Show must make the set the one that readers get.
func (c *Change) Keep(show func()) (retired []Retired) {
	s := c.set
	if len(c.added) > 0 {
		s.recents.add(s.recents.next, c.added)
	}
	show()
	s.folder.version.Store(s.version) // After show, or a hold on this version could be for an older set.
	for _, p := range c.retired {
		retired = append(retired, Retired{s.folder, s.folder.Base(p), s.version})
	}
	return retired
}

// Discard deletes the files that the change would have listed, once no crash can bring it about.
func (c *Change) Discard() {
	for _, p := range c.made {
		c.set.folder.shared.Remove(c.set.folder.Base(p))
	}
}

// Retired is a pack that is no longer listed. Its files may go once that is durable.
type Retired struct {
	folder  *Folder
	base    string
	version uint64
}

// Base returns the path of the pack's files without their extensions.
func (r Retired) Base() string { return r.base }

// Held reports whether a reader may still need the pack.
func (r Retired) Held() bool { return r.folder.holds(r) }

// Remove deletes the pack's files.
func (r Retired) Remove() { r.folder.shared.Remove(r.base) }

// ReplacePacks unlists the packs for which doomed holds, and lists made.
func (c *Change) ReplacePacks(doomed func(Pack) bool, made ...Pack) {
	var kept []Pack
	for _, p := range c.set.Packs {
		if doomed(p) {
			c.retired = append(c.retired, p)
		} else {
			kept = append(kept, p)
		}
	}
	if len(kept) < len(c.set.Packs) {
		c.set.version++
	} else if len(made) == 0 {
		return
	}
	c.made = append(c.made, made...)
	c.list(append(kept, made...))
}

// AddPack lists a pack from NewPack, in place of any copy of it. A replica that lags may get one both by repair and with its entry.
// The new one stays, as a prune that is under way drops the old.
func (c *Change) AddPack(p Pack) {
	copies := c.set.Where(p.isCopyOf).Packs
	for _, old := range copies {
		p.BorrowedMs = max(p.BorrowedMs, old.BorrowedMs)
	}
	c.ReplacePacks(Among(copies), p)
}

// isCopyOf reports whether two of a repository's own packs are known to have the same bytes.
func (p Pack) isCopyOf(other Pack) bool {
	if p.Objects != other.Objects || p.StorageId != other.StorageId || p.Thin() || other.Thin() || p.Linked() || other.Linked() {
		return false
	}
	ours, err := p.file.Checksum()
	theirs, _ := other.file.Checksum()
	return err == nil && bytes.Equal(ours, theirs)
}

func (c *Change) list(packs []Pack) {
	c.set.Packs, c.listed = slices.Clip(packs), true
	var stored db.StoredPacks
	for _, p := range packs {
		stored.Packs = append(stored.Packs, p.StoredPack)
	}
	c.batch.Put(c.keys.Part(db.PacksPart), &stored)
}

// Fold lists what from.Fold returned, in place of the recent objects that from had.
func (c *Change) Fold(from *Set, thin Pack) {
	same := Among([]Pack{thin})
	if !slices.ContainsFunc(from.Packs, same) {
		c.made = append(c.made, thin)
	}
	c.list(append(slices.DeleteFunc(slices.Clone(c.set.Packs), same), thin))
	c.dropRecents(from.recents.next)
}

// AddRecents adds a list of objects, which are in the log already. A change adds at most one, and owns it until it ends.
func (c *Change) AddRecents(objects []Single) {
	if len(objects) == 0 {
		return
	}
	c.added = objects
	const usualListBytes = 1 << 10
	c.batch.Set(c.keys.Numbered(db.RecentPart, c.set.recents.next), appendRecents(make([]byte, 0, usualListBytes), objects))
	c.countLive(objects, +1)
}

// Source returns stored, which reads the set, with the objects that AddRecents was given. It is for a few lookups.
func (c *Change) Source(stored *pack.Source) *pack.Source {
	stored.Singles = withAdded{stored.Singles, c}
	return stored
}

type withAdded struct {
	pack.Singles
	change *Change
}

func (w withAdded) Find(id git.ID) (git.Packed, pack.Extent, error) {
	for i := range slices.Backward(w.change.added) {
		if o := &w.change.added[i]; o.id == id {
			return o.header(), o.extent(w.change.set.folder.shared.Log), nil
		}
	}
	return w.Singles.Find(id)
}

// RecentSize measures the recent objects as they will be.
func (c *Change) RecentSize() Size {
	size := c.set.RecentSize()
	for i := range c.added {
		size = Size{size.Objects + 1, size.Bytes + uint64(c.added[i].length)}
	}
	return size
}

// ChangesPacks reports whether the list of packs changes.
func (c *Change) ChangesPacks() bool { return c.listed }

// countLive keeps up how much of each zone of the log is in use.
func (c *Change) countLive(objects []Single, sign int64) {
	zoneOf := func(i int) uint64 { return objects[i].Address / c.set.folder.shared.ZoneBytes }
	var live int64
	for i := range objects {
		live += objects[i].liveBytes()
		if i+1 == len(objects) || zoneOf(i+1) != zoneOf(i) {
			c.batch.Add(db.LiveKey(zoneOf(i)), sign*live)
			live = 0
		}
	}
}

// DropRecents removes every recent object.
func (c *Change) DropRecents() { c.dropRecents(math.MaxUint64) }

// dropRecents removes the lists of recent objects before one.
func (c *Change) dropRecents(before uint64) {
	r := c.set.recents
	before = min(before, r.next)
	if r.first >= before {
		return
	}
	// A range deletion would slow every read of the database until it is flushed.
	for list := r.first; list < before; list++ {
		c.batch.Delete(c.keys.Numbered(db.RecentPart, list))
	}
	count, all := 0, r.all()
	for count < len(all) && all[count].list < before {
		count++
	}
	c.countLive(all[:count], -1)
	c.set.recents = newRecents(before)
	c.set.recents.next = r.next
	c.set.recents.extend(all[count:])
	c.set.version++
}

// MoveRecents has put write the recent objects between two addresses to the log again, and lists them there.
func (c *Change) MoveRecents(from, to uint64, put func(data []byte) (address uint64, err error)) error {
	stays := func(o Single) bool { return o.Address < from || o.Address >= to }
	objects := c.set.recents.all()
	var data []byte
	err := eachStream(c.set.folder.shared.Log, slices.DeleteFunc(slices.Clone(objects), stays), func(_ *Single, stream []byte) error {
		data = append(data, stream...)
		return nil
	})
	if err != nil {
		return err
	}
	address, err := put(data)
	if err != nil {
		return err
	}
	for i, o := range objects {
		if !stays(o) {
			objects[i].Address, address = address, address+uint64(o.length)
		}
	}
	c.DropRecents()
	c.AddRecents(objects)
	return nil
}
