package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/wal"
)

// trimBatch is how many entries one write trims.
const trimBatch = 4096

// kept calls each, until it returns false, for the entries past after that are still kept.
func (v *View) kept(after uint64, each func(*db.StoredEntry) bool) error {
	return v.keptWithin(after, math.MaxInt, each)
}

// keptWithin is kept, but fails with git.ErrLarge at an entry that would take more than maxBytes to decode.
func (v *View) keptWithin(after uint64, maxBytes int, each func(*db.StoredEntry) bool) error {
	inMemory := v.state.row.State.Position + 1 - uint64(len(v.state.newest))
	if after >= v.state.row.State.Position {
		return nil
	}
	more := true
	if after+1 < inMemory {
		take := func(value []byte) error {
			if len(value) > maxBytes {
				return git.ErrLarge
			}
			var stored db.StoredEntry
			if err := v.s.db.Decode(value, &stored); err != nil {
				return err
			}
			more = each(&stored)
			if !more {
				return db.ErrStop
			}
			return nil
		}
		var err error
		if last := v.state.restedEntry; last != nil && after+2 == inMemory {
			err = take(last)
		} else {
			err = v.s.db.Sequence(v.r.keys.Part(db.EntryPart), after+1, inMemory, take)
		}
		if err != nil && !errors.Is(err, db.ErrStop) {
			return err
		}
	}
	for i := max(after+1, inMemory) - inMemory; more && i < uint64(len(v.state.newest)); i++ {
		more = each(v.state.newest[i].StoredEntry)
	}
	return nil
}

// Entries implements replica.View.
func (v *View) Entries(after uint64, each func(*pb.Entry) bool) error {
	return v.SmallEntries(after, math.MaxInt, each)
}

// SmallEntries implements replica.View.
func (v *View) SmallEntries(after uint64, maxBytes int, each func(*pb.Entry) bool) error {
	stopped := false
	err := v.keptWithin(after, maxBytes, func(stored *db.StoredEntry) bool {
		if stored.Entry.Position != after+1 {
			return false
		}
		after, stopped = after+1, !each(stored.Entry)
		return !stopped
	})
	if err == nil && !stopped && after < v.state.row.State.Position {
		return replica.ErrTrimmed
	}
	return err
}

// entry returns the published entry at a position, or nil.
func (v *View) entry(position uint64) (found *db.StoredEntry, err error) {
	if v.lastEntry != nil && v.lastEntry.Entry.Position == position {
		return v.lastEntry, nil
	}
	err = v.kept(position-1, func(stored *db.StoredEntry) bool {
		if stored.Entry.Position == position {
			found, v.lastEntry = stored, stored
		}
		return false
	})
	return found, err
}

// Pack implements replica.View.
func (v *View) Pack(position uint64, push *pb.Push) ([]byte, error) {
	var address uint64
	if position == v.state.row.State.Position+1 {
		address = v.state.recordedPack(push, 0)
	} else if stored, err := v.entry(position); err != nil {
		return nil, err
	} else {
		address = packAddress(stored.GetEntry(), stored.GetPacks(), push, 0)
	}
	if address == 0 {
		return nil, replica.ErrNoPack
	}
	data := make([]byte, push.Pack.Size)
	if err := v.s.log.ReadAt(data, address); err != nil && !errors.Is(err, wal.ErrGone) && !pack.Unreadable(err) {
		return nil, err
	}
	if !protocol.DescribesPack(push.Pack, data) {
		return nil, replica.ErrNoPack
	}
	return data, nil
}

// trim removes the entries that are older than the history that is kept.
func (s *Store) trim(name string) error {
	e := s.newExpiry(s.cutoff())
	// Each trim is a range deletion, which slows the database for a while. So it waits until it has much to do.
	overdue := e.cutoffMs - s.options.History.Milliseconds()/64
	for {
		v, err := s.Read(name)
		if err != nil {
			return err
		}
		var old []*pb.Entry
		err = v.kept(0, func(stored *db.StoredEntry) bool {
			return gather(e, &old, stored.Entry, stored.Entry.Position, policy.KeptFromMs(stored.Entry))
		})
		v.Close()
		old = slices.DeleteFunc(old, func(entry *pb.Entry) bool { return entry.Position > e.through })
		if err != nil || len(old) == 0 {
			return err
		}
		if first := policy.KeptFromMs(old[0]); first >= overdue && first <= e.nowMs {
			return nil
		}
		if err := s.update(name, lazily, func(c *change) error { return c.trim(old) }); err != nil || len(old) < trimBatch {
			return err
		}
		if err := s.Sync(); err != nil { // The next round reads the database.
			return err
		}
	}
}

func (c *change) trim(old []*pb.Entry) error {
	keys, last := c.r.keys, old[len(old)-1].Position
	// A snapshot may have replaced them since they were read. They then say nothing of the history that it brought.
	if now, err := (&View{s: c.s, r: c.r, state: c.was}).entry(last); err != nil || !bytes.Equal(now.GetEntry().GetId(), old[len(old)-1].Id) {
		return err
	}
	c.batch.DeleteRange(keys.Numbered(db.EntryPart, old[0].Position), keys.Numbered(db.EntryPart, last+1))
	c.batch.Delete(keys.Part(db.KeysFromPart))
	for _, entry := range old {
		c.dropKeys(entry)
	}
	c.forget(func(logged loggedEntry) bool { return logged.Entry.Position <= last })
	return c.s.ctx.Err()
}

func (c *change) dropKeys(entry *pb.Entry) {
	for _, key := range protocol.KeysIn(entry) {
		c.batch.Delete(c.r.keys.Keyed(key, entry.Position))
	}
}
