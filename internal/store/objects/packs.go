package objects

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
)

// The files of one pack share a name. One of Git's always has the first two, and a thin one has only its own.
const (
	PackExt    = ".pack"
	IndexExt   = ".idx"
	reverseExt = ".rev"
	bitmapExt  = ".bitmap"
	GraphExt   = ".graph"
	ReachExt   = ".reach"
	EdgeExt    = ".edge"
	thinExt    = ".thin"
)

var (
	gitExts = []string{PackExt, IndexExt, reverseExt, bitmapExt, GraphExt, ReachExt}
	allExts = append([]string{EdgeExt, thinExt}, gitExts...)
)

// required reports whether every pack of Git's has that file.
func required(ext string) bool { return ext == PackExt || ext == IndexExt }

// Pack is a pack in a repository's folder.
type Pack struct {
	*db.StoredPack
	// A pack of Git's has a file and trust, and a thin one has indexes.
	file    *pack.File
	trust   *trust
	indexes []*thinIndex
	// folded, unless nil, has the objects of a thin pack's last fold, at their places in the pack.
	folded *recents
}

// Thin reports whether the pack is in the store's own form, which stock Git cannot read.
func (p Pack) Thin() bool { return len(p.Indexes) > 0 }

// Linked reports whether the pack is another repository's, which a fork shares.
func (p Pack) Linked() bool { return p.Origin != "" }

// Size measures the pack.
func (p Pack) Size() Size { return Size{p.Objects, p.Bytes} }

// IDs returns the objects in the order in which they are stored.
func (p Pack) IDs() ([]git.ID, error) {
	if p.Thin() {
		return p.thinIDs()
	}
	return p.file.IDs()
}

// IsMostlyIn is pack.File.IsMostlyIn for two packs of Git's.
func (p Pack) IsMostlyIn(other Pack) (bool, error) { return p.file.IsMostlyIn(other.file) }

// Probe reads enough to tell that the pack's files are there and belong together.
func (p Pack) Probe() (err error) {
	if !p.Thin() {
		_, err = p.file.Len()
	}
	for _, x := range p.indexes {
		_, failed := x.readSummary()
		err = errors.Join(err, failed)
	}
	return err
}

func (p Pack) memoryBytes() int {
	bytes := 512
	if p.file != nil {
		bytes += p.file.MemoryBytes()
	}
	for _, x := range p.indexes {
		bytes += x.memoryBytes()
	}
	if p.folded != nil {
		bytes += p.folded.memoryBytes()
	}
	return bytes
}

// Among returns a test for the packs that have the name of one of those.
func Among(packs []Pack) func(Pack) bool {
	return func(p Pack) bool {
		return slices.ContainsFunc(packs, func(q Pack) bool { return q.Name == p.Name })
	}
}

// Base returns the path of a pack's files without their extensions.
func (f *Folder) Base(p Pack) string { return filepath.Join(f.Path, p.Name) }

func (f *Folder) packOf(stored *db.StoredPack) Pack {
	p := Pack{StoredPack: stored}
	if !p.Thin() {
		p.file, p.trust = f.shared.File(f.Base(p), git.Format(p.Format)), &trust{}
		return p
	}
	file := f.shared.Disk.File(f.Base(p) + thinExt)
	for _, one := range stored.Indexes {
		p.indexes = append(p.indexes, &thinIndex{StoredIndex: one, file: file, format: git.Format(p.Format)})
	}
	return p
}

// File returns the pack of Git's whose files are named base.
func (s *Shared) File(base string, format git.Format) *pack.File {
	return pack.NewFile(base+PackExt, format, s.Disk.File(base+PackExt), s.Disk.File(base+IndexExt))
}

func newStoredPack(storageID uint64, format git.Format) *db.StoredPack {
	return &db.StoredPack{Name: "pack-" + disk.UniqueName(), StorageId: storageID, Format: pb.ObjectFormat(format)}
}

// NewPack has write make the files of a pack of Git's, and returns it durable but not yet listed.
func (s *Set) NewPack(storageID uint64, format git.Format, write func(base string) error) (p Pack, err error) {
	f := s.folder
	p = f.packOf(newStoredPack(storageID, format))
	base := f.Base(p)
	err = s.addFiles(base, func() error {
		if err := write(base); err != nil {
			return err
		}
		for _, ext := range gitExts {
			size, err := f.shared.Disk.SyncLarge(base + ext)
			if err == nil {
				noteFile(p.StoredPack, ext, size)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		count, err := p.file.Len()
		p.Objects = uint64(count)
		return err
	})
	return p, err
}

// addFiles has write make and sync the files named base, and then makes their names durable.
func (s *Set) addFiles(base string, write func() error) (err error) {
	shared, dir := s.folder.shared, s.folder.Path
	defer func() {
		if err != nil {
			shared.Remove(base)
		}
	}()
	if err := shared.Disk.FS.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := shared.Disk.Sync(dir); err != nil || len(s.Packs) > 0 {
		return err
	}
	return shared.Disk.Sync(filepath.Dir(dir)) // The folder may be new.
}

// WritePack writes the set's objects as a pack of Git's, with its index. It syncs neither.
// The bases of their deltas may be anywhere in source. Each is added once, as git index-pack --fix-thin does.
func (s Set) WritePack(base string, source *pack.Source) error { return s.writePack(base, source, nil) }

// writePack also tells meter, unless that is nil, of what it writes. The source's own is not told of the entries that are only copied.
func (s Set) writePack(base string, source *pack.Source, meter func(uint64) error) error {
	ids, err := s.idsWithBases()
	if err != nil {
		return err
	}
	create := onDisk(s.folder.shared.Disk, source.Scratch)
	if s.loan != nil {
		create = s.loan.Create
	}
	return writePack(func(path string, fill func(io.Writer) error) error {
		return create(path, func(file io.Writer) error { return fill(meteredWriter{file, meter}) })
	}, base, source, ids)
}

type meteredWriter struct {
	out   io.Writer
	meter func(uint64) error
}

func (w meteredWriter) Write(p []byte) (int, error) {
	if w.meter != nil {
		if err := w.meter(uint64(len(p))); err != nil {
			return 0, err
		}
	}
	return w.out.Write(p)
}

// FitsPack reports whether the set's objects, and the bases that WritePack adds to them, take at most so many bytes.
func (s Set) FitsPack(source *pack.Source, bytes uint64) bool {
	const mostCompression = 16 // A base that is larger still is not worth a look.
	own, limited := s.Size(), *source
	if own.Bytes > bytes {
		return false
	}
	ids, err := s.idsWithBases()
	limited.MaxBytes = mostCompression * bytes
	for i := int(own.Objects); err == nil && i < len(ids) && own.Bytes <= bytes; i++ {
		var base git.Object
		base, err = limited.Read(ids[i])
		own.Bytes += uint64(len(pack.Deflate(base.Data)))
	}
	return err == nil && own.Bytes <= bytes
}

// WritePack writes some objects of source as a pack of Git's, with its index, down to the floor of the source's scratch files.
func WritePack(d *disk.Disk, base string, source *pack.Source, ids []git.ID) error {
	return writePack(onDisk(d, source.Scratch), base, source, ids)
}

// creator makes a file, and has fill write it.
type creator func(path string, fill func(io.Writer) error) error

func onDisk(d *disk.Disk, scratch pack.Scratch) creator {
	return func(path string, fill func(io.Writer) error) error {
		return d.Create(path, func(file io.Writer) error { return fill(scratch.Metered(file)) })
	}
}

func writePack(create creator, base string, source *pack.Source, ids []git.ID) error {
	return create(base+PackExt, func(packOut io.Writer) error {
		return create(base+IndexExt, func(indexOut io.Writer) error {
			_, err := pack.Complete(source, ids, packOut, indexOut)
			return err
		})
	})
}

// Link gives the files of a pack of Git's another name, by place: a link or a copy.
func Link(from, to string, place func(from, to string) error) error {
	return link(from, to, gitExts, place)
}

// LinkForGit is Link for the files that stock Git looks for beside a pack.
func LinkForGit(from, to string, place func(from, to string) error) error {
	return link(from, to, []string{PackExt, IndexExt, reverseExt, bitmapExt}, place)
}

func link(from, to string, exts []string, place func(from, to string) error) error {
	for _, ext := range exts {
		err := place(from+ext, to+ext)
		if err != nil && (required(ext) || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return nil
}

// Remove deletes a pack's files. A sweep finds any that stay.
func (s *Shared) Remove(base string) {
	for _, ext := range allExts {
		_ = s.Disk.Remove(base + ext)
	}
}
