package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// syncedBytes of a file are synced at a time. One sync of gigabytes would hold up the log's, and with it every push.
const syncedBytes = 8 << 20

// ErrMismatch is no git.ErrDamaged, as any damage is the sender's.
var ErrMismatch = errors.New("what was copied does not match its checksum")

// Receiver takes in one copy. It must be closed.
type Receiver struct {
	Files *objects.Shared
	Space *space.Meter
	// Dir is its own, and need not exist. What it leaves there serves the next copy, until its caller removes it.
	Dir       string
	StorageID uint64
	Format    git.Format
	// Held is what the repository has already.
	Held objects.Set
	// Verify hashes every object of a pack of that size.
	Verify func(*pack.File, objects.Size) error

	next  func() (*Part, error)
	packs []*Pack
	thin  *objects.ThinPacks
}

// Progress measures what earlier copies have left.
func (r *Receiver) Progress() (has Progress) {
	children, _ := os.ReadDir(r.Dir) // What cannot be read is copied again.
	for _, child := range children {
		if info, err := child.Info(); err == nil {
			has = append(has, &Received{Name: child.Name(), Bytes: uint64(info.Size())})
		}
	}
	return has
}

// Receive checks the parts that follow a manifest, and makes them durable.
// A copy that is only one batch, no larger than unstored, gets no file. It is returned instead.
func (r *Receiver) Receive(manifest *Manifest, unstored objects.Size, next func() (*Part, error)) (batch []byte, _ error) {
	r.packs, r.thin = manifest.GetPacks(), r.Files.NewThinPacks(r.Dir)
	r.next = func() (*Part, error) {
		part, err := next()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return part, err
	}
	batched := objects.Size{Objects: manifest.GetBatchedObjects(), Bytes: manifest.GetBatchedBytes()}
	if len(r.packs) == 0 && !batched.Exceeds(unstored) && !batched.Exceeds(fullBatch) {
		part, err := r.next()
		return part.GetBatch(), err
	}
	if err := r.prepare(batched.Bytes); err != nil {
		return nil, err
	}
	for _, p := range r.packs {
		for _, f := range p.Files {
			if err := r.receiveFile(f); err != nil {
				return nil, err
			}
		}
	}
	if err := r.receiveBatches(); err != nil {
		return nil, err
	}
	for _, p := range r.packs { // Only now, so that the sender need not wait.
		if err := r.verifyObjects(p); err != nil {
			return nil, asMismatch(err)
		}
	}
	return nil, nil
}

// prepare deletes the files that this copy has no use for, and fails if the rest will not fit.
func (r *Receiver) prepare(coming uint64) error {
	resumed := map[string]bool{}
	for _, p := range r.packs {
		for _, f := range p.Files {
			if !objects.IsGitExt(f.Ext) || len(f.Trailer) != r.Format.Size() || f.From > f.Bytes {
				return fmt.Errorf("the copy has a file of an unknown kind, %q", f.Ext)
			}
			resumed[f.name()], coming = f.From > 0, coming+f.Bytes-f.From
		}
	}
	if err := r.Files.Disk.RemoveIn(r.Dir, func(name string) bool { return !resumed[name] }); err != nil {
		return err
	}
	if err := r.Space.Expect(space.Growth, coming); err != nil {
		return err
	}
	return r.Files.Disk.FS.MkdirAll(r.Dir, 0o700)
}

func (r *Receiver) path(f *File) string { return filepath.Join(r.Dir, f.name()) }

// receiveFile keeps what has come if the sender fails. After any other failure the next copy starts the file anew.
func (r *Receiver) receiveFile(f *File) (err error) {
	var cut error
	for at := int64(f.From); at < int64(f.Bytes) && err == nil && cut == nil; {
		at, err = r.Files.Disk.Extend(r.path(f), at, disk.GivesWay, func(file io.Writer) (err error) {
			out := r.Files.Scratch[space.Growth].Metered(file)
			for left := min(int64(f.Bytes)-at, syncedBytes); left > 0 && err == nil && cut == nil; {
				var part *Part
				part, cut = r.next()
				_, err = out.Write(part.GetData())
				left -= int64(len(part.GetData()))
			}
			return err
		})
	}
	if err == nil && cut == nil {
		err = r.verify(f)
	}
	if err != nil {
		return errors.Join(err, r.Files.Disk.Remove(r.path(f)))
	}
	return cut
}

func (r *Receiver) verify(f *File) error {
	file := r.Files.Disk.File(r.path(f))
	defer r.Files.Disk.Forget(r.path(f))
	size, err := file.Size()
	if err == nil {
		err = pack.VerifyTrailer(file, size, r.Format)
	}
	var trailer []byte
	if err == nil {
		trailer, err = pack.ReadFull(file, size-int64(len(f.Trailer)), len(f.Trailer))
	}
	if errors.Is(err, git.ErrDamaged) || err == nil && !bytes.Equal(trailer, f.Trailer) {
		return fmt.Errorf("%w: %s%s", ErrMismatch, f.name(), f.Ext)
	}
	return err
}

// verifyObjects hashes a pack's objects. Its checksums show only that it is as the sender wrote it, which may have been from damaged files.
func (r *Receiver) verifyObjects(p *Pack) error {
	paths := map[string]string{}
	for _, f := range p.Files {
		paths[f.Ext] = r.path(f)
		defer r.Files.Disk.Forget(r.path(f))
	}
	data, err := r.Files.Disk.File(paths[objects.PackExt]).Hold() // Many cores read it, and would queue for the table of open files.
	if err != nil {
		return err
	}
	defer data.Release()
	index := r.Files.Disk.File(paths[objects.IndexExt])
	file := pack.NewFile(paths[objects.PackExt], r.Format, data, index)
	return r.Verify(file, objects.Size{Objects: p.Stored.GetObjects(), Bytes: p.Stored.GetBytes()})
}

// asMismatch puts any damage down to the sender.
func asMismatch(err error) error {
	if errors.Is(err, git.ErrDamaged) {
		return fmt.Errorf("%w: %s", ErrMismatch, err.Error())
	}
	return err
}

func (r *Receiver) receiveBatches() error {
	for {
		part, err := r.next()
		if err != nil || part.Last {
			return err
		}
		batch, err := r.Held.ParseBatch(part.Batch)
		if err = cmp.Or(err, r.Space.Admit(uint64(len(part.Batch)))); err != nil {
			return err
		}
		if err := r.thin.Add(batch, r.StorageID, r.Format); err != nil {
			return err
		}
	}
}

// LinkInto gives what was received names in a repository's folder, and calls made for each pack, durable but not yet listed.
func (r *Receiver) LinkInto(set *objects.Set, made func(objects.Pack)) error {
	for _, from := range r.packs {
		p, err := set.NewPack(r.StorageID, r.Format, func(base string) (err error) {
			for _, f := range from.Files {
				err = errors.Join(err, r.Files.Disk.FS.Link(r.path(f), base+f.Ext))
			}
			return err
		})
		if err != nil {
			return asMismatch(err)
		}
		p.Merged, p.GraphedObjects = from.Stored.GetMerged(), min(from.Stored.GetGraphedObjects(), p.Objects)
		made(p)
	}
	return r.thin.LinkInto(set, made)
}

// Close deletes what no later copy can use.
func (r *Receiver) Close() {
	if r.thin != nil {
		r.thin.Remove()
	}
}
