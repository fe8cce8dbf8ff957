package intake

import (
	"hash/maphash"
	"unsafe"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

// array is a slice that leaves the heap for a scratch file when it grows large,
// so that a push of ten million objects costs a node little memory of its own.
// T must hold no pointers.
type array[T item | slot | nesting | folder | int32 | pack.Place] struct {
	all    []T
	buffer pack.Buffer
}

// reserve makes room for n more.
func (a *array[T]) reserve(scratch pack.Scratch, n int) error {
	if len(a.all)+n <= cap(a.all) {
		return nil
	}
	var buffer pack.Buffer
	var all []T
	count := max(len(a.all)+n, 2*cap(a.all))
	if size := count * int(unsafe.Sizeof(*new(T))); size <= pack.MaxHeapBytes {
		all = make([]T, count)
	} else {
		var err error
		buffer, err = scratch.Spill(size)
		if err != nil {
			return err
		}
		all = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(buffer.Data))), count)
	}
	all = all[:copy(all, a.all)]
	a.buffer.Free()
	a.all, a.buffer = all, buffer
	return nil
}

// reset empties the array, and keeps its memory if that is little.
func (a *array[T]) reset() {
	a.buffer.Free()
	a.all = emptied(a.all)
}

// emptied returns a slice of no length, which has the memory of s if that is little. A mapped array is never so short.
func emptied[T any](s []T) []T {
	const maxReused = 1 << 10
	if cap(s) > maxReused {
		return nil
	}
	return s[:0]
}

func (a *array[T]) add(scratch pack.Scratch, value T) error {
	err := a.reserve(scratch, 1)
	if err == nil {
		a.all = append(a.all, value)
	}
	return err
}

// slot is all that is known of an id that a pack holds or names.
type slot struct {
	id git.ID
	// kind is what the object is or, until that is known, what links say it is.
	kind git.Kind
	role fsck.Role
	// borrowed says that it was read from the repository as a delta's base.
	borrowed bool
	// implied says that a stored object which the pack names is known to reach it.
	implied bool
	// linked says that an object of the pack refers to it.
	linked bool
	// item is the object's entry in the pack, and deltas the first entry that names it as its base.
	item, deltas int32
}

// table finds slots by id. Slot zero is never used, so zero means none.
type table struct {
	scratch pack.Scratch
	slots   array[slot]
	buckets array[int32]
}

// Links need not be the hashes of anything, so their bytes cannot choose a bucket.
var seed = maphash.MakeSeed()

func (t *table) bucket(id git.ID) *int32 {
	mask := uint64(len(t.buckets.all) - 1)
	for at := maphash.Bytes(seed, id.Bytes()); ; at++ {
		if b := &t.buckets.all[at&mask]; *b == 0 || t.slots.all[*b].id == id {
			return b
		}
	}
}

// find returns the number of an id's slot, or zero.
func (t *table) find(id git.ID) int32 { return *t.bucket(id) }

// intern is find that adds a slot if need be. Slots may move.
func (t *table) intern(id git.ID) (int32, error) {
	b := t.bucket(id)
	if *b != 0 {
		return *b, nil
	}
	number := int32(len(t.slots.all))
	if number == maxSlots {
		return 0, git.Invalid("the pack names too many objects")
	}
	if err := t.slots.add(t.scratch, slot{id: id}); err != nil {
		return 0, err
	}
	*b = number
	return number, t.spread(len(t.slots.all))
}

const maxSlots = 1<<31 - 1

// spread keeps at least half of the buckets empty with that many slots.
func (t *table) spread(slots int) error {
	size := max(len(t.buckets.all), 16)
	for size < 2*slots {
		size *= 2
	}
	if size == len(t.buckets.all) {
		return nil
	}
	t.buckets.reset()
	if err := t.buckets.reserve(t.scratch, size); err != nil {
		return err
	}
	t.buckets.all = t.buckets.all[:size]
	if !t.buckets.buffer.Mapped {
		clear(t.buckets.all)
	}
	for number := 1; number < len(t.slots.all); number++ {
		*t.bucket(t.slots.all[number].id) = int32(number)
	}
	return nil
}
