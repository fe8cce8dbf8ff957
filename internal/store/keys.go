package store

// An idempotency key is unused only if no entry of its lifetime has it. A history that was trimmed still has all of those.
// One that was copied may not, so a copy records how far back it must reach, and calls no key unused until it does.

import (
	"bytes"
	"slices"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/replica"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// Keyed implements replica.View.
func (v *View) Keyed(key string) (*pb.Voted, uint64, error) {
	for _, logged := range slices.Backward(v.state.newest) {
		if voted := protocol.KeyedIn(logged.Entry, key); voted != nil && !protocol.AwaitsCopy(v.state.row.State, logged.Entry) {
			return voted, logged.Entry.Position, nil
		}
	}
	short, err := v.shortOf() // Read first, as earlier entries may arrive during the search.
	if err != nil {
		return nil, 0, err
	}
	var positions []uint64
	err = v.s.db.Between(v.r.keys.Keyed(key, 0), v.r.keys.Keyed(key, v.state.row.State.Position+1), func(found, _ []byte) error {
		positions = append(positions, db.NumberOfKey(found))
		return nil
	})
	// The last may be left from a snapshot that was never installed, of a history that has been lost since.
	for i := len(positions) - 1; i >= 0 && err == nil; i-- {
		var stored *db.StoredEntry
		if stored, err = v.entry(positions[i]); stored == nil {
			break
		}
		if voted := protocol.KeyedIn(stored.Entry, key); voted != nil && !protocol.AwaitsCopy(v.state.row.State, stored.Entry) {
			return voted, positions[i], nil
		}
	}
	if err == nil && short != nil {
		err = replica.ErrShortHistory
	}
	return nil, 0, err
}

// shortOf returns how far back the history must reach, or nil if it has every key.
func (v *View) shortOf() (*db.StoredKeysFrom, error) {
	from, state := &db.StoredKeysFrom{}, v.state.row.State
	if copied, err := v.s.db.Get(v.r.keys.Part(db.KeysFromPart), from); err != nil || !copied {
		return nil, err
	}
	first, lackedMs := state.GetPosition()+1, from.TimeMs
	err := v.kept(0, func(stored *db.StoredEntry) bool {
		first, lackedMs = stored.Entry.Position, min(lackedMs, policy.KeptFromMs(stored.Entry))
		return false
	})
	if meta := state.GetMeta(); meta.GetGeneration() == meta.GetStorageId() { // A purge has ended any earlier keys.
		from.Position = max(from.Position, state.GetBorn())
	}
	if now, _ := v.s.options.Clock(); first <= from.Position || lackedMs < now.Add(-minHistory).UnixMilli() {
		return nil, err
	}
	return from, err
}

// keysFrom is shortOf, or else the start of the history.
func (v *View) keysFrom() (*db.StoredKeysFrom, error) {
	if from, err := v.shortOf(); from != nil || err != nil {
		return from, err
	}
	from := &db.StoredKeysFrom{Position: v.state.row.State.GetPosition() + 1}
	return from, v.kept(0, func(first *db.StoredEntry) bool {
		from.Position = first.Entry.Position
		return false
	})
}

// KeysFrom returns the field of that name for a snapshot of this replica.
func (v *View) KeysFrom() (uint64, error) {
	from, err := v.keysFrom()
	return from.GetPosition(), err
}

// keepKeysFrom is for a change that may drop the replica's own entries.
func (c *change) keepKeysFrom() error {
	from, err := (&View{s: c.s, r: c.r, state: c.was}).keysFrom()
	if err == nil {
		c.putKeysFrom(from)
	}
	return err
}

// setKeysFrom is for a change that installs a snapshot, with its entries from first on. Either replica's word that a key has ended is enough.
func (c *change) setKeysFrom(snapshot *pb.Snapshot, first uint64) error {
	if first <= max(snapshot.KeysFrom, 1) {
		c.batch.Delete(c.r.keys.Part(db.KeysFromPart))
		return nil
	}
	own, err := (&View{s: c.s, r: c.r, state: c.was}).keysFrom()
	if c.was.row.Diverged { // Its word may be about another history.
		own = nil
	}
	c.putKeysFrom(&db.StoredKeysFrom{Position: max(own.GetPosition(), snapshot.KeysFrom, 1)})
	c.s.keeper.short.Store(c.r.name, nil)
	return err
}

func (c *change) putKeysFrom(from *db.StoredKeysFrom) {
	from.TimeMs = c.s.date().UnixMilli()
	c.batch.Put(c.r.keys.Part(db.KeysFromPart), from)
}

// ShortHistories implements repair.Disk.
func (s *Store) ShortHistories() (repos []string) {
	for repo := range s.keeper.short.Range {
		repos = append(repos, repo.(string))
	}
	return repos
}

// noteIfShort leaves errors to the task that calls it, which meets them too.
func (s *Store) noteIfShort(repo string) {
	var from *db.StoredKeysFrom
	if v, err := s.Read(repo); err == nil {
		from, _ = v.shortOf()
		v.Close()
	}
	if from == nil {
		s.keeper.short.Delete(repo)
	} else {
		s.keeper.short.Store(repo, nil)
	}
}

// noteKeysEnded takes a peer's proof that no key is honoured up to the entry with an id, which comes just before the first that is kept.
func (s *Store) noteKeysEnded(repo string, through []byte) error {
	return s.update(repo, lazily, func(c *change) error {
		_, id, err := (&View{s: s, r: c.r, state: c.was}).lastLacked()
		if err == nil && bytes.Equal(id, through) {
			c.batch.Delete(c.r.keys.Part(db.KeysFromPart))
		}
		return err
	})
}
