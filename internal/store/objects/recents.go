package objects

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// recentBytes is roughly what the room for a recent object costs in memory, with its share of the index.
const recentBytes = 128

// Copying pageBytes from the page cache costs far less than the system call.
const pageBytes = 4 << 10

// Single says where an object is in the log or in a thin pack. It has no pointer for the collector to follow.
type Single struct {
	id, base git.ID
	kind     git.Kind
	depth    uint32
	size     uint64
	// The deflated bytes are at Address, and have that length and checksum.
	Address     uint64
	length, sum uint32
	// list is the number of the list that has it, if it is recent.
	list uint64
	// before and after are as in pack.Extent, and are not stored.
	before, after uint16
}

// NewSingle describes an object whose stream is at an address in the log.
func NewSingle(id git.ID, packed git.Packed, address uint64) Single {
	return Single{
		id: id, base: packed.Base, kind: packed.Kind, depth: packed.Depth, size: packed.Size,
		Address: address, length: uint32(len(packed.Deflated)), sum: pack.Sum(packed.Deflated),
	}
}

func (o *Single) end() uint64 { return o.Address + uint64(o.length) }

func (o *Single) extent(file io.ReaderAt) pack.Extent {
	return pack.Extent{File: file, Offset: o.Address, Length: o.length, Sum: o.sum, Before: o.before, After: o.after}
}

func (o *Single) read(log io.ReaderAt) ([]byte, error) {
	stream, err := o.extent(log).Read()
	if err != nil {
		return nil, fmt.Errorf("%s %s in the log: %w", o.kind, o.id, err)
	}
	return stream, nil
}

// maxReadBytes holds most pushes whole.
const maxReadBytes = 256 << 10

var readBuffers = sync.Pool{New: func() any { return new([maxReadBytes]byte) }}

// eachStream calls each with the objects' streams in turn, which are valid only during the call.
// The objects of one push lie together in the log, so it reads them at once.
func eachStream(log io.ReaderAt, objects []Single, each func(o *Single, stream []byte) error) error {
	room := readBuffers.Get().(*[maxReadBytes]byte)
	defer readBuffers.Put(room)
	for len(objects) > 0 {
		count, from, to := neighbours(objects)
		buffer := slices.Grow(room[:0], int(to-from))[:to-from]
		_, failed := log.ReadAt(buffer, int64(from))
		for i := range count {
			o := &objects[i]
			stream := buffer[o.Address-from:][:o.length]
			var err error
			if failed != nil || pack.Sum(stream) != o.sum { // They may lie in two segments.
				stream, err = o.read(log)
			}
			if err == nil {
				err = each(o, stream)
			}
			if err != nil {
				return err
			}
		}
		objects = objects[count:]
	}
	return nil
}

// neighbours returns how many of the first objects are worth one read, and the addresses that it covers.
func neighbours(objects []Single) (count int, from, to uint64) {
	from, to = objects[0].Address, objects[0].end()
	for count = 1; count < len(objects) && objects[count].list == objects[0].list; count++ {
		o := &objects[count]
		low, high := min(from, o.Address), max(to, o.end())
		if high-low > maxReadBytes {
			break
		}
		from, to = low, high
	}
	return count, from, to
}

// liveBytes is what the object costs to move, which is more than its length.
func (o *Single) liveBytes() int64 { return int64(o.length) + 128 }

func (o *Single) header() git.Packed {
	return git.Packed{Kind: o.kind, Base: o.base, Depth: o.depth, Size: o.size}
}

// appendRecents appends the stored form of a list: the objects of one entry, or all that were moved at once.
func appendRecents(b []byte, objects []Single) []byte {
	for i := range objects {
		o := &objects[i]
		b = o.id.Append(append(b, byte(o.kind), byte(len(o.id.Bytes()))))
		b = o.base.Append(append(b, byte(len(o.base.Bytes()))))
		for _, n := range [...]uint64{uint64(o.depth), o.size, o.Address, uint64(o.length), uint64(o.sum)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

// parseRecents appends the objects of a stored list.
func parseRecents(objects []Single, b []byte) (_ []Single, ok bool) {
	const usualBytes = 40
	objects = slices.Grow(objects, len(b)/usualBytes)
	for len(b) > 0 {
		o := Single{kind: git.Kind(b[0])}
		b = b[1:]
		for _, id := range [...]*git.ID{&o.id, &o.base} {
			if len(b) == 0 || len(b) <= int(b[0]) {
				return nil, false
			}
			*id, b = git.IDOf(b[1:1+int(b[0])]), b[1+int(b[0]):]
		}
		var numbers [5]uint64
		for i := range numbers {
			var width int
			numbers[i], width = binary.Uvarint(b)
			if width <= 0 {
				return nil, false
			}
			b = b[width:]
		}
		o.depth, o.size, o.Address = uint32(numbers[0]), numbers[1], numbers[2]
		o.length, o.sum = uint32(numbers[3]), uint32(numbers[4])
		objects = append(objects, o)
	}
	return objects, true
}

// recents is the recent objects of one set. Later sets append to the same
// array and index, and each sees the objects that were there in its time.
type recents struct {
	// objects is in the order of their lists, which are numbered from first to before next.
	objects     []Single
	index       *recentIndex
	first, next uint64
	bytes       uint64
}

// recentIndex finds an object's place by a hash of its id. Lookups fill it, so
// a repository that is loaded for its references alone does not pay for it.
type recentIndex struct {
	// filling is held to add objects. A lookup takes no lock: it reads covered, and then a table that has at least those.
	filling sync.Mutex
	covered atomic.Int32
	table   atomic.Pointer[placeTable]
}

// placeTable is open-addressed, and at most half full. A slot has a hash above the number of an object, counted from one.
type placeTable []atomic.Uint64

// indexFactor keeps pushers from choosing ids that crowd together.
var indexFactor = rand.Uint64() | 1

func hashOf(id *git.ID) uint32 { return uint32(id.Prefix() * indexFactor >> 32) }

func (t placeTable) slot(at uint32) *atomic.Uint64 { return &t[int(at)&(len(t)-1)] }

func newRecents(next uint64) recents {
	return recents{index: &recentIndex{}, first: next, next: next}
}

// add takes in the newest list. All is r.objects with that list appended.
func (r *recents) add(list uint64, all []Single) {
	if r.first == r.next {
		r.first = list
	}
	r.next = list + 1
	added := all[len(r.objects):]
	for i := range added {
		added[i].list = list
	}
	noteNeighbours(added)
	r.extend(all)
}

// noteNeighbours has the objects at the start of a list read together. That is all of most pushes, and the commit and trees of most others.
func noteNeighbours(list []Single) {
	from := uint64(math.MaxUint64)
	for i := range list {
		from = min(from, list[i].Address)
	}
	to := from
	for i := range list {
		if end := list[i].end(); end-from <= 2*pageBytes {
			to = max(to, end)
		}
	}
	for i := range list {
		list[i].before, list[i].after = 0, 0
		if o := &list[i]; o.end() <= to {
			o.before, o.after = uint16(o.Address-from), uint16(to-o.end())
		}
	}
}

func (r *recents) extend(all []Single) {
	for i := len(r.objects); i < len(all); i++ {
		r.bytes += uint64(all[i].length)
	}
	r.objects = all
}

// cover adds the objects that the index lacks.
func (x *recentIndex) cover(objects []Single) {
	x.filling.Lock()
	defer x.filling.Unlock()
	from, table := int(x.covered.Load()), x.table.Load()
	if from >= len(objects) {
		return
	}
	if table == nil || len(*table) < 2*len(objects) {
		from, table = 0, new(make(placeTable, 2<<bits.Len(uint(len(objects)))))
	}
	for i := from; i < len(objects); i++ {
		hash := hashOf(&objects[i].id)
		at := hash
		for table.slot(at).Load() != 0 {
			at++
		}
		table.slot(at).Store(uint64(hash)<<32 | uint64(i+1))
	}
	x.table.Store(table)
	x.covered.Store(int32(len(objects)))
}

// find returns an object, or nil.
func (r *recents) find(id git.ID) *Single {
	if len(r.objects) == 0 {
		return nil
	}
	if int(r.index.covered.Load()) < len(r.objects) {
		r.index.cover(r.objects)
	}
	table, hash := *r.index.table.Load(), hashOf(&id)
	for at := hash; ; at++ {
		slot := table.slot(at).Load()
		number := int(uint32(slot))
		if number == 0 || number > len(r.objects) { // An older object would have come first.
			return nil
		}
		if o := &r.objects[number-1]; uint32(slot>>32) == hash && o.id == id {
			return o
		}
	}
}

// UsesLog reports whether a recent object lies between two addresses.
func (s *Set) UsesLog(from, to uint64) bool {
	return slices.ContainsFunc(s.recents.objects, func(o Single) bool { return o.Address >= from && o.Address < to })
}

// FirstInLog returns the lowest address of a recent object, or the highest number if there is none.
func (s *Set) FirstInLog() uint64 {
	first := uint64(math.MaxUint64)
	for i := range s.recents.objects {
		first = min(first, s.recents.objects[i].Address)
	}
	return first
}
