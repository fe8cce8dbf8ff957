package pack

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

const (
	indexSignature = "\xfftOc\x00\x00\x00\x02"
	fanoutBytes    = 256 * 4
	// largeOffset marks an offset that is a position in the table of 64-bit ones.
	largeOffset = 1 << 31
)

// Place says where in a pack an object is.
type Place struct {
	Offset uint64
	// CRC covers the entry's bytes.
	CRC uint32
	ID  git.ID
}

// Compare orders places as an index does.
func (p Place) Compare(other Place) int { return p.ID.Compare(other.ID) }

// WriteIndex sorts places, and writes them as the index of the pack with that checksum.
func WriteIndex(out io.Writer, format git.Format, places []Place, checksum []byte) error {
	loop.Sort(places, Place.Compare)
	return WriteSortedIndex(out, format, slices.Values(places), checksum)
}

// WriteSortedIndex is WriteIndex for places that are in order, and need not be in memory. It reads them several times.
func WriteSortedIndex(out io.Writer, format git.Format, places iter.Seq[Place], checksum []byte) error {
	sum := format.Checksum()
	w := bufio.NewWriterSize(io.MultiWriter(out, sum), 64<<10) // Keeps its first error for Flush.
	var steps loop.Steps
	put := func(n uint32) {
		steps.Take()
		_, _ = w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), n))
	}

	_, _ = w.WriteString(indexSignature)
	var counts [256]uint32
	for p := range places {
		counts[p.ID.Bytes()[0]]++
	}
	var upTo uint32
	for _, count := range counts {
		upTo += count
		put(upTo)
	}
	for p := range places {
		steps.Take()
		_, _ = w.Write(p.ID.Append(w.AvailableBuffer()))
	}
	for p := range places {
		put(p.CRC)
	}
	var large []byte
	for p := range places {
		if offset := p.Offset; offset < largeOffset {
			put(uint32(offset))
		} else {
			put(largeOffset | uint32(len(large)/8))
			large = binary.BigEndian.AppendUint64(large, offset)
		}
	}
	_, _ = w.Write(append(large, checksum...))
	if err := w.Flush(); err != nil {
		return err
	}
	_, err := out.Write(sum.Sum(nil))
	return err
}

const (
	tablesAt = len(indexSignature) + fanoutBytes
	// An index of up to this size is kept in memory whole.
	maxKeptIndexBytes = 4 << 10
	// A search reads this many ids at a time.
	searchWindow = 64
)

// index is a pack index of version 2. Its tables are ids, checksums, offsets and large offsets, in that order.
type index struct {
	file Reader
	// start is the first bytes of the file, with at least the fanout.
	start, packChecksum []byte
	format              git.Format
	count, idSize       int
	// largeEnd is where the last table ends.
	largeEnd int
	// sums has a CRC of the ids with each first byte, from a scan that found the index sound.
	sums atomic.Pointer[[256]uint32]
	// summing lets one reader make the sums while the others wait.
	summing sync.Mutex
}

// indexed is an object's number in an index, and its offset in the pack.
type indexed struct{ number, offset int }

func (x *index) memoryBytes() int {
	if sums := x.sums.Load(); sums != nil {
		return len(x.start) + 4*len(sums)
	}
	return len(x.start)
}

func readIndex(file Reader, format git.Format, maxKeptBytes int64) (*index, error) {
	size, err := file.Size()
	if err != nil {
		return nil, AsDamage(err)
	}
	x := &index{file: file, format: format, idSize: format.Size(), largeEnd: int(size) - 2*format.Size()}
	kept := tablesAt
	if size <= maxKeptBytes {
		kept = max(kept, int(size))
	}
	x.start, err = ReadFull(file, 0, kept)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(x.start, []byte(indexSignature)) {
		return nil, fmt.Errorf("%w: it is not of version 2", git.ErrDamaged)
	}
	for first := range 256 {
		if x.upTo(first) < x.count {
			return nil, fmt.Errorf("%w: it is out of order", git.ErrDamaged)
		}
		x.count = x.upTo(first)
	}
	if x.largeAt() > x.largeEnd {
		return nil, fmt.Errorf("%w: it is cut short", git.ErrDamaged)
	}
	x.packChecksum, err = x.read(x.largeEnd, x.idSize)
	return x, err
}

func (x *index) crcsAt() int    { return tablesAt + x.count*x.idSize }
func (x *index) offsetsAt() int { return x.crcsAt() + 4*x.count }
func (x *index) largeAt() int   { return x.offsetsAt() + 4*x.count }

func (x *index) read(offset, length int) ([]byte, error) {
	if offset+length <= len(x.start) {
		return x.start[offset : offset+length], nil
	}
	return ReadFull(x.file, int64(offset), length)
}

// upTo counts the ids whose first byte is at most first.
func (x *index) upTo(first int) int {
	if first < 0 {
		return 0
	}
	return int(binary.BigEndian.Uint32(x.start[len(indexSignature)+4*first:]))
}

func (x *index) id(number int) (git.ID, error) {
	raw, err := x.read(tablesAt+number*x.idSize, x.idSize)
	return git.IDOf(raw), err
}

func (x *index) crc(number int) (uint32, error) {
	raw, err := x.read(x.crcsAt()+4*number, 4)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(raw), nil
}

// find returns an object's place. If the index is damaged, it may miss the object or give a wrong place.
//
// Ids are spread evenly, so the first window nearly always has the answer. Ids
// that were chosen to crowd together only make the search fall back on halving.
func (x *index) find(id git.ID) (_ indexed, found bool, err error) {
	raw := id.Bytes()
	if len(raw) != x.idSize {
		return indexed{}, false, nil
	}
	const guesses = 3
	key := func(id []byte) float64 { return float64(binary.BigEndian.Uint64(id[1:])) }
	low, high, lowKey, highKey := x.upTo(int(raw[0])-1), x.upTo(int(raw[0])), 0.0, float64(math.MaxUint64)
	for step := 0; low < high; step++ {
		share := 0.5
		if step < guesses && lowKey < highKey {
			share = min(max((key(raw)-lowKey)/(highKey-lowKey), 0), 1)
		}
		count := min(searchWindow, high-low)
		from := min(max(low+int(share*float64(high-low))-count/2, low), high-count)
		ids, err := x.read(tablesAt+from*x.idSize, count*x.idSize)
		if err != nil {
			return indexed{}, false, err
		}
		switch at, found := sort.Find(count, func(i int) int { return bytes.Compare(raw, ids[i*x.idSize:][:x.idSize]) }); {
		case found:
			offset, err := x.offset(from + at)
			return indexed{from + at, offset}, err == nil, err
		case at == 0:
			high, highKey = from, key(ids)
		case at == count:
			low, lowKey = from+count, key(ids[(count-1)*x.idSize:])
		default:
			return indexed{}, false, nil
		}
	}
	return indexed{}, false, nil
}

func (x *index) offset(number int) (int, error) {
	raw, err := x.read(x.offsetsAt()+4*number, 4)
	if err != nil {
		return 0, err
	}
	offset, err := x.widen(binary.BigEndian.Uint32(raw))
	return int(offset), err
}

// widen returns the offset that an entry of the table of offsets stands for.
func (x *index) widen(offset uint32) (uint64, error) {
	if offset < largeOffset {
		return uint64(offset), nil
	}
	at := x.largeAt() + 8*int(offset-largeOffset)
	if at+8 > x.largeEnd {
		return 0, fmt.Errorf("%w: an index names an offset that it lacks", git.ErrDamaged)
	}
	raw, err := x.read(at, 8)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(raw), nil
}

// offsets returns every object's offset, in the order of the ids.
func (x *index) offsets() ([]uint64, error) {
	table, err := x.read(x.offsetsAt(), 4*x.count)
	offsets := make([]uint64, x.count)
	for i := 0; i < x.count && err == nil; i++ {
		offsets[i], err = x.widen(binary.BigEndian.Uint32(table[4*i:]))
	}
	return offsets, err
}
