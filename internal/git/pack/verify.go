package pack

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"strconv"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// Git's formats have no checksum that a lookup could afford: one covers a whole index, and an entry's own
// leaves out its header. So a flipped bit can hide an object, change its kind or lead to another. To catch that:
//   - Content that comes from a pack is hashed, and an entry that is copied is checked against its CRC.
//   - Whoever reads all the ids of an index checks the whole index.
//   - A lookup that finds nothing checks the part of each index where the object would be.
//   - Before an answer rests on an object's being of the wrong kind, Source.Confirm checks that.
//   - Before a user is told an object's kind and size without its content, Source.Verify checks those.

// maxConfirmedBytes bounds what Confirm reads. Nearly all commits and tags are smaller.
const maxConfirmedBytes = 512 << 10

var errChecksum = fmt.Errorf("%w: it does not match its checksum", git.ErrDamaged)

// VerifyTrailer checks a file that ends in its own checksum, as packs and all their indexes do.
func VerifyTrailer(file io.ReaderAt, size int64, format git.Format) error {
	return readSummed(file, size, format, func(io.Reader) error { return nil })
}

// readSummed is VerifyTrailer, and lets read take the start of the file on the way.
func readSummed(file io.ReaderAt, size int64, format git.Format, read func(io.Reader) error) error {
	const maxReadBytes = 256 << 10
	new(Work).Add(uint64(size))
	end, sum := size-int64(format.Size()), format.Checksum()
	if end < 0 {
		return errChecksum
	}
	in := bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(file, 0, end), sum), int(min(end, maxReadBytes)))
	err := read(in)
	if err == nil {
		_, err = in.WriteTo(io.Discard)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errChecksum
	} else if err != nil {
		return AsDamage(err)
	}
	trailer, err := ReadFull(file, end, format.Size())
	if err == nil && !bytes.Equal(trailer, sum.Sum(nil)) {
		return errChecksum
	}
	return err
}

// scan visits the ids in order, and then fails unless both the file and the part of it in memory are sound.
func (x *index) scan(visit func(id []byte)) error {
	var sums [256]uint32
	err := readSummed(x.file, int64(x.largeEnd+2*x.idSize), x.format, func(in io.Reader) error {
		buffer := make([]byte, max(tablesAt, min(x.count, 4096)*x.idSize))
		if _, err := io.ReadFull(in, buffer[:tablesAt]); err != nil {
			return err
		}
		for first := range sums {
			for left := x.upTo(first) - x.upTo(first-1); left > 0; left -= len(buffer) / x.idSize {
				ids := buffer[:min(left, len(buffer)/x.idSize)*x.idSize]
				if _, err := io.ReadFull(in, ids); err != nil {
					return err
				}
				sums[first] = crc32.Update(sums[first], castagnoli, ids)
				for id := range slices.Chunk(ids, x.idSize) {
					visit(id)
				}
			}
		}
		return nil
	})
	if err = cmp.Or(err, x.verifyStart()); err == nil {
		x.sums.Store(&sums)
	}
	return err
}

func (x *index) verifyStart() error {
	stored, err := ReadFull(x.file, 0, len(x.start))
	if err == nil && !bytes.Equal(stored, x.start) {
		return errChecksum
	}
	return err
}

// verifyIDs checks the ids that begin with a byte. Only the first call reads the whole index.
func (x *index) verifyIDs(first int) (err error) {
	if x.sums.Load() == nil {
		loop.Detach() // Another reader may hold the lock for long.
	}
	x.summing.Lock()
	if x.sums.Load() == nil {
		err = x.scan(func([]byte) {})
	}
	x.summing.Unlock()
	if err != nil {
		return err
	}
	ids, err := x.read(tablesAt+x.upTo(first-1)*x.idSize, (x.upTo(first)-x.upTo(first-1))*x.idSize)
	if err == nil && Sum(ids) != x.sums.Load()[first] {
		return errChecksum
	}
	return err
}

// VerifyIndex checks the index, and what is kept of it in memory.
func (f *File) VerifyIndex() error {
	x, err := f.tables()
	if err != nil {
		return err
	}
	return f.inIndex(x.scan(func([]byte) {}))
}

// confirmAbsent checks the part of the index in which a search for id has failed.
func (f *File) confirmAbsent(id git.ID) error {
	if filter := f.filter.Load(); filter != nil && !filter.MayHave(id.Bytes()) {
		return nil // The filter was made from a sound index.
	}
	x, err := f.tables()
	if err != nil {
		return err
	}
	return f.inIndex(x.verifyIDs(int(id.Bytes()[0])))
}

func (s *Source) confirmAbsent(id git.ID) (err error) {
	if s.Unconfirmed || len(id.Bytes()) != s.ObjectFormat.Size() {
		return nil
	}
	for i := 0; err == nil && i < len(s.Files); i++ {
		err = s.Files[i].confirmAbsent(id)
	}
	return err
}

// Confirm returns an error if damage may be why an object seems absent, or seems to be of the kind that Kind says.
func (s *Source) Confirm(id git.ID) error {
	small := *s
	small.MaxBytes, small.Unconfirmed = maxConfirmedBytes, false
	l, err := small.locate(id)
	if l.file != nil {
		if _, err = small.load(l, id); errors.Is(err, git.ErrLarge) {
			return nil
		}
	}
	return s.Explain(err)
}

// Verify returns an error unless what Kind and Size say of a stored object is true. It reads all of the object.
func (s *Source) Verify(id git.ID) error {
	l, err := s.find(id)
	switch {
	case err != nil || l.file == nil: // A single object's kind and size are under a checksum.
	case l.whole():
		err = s.verifyWhole(&l, id)
	default:
		var object Loaded
		object, err = s.load(l, id)
		object.Free()
	}
	return s.Explain(err)
}

// verifyWhole hashes an entry that is no delta as it is inflated, so that it needs no room.
func (s *Source) verifyWhole(l *link, id git.ID) error {
	if err := cmp.Or(s.open(l), s.spend(l.Size)); err != nil {
		return err
	}
	new(Work).Add(l.Size)
	sum := objectHash(l.file.format, l.Kind, l.Size)
	if _, err := new(l.stream()).inflate(copying(sum, l.Size)); err != nil {
		return l.blame(err)
	}
	return l.file.verifySum(id, sum)
}

// verifyHash checks an object that was made of the file's entries. Whether it
// is an attack on SHA-1 was checked when it came, so the plain hash will do.
func (f *File) verifyHash(id git.ID, object Loaded) error {
	sum := objectHash(f.format, object.Kind, uint64(len(object.Data)))
	for piece := range Pieces(object.Data) {
		sum.Write(piece)
	}
	return f.verifySum(id, sum)
}

// objectHash returns a hash that awaits an object's content.
func objectHash(format git.Format, kind git.Kind, size uint64) hash.Hash {
	sum := format.Checksum()
	header := append(append(make([]byte, 0, 32), kind.String()...), ' ')
	sum.Write(append(strconv.AppendUint(header, size, 10), 0))
	return sum
}

func (f *File) verifySum(id git.ID, sum hash.Hash) error {
	if !bytes.Equal(sum.Sum(nil), id.Bytes()) {
		return f.damaged(fmt.Errorf("object %s has other content", id))
	}
	return nil
}
