//go:build ignore

package pack

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"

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

// WriteIndex sorts places, and writes them as the index of the pack with that checksum.
func WriteIndex(out io.Writer, format git.Format, places []Place, checksum []byte) error {
	slices.SortFunc(places, func(a, b Place) int { return a.ID.Compare(b.ID) })
	sum := format.Checksum()
	w := bufio.NewWriterSize(io.MultiWriter(out, sum), 64<<10) // Keeps its first error for Flush.
	put := func(n uint32) { _, _ = w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), n)) }

	_, _ = w.WriteString(indexSignature)
	for first := range 256 {
		put(uint32(sort.Search(len(places), func(i int) bool { return int(places[i].ID.Bytes()[0]) > first })))
	}
	for i := range places {
		_, _ = w.Write(places[i].ID.Append(w.AvailableBuffer()))
	}
	for i := range places {
		put(places[i].CRC)
	}
	var large []byte
	for i := range places {
		if offset := places[i].Offset; offset < largeOffset {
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

// index is the tables of a pack index of version 2.
type index struct {
	file                              *Mapping
	fanout, ids, crcs, offsets, large []byte
	packChecksum                      []byte
	count, idSize                     int
}

func parseIndex(file *Mapping, format git.Format) (index, error) {
	x := index{file: file, idSize: format.Size()}
	rest, ok := bytes.CutPrefix(file.NeedEnds(file.Data), []byte(indexSignature))
	if !ok || len(rest) < fanoutBytes {
		return index{}, errors.New("not an index of version 2")
	}
	x.fanout, rest = rest[:fanoutBytes], rest[fanoutBytes:]
	for first := range 256 {
		if x.upTo(first) < x.count {
			return index{}, errors.New("index is out of order")
		}
		x.count = x.upTo(first)
	}
	end := len(rest) - 2*x.idSize
	if x.count*(x.idSize+8) > end {
		return index{}, errors.New("index is cut short")
	}
	x.ids = rest[:x.count*x.idSize]
	x.crcs = rest[x.count*x.idSize:][:4*x.count]
	x.offsets = rest[x.count*(x.idSize+4):][:4*x.count]
	x.large = rest[x.count*(x.idSize+8) : end]
	x.packChecksum = rest[end:][:x.idSize]
	return x, nil
}

// upTo counts the ids whose first byte is at most first.
func (x *index) upTo(first int) int {
	if first < 0 {
		return 0
	}
	return int(binary.BigEndian.Uint32(x.fanout[4*first:]))
}

func (x *index) id(i int) []byte { return x.file.Need(x.ids[i*x.idSize:][:x.idSize]) }

// find returns an object's offset. If the index is damaged, no entry may be there.
func (x *index) find(id git.ID) (offset int, found bool) {
	raw := id.Bytes()
	if len(raw) != x.idSize {
		return 0, false
	}
	x.file.Need(x.fanout)
	low, high := x.upTo(int(raw[0])-1), x.upTo(int(raw[0]))
	x.file.Need(x.ids[low*x.idSize : high*x.idSize])
	// Eight bytes nearly always decide, and compare as one number.
	prefix := binary.BigEndian.Uint64(raw)
	i, found := sort.Find(high-low, func(i int) int {
		if c := cmp.Compare(prefix, binary.BigEndian.Uint64(x.ids[(low+i)*x.idSize:])); c != 0 {
			return c
		}
		return bytes.Compare(raw, x.id(low+i))
	})
	if !found {
		return 0, false
	}
	return x.offset(low + i), true
}

func (x *index) offset(i int) int {
	offset := int(binary.BigEndian.Uint32(x.file.Need(x.offsets[4*i:][:4])))
	if offset < largeOffset {
		return offset
	}
	if at := 8 * (offset - largeOffset); at+8 <= len(x.large) {
		return int(binary.BigEndian.Uint64(x.file.Need(x.large[at:][:8])))
	}
	return 0
}

func (x *index) crc(i int) uint32 { return binary.BigEndian.Uint32(x.file.Need(x.crcs[4*i:][:4])) }

// byOffset returns the objects' numbers in the order of the pack.
func (x *index) byOffset() []uint32 {
	order := make([]uint32, x.count)
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return x.offset(int(a)) - x.offset(int(b)) })
	return order
}
