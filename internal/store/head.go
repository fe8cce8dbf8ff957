package store

import (
	"errors"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
)

// head is a repository after one write. Nothing in it changes.
type head struct {
	row *pb.Row
	// listed says that the database has a row.
	listed bool
	// recordedPacks is StoredRow.Packs.
	recordedPacks []uint64
	// recordedChecks is what Record was given; nil if that was before the head was loaded.
	recordedChecks []*checked

	refs, rewinds refs.Set
	// newest holds the last published entries: those that the database lacks,
	// and those that readers are likely to ask for. Updates counts theirs.
	newest  []loggedEntry
	updates int

	// packs holds the published storage id's, and any brought for a later one.
	packs   []packFile
	recents recents
	// era changes whenever objects are removed, which voids earlier checks.
	era uint64
}

type loggedEntry struct {
	*db.StoredEntry
	// end is the log address after the write that published it.
	end     uint64
	updates int
}

// A head keeps entries for this long before its last one, with this many updates in all.
const (
	newestLifetimeMs = 1000
	newestUpdates    = 4096
)

// remember adds an entry to the newest, and forgets old ones that the log has applied.
func (h *head) remember(stored *db.StoredEntry, end, applied uint64) {
	logged := loggedEntry{stored, end, 1}
	for _, v := range stored.Entry.Pushes {
		logged.updates += len(v.Push.GetUpdates())
	}
	h.updates += logged.updates
	h.forget(func(old loggedEntry) bool {
		return old.end <= applied && (h.updates > newestUpdates || stored.Entry.TimeMs-old.Entry.TimeMs > newestLifetimeMs)
	})
	h.newest = append(h.newest, logged)
}

// forget drops entries from the start of the newest while old holds.
func (h *head) forget(old func(loggedEntry) bool) {
	for len(h.newest) > 0 && old(h.newest[0]) {
		h.newest, h.updates = h.newest[1:], h.updates-h.newest[0].updates
	}
	if len(h.newest) == 0 {
		h.newest = nil
	}
}

func emptyRow() *pb.Row { return &pb.Row{State: &pb.State{}} }

func (h *head) meta() *pb.Meta     { return h.row.State.GetMeta() }
func (h *head) storageId() uint64  { return h.meta().GetStorageId() }
func (h *head) format() git.Format { return git.Format(h.meta().GetFormat()) }

// weight estimates the memory held. A pack's stands for its mappings, of which a process has only so many.
func (h *head) weight() int {
	weight := 2<<10 + h.refs.MemoryBytes() + 4*h.rewinds.MemoryBytes() + 170*len(h.recents.objects) + 600*h.updates
	for _, p := range h.packs {
		weight += 16<<10 + pack.FilterBytes(p.Objects)
	}
	return weight
}

// tips returns the references' values.
func (h *head) tips() (ids [][]byte, err error) {
	err = h.refs.Each("", "", func(ref *pb.Ref) bool {
		ids = append(ids, ref.Id)
		return true
	})
	return ids, err
}

func (s *Store) loadRow(name string) (stored *db.StoredRow, found bool, err error) {
	stored = &db.StoredRow{Row: emptyRow()}
	found, err = s.db.Get(s.rowKey(name), stored)
	return stored, found, err
}

// loadHead reads a bounded amount, however large the repository is.
func (s *Store) loadHead(r *repo) (*head, error) {
	headLoads.Inc()
	stored, found, err := s.loadRow(r.name)
	h := &head{
		row: stored.Row, listed: found, recordedPacks: stored.Packs,
		refs: refs.New(s.db, r.keys), recents: newRecents(0), era: s.eras.Load(),
	}
	if err == nil {
		err = s.loadRewinds(r, h)
	}
	if err != nil {
		return nil, err
	}
	return h, s.db.Between(r.keys, r.keys.Part(db.EntryPart, 0), func(key, value []byte) error {
		switch key[len(r.keys)] {
		case db.PacksPart:
			return s.loadPacks(r, h, value)
		case db.RecentPart:
			objects, ok := parseRecents(value)
			if !ok {
				return s.db.Damaged(errors.New("a list of recent objects is malformed"))
			}
			h.recents.add(db.NumberOfKey(key), objects)
		case db.RefPart:
			return h.refs.Load(key, value)
		}
		return nil
	})
}
