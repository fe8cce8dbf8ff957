package staged

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/fanout"
	"quorate/internal/git/intake"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

var errOtherPack = errors.New("the pack that arrived is not the one that the push describes")

// Receive adds data to the first offset bytes of p's partial file, and makes that its raw one. Scan, unless nil, reads data too.
// The partial file outlasts a failure only if data was cut off and all that came before is synced.
func (p *Pack) Receive(ctx context.Context, described *pb.Pack, offset uint64, data io.Reader, scan *intake.Scan) error {
	p.partial = cmp.Or(p.partial, p.area.scratchName())
	source := &watchedReader{Reader: data}
	err := p.receive(ctx, described, offset, source, scan)
	switch {
	case err == nil:
		p.raw, p.partial = p.partial, ""
	case !errors.Is(err, cmp.Or(source.failure, ctx.Err())) || p.area.Files.Disk.Sync(p.partial+objects.PackExt) != nil:
		p.DropPartial()
	}
	return err
}

func (a *Area) scratchName() string { return filepath.Join(a.Temp, disk.UniqueName()) }

// watchedReader tells a failure of a pack's source from one of the disk.
type watchedReader struct {
	io.Reader
	failure error
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		r.failure = err
	}
	return n, err
}

func (p *Pack) receive(ctx context.Context, described *pb.Pack, offset uint64, data io.Reader, scan *intake.Scan) error {
	if err := p.area.Space.Expect(space.Growth, described.Size-offset); err != nil {
		return err
	}
	path, sum := p.partial+objects.PackExt, sha256.New()
	defer p.area.Files.Disk.Forget(path) // It is about to be renamed.
	if _, err := io.CopyN(sum, io.NewSectionReader(p.area.Files.Disk.File(path), 0, int64(offset)), int64(offset)); err != nil {
		return fmt.Errorf("the start of the pack is gone: %w", err)
	}
	size, err := p.area.spoolHashed(ctx, path, int64(offset), io.LimitReader(data, int64(described.Size-offset)+1), sum, scan)
	if err != nil {
		return err
	}
	if offset+size != described.Size || !bytes.Equal(sum.Sum(nil), described.Hash) {
		return errOtherPack
	}
	return os.Truncate(path, int64(described.Size)) // An earlier source may have sent too much.
}

// Upload is a pack that has arrived before its hash was known, so it is no Pack yet. It must be discarded.
type Upload struct {
	area *Area
	// base names its file, until a Pack has that.
	base  string
	about pb.Pack
}

// Upload takes in a pack. Scan, unless nil, reads it too.
func (a *Area) Upload(ctx context.Context, data io.Reader, scan *intake.Scan) (_ *Upload, err error) {
	u, sum := &Upload{area: a, base: a.scratchName()}, sha256.New()
	if u.about.Size, err = a.spoolHashed(ctx, u.base+objects.PackExt, 0, &halfOfRoom{Reader: data, meter: a.Space}, sum, scan); err != nil {
		u.Discard()
		return nil, err
	}
	u.about.Hash = sum.Sum(nil)
	return u, nil
}

// halfOfRoom fails once a pack has taken as much of the disk as is left. One of unknown size that
// never fits would otherwise fill the disk on its way to being refused, and small pushes would be refused too.
type halfOfRoom struct {
	io.Reader
	meter *space.Meter
	taken uint64
}

func (h *halfOfRoom) Read(p []byte) (int, error) {
	if err := h.meter.Expect(space.Growth, h.taken); err != nil {
		return 0, err
	}
	n, err := h.Reader.Read(p)
	h.taken += uint64(n)
	return n, err
}

// Discard deletes the file, unless a Pack has adopted it.
func (u *Upload) Discard() {
	if u.base != "" {
		u.area.Files.Remove(u.base)
	}
}

// Adopt is Receive for a pack that has been uploaded.
func (p *Pack) Adopt(described *pb.Pack, u *Upload) error {
	if u.about.Size != described.Size || !bytes.Equal(u.about.Hash, described.Hash) {
		return errOtherPack
	}
	p.DropPartial()
	p.raw, u.base = u.base, ""
	return nil
}

func (a *Area) spoolHashed(ctx context.Context, path string, offset int64, data io.Reader, sum hash.Hash, scan *intake.Scan) (uint64, error) {
	return a.spool(ctx, space.Growth, path, offset, data, append(scan.Readers(ctx), fanout.To(sum)))
}

// Spool copies a pack to a new scratch file, down to a floor of free space. Scan, unless nil, reads it too.
func (a *Area) Spool(ctx context.Context, floor space.Floor, path string, data io.Reader, scan *intake.Scan) error {
	_, err := a.spool(ctx, floor, path, 0, data, scan.Readers(ctx))
	return err
}

func (a *Area) spool(
	ctx context.Context, floor space.Floor, path string, offset int64, data io.Reader, readers []func(io.Reader) error,
) (size uint64, _ error) {
	file, err := a.Files.Disk.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	counted := &io.LimitedReader{R: data, N: math.MaxInt64}
	out := a.Files.Scratch[floor].Metered(a.Files.Disk.LargeWriter(file, offset))
	err = fanout.Copy(ctx, counted, append(readers, fanout.To(out))...)
	return uint64(math.MaxInt64 - counted.N), err
}
