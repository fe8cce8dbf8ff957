package intake

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"runtime/debug"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// Stage checks the pack of any size at path, NAME.pack, and leaves to CheckStaged
// whether its edge is stored by then. It appends the bases that a thin pack lacks, writes NAME.idx
// and NAME.edge beside it, and syncs nothing. After a *git.Missing the pack
// is as it was. The files are the caller's to sync or to remove.
func (r Repo) Stage(ctx context.Context, rules *pb.Rules, path string) error {
	return r.StageScanned(ctx, rules, path, nil)
}

// StageScanned is Stage for a pack that scan has read as it arrived, unless that is nil.
func (r Repo) StageScanned(ctx context.Context, rules *pb.Rules, path string, scan *Scan) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	loop.Compute()
	received, err := pack.Map(path)
	if err != nil {
		return err
	}
	defer received.Free()
	defer received.Shed()()
	if scan == nil {
		scan = NewScan(r.Source.ObjectFormat, r.Source.Scratch, rules)
		defer scan.Free()
		if err := scan.readFile(ctx, path); err != nil {
			return err
		}
	}
	r = r.masked()
	source := *r.Source
	j := scan.job
	j.ctx, j.solo.ctx, j.source, j.mapping = ctx, ctx, &source, received
	if scan.standsFor(source.ObjectFormat, rules, len(received.Data)) {
		j.data = received.NeedEnds(received.Data)[:len(received.Data)-j.format.Size()]
	} else if err := j.start(rules, received.Data); err != nil {
		return err
	}
	source.Meter = j.baseMeter(r.Offered)
	if err := j.runMasked(r.mask, received.Data); err != nil {
		return err
	}
	original := origin{
		size:   len(j.data),
		header: slices.Clone(j.data[:pack.HeaderBytes]), checksum: slices.Clone(received.Data[len(j.data):]),
	}
	if err := j.complete(path, original); err != nil {
		return err
	}
	file, err := pack.Open(path, j.format)
	if err != nil {
		return err
	}
	defer file.Close()
	source.Meter = func(uint64) error { return ctx.Err() }
	if err := j.finishStaged(file); errors.As(err, new(*git.Missing)) {
		return cmp.Or(original.restore(path), err)
	} else if err != nil {
		return err
	}
	return j.writeFile(pack.Sibling(path, ".edge"), func(out io.Writer) error { return writeEdge(out, original, j) })
}

func (j *job) finishStaged(file *pack.File) error {
	// Entries of a file are cached by their place, so this never reads the stored object in its stead.
	alone := pack.Source{ObjectFormat: j.format, Files: []*pack.File{file}, Cache: j.source.Cache, Scratch: j.scratch}
	for i := 1; i < j.items.Len; i++ {
		id := j.slot(j.items.At(i).slot).id
		_, err := j.sameAsStored(id, func(meter meter) (pack.Loaded, error) {
			alone.Meter = meter
			return alone.Load(id)
		})
		if err := cmp.Or(err, j.ctx.Err()); err != nil {
			return err
		}
	}
	all := *j.source
	all.Files = slices.Concat(alone.Files, all.Files)
	if err := j.finish(&all); err != nil || !j.limits.guardsReaders {
		return err
	}
	if err := findEdge(j.source, j.unreadEdge(), func(git.ID) {}); err != nil {
		return err
	}
	return j.checkDepth(&all)
}

// complete appends the borrowed bases to the pack, and writes its index.
func (j *job) complete(path string, original origin) error {
	var places pack.Array[pack.Place]
	borrowed := j.idsWhere(func(s *slot) bool { return s.borrowed })
	if err := places.Reserve(j.scratch, j.items.Len+len(borrowed)); err != nil {
		return err
	}
	defer places.Reset()
	for i := 1; i < j.items.Len; i++ {
		it := j.items.At(i)
		places.Push(pack.Place{ID: j.slot(it.slot).id, Offset: uint64(it.offset), CRC: it.crc})
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum := original.checksum
	if len(borrowed) > 0 {
		checksum, err = j.appendBases(file, &places, borrowed)
		if err != nil {
			return err
		}
	}
	return j.writeFile(pack.Sibling(path, ".idx"), func(out io.Writer) error {
		return pack.WriteSortedIndex(out, j.format, places.Sorted(pack.Place.Compare), checksum)
	})
}

func (j *job) appendBases(file *os.File, places *pack.Array[pack.Place], bases []git.ID) (checksum []byte, err error) {
	out := bufio.NewWriter(j.scratch.Metered(io.NewOffsetWriter(file, int64(len(j.data)))))
	w := pack.Extend(out, j.format, j.mapping.Need(j.data), places.Len, len(bases))
	for _, id := range bases {
		object, err := j.source.Load(id)
		if err != nil {
			return nil, err
		}
		w.Object(id, object.Kind, object.Data)
		object.Free()
	}
	checksum, err = w.Close()
	if err != nil {
		return nil, err
	}
	for _, place := range w.Places() {
		places.Push(place)
	}
	_, err = file.WriteAt(pack.AppendHeader(nil, places.Len), 0)
	return checksum, errors.Join(err, out.Flush())
}

func (j *job) writeFile(path string, write func(io.Writer) error) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	return write(j.scratch.Metered(file))
}

// CheckStaged is Check for a pack that Stage has accepted, and that the caller
// keeps open while it uses the result's methods.
func (r Repo) CheckStaged(push *pb.Push, file *pack.File, earlier *Checked) (*Checked, error) {
	return r.orMaskedRefusal(func(r Repo) (*Checked, error) { return r.checkStaged(push, file, earlier) })
}

func (r Repo) checkStaged(push *pb.Push, file *pack.File, earlier *Checked) (c *Checked, err error) {
	loop.Compute()
	c, err = r.begin(push, earlier)
	if err != nil {
		return nil, err
	}
	err = readEdge(file, func(_ origin, edge []byte) error {
		if err := r.mask.coverEdge(r.Source.ObjectFormat, edge); err != nil {
			return err
		}
		return c.checkEdge(edgeRecords(r.Source.ObjectFormat, edge))
	})
	if err != nil {
		return nil, err
	}
	// Only now, or the bases that Stage appended would pass for the push's own, and not be relied on.
	c.staged, c.all.Files = file, slices.Concat(c.before.Files, []*pack.File{file})
	return c, nil
}

func edgeRecords(format git.Format, edge []byte) iter.Seq2[git.ID, git.Kind] {
	return func(yield func(git.ID, git.Kind) bool) {
		for record := range slices.Chunk(edge, 1+format.Size()) {
			if !yield(git.IDOf(record[1:]), git.Kind(record[0])) {
				return
			}
		}
	}
}

// Original writes a staged pack as it was before Stage.
func Original(out io.Writer, file *pack.File) error {
	return readEdge(file, func(o origin, _ []byte) error {
		entries := io.NewSectionReader(file, pack.HeaderBytes, int64(o.size-pack.HeaderBytes))
		_, err := io.Copy(out, io.MultiReader(bytes.NewReader(o.header), entries, bytes.NewReader(o.checksum)))
		return err
	})
}

// origin is what completing a pack overwrites.
type origin struct {
	// size leaves out the checksum.
	size             int
	header, checksum []byte
}

// restore makes a completed pack what it was.
func (o origin) restore(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, head := file.WriteAt(o.header, 0)
	_, tail := file.WriteAt(o.checksum, int64(o.size))
	return errors.Join(head, tail, file.Truncate(int64(o.size+len(o.checksum))), file.Close())
}

// writeEdge writes the origin, a kind and an id for each object of the edge, and a CRC.
func writeEdge(file io.Writer, o origin, j *job) error {
	sum := crc32.NewIEEE()
	out := bufio.NewWriter(io.MultiWriter(file, sum)) // Keeps its first error for Flush.
	_, _ = out.Write(slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(o.size)), o.header, o.checksum))
	for id, kind := range j.edge() {
		_, _ = out.Write(id.Append(append(out.AvailableBuffer(), byte(kind))))
	}
	if err := out.Flush(); err != nil {
		return err
	}
	_, err := file.Write(sum.Sum(nil))
	return err
}

func readEdge(file *pack.File, use func(o origin, edge []byte) error) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	path := pack.Sibling(file.Path(), ".edge")
	mapped, err := pack.Map(path)
	if err != nil {
		return err
	}
	defer mapped.Free()
	const sizeBytes = 8
	data, start, end := mapped.Need(mapped.Data), sizeBytes+pack.HeaderBytes+file.Format().Size(), len(mapped.Data)-crc32.Size
	if end < start || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: %s does not match its checksum", git.ErrDamaged, path)
	}
	return use(origin{
		size:   int(binary.BigEndian.Uint64(data)),
		header: data[sizeBytes:][:pack.HeaderBytes], checksum: slices.Clone(data[sizeBytes+pack.HeaderBytes : start]),
	}, data[start:end])
}
