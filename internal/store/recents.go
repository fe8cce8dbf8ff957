package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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

// recents is the recent objects of one head. Heads share an index that only
// grows, and each sees the lists that were there in its time.
type recents struct {
	index *recentIndex
	// The lists are numbered from first to before next.
	first, next  uint64
	count, bytes int
}

type recentIndex struct {
	sync.RWMutex
	byID map[git.ID]recent
}

func newRecents(next uint64) recents {
	return recents{index: &recentIndex{byID: map[git.ID]recent{}}, first: next, next: next}
}

// add takes in objects of the newest list.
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
	for _, o := range objects {
		r.index.byID[o.id] = o
		r.count, r.bytes = r.count+1, r.bytes+int(o.length)
	}
}

func (r *recents) find(id git.ID) (recent, bool) {
	r.index.RLock()
	defer r.index.RUnlock()
	o, ok := r.index.byID[id]
	return o, ok && o.list < r.next
}

// each yields the objects in no order. Writes wait meanwhile.
func (r *recents) each(yield func(recent) bool) {
	r.index.RLock()
	defer r.index.RUnlock()
	for _, o := range r.index.byID {
		if o.list < r.next && !yield(o) {
			return
		}
	}
}

// anyAt reports whether an object has an address for which match holds.
func (r *recents) anyAt(match func(address uint64) bool) bool {
	for o := range r.each {
		if match(o.address) {
			return true
		}
	}
	return false
}

// all returns the objects in the order of the log.
func (r *recents) all() []recent {
	objects := slices.AppendSeq(make([]recent, 0, r.count), r.each)
	slices.SortFunc(objects, func(a, b recent) int { return cmp.Compare(a.address, b.address) })
	return objects
}

func (r *recents) ids() []git.ID {
	ids := make([]git.ID, 0, r.count)
	for _, o := range r.all() {
		ids = append(ids, o.id)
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
