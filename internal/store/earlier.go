package store

// A snapshot brings only the entries that one peer has, and none of the earlier ones if it comes to a full disk.
// Keys are voted on, so a short history must not stay or spread. The task "history" asks the other replicas for its beginning.

import (
	"bytes"
	"slices"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

// Earlier returns, in order, a page of the kept entries that ends at a position.
func (v *View) Earlier(last uint64) (page []*pb.Entry, _ error) {
	for size := 0; last > 0 && size < historyPageBytes; last-- {
		stored, err := v.entry(last)
		if err != nil {
			return nil, err
		} else if stored == nil {
			break
		}
		page, size = append(page, stored.Entry), size+stored.Entry.SizeVT()
	}
	slices.Reverse(page)
	return page, nil
}

// lastLacked names the entry before the first that is kept. Its position is zero if the replica needs no such entry.
func (v *View) lastLacked() (position uint64, id []byte, err error) {
	if v.state.row.Diverged {
		return 0, nil, nil
	}
	position, id = v.state.row.State.GetPosition(), v.state.row.State.GetId()
	err = v.kept(0, func(first *db.StoredEntry) bool {
		position, id = first.Entry.Position-1, first.Entry.Parent
		if v.s.leftHistory(first.Entry) {
			position = 0
		}
		return false
	})
	return position, id, err
}

// ExtendHistory puts entries before a repository's first, for as long as earlier, which is a peer's View.Earlier, has any that are young enough.
// It reports whether the history is then known to be whole.
func (s *Store) ExtendHistory(repo string, earlier func(last uint64) (*pb.Snapshot, error)) (whole bool, _ error) {
	for {
		v, err := s.Read(repo)
		if err != nil {
			return false, err
		}
		last, id, err := v.lastLacked()
		v.Close()
		if err != nil || last == 0 {
			return err == nil, err
		}
		theirs, err := earlier(last)
		if err != nil {
			return false, err
		}
		page := theirs.Entries
		from := len(page)
		for parent := id; from > 0 && bytes.Equal(page[from-1].Id, parent); from-- { // The peer may be of another history.
			parent = page[from-1].Parent
		}
		chain := page[from:]
		// As in a trim, an entry goes only if none before it is young.
		young := slices.IndexFunc(chain, func(entry *pb.Entry) bool { return !s.leftHistory(entry) })
		if young < 0 {
			if len(chain) > 0 || theirs.KeysFrom > last {
				err = s.noteKeysEnded(repo, id)
			}
			return len(chain) > 0 && err == nil, err
		}
		if err := s.prepend(repo, chain[young:]); err != nil {
			return false, err
		}
	}
}

func (s *Store) prepend(repo string, entries []*pb.Entry) error {
	if err := s.space.Admit(0); err != nil {
		return err
	}
	err := s.update(repo, durably, func(c *change) error {
		last, id, err := (&View{s: s, r: c.r, state: c.was}).lastLacked()
		if err != nil {
			return err
		}
		if end := entries[len(entries)-1]; last != end.Position || !bytes.Equal(id, end.Id) {
			return maintenance.ErrOvertaken
		}
		for _, entry := range entries {
			c.putEntry(&db.StoredEntry{Entry: entry})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.Sync() // The next round reads the database.
}

// leftHistory reports whether peers may have trimmed an entry, and dropped its objects.
func (s *Store) leftHistory(entry *pb.Entry) bool {
	now, latest := s.options.Clock()
	if now.IsZero() {
		now = latest
	}
	return policy.KeptFromMs(entry) < now.Add(-s.options.History).UnixMilli()
}
