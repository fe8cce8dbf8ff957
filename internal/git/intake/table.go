package intake

import (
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
	slots   pack.Array[slot]
	buckets pack.Buckets
}

// slot is Array.At for a slot.
func (t *table) slot(number int32) *slot { return t.slots.At(int(number)) }

func (t *table) idOf(number int32) git.ID { return t.slot(number).id }

// find returns the number of an id's slot, or zero.
func (t *table) find(id git.ID) int32 {
	_, number := t.buckets.Find(id, t.idOf)
	return number
}

// intern is find that adds a slot if need be. Slots may move. Other workers go on after an error, so the table stays usable.
func (t *table) intern(id git.ID) (int32, error) {
	if err := t.spread(t.slots.Len + 1); err != nil {
		return 0, err
	}
	at, number := t.buckets.Find(id, t.idOf)
	if number != 0 {
		return number, nil
	}
	number = int32(t.slots.Len)
	if number == maxSlots {
		return 0, git.Invalid("the pack names too many objects")
	}
	if err := t.slots.Add(t.scratch, slot{id: id}); err != nil {
		return 0, err
	}
	t.buckets.Set(at, number)
	return number, nil
}

const maxSlots = 1<<31 - 1

// spread makes room in the buckets for that many slots.
func (t *table) spread(slots int) error {
	return t.buckets.Spread(t.scratch, slots, t.slots.Len, t.idOf)
}
