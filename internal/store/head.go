package store

import (
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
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

	tables refs.Tables
	// newest holds the last published entries: those that the database lacks,
	// and those that readers are likely to ask for. Updates counts theirs.
	newest  []loggedEntry
	updates int

	// objects has the published storage id's, and any packs brought for a later one.
	objects objects.Set
	// ancestors may be nil, or behind HEAD.
	ancestors *db.StoredAncestors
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
func (h *head) storageID() uint64  { return h.meta().GetStorageId() }
func (h *head) format() git.Format { return git.Format(h.meta().GetFormat()) }

// headBranch returns the branch that HEAD points to.
func (h *head) headBranch() (string, error) { return replica.Head(&View{h: h}) }

// headTip returns that branch, and its value or nil.
func (h *head) headTip() (branch string, tip []byte, err error) {
	branch, err = h.headBranch()
	if err != nil {
		return "", nil, err
	}
	ref, err := h.tables.Refs.Get(branch)
	return branch, ref.GetId(), err
}

// published returns the objects of the published storage id.
func (h *head) published() objects.Set { return h.objectsOn(h.storageID()) }

func (h *head) objectsOn(storageID uint64) objects.Set {
	set := h.objects.Where(func(p objects.Pack) bool { return p.StorageId == storageID })
	if storageID != h.storageID() {
		return set.Only(set.Packs...)
	}
	return set
}

// source reads the published objects.
func (h *head) source() *pack.Source { return h.published().Source(h.format()) }

// memoryBytes estimates the memory held.
func (h *head) memoryBytes() int64 {
	return int64(2<<10 + h.tables.MemoryBytes() + h.objects.MemoryBytes() + 64*len(h.ancestors.GetIds()) + 600*h.updates)
}

// tips returns the references' values.
func (h *head) tips() (ids [][]byte, err error) {
	err = h.tables.Refs.Each("", "", func(ref *pb.Ref) bool {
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
		tables: refs.NewTables(s.db, r.keys), objects: r.folder.NewSet(), era: s.eras.Load(),
	}
	if err == nil && len(h.row.State.GetRewindsDigest()) > 0 {
		err = h.tables.Rewinds.LoadAll()
	}
	if err != nil {
		return nil, err
	}
	derived := r.keys.Part(db.DerivedPart, 0)
	err = s.db.Between(derived, db.PrefixEnd(derived), func(key, value []byte) error {
		if len(key) > len(derived) {
			return h.tables.LoadTag(key, value)
		}
		h.ancestors = &db.StoredAncestors{}
		return s.db.Decode(value, h.ancestors)
	})
	if err != nil {
		return nil, err
	}
	return h, s.db.Between(r.keys.Part(db.PacksPart, 0), r.keys.Part(db.EntryPart, 0), func(key, value []byte) error {
		switch key[len(r.keys)] {
		case db.PacksPart:
			var packs db.StoredPacks
			err := s.db.Decode(value, &packs)
			h.objects.LoadPacks(&packs)
			return err
		case db.RecentPart:
			if err := h.objects.LoadRecents(db.NumberOfKey(key), value); err != nil {
				return s.db.Damaged(err)
			}
		case db.RefPart:
			return h.tables.Refs.Load(key, value)
		}
		return nil
	})
}
