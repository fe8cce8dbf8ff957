package intake

import (
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// The limit on depth holds for the whole of a tree, whichever pushes brought its parts. A stored tree is
// within it, so a commit's tree is followed only where it differs from its first parent's. The cost is that
// of a diff, and a tree that was stored under a higher limit can stay as it is but cannot grow deeper.

const (
	// levelNameBytes is the longest name that file systems take. A longer one counts as several levels,
	// since the memory that Git needs for a path grows with its depth times its length.
	levelNameBytes = 255
	// folderCostBytes is what a folder counts for in the work of a check, besides its bytes.
	folderCostBytes = 1 << 10
	// maxRememberedFolders bounds the memory that spares a check the folders which it has seen.
	maxRememberedFolders = 1 << 15
	// itemsPerShare is how much of a pack a worker takes at a time.
	itemsPerShare = 4096
)

// folder is a tree at some depth. Before, unless it is zero, is a tree that may be at that depth.
type folder struct {
	change
	depth uint64
}

type change struct{ before, after git.ID }

// folders is the memory of a depthCheck, which a worker keeps for the next.
type folders struct {
	pending pack.Array[folder]
	// seen has the greatest depth at which each change has been met.
	seen map[change]uint64
}

func (f *folders) forget() {
	const maxReused = 64
	f.pending.Reset()
	if len(f.seen) > maxReused {
		f.seen = nil
	}
	clear(f.seen)
}

type depthCheck struct {
	*worker
	*folders
	all  *pack.Source
	work pack.Work
}

// checkDepth refuses a pack with a tree that is too deep. Its edge must be stored, and all must read both.
func (j *job) checkDepth(all *pack.Source) error {
	if !j.limits.guardsReaders {
		return nil
	}
	items := j.items.Len - 1
	if items > itemsPerShare {
		all = new(*all)
		all.KeepBases = true
	}
	// The shares are the same on every machine, so the sum of their work is too.
	return j.inParallel(2+items/itemsPerShare, func(w *worker, share int32) (err error) {
		d := depthCheck{worker: w, folders: &w.folders, all: all}
		if d.seen == nil {
			d.seen = map[change]uint64{}
		}
		defer d.forget()
		for i := int(share-1) * itemsPerShare; err == nil && i < min(int(share)*itemsPerShare, items); i++ {
			err = d.checkItem(j.items.At(1 + i))
		}
		return err
	})
}

// checkItem checks the tree of a commit or a tag, or a tree that nothing in the pack refers to.
func (d *depthCheck) checkItem(it *item) error {
	root := change{after: d.slot(it.tree).id}
	if s := d.slot(it.slot); s.kind == git.Tree && !s.linked {
		root.after = s.id
	}
	var err error
	root.before, err = d.treeOf(it.parent)
	if err == nil && !root.after.IsZero() {
		err = d.meet(folder{change: root})
	}
	for err == nil && d.pending.Len > 0 {
		d.pending.Len--
		err = d.enter(*d.pending.At(d.pending.Len))
	}
	return err
}

// treeOf returns the tree of the commit in a slot, or the zero ID for no slot.
func (d *depthCheck) treeOf(commit int32) (git.ID, error) {
	s := d.slot(commit)
	if commit == 0 || s.item != 0 {
		return d.slot(d.item(s.item).tree).id, nil
	}
	object, err := d.read(s.id, git.Commit)
	defer object.Free()
	header, _ := d.format.ParseCommit(object.Data)
	return header.Tree, err
}

func (d *depthCheck) meet(f folder) error {
	if f.depth > uint64(d.limits.treeDepth) {
		return d.limits.tooDeep()
	}
	if depth, found := d.seen[f.change]; f.before == f.after || found && depth >= f.depth {
		return nil
	}
	if len(d.seen) == maxRememberedFolders {
		clear(d.seen)
	}
	d.seen[f.change] = f.depth
	if err := d.spend(folderCostBytes); err != nil {
		return err
	}
	return d.pending.Add(d.scratch, f)
}

// enter meets the folders that a tree adds or changes.
func (d *depthCheck) enter(f folder) error {
	after, err := d.read(f.after, git.Tree)
	defer after.Free()
	if err != nil || !hasFolder(d.format.Entries(after.Data)) {
		return err
	}
	before, err := d.read(f.before, git.Tree)
	defer before.Free()
	if err != nil {
		return err
	}
	var added, removed git.ID
	for was, now := range d.format.Changes(before.Data, after.Data) {
		switch {
		case now.Kind() != git.Tree && was.Kind() == git.Tree:
			removed = was.ID()
		case now.Kind() != git.Tree:
		case was.Kind() != git.Tree && levels(now) == 1 && added.IsZero():
			added = now.ID()
		case was.Kind() != git.Tree:
			err = d.meet(folder{change{after: now.ID()}, f.depth + levels(now)})
		default:
			err = d.meet(folder{change{was.ID(), now.ID()}, f.depth + levels(now)})
		}
		if err != nil {
			return err
		}
	}
	if added.IsZero() {
		return nil
	}
	// If a folder was renamed, this spares the walk through all of it.
	return d.meet(folder{change{removed, added}, f.depth + 1})
}

func levels(folder git.Entry) uint64 {
	return uint64(len(folder.Name())+levelNameBytes-1) / levelNameBytes
}

func hasFolder(c git.Cursor) bool {
	for c.Exists() && c.Kind() != git.Tree {
		c.Next()
	}
	return c.Exists()
}

// read returns an object that is known to be there, so it asks the cache before any index. The zero ID reads as empty.
func (d *depthCheck) read(id git.ID, kind git.Kind) (object pack.Loaded, err error) {
	if id.IsZero() {
		return object, nil
	}
	if cached, found := d.all.Cache.Get(id); found {
		object.Kind, object.Data = cached.Kind, cached.Data
	} else {
		object, err = d.all.Load(id)
	}
	switch {
	case err != nil:
		return object, err
	case object.Kind != kind:
		return object, git.Absent(id)
	default:
		return object, d.spend(len(object.Data))
	}
}

// spend counts work by the sizes of objects alone, which are the same on every replica.
func (d *depthCheck) spend(bytes int) error {
	d.work.Add(uint64(bytes) / 4)
	if allowed := d.limits.workBytes(4); d.depthBytes.Add(uint64(bytes)) > allowed {
		return overLimit("the size of the trees that the push changes or moves", allowed, "four times max_expanded_bytes")
	}
	return d.ctx.Err()
}

func (l limits) tooDeep() error {
	return overLimit("the depth of a tree", l.treeDepth, "max_tree_depth")
}
