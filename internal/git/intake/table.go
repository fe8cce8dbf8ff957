package intake

import (
	"hash/maphash"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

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

// slot is array.at for a slot.
func (t *table) slot(number int32) *slot { return t.slots.at(int(number)) }

// bucket returns where in buckets an id belongs, and the number that is there.
func (t *table) bucket(buckets *array[int32], id git.ID) (at int, number int32) {
	for hash := maphash.Bytes(seed, id.Bytes()); ; hash++ {
		at = int(hash & uint64(buckets.len-1))
		if number = *buckets.at(at); number == 0 || t.slot(number).id == id {
			return at, number
		}
	}
}

// find returns the number of an id's slot, or zero.
func (t *table) find(id git.ID) int32 {
	_, number := t.bucket(&t.buckets, id)
	return number
}

// intern is find that adds a slot if need be. Slots may move. Other workers go on after an error, so the table stays usable.
func (t *table) intern(id git.ID) (int32, error) {
	if err := t.spread(t.slots.len + 1); err != nil {
		return 0, err
	}
	at, number := t.bucket(&t.buckets, id)
	if number != 0 {
		return number, nil
	}
	number = int32(t.slots.len)
	if number == maxSlots {
		return 0, git.Invalid("the pack names too many objects")
	}
	if err := t.slots.add(t.scratch, slot{id: id}); err != nil {
		return 0, err
	}
	t.buckets.set(at, number)
	return number, nil
}

const maxSlots = 1<<31 - 1

// spread keeps at least half of the buckets empty with that many slots.
func (t *table) spread(slots int) error {
	size := max(t.buckets.len, 16)
	for size < 2*slots {
		size *= 2
	}
	switch t.buckets.len {
	case size:
		return nil
	case 0:
		return t.buckets.zeroed(t.scratch, size)
	default:
		return t.rehash(size)
	}
}

func (t *table) rehash(size int) error {
	var other array[int32]
	defer other.reset()
	if err := other.zeroed(t.scratch, size); err != nil {
		return err
	}
	for number := int32(1); int(number) < t.slots.len; number++ {
		at, _ := t.bucket(&other, t.slot(number).id)
		other.set(at, number)
	}
	t.buckets, other = other, t.buckets
	return nil
}
