package pack

import (
	"bufio"
	"cmp"
	"hash/crc32"
	"io"
	"runtime/debug"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// This file writes a pack of any number of a MultiIndex's objects. It reads each file once from end to end, and copies the
// entries as they are. It encodes only a delta whose base is left out.
//
// A base that is in the pack comes before its deltas, as many clients can read no other order. It is not always stored so: the bases
// of a thin push are at the end of its pack. Such a base is written out of turn.

// Contents says what a reader's pack is to have.
type Contents struct {
	Objects Marks
	// Outside holds the objects that the reader has, if the pack may be thin.
	Outside Marks
	// Offsets has deltas name the bases that are in the pack by offset.
	Offsets bool
	// Wrote, unless nil, is told of each entry in turn. The base of a whole object is itself.
	Wrote func(object, base Number, offset uint64, crc uint32)
}

// Send writes a pack for a reader. It writes the last bytes only if all that it read was sound.
func (m *MultiIndex) Send(out io.Writer, contents Contents) error {
	return (&joiner{MultiIndex: m, Contents: contents}).run(out)
}

// Store writes a pack that needs no other, and its index. It cuts the chains of deltas that grow long as packs are joined.
func (m *MultiIndex) Store(objects Marks, out, index io.Writer) error {
	count := len(m.firstCopy) + len(m.singles)
	j := &joiner{MultiIndex: m, Contents: Contents{Objects: objects, Offsets: true}, crcs: make([]uint32, count), depths: make([]uint8, count)}
	if err := j.run(out); err != nil {
		return err
	}
	return m.Source.Explain(cmp.Or(j.writeIndex(index), m.Verify()))
}

type joiner struct {
	*MultiIndex
	Contents
	out entryWriter
	// left counts the objects that are still to come.
	left     int
	checksum []byte
	// at has where each object has been written, or zero. Crcs and depths are nil unless the pack is to be stored.
	at     []uint64
	crcs   []uint32
	depths []uint8
	// empty has the objects that Git cannot read as deltas.
	empty Marks
	// due has the objects that have waited for a base. One that is met again before it is written is on a cycle of deltas.
	due    Marks
	window window
	// standIns has, for a base that cannot be used, an object above it in a chain that was written whole.
	standIns map[Number]Number
}

// entryWriter gathers entries, so that the pack's checksum is made of long pieces.
type entryWriter struct {
	buffer *bufio.Writer
	offset uint64
	// crc is kept only if indexed is set.
	crc     uint32
	indexed bool
}

func (w *entryWriter) Write(p []byte) (int, error) {
	if w.offset += uint64(len(p)); w.indexed {
		w.crc = crc32.Update(w.crc, crc32.IEEETable, p)
	}
	return w.buffer.Write(p)
}

func (j *joiner) stores() bool { return j.depths != nil }

func (j *joiner) run(out io.Writer) (err error) {
	defer Guard(debug.SetPanicOnFault(true), &err) // A large object is mapped.
	sum := j.Source.ObjectFormat.Checksum()
	j.out, j.left = entryWriter{buffer: bufio.NewWriterSize(io.MultiWriter(out, sum), 64<<10), indexed: j.stores() || j.Wrote != nil}, j.Objects.Len()
	_, _ = j.out.Write(AppendHeader(nil, j.left)) // The next write returns the error.
	j.at, j.standIns = make([]uint64, len(j.firstCopy)+len(j.singles)), map[Number]Number{}
	for _, step := range []func() error{j.findEmpty, j.copyFiles, j.copySingles, j.Verify} {
		if err := step(); err != nil {
			return j.Source.Explain(err)
		}
	}
	if j.left != 0 {
		return errCount
	}
	if err := j.out.buffer.Flush(); err != nil {
		return err
	}
	j.checksum = sum.Sum(nil)
	_, err = out.Write(j.checksum)
	return err
}

func (j *joiner) findEmpty() error {
	for _, id := range emptyIDs[j.Source.ObjectFormat] {
		held, err := j.Source.Has(id)
		if held {
			var n Number
			n, err = j.Number(id)
			j.empty.Add(n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *joiner) copyFiles() error {
	var last *numberedFile
	for n := range j.Objects.From(0) {
		if f := j.fileOf(n); f != nil && f != last {
			if err := j.eachEntry(f, j.Objects, j.copyInTurn); err != nil {
				return err
			}
			last = f
		}
	}
	return nil
}

func (j *joiner) written(n Number) bool { return int(n) < len(j.at) && j.at[n] != 0 }

func (j *joiner) copyInTurn(e *rawEntry) error {
	if j.written(e.number) {
		return nil
	}
	if e.Kind == git.None {
		if err := j.copyBases(e.number, e.base); err != nil {
			return err
		}
	}
	return j.copyEntry(e)
}

func (j *joiner) copySingles() error {
	for n := range j.Objects.From(Number(len(j.firstCopy))) {
		if j.written(n) {
			continue
		}
		base, isDelta, err := j.storedBase(n)
		if isDelta {
			err = j.copyBases(n, base)
		}
		if err == nil {
			err = j.copySingle(n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyBases writes, from the bottom up, what the pack is to have of the chain under a delta.
// It looks past objects that are left out for as far as likeObject does.
func (j *joiner) copyBases(delta, at Number) error {
	var chain []Number
	j.due.Add(delta)
	for leftOut := 0; !j.written(at) && !j.due.Has(at) && leftOut < maxAssembledDepth; leftOut++ {
		if j.Objects.Has(at) {
			j.due.Add(at)
			chain, leftOut = append(chain, at), -1
		} else if j.Outside.Has(at) {
			break
		}
		next, isDelta, err := j.storedBase(at)
		if err != nil {
			return err
		} else if !isDelta {
			break
		}
		at = next
	}
	for _, n := range slices.Backward(chain) {
		if err := j.copyOutOfTurn(n); err != nil {
			return err
		}
	}
	return nil
}

func (j *joiner) copyOutOfTurn(n Number) error {
	f := j.fileOf(n)
	if f == nil {
		return j.copySingle(n)
	}
	e, err := j.entry(f, n)
	if err != nil {
		return err
	}
	return j.copyEntry(e)
}

func (j *joiner) copyEntry(e *rawEntry) error {
	if e.Kind == git.None && !j.mayKeep(e.number, e.base) {
		return j.encode(e.number, e.base)
	}
	return j.write(e.number, e.Entry, e.base, e.copyStream)
}

func (j *joiner) copySingle(n Number) error {
	packed, err := j.Source.packed(j.singles[int(n)-len(j.firstCopy)], &j.window)
	if err = cmp.Or(err, j.Source.spend(packed.Size)); err != nil {
		return err
	}
	stream := func(out io.Writer) error {
		_, err := out.Write(packed.Deflated)
		return err
	}
	if packed.Base.IsZero() {
		return j.write(n, Entry{Kind: packed.Kind, Size: packed.Size}, 0, stream)
	}
	base, err := j.Number(packed.Base)
	if err != nil {
		return err
	}
	if !j.mayKeep(n, base) {
		return j.encode(n, base)
	}
	return j.write(n, Entry{BaseID: packed.Base, Size: packed.Size}, base, stream)
}

func (j *joiner) mayKeep(delta, base Number) bool { return j.usable(base) && !j.empty.Has(delta) }

// usable reports whether the next entry may be a delta to an object.
func (j *joiner) usable(base Number) bool {
	if !j.Objects.Has(base) {
		return j.Outside.Has(base)
	}
	return j.written(base) && (!j.stores() || j.depths[base] < maxAssembledDepth)
}

// write adds an entry. One without a kind is a delta to base.
func (j *joiner) write(n Number, e Entry, base Number, stream func(io.Writer) error) (err error) {
	header := j.out.buffer.AvailableBuffer()
	if e.Kind == git.None && j.Offsets && j.at[base] != 0 {
		header = AppendOffsetEntry(header, j.out.offset-j.at[base], e.Size)
	} else {
		if e.Kind == git.None && e.BaseID.IsZero() {
			if e.BaseID, err = j.ID(base); err != nil {
				return err
			}
		}
		header = AppendEntry(header, e.Kind, e.BaseID, e.Size)
	}
	j.at[n], j.out.crc = j.out.offset, 0
	_, _ = j.out.Write(header) // The next write returns the error.
	err = stream(&j.out)
	j.left--
	if j.Wrote != nil {
		if e.Kind != git.None {
			base = n
		}
		j.Wrote(n, base, j.at[n], j.out.crc)
	}
	if j.stores() {
		j.crcs[n] = j.out.crc
		if e.Kind == git.None {
			j.depths[n] = j.depths[base] + 1
		}
	}
	return err
}

// encode writes a delta that cannot be kept: as a new one to a like object, or else whole.
// It then becomes the stand-in for the last base that was tried.
func (j *joiner) encode(n, base Number) error {
	object, err := j.load(n)
	if err != nil {
		return err
	}
	defer object.Free()
	kind, data := object.Kind, object.Data
	if len(data) > diffTreeAboveBytes {
		like, tried, found, err := j.likeObject(base)
		var delta []byte
		if found {
			delta, err = j.deltaTo(like, object)
		}
		switch {
		case err != nil:
			return err
		case delta != nil:
			kind, data, base = git.None, delta, like
		default:
			j.standIns[tried] = n
		}
	}
	return j.write(n, Entry{Kind: kind, Size: uint64(len(data))}, base, func(out io.Writer) error { return deflateWith(tightDeflaters, out, data) })
}

// likeObject goes down a chain of deltas, to an object that can be used or has a stand-in.
func (j *joiner) likeObject(at Number) (like, last Number, found bool, _ error) {
	for range maxAssembledDepth {
		if j.usable(at) {
			return at, at, true, nil
		}
		if standIn, found := j.standIns[at]; found {
			return standIn, at, true, nil
		}
		next, isDelta, err := j.storedBase(at)
		if !isDelta || j.Objects.Has(at) { // The second is at the end of a chain that is too long.
			return 0, at, false, err
		}
		at = next
	}
	return 0, at, false, nil
}

func (j *joiner) deltaTo(like Number, object Loaded) ([]byte, error) {
	id, err := j.ID(like)
	if err != nil {
		return nil, err
	}
	base, err := j.Source.loadBase(id, object.Kind, uint64(len(object.Data)))
	defer base.Free()
	return newDelta(base, object), err
}

func (j *joiner) load(n Number) (Loaded, error) {
	id, err := j.ID(n)
	if err != nil {
		return Loaded{}, err
	}
	object, err := j.Source.Load(id)
	if object.Kind == git.None {
		return Loaded{}, cmp.Or(err, git.Absent(id))
	}
	return object, nil
}

// writeIndex merges the files' indexes and the single objects, so it holds no list of all ids.
func (j *joiner) writeIndex(out io.Writer) error {
	var singles []Place
	for n := range j.Objects.From(Number(len(j.firstCopy))) {
		singles = append(singles, Place{j.at[n], j.crcs[n], j.singles[int(n)-len(j.firstCopy)]})
	}
	loop.Sort(singles, Place.Compare)
	var failure error
	err := WriteSortedIndex(out, j.Source.ObjectFormat, func(yield func(Place) bool) {
		left, more := singles, true
		failure = cmp.Or(failure, j.eachCopy(func(id git.ID, n Number) bool {
			for ; more && len(left) > 0 && left[0].ID.Compare(id) < 0; left = left[1:] {
				more = yield(left[0])
			}
			more = more && (!j.Objects.Has(n) || yield(Place{j.at[n], j.crcs[n], id}))
			return more
		}))
		if more {
			slices.Values(left)(yield)
		}
	}, j.checksum)
	return cmp.Or(failure, err)
}
