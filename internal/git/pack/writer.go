package pack

import (
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"sync"

	"quorate/internal/git"
)

// Writer writes a pack. Its first error stays, and Close returns it.
type Writer struct {
	deflaters *sync.Pool
	out       tally
	format    git.Format
	// left counts the objects that are still to come. Places is nil if the pack gets no index.
	left   int
	places []Place
	// offsets, unless nil, has where each object begins, for the deltas that follow it.
	offsets map[git.ID]uint64
	// bases is Selection.Bases.
	bases    map[git.ID]git.ID
	checksum []byte
	header   [64]byte
}

var errCount = errors.New("pack does not hold the declared number of objects")

// tally passes bytes on, and keeps the sums that a pack and its index need.
type tally struct {
	out    io.Writer
	sum    hash.Hash
	crc    uint32
	offset uint64
	err    error
}

func (t *tally) Write(p []byte) (int, error) {
	if t.err == nil {
		_, t.err = t.out.Write(p)
	}
	if t.err == nil {
		for piece := range Pieces(p) {
			t.sum.Write(piece)
			t.crc = crc32.Update(t.crc, crc32.IEEETable, piece)
		}
		t.offset += uint64(len(p))
	}
	return len(p), t.err
}

// NewWriter starts a pack of count objects. Give it a buffered writer.
func NewWriter(out io.Writer, format git.Format, count int) *Writer {
	w := newWriter(out, format, count)
	w.places = make([]Place, 0, count)
	return w
}

func newWriter(out io.Writer, format git.Format, count int) *Writer {
	w := &Writer{deflaters: fastDeflaters, out: tally{out: out, sum: format.Checksum()}, format: format, left: count}
	_, _ = w.out.Write(AppendHeader(w.header[:0], count))
	return w
}

// Extend goes on with a pack, given without its checksum, for count more objects
// than it has. The caller must give the pack its new header.
func Extend(out io.Writer, format git.Format, data []byte, has, count int) *Writer {
	w := newWriter(io.Discard, format, has+count)
	w.left, w.places = count, make([]Place, 0, count)
	_, _ = w.out.Write(data[HeaderBytes:])
	w.out.out = out
	return w
}

// Places returns where the objects that it has written are.
func (w *Writer) Places() []Place { return w.places }

// Object adds a whole object.
func (w *Writer) Object(id git.ID, kind git.Kind, data []byte) {
	w.add(id, stored{Packed: git.Packed{Kind: kind, Size: uint64(len(data))}}, data)
}

// Delta adds an object as a delta to base, which need not be in the pack.
func (w *Writer) Delta(id, base git.ID, delta []byte) {
	w.add(id, stored{Packed: git.Packed{Base: base, Size: uint64(len(delta))}}, delta)
}

// Packed adds an object without compressing it again.
func (w *Writer) Packed(id git.ID, p git.Packed) { w.add(id, stored{Packed: p}, nil) }

// add compresses data unless p has it compressed. Errors stay in the tally.
func (w *Writer) add(id git.ID, p stored, data []byte) {
	offset := w.out.offset
	w.out.crc = 0
	if base, earlier := w.offsets[p.Base]; earlier {
		_, _ = w.out.Write(AppendOffsetEntry(w.header[:0], offset-base, p.Size))
	} else {
		_, _ = w.out.Write(AppendEntry(w.header[:0], p.Kind, p.Base, p.Size))
	}
	if w.offsets != nil {
		w.offsets[id] = offset
	}
	if w.bases != nil && !p.Base.IsZero() {
		w.bases[id] = p.Base
	}
	if p.Deflated != nil {
		_, _ = w.out.Write(p.Deflated)
	} else {
		_ = deflateWith(w.deflaters, &w.out, data)
	}
	if p.tail != nil && w.out.err == nil {
		w.out.err = p.tail(&w.out)
	}
	if w.left--; w.places != nil {
		w.places = append(w.places, Place{ID: id, Offset: offset, CRC: w.out.crc})
	}
}

// Close ends the pack and returns its checksum.
func (w *Writer) Close() ([]byte, error) {
	if w.out.err == nil && w.left != 0 {
		return nil, errCount
	}
	w.checksum = w.out.sum.Sum(nil)
	_, err := w.out.Write(w.checksum)
	return w.checksum, err
}

// WriteIndex writes the index of a closed pack.
func (w *Writer) WriteIndex(out io.Writer) error {
	return WriteIndex(out, w.format, w.places, w.checksum)
}
