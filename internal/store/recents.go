package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"syscall"

	"quorate/internal/git"
	"quorate/internal/store/wal"
)

// recent says where in the log an object is. It has no pointer for the collector to follow.
type recent struct {
	id, base git.ID
	kind     git.Kind
	depth    uint32
	size     uint64
	// The deflated bytes are at address, and have that length and checksum.
	address     uint64
	length, sum uint32
	// list is the number of the list that has it.
	list uint64
}

// liveBytes is what the object costs to move, which is more than its length.
func (o *recent) liveBytes() int64 { return int64(o.length) + 128 }

func (o *recent) header() git.Packed {
	return git.Packed{Kind: o.kind, Base: o.base, Depth: o.depth, Size: o.size}
}

// appendRecents appends the stored form of a list: the objects of one entry, or all that were moved at once.
func appendRecents(b []byte, objects []recent) []byte {
	for i := range objects {
		o := &objects[i]
		b = o.id.Append(append(b, byte(o.kind), byte(len(o.id.Bytes()))))
		b = o.base.Append(append(b, byte(len(o.base.Bytes()))))
		for _, n := range [...]uint64{uint64(o.depth), o.size, o.address, uint64(o.length), uint64(o.sum)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

func parseRecents(b []byte) (objects []recent, ok bool) {
	for len(b) > 0 {
		o := recent{kind: git.Kind(b[0])}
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
			if numbers[i], width = binary.Uvarint(b); width <= 0 {
				return nil, false
			}
			b = b[width:]
		}
		o.depth, o.size, o.address = uint32(numbers[0]), numbers[1], numbers[2]
		o.length, o.sum = uint32(numbers[3]), uint32(numbers[4])
		objects = append(objects, o)
	}
	return objects, true
}

// recents is the recent objects of one head. Later heads append to the same
// array and index, and each sees the objects that were there in its time.
type recents struct {
	// objects is in the order of their lists, which are numbered from first to before next.
	objects     []recent
	index       *recentIndex
	first, next uint64
	bytes       int
}

// recentIndex finds an object's place by a hash of its id, or the next free number after that.
type recentIndex struct {
	sync.RWMutex
	places map[uint64]int32
}

var indexSeed = maphash.MakeSeed()

func newRecents(next uint64) recents {
	return recents{index: &recentIndex{places: map[uint64]int32{}}, first: next, next: next}
}

// add takes in the newest list.
func (r *recents) add(list uint64, objects []recent) {
	if r.first == r.next {
		r.first = list
	}
	r.next = list + 1
	for i := range objects {
		objects[i].list = list
	}
	r.insert(objects)
}

func (r *recents) insert(objects []recent) {
	r.index.Lock()
	defer r.index.Unlock()
	for i := range objects {
		key := maphash.Comparable(indexSeed, objects[i].id)
		for r.index.places[key] != 0 {
			key++
		}
		r.index.places[key] = int32(len(r.objects) + i + 1)
		r.bytes += int(objects[i].length)
	}
	r.objects = append(r.objects, objects...)
}

// find returns an object, or nil.
func (r *recents) find(id git.ID) *recent {
	r.index.RLock()
	defer r.index.RUnlock()
	for key := maphash.Comparable(indexSeed, id); ; key++ {
		place := int(r.index.places[key])
		if place == 0 || place > len(r.objects) {
			return nil
		}
		if o := &r.objects[place-1]; o.id == id {
			return o
		}
	}
}

func (r *recents) ids() []git.ID {
	ids := make([]git.ID, len(r.objects))
	for i := range r.objects {
		ids[i] = r.objects[i].id
	}
	return ids
}

// allLists stands for the number after every list.
const allLists = math.MaxUint64

// appendDeflated appends an object's deflated bytes from the log.
func (s *Store) appendDeflated(b []byte, o *recent) ([]byte, error) {
	b = slices.Grow(b, int(o.length))
	deflated := b[len(b) : len(b)+int(o.length)]
	err := s.log.ReadAt(deflated, o.address)
	switch {
	case err == nil && wal.Checksum(deflated) == o.sum:
		return b[:len(b)+len(deflated)], nil
	case s.ctx.Err() != nil:
		return nil, wal.ErrClosed
	case err == nil, errors.Is(err, wal.ErrGone), errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("%w: %s %s is not intact in the log", git.ErrDamaged, o.kind, o.id)
	default:
		return nil, err
	}
}
