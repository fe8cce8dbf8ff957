package staged

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

// checkedExts are the files that intake makes of a large pack.
var checkedExts = []string{objects.IndexExt, objects.EdgeExt, objects.PackExt}

// Pack is one large pack of one repository.
type Pack struct {
	// key is the repository's name in paths, and the pack's hash.
	key     string
	arrived time.Time
	area    *Area
	// turn is held by whoever works on it, and guards the next six fields.
	turn chan struct{}
	// The one of these that is set names its files, without their extensions.
	partial, raw, ready string
	// folder is set in their place for a copy.
	folder string
	// A thin pack was completed from one storage id, and is good only for that.
	storageID uint64
	format    git.Format

	// The area's lock guards these. Repo is empty for a pack from before the start that is not recorded.
	repo string
	used time.Time
}

// Release ends the turn that Take gave.
func (p *Pack) Release() { <-p.turn }

// Is reports whether this is the pack that a push to repo describes.
func (p *Pack) Is(repo string, described *pb.Pack) bool { return p.key == keyOf(repo, described) }

// Raw reports whether the pack has arrived whole and is not checked, as when a delta's base was missing.
func (p *Pack) Raw() bool { return p.raw != "" }

// Ready reports whether the pack is checked and durable, and for which storage id.
func (p *Pack) Ready() (storageID uint64, ready bool) { return p.storageID, p.ready != "" }

// File reads a ready pack. It outlasts the turn, and gives replica.ErrNoPack once the pack has been deleted.
func (p *Pack) File() *pack.File {
	open := func(ext string) pack.Reader { return deletable{p.area.Files.Disk.File(p.ready + ext)} }
	return pack.NewFile(p.ready+objects.PackExt, p.format, open(objects.PackExt), open(objects.IndexExt))
}

// deletable is a file whose absence is no damage, as it is not a repository's.
type deletable struct{ pack.Reader }

func (d deletable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := d.Reader.ReadAt(p, offset)
	return n, asNoPack(err)
}

func (d deletable) Size() (int64, error) {
	size, err := d.Reader.Size()
	return size, asNoPack(err)
}

func asNoPack(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return replica.ErrNoPack
	}
	return err
}

// StoredBytes returns what a ready pack adds to its repository's size. That includes the bases with which it was completed.
func (p *Pack) StoredBytes() (bytes uint64, _ error) {
	for _, ext := range []string{objects.PackExt, objects.IndexExt} {
		info, err := p.area.Files.Disk.FS.Stat(p.ready + ext)
		if err != nil {
			return 0, err
		}
		bytes += uint64(info.Size())
	}
	return bytes, nil
}

// Discard deletes all that there is of the pack.
func (p *Pack) Discard() {
	for _, base := range []string{p.partial, p.raw, p.ready} {
		if base != "" {
			p.area.Files.Remove(base)
		}
	}
	if p.folder != "" {
		_ = p.area.Files.Disk.Remove(p.folder) // The next start finds what stays.
	}
	p.partial, p.raw, p.ready = "", "", ""
}

// DropPartial deletes what a copy brought before it was cut off.
func (p *Pack) DropPartial() {
	if p.partial != "" {
		p.area.Files.Remove(p.partial)
	}
	p.partial = ""
}

// PartialBytes measures what a copy brought before it was cut off.
func (p *Pack) PartialBytes() uint64 {
	if p.partial != "" {
		if info, err := os.Stat(p.partial + objects.PackExt); err == nil {
			return uint64(info.Size())
		}
	}
	return 0
}

// Finish makes a raw pack ready, if check passes the file at path. After a *git.Missing it stays raw.
func (p *Pack) Finish(storageID uint64, format git.Format, check func(path string) error) error {
	a := p.area
	err := check(p.raw + objects.PackExt)
	if missing := (*git.Missing)(nil); errors.As(err, &missing) {
		_, _ = os.Remove(p.raw+objects.IndexExt), os.Remove(p.raw+objects.EdgeExt)
		return err
	}
	p.storageID, p.format = storageID, format
	p.ready = filepath.Join(a.Dir, fmt.Sprintf("%s-%x-%d", p.key, p.storageID, p.format))
	if err == nil {
		err = a.SyncChecked(p.raw)
	}
	for _, ext := range checkedExts {
		if err == nil {
			err = a.Files.Disk.FS.Rename(p.raw+ext, p.ready+ext)
		}
	}
	if err == nil {
		err = a.Files.Disk.Sync(a.Dir)
	}
	if err != nil {
		p.Discard()
	}
	p.raw = ""
	return err
}

// SyncChecked syncs the files that intake has made of a large pack.
func (a *Area) SyncChecked(base string) error {
	for _, ext := range checkedExts {
		if _, err := a.Files.Disk.SyncLarge(base + ext); err != nil {
			return err
		}
	}
	return nil
}

// Original returns a ready pack as the client sent it. The reader outlasts the turn, and an expiry.
func (p *Pack) Original() (io.ReadCloser, error) {
	file, err := pack.Open(p.ready+objects.PackExt, p.format)
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		defer file.Close()
		writer.CloseWithError(intake.Original(writer, file))
	}()
	return reader, nil
}
