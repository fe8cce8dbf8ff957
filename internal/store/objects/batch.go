package objects

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// A batch carries objects that are in no pack of Git's to another replica, as they were pushed and with the
// checksums that they got then. It is the length of a list of recent objects, that list, and the streams that it points into.

// errBadBatch is no git.ErrDamaged, as it says nothing of the replica that finds it.
var errBadBatch = errors.New("a batch of objects does not match its checksums")

// Batch is a batch that has passed its checks.
type Batch struct {
	objects []Single
	streams []byte
}

// EachBatch calls each with all the objects of thin packs and of the log, oldest first. A batch ends once it exceeds full.
func (s Set) EachBatch(full Size, each func(encoded []byte) error) error {
	size := s.Where(Pack.Thin).Size()
	b := Batch{make([]Single, 0, min(size.Objects, full.Objects)), make([]byte, 0, min(size.Bytes, full.Bytes))}
	flush := func() error {
		list := appendRecents(nil, b.objects)
		encoded := slices.Concat(binary.AppendUvarint(nil, uint64(len(list))), list, b.streams)
		b = Batch{b.objects[:0], b.streams[:0]}
		return each(encoded)
	}
	add := func(o *Single, stream []byte) error {
		if b.add(*o, stream); b.Size().Exceeds(full) {
			return flush()
		}
		return nil
	}
	for _, p := range s.Where(Pack.Thin).Packs {
		records, err := recordsOf(p.indexes)
		if err != nil {
			return s.explain(err)
		}
		own := make([]Single, len(records))
		for i, record := range records {
			own[i] = parseRecord(record)
		}
		slices.SortFunc(own, func(a, b Single) int { return cmp.Compare(a.Address, b.Address) })
		if err := eachStream(p.indexes[0].file, own, add); err != nil {
			return s.explain(err)
		}
	}
	if err := eachStream(s.folder.shared.Log, s.recents.all(), add); err != nil || len(b.objects) == 0 {
		return s.explain(err)
	}
	return flush()
}

func (b *Batch) add(o Single, stream []byte) {
	o.Address = uint64(len(b.streams))
	b.objects, b.streams = append(b.objects, o), append(b.streams, stream...)
}

// Size measures the batch.
func (b *Batch) Size() Size { return Size{uint64(len(b.objects)), uint64(len(b.streams))} }

// IDs returns the batch's objects.
func (b *Batch) IDs() git.IDSet {
	ids := make(git.IDSet, len(b.objects))
	for i := range b.objects {
		ids[b.objects[i].id] = struct{}{}
	}
	return ids
}

// Finder returns the batch as a pack.Source's Recent.
func (b *Batch) Finder() func(git.ID) (git.Packed, bool) {
	all := make(map[git.ID]git.Packed, len(b.objects))
	for _, o := range b.objects {
		packed := o.header()
		packed.Deflated = b.streams[o.Address:o.end()]
		all[o.id] = packed
	}
	return func(id git.ID) (git.Packed, bool) {
		packed, found := all[id]
		return packed, found
	}
}

// ParseBatch checks a batch, and returns those of its objects that the set lacks. A second form of one could make a cycle of deltas.
func (s Set) ParseBatch(encoded []byte) (*Batch, error) {
	if len(encoded) == 0 {
		return &Batch{}, nil
	}
	length, width := binary.Uvarint(encoded)
	if width <= 0 || length > uint64(len(encoded)-width) {
		return nil, errBadBatch
	}
	listed, ok := parseRecents(nil, encoded[width:][:length])
	if !ok {
		return nil, errBadBatch
	}
	streams := encoded[width:][length:]
	b := &Batch{listed[:0], make([]byte, 0, len(streams))}
	for _, o := range listed {
		if max(o.Address, o.end()) > uint64(len(streams)) || pack.Sum(streams[o.Address:o.end()]) != o.sum {
			return nil, errBadBatch
		}
		if held, err := s.Has(o.id); err != nil {
			return nil, err
		} else if !held {
			b.add(o, streams[o.Address:o.end()])
		}
	}
	return b, nil
}

// AddBatch has put write a batch's objects to the log, and lists them there.
func (c *Change) AddBatch(b *Batch, put func(data []byte) (address uint64, err error)) error {
	if len(b.objects) == 0 {
		return nil
	}
	address, err := put(b.streams)
	if err != nil {
		return err
	}
	for i := range b.objects {
		b.objects[i].Address += address
	}
	c.AddRecents(b.objects)
	return nil
}

// ThinPacks gathers batches in durable thin packs, outside any repository's folder.
type ThinPacks struct{ set Set }

// NewThinPacks returns none yet, for a folder that exists.
func (s *Shared) NewThinPacks(dir string) *ThinPacks {
	own := *s // Each batch in turn stands for its log.
	return &ThinPacks{own.NewFolder(dir).NewSet()}
}

// Add folds a batch.
func (t *ThinPacks) Add(b *Batch, storageID uint64, format git.Format) error {
	if len(b.objects) == 0 {
		return nil
	}
	t.set.folder.shared.Log = bytes.NewReader(b.streams)
	t.set.recents = *recentsOf(b.objects)
	p, err := t.set.Fold(storageID, format, Among(nil))
	if err == nil {
		t.set.Packs = append(slices.DeleteFunc(t.set.Packs, Among([]Pack{p})), p)
	}
	return err
}

// LinkInto gives the packs names in a repository's folder, and calls made for each, durable but not yet listed.
func (t *ThinPacks) LinkInto(s *Set, made func(Pack)) error {
	for _, from := range t.set.Packs {
		p := s.folder.packOf(from.StoredPack)
		base := s.folder.Base(p)
		if err := s.addFiles(base, func() error { return s.folder.shared.Disk.FS.Link(t.set.folder.Base(from)+thinExt, base+thinExt) }); err != nil {
			return err
		}
		made(p)
	}
	return nil
}

// Remove deletes the packs' first names.
func (t *ThinPacks) Remove() {
	for _, p := range t.set.Packs {
		t.set.folder.shared.Remove(t.set.folder.Base(p))
	}
}
