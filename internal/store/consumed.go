package store

// The Consumed rows of a storage id are a numbered list that grows until a region drops it, and a state's count says how much of it a view has.
// So a copy can store rows ahead of the state that will count them. The indexes only suggest numbers, and the row has the last word.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
	"quorate/internal/store/space"
)

// consumedPageRows are read from the database at a time.
const consumedPageRows = 1024

func (v *View) consumedKeys() db.ConsumedKeys { return v.r.keys.Consumed(v.state.storageID()) }

// unapplied calls each, newest first, for the rows that the database may lack. It returns how many come before them.
func (v *View) unapplied(each func(*pb.Consumed)) (applied uint64) {
	applied, address := v.state.row.State.GetConsumed().GetCount(), v.s.log.Applied().Address
	for _, logged := range slices.Backward(v.state.newest) {
		if logged.end <= address || applied == 0 { // Earlier entries may be of another storage id.
			break
		}
		for _, voted := range slices.Backward(logged.Entry.Pushes) {
			for _, row := range slices.Backward(voted.Outcome.Consumed) {
				each(row)
				applied--
			}
		}
	}
	return applied
}

// rowFinder is what a view keeps so that each landing of a chain finds its rows quickly.
type rowFinder struct {
	// rows are those that the database may lack, each with a hash of its commit. Applied counts the rows before them.
	rows    []*pb.Consumed
	hashes  []uint32
	applied uint64
	// unmarked has a flag for each of the expected commits' keys, which is set once the database is known to lack it.
	unmarked map[string]*atomic.Bool
}

func (v *View) rowFinder() *rowFinder {
	if v.finder == nil {
		f := &rowFinder{}
		f.applied = v.unapplied(func(row *pb.Consumed) {
			f.rows, f.hashes = append(f.rows, row), append(f.hashes, pack.Sum(row.Commit))
		})
		v.finder = f
	}
	return v.finder
}

// isMarked reports whether a commit may have rows. Nearly every one is new, and the database's filters tell that of a key but not of a prefix.
func (s *Store) isMarked(mark []byte) (bool, error) {
	return s.db.Value(mark, func([]byte) error { return nil })
}

// expectLandings looks up the heads of a chain on another processor.
func (v *View) expectLandings(pushes []*pb.Push) {
	var marks []string
	for _, push := range pushes {
		if push.Op == pb.Op_OP_LAND && len(push.Updates) == 1 {
			marks = append(marks, string(v.consumedKeys().Commit(push.Updates[0].Ref, push.Updates[0].New)))
		}
	}
	if len(marks) == 0 {
		return
	}
	s, unmarked := v.s, make(map[string]*atomic.Bool, len(marks))
	for _, mark := range marks {
		unmarked[mark] = new(atomic.Bool)
	}
	v.rowFinder().unmarked = unmarked // The finder comes first, so that it has any row that these lookups miss.
	go func() {
		for _, mark := range marks {
			marked, err := s.isMarked([]byte(mark))
			unmarked[mark].Store(!marked && err == nil)
		}
	}()
}

// Consumed implements replica.View.
func (v *View) Consumed(branch string, commit []byte) (rows []*pb.Consumed, _ error) {
	match := func(row *pb.Consumed) {
		if bytes.Equal(row.Commit, commit) && row.Ref == branch {
			rows = append(rows, row)
		}
	}
	f, wanted := v.rowFinder(), pack.Sum(commit)
	for i, hash := range f.hashes {
		if hash == wanted {
			match(f.rows[i])
		}
	}
	mark := v.consumedKeys().Commit(branch, commit)
	if unmarked := f.unmarked[string(mark)]; f.applied == 0 || unmarked != nil && unmarked.Load() {
		return rows, nil
	}
	if marked, err := v.s.isMarked(mark); !marked {
		return rows, err
	}
	err := v.indexed(mark, f.applied, func(_ []byte, row *pb.Consumed) bool {
		match(row)
		return true
	})
	return rows, err
}

// LeftOut implements replica.View.
func (v *View) LeftOut(branch string, limit int) (rows []*pb.Consumed, _ error) {
	matches := func(row *pb.Consumed) bool { return row.LeftOut && row.Ref == branch }
	applied := v.unapplied(func(row *pb.Consumed) {
		if matches(row) {
			rows = append(rows, row)
		}
	})
	keys, most := v.consumedKeys(), len(rows)+limit
	err := v.indexed(keys.LeftOut(branch), applied, func(key []byte, row *pb.Consumed) bool {
		if matches(row) && bytes.HasPrefix(key, keys.LeftOutAt(branch, row.Date)) {
			rows = append(rows, row)
		}
		return len(rows) < most
	})
	slices.SortStableFunc(rows, func(a, b *pb.Consumed) int { return cmp.Compare(b.Date, a.Date) })
	return rows[:min(len(rows), limit)], err
}

// indexed calls each, until it returns false, for the rows below a number that the keys after a prefix suggest.
func (v *View) indexed(prefix []byte, below uint64, each func(key []byte, row *pb.Consumed) bool) error {
	for from := append(slices.Clip(prefix), 0); ; {
		var keys [][]byte
		err := v.s.db.Between(from, db.PrefixEnd(prefix), func(key, _ []byte) error {
			if keys = append(keys, slices.Clone(key)); len(keys) == consumedPageRows {
				return db.ErrStop
			}
			return nil
		})
		for _, key := range keys {
			if number := db.NumberOfKey(key); number < below {
				rows, err := v.storedConsumed(number, number+1)
				if err != nil || !each(key, rows[0]) {
					return err
				}
			}
		}
		if err != nil || len(keys) < consumedPageRows {
			return err
		}
		from = slices.Concat(keys[len(keys)-1], []byte{0})
	}
}

// ConsumedFrom implements replica.View. It holds no iterator while each runs.
func (v *View) ConsumedFrom(number uint64, each func(*pb.Consumed) bool) error {
	var newest []*pb.Consumed
	applied := v.unapplied(func(row *pb.Consumed) { newest = append(newest, row) })
	slices.Reverse(newest)
	for count := applied + uint64(len(newest)); number < count; {
		var rows []*pb.Consumed
		var err error
		if number >= applied {
			rows = newest[number-applied:]
		} else if rows, err = v.storedConsumed(number, min(number+consumedPageRows, applied)); err != nil {
			return err
		}
		for _, row := range rows {
			if !each(row) {
				return nil
			}
		}
		number += uint64(len(rows))
	}
	return nil
}

// storedConsumed returns the database's rows from one number to before another.
func (v *View) storedConsumed(from, to uint64) (rows []*pb.Consumed, _ error) {
	err := v.s.db.Sequence(v.consumedKeys().Rows(), from, to, func(value []byte) error {
		if row := (&pb.Consumed{}); row.UnmarshalVT(value) == nil {
			rows = append(rows, row)
		}
		return nil
	})
	if err == nil && uint64(len(rows)) != to-from {
		err = v.consumedDamage()
	}
	return rows, err
}

func (v *View) verifyConsumed() error {
	var tally *pb.Tally
	err := v.ConsumedFrom(0, func(row *pb.Consumed) bool {
		tally = protocol.AddToTally(tally, []*pb.Consumed{row})
		return true
	})
	if err == nil && !tally.EqualVT(v.state.row.State.GetConsumed()) {
		return v.consumedDamage()
	}
	return err
}

// consumedDamage explains rows that are not the view's. Whatever removes or replaces a row starts an era.
func (v *View) consumedDamage() error {
	loop.Lock(&v.r.writing) // The database has a write before the state shows it.
	defer v.r.writing.Unlock()
	if v.r.state.Load().era != v.state.era {
		return refs.ErrReplaced
	}
	return fmt.Errorf("%w: what it remembers of landings does not match its digest", git.ErrDamaged)
}

// admitRows returns an error unless there is room for a state's rows from a number on. For a purge it lets them under the
// reserve, but only if all will fit. Otherwise the first would take the room that a pruneAhead needs.
func (c *change) admitRows(to *pb.State, first uint64, purging bool) error {
	const rowBytes = 512 // With its indexes, in the log and then in the database.
	if err := c.s.space.Admit(0); err == nil || !purging {
		return err
	}
	if to.Meta.GetStorageId() == c.storageID() {
		first = max(first, c.row.State.GetConsumed().GetCount())
	}
	return c.s.space.Allows(space.Purge, rowBytes*(max(to.GetConsumed().GetCount(), first)-first))
}

// AddConsumed durably stores rows of a snapshot, the first of which has a number. It leaves those that
// would replace a published row to Install, and puts them in the snapshot. Purging says that the snapshot will make room.
func (s *Store) AddConsumed(repo string, snapshot *pb.Snapshot, first uint64, rows []*pb.Consumed, purging bool) error {
	return s.update(repo, durably, func(c *change) error {
		if err := c.admitRows(snapshot.State, first, purging); err != nil {
			return err
		}
		c.ensureListed()
		storageID := snapshot.State.GetMeta().GetStorageId()
		keys := c.r.keys.Consumed(storageID)
		for i, row := range rows {
			number := first + uint64(i)
			if storageID != c.storageID() || number >= c.row.State.GetConsumed().GetCount() {
				c.putConsumed(keys, number, row)
				continue
			}
			own := &pb.Consumed{}
			if _, err := s.db.Value(numbered(keys.Rows(), number), func(value []byte) error {
				_ = own.UnmarshalVT(value) // A damaged row is replaced like any other that differs.
				return nil
			}); err != nil {
				return err
			}
			if !own.EqualVT(row) {
				if snapshot.Consumed == nil {
					snapshot.Consumed = map[uint64]*pb.Consumed{}
				}
				snapshot.Consumed[number] = row
			}
		}
		return nil
	})
}

// publishConsumed adds the rows of the entry that leads to state.
func (c *change) publishConsumed(state *pb.State, entry *pb.Entry) {
	if slices.ContainsFunc(entry.Pushes, protocol.DropsRows) {
		c.era = c.s.eras.Add(1)
	}
	rows := protocol.ConsumedBy(entry)
	for i, row := range rows {
		c.putConsumed(c.r.keys.Consumed(state.Meta.GetStorageId()), state.Consumed.GetCount()-uint64(len(rows)-i), row)
	}
}

// installConsumed replaces the rows that AddConsumed could not.
func (c *change) installConsumed(snapshot *pb.Snapshot) {
	for number, row := range snapshot.Consumed {
		c.putConsumed(c.r.keys.Consumed(snapshot.State.GetMeta().GetStorageId()), number, row)
	}
	if len(snapshot.Consumed) > 0 || snapshot.State.GetConsumed().GetCount() < c.row.State.GetConsumed().GetCount() {
		c.era = c.s.eras.Add(1)
	}
}

func (c *change) putConsumed(keys db.ConsumedKeys, number uint64, row *pb.Consumed) {
	mark := keys.Commit(row.Ref, row.Commit)
	c.batch.Put(numbered(keys.Rows(), number), row)
	c.batch.Set(mark, nil)
	c.batch.Set(numbered(mark, number), nil)
	if row.LeftOut {
		c.batch.Set(numbered(keys.LeftOutAt(row.Ref, row.Date), number), nil)
	}
}

// dropConsumed deletes the rows of every storage id but one.
func (c *change) dropConsumed(keptStorageID uint64) {
	all, kept := c.r.keys.Part(db.ConsumedPart), c.r.keys.Consumed(keptStorageID)
	c.batch.DeleteRange(all, kept)
	c.batch.DeleteRange(db.PrefixEnd(kept), db.PrefixEnd(all))
}

func numbered(prefix []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), number)
}
