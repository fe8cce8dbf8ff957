package refs

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// maxLinkedUndo is the most old values that a set keeps alive for the change that led to it.
const maxLinkedUndo = 16

// Change turns a copy of the newest set into the next one, and fills the batch
// that makes the database agree. A repository has one change at a time, which
// ends with Keep or Cancel.
type Change struct {
	set   *Set
	batch db.Batch
	// was is the set as readers have it.
	was Set
	// undo is on the chain of was, once a large set is changed.
	undo *undo
}

// Change begins a change of s, which no reader may have yet.
func (s *Set) Change(batch db.Batch) Change { return Change{set: s, batch: batch, was: *s} }

// Keep says that the log has taken the batch.
func (c *Change) Keep() {
	if c.undo != nil && c.set.since == c.was.since {
		c.set.since = c.undo
		if c.undo.old.len() > maxLinkedUndo { // Only older sets need those values, and they go with the last of them.
			c.set.since = &undo{}
			c.undo.next.Store(c.set.since)
		}
	}
	c.undo = nil
}

// Cancel says that the batch will never reach the database. After Keep it does nothing.
func (c *Change) Cancel() {
	if c.undo != nil {
		c.was.since.next.Store(nil)
	}
}

// link puts the change on the chain of the large set that it began with.
func (c *Change) link() *undo {
	if c.undo == nil {
		c.undo = &undo{}
		c.was.since.next.Store(c.undo)
	}
	return c.undo
}

// Set sets references, and deletes those that have no id.
func (c *Change) Set(refs ...*pb.Ref) error {
	refs = inOrder(refs, (*pb.Ref).GetName, func(_, later *pb.Ref) *pb.Ref { return later })
	var old []record
	if c.set.since != nil {
		old = make([]record, len(refs))
		err := c.set.newestValues(len(refs), func(i int) string { return refs[i].Name }, func(i int, r record) {
			old[i] = record{r.name, slices.Clone(r.id), slices.Clone(r.peeled)}
		})
		if err != nil {
			return err
		}
	}
	c.update(func(i int) record { return old[i] }, recordsOf(refs))
	return nil
}

// inOrder returns a list in order of name, with the items of one name joined. It leaves the list as it is, and copies it only if it must.
func inOrder[T any](list []T, name func(T) string, join func(earlier, later T) T) []T {
	ordered := true
	for i := 1; ordered && i < len(list); i++ {
		ordered = name(list[i-1]) < name(list[i])
	}
	if ordered {
		return list
	}
	type place struct {
		name string
		at   int
	}
	places := make([]place, len(list))
	for i, item := range list {
		places[i] = place{name(item), i}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(strings.Compare(a.name, b.name), a.at-b.at) })
	sorted := make([]T, 0, len(list))
	for i, p := range places {
		if last := len(sorted) - 1; i > 0 && p.name == places[i-1].name {
			sorted[last] = join(sorted[last], list[p.at])
		} else {
			sorted = append(sorted, list[p.at])
		}
	}
	return sorted
}

// update is Set for a caller that has the old values. A small set does not ask for them.
func (c *Change) update(old func(i int) record, changes records) {
	s := c.set
	if changes.count == 0 {
		return
	}
	if s.since != nil {
		c.link().note(records{changes.count, old})
	}
	s.tree = s.tree.with(changes, s.since == nil)
	for i := range changes.count {
		c.write(changes.at(i))
	}
}

// note keeps the values that references had, apart from those that the change has touched before.
func (u *undo) note(old records) {
	noted := u.old.with(records{old.count, func(i int) record {
		r := old.at(i)
		if first, touched := u.old.lookUp(r.name); touched {
			return first
		}
		return r
	}}, false)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.old = noted
}

func (c *Change) write(r record) { c.batch.SetRef(c.set.keys, r.name, r.id, r.peeled) }

// Clear deletes every reference.
func (c *Change) Clear() {
	if c.set.since != nil {
		c.batch.DeletePrefix(c.set.keys.Part(db.RefPart))
	} else {
		c.set.tree.ascend("", func(ref *pb.Ref) bool {
			c.write(record{name: ref.Name})
			return true
		})
	}
	c.restart()
}

// restart makes the set small and empty, and tells the readers of a large one that they cannot go on.
func (c *Change) restart() {
	if c.was.since != nil {
		c.link().replaced.Store(true)
	}
	c.set.tree, c.set.since = tree{}, nil
}

// Replace replaces all the references, and writes only those that differ.
func (c *Change) Replace(all []*pb.Ref) error {
	all = inOrder(all, (*pb.Ref).GetName, func(_, later *pb.Ref) *pb.Ref { return later })
	next, same := tree{}.with(recordsOf(all), true), tree{}
	err := c.set.Each("", "", func(old *pb.Ref) bool {
		if r, stays := next.lookUp(old.Name); !stays {
			c.write(record{name: old.Name})
		} else if bytes.Equal(r.id, old.Id) && bytes.Equal(r.peeled, old.Peeled) {
			same.add(record{name: old.Name})
		}
		return true
	})
	if err != nil {
		return err
	}
	for r := range next.from("") {
		if _, stored := same.lookUp(r.name); !stored {
			c.write(r)
		}
	}
	c.restart()
	c.set.tree = next // Applied lets go of a large one.
	return nil
}
