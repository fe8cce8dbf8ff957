package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"quorate/internal/base/jobs"
	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/store/db"
)

// helperCacheBytes is the cache of each further core that reads a pack's trees.
const helperCacheBytes = 32 << 20

// ReachIndex implements reach.Indexes for the set's packs.
func (s Set) ReachIndex(file *pack.File) ([]byte, error) {
	i := slices.IndexFunc(s.Packs, func(p Pack) bool { return p.file == file && p.Reach })
	if i < 0 {
		return nil, nil
	}
	return s.ReadIndex(s.folder.Base(s.Packs[i])+ReachExt, file.Format())
}

// WriteReachIndex writes to path the reachability index of the pack whose files are named base, and which was made of the set's.
// Source has all that the pack refers to, and is for this call alone. It does not sync.
func (s Set) WriteReachIndex(ctx context.Context, path, base string, source *pack.Source) error {
	return s.folder.shared.Disk.Create(path, func(out io.Writer) error { return s.writeReachIndex(ctx, source.Scratch.Metered(out), base, source) })
}

func (s Set) writeReachIndex(ctx context.Context, out io.Writer, base string, source *pack.Source) error {
	d, madeOf := s.folder.shared.Disk, s.Source(source.Format()).Files
	data, err := d.File(base + PackExt).Hold() // Many cores read it, and would queue for the table of open files.
	if err != nil {
		return s.explain(pack.AsDamage(err))
	}
	defer data.Release()
	file := pack.NewFile(base+PackExt, source.Format(), data, d.File(base+IndexExt))
	if len(madeOf) > 0 {
		return reach.WriteIndex(out, file, madeOf, source, s.ReachIndex, reach.Alone(source))
	}
	if err := file.KeepIndex(memory.Budget() / 8); err != nil { // Every commit and tree will be read.
		return s.explain(err)
	}
	source.Files = slices.Insert(source.Files, 0, file)
	return reach.WriteIndex(out, file, nil, source, reach.NoIndexes, func(most int, work func(*pack.Source) error) error {
		return jobs.Share(ctx, most-1, 2*helperCacheBytes, func(job context.Context, helps bool) error {
			own := *source
			if helps {
				own.Cache, own.Meter = pack.NewCache(helperCacheBytes), jobs.Meter(job)
			}
			return work(&own)
		})
	})
}

// FreshIndexes returns reachability indexes of the set's large packs that are made from their objects when they are asked for.
// A walk that must believe no stored index can so read the trees on many cores. Source has all that the packs refer to.
func (s Set) FreshIndexes(ctx context.Context, source *pack.Source) reach.Indexes {
	return func(file *pack.File) ([]byte, error) {
		i := slices.IndexFunc(s.Packs, func(p Pack) bool { return p.file == file && p.Objects >= hashedPerCore.Objects })
		if i < 0 {
			return nil, nil
		}
		var index bytes.Buffer
		own := *source
		own.Files = slices.Clone(own.Files)
		err := s.Only().writeReachIndex(ctx, &index, s.folder.Base(s.Packs[i]), &own)
		return index.Bytes(), err
	}
}

// WriteMarked writes some objects as a pack of Git's, with its index. It syncs neither.
func (s Set) WriteMarked(base string, objects *pack.MultiIndex, marks pack.Marks) error {
	d := s.folder.shared.Disk
	return d.Create(base+PackExt, func(out io.Writer) error {
		return d.Create(base+IndexExt, func(index io.Writer) error {
			return objects.Store(marks, s.Scratch().Metered(out), s.Scratch().Metered(index))
		})
	})
}

// ReadRecents returns the recent objects as a pack.Source's Recent, for work that may outlast their place in the log.
func (s Set) ReadRecents() (func(git.ID) (git.Packed, bool), error) {
	all := make(map[git.ID]git.Packed, s.recents.size.Objects)
	err := eachStream(s.folder.shared.Log, s.recents.all(), func(o *Single, stream []byte) error {
		packed := o.header()
		packed.Deflated = slices.Clone(stream)
		all[o.id] = packed
		return nil
	})
	return func(id git.ID) (git.Packed, bool) {
		packed, found := all[id]
		return packed, found
	}, s.explain(err)
}

// HasGraph reports whether the pack has a commit-graph beside it.
func (p Pack) HasGraph() bool { return p.GraphBytes > 0 || p.Bitmap }

// GraphFile returns the path of the set's largest commit-graph, or nothing.
func (s Set) GraphFile() string {
	holders := s.Where(Pack.HasGraph).Packs
	if len(holders) == 0 {
		return ""
	}
	return s.folder.Base(slices.MaxFunc(holders, func(a, b Pack) int { return cmp.Compare(a.GraphBytes, b.GraphBytes) })) + GraphExt
}

// noteFile counts one of a pack's files.
func noteFile(p *db.StoredPack, ext string, size int64) {
	p.Bytes += uint64(size)
	switch ext {
	case bitmapExt:
		p.Bitmap = true
	case ReachExt:
		p.Reach = true
	case GraphExt:
		p.GraphBytes = uint64(size)
	}
}

// Attach gives a listed pack one more file, which place links to a durable one. It does nothing if the pack has been replaced.
func (c *Change) Attach(to Pack, ext string, place func(path string) error) error {
	f := c.set.folder
	if !slices.ContainsFunc(c.set.Packs, Among([]Pack{to})) {
		return nil
	}
	path := f.Base(to) + ext
	if err := place(path); err != nil && !errors.Is(err, fs.ErrExist) { // One whose listing a crash has undone is as good.
		return err
	}
	info, err := f.shared.Disk.FS.Stat(path)
	if err := cmp.Or(err, f.shared.Disk.Sync(f.Path)); err != nil {
		return err
	}
	c.Describe(Among([]Pack{to}), func(p *db.StoredPack) { noteFile(p, ext, info.Size()) })
	return nil
}

// Describe edits what the list says of the packs for which chosen holds.
func (c *Change) Describe(chosen func(Pack) bool, edit func(*db.StoredPack)) {
	packs := slices.Clone(c.set.Packs)
	for i, p := range packs {
		if chosen(p) {
			packs[i].StoredPack = p.CloneVT()
			edit(packs[i].StoredPack)
		}
	}
	c.list(packs)
}
