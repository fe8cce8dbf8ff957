package pack

import (
	"bytes"
	"hash/crc32"
	"io"

	"quorate/internal/git"
)

// This file reads one object in its stored form, to be copied to another pack.
//
// The copy gets new checksums, which would hide any damage for good. So an entry is checked against the CRC that the index has
// beside the id that was looked up. Its offset alone proves nothing: a damaged one may be another entry's.

// stored is an object as it is kept.
type stored struct {
	git.Packed
	// tail, unless nil, writes the part of the stream that follows Deflated, and fails if the entry is damaged.
	tail      func(io.Writer) error
	tailBytes int
}

func (o stored) streamBytes() int { return len(o.Deflated) + o.tailBytes }

// Packed returns an object as it is kept. Its stream is on the heap, so one that is longer than MaxHeapBytes gives git.ErrLarge.
func (s *Source) Packed(id git.ID) (git.Packed, error) {
	object, err := s.packed(id, nil)
	if err != nil || object.tail == nil {
		return object.Packed, s.Explain(err)
	} else if object.streamBytes() > MaxHeapBytes {
		return git.Packed{}, git.ErrLarge
	}
	stream := bytes.NewBuffer(append(make([]byte, 0, object.streamBytes()), object.Deflated...))
	if err := object.tail(stream); err != nil {
		return git.Packed{}, s.Explain(err)
	}
	object.Deflated = stream.Bytes()
	return object.Packed, nil
}

// packed is Packed, but it leaves most of a long stream in its file. A writer holds a whole chain of deltas at once,
// and many small fetches at once may each meet a file that turns out too large for them.
// It reads a single object through a window unless that is nil.
func (s *Source) packed(id git.ID, through *window) (stored, error) {
	l, err := s.find(id)
	if err != nil || !l.found() {
		return stored{}, err
	}
	if through != nil && l.Deflated == nil {
		l.Deflated = through.read(l.extent)
	}
	if err := s.open(&l); err != nil || l.file == nil {
		return stored{Packed: l.Packed}, err
	}
	order, err := l.file.ordered()
	if err != nil {
		return stored{}, err
	}
	object, err := s.checkedEntry(&l, order)
	if err == nil && l.baseOffset != 0 {
		object.Base, err = s.baseID(&l, order)
	}
	if err == nil {
		object.Kind, err = s.kind(l)
	}
	if err != nil {
		return stored{}, err
	}
	return object, nil
}

// streamBytes returns the length of the stream of an entry in a file.
func (l *link) streamBytes(order []uint64) (int, error) {
	if order == nil {
		length, err := new(l.stream()).inflate(copying(io.Discard, l.Size))
		return length, l.blame(err)
	}
	_, end, err := l.file.span(order, int(l.key.offset))
	return end - l.start, err
}

// checkedEntry reads the stream of an entry that was looked up in a file.
func (s *Source) checkedEntry(l *link, order []uint64) (stored, error) {
	object, file, at := stored{Packed: l.Packed}, l.file, indexed{l.number, int(l.key.offset)}
	length, err := l.streamBytes(order)
	switch {
	case err != nil:
	case length <= 0:
		err = file.mismatch(at.offset)
	case length <= len(l.Deflated):
		object.Deflated = l.Deflated[:length]
	default:
		object.Deflated, err = ReadFull(file.data, int64(l.start), min(length, stretchReadBytes))
	}
	if err != nil {
		return stored{}, err
	}
	crc := crc32.Update(crc32.ChecksumIEEE(l.header), crc32.IEEETable, object.Deflated)
	if len(object.Deflated) == length {
		return object, file.checkCRC(at, crc)
	}
	from, end := l.start+len(object.Deflated), l.start+length
	object.tailBytes = end - from
	object.tail = func(out io.Writer) error { return s.copyTail(out, file, at, crc, from, end) }
	return object, nil
}

// copyTail writes the last bytes of an entry, given the CRC of those before.
func (s *Source) copyTail(out io.Writer, file *File, at indexed, crc uint32, from, end int) error {
	for buffer := make([]byte, stretchReadBytes); from < end; from += len(buffer) {
		piece := buffer[:min(len(buffer), end-from)]
		if err := s.spend(uint64(len(piece))); err != nil {
			return err
		}
		if n, err := file.ReadAt(piece, int64(from)); n < len(piece) {
			return err
		}
		crc = crc32.Update(crc, crc32.IEEETable, piece)
		if _, err := out.Write(piece); err != nil {
			return err
		}
	}
	return file.checkCRC(at, crc)
}

// baseID returns the id of the base that l names by its offset.
func (s *Source) baseID(l *link, order []uint64) (git.ID, error) {
	if order != nil {
		number, _, err := l.file.span(order, l.baseOffset)
		if err != nil {
			return git.ID{}, err
		}
		return l.file.index.Load().id(number)
	}
	base, err := s.load(linkAt(l.file, l.baseOffset), git.ID{})
	if err != nil {
		return git.ID{}, err
	}
	defer base.Free()
	return s.ObjectFormat.Hash(base.Kind, base.Data)
}
