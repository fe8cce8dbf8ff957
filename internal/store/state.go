package store

import (
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/refs"
)

// repoState is a repository after one write. Nothing in it changes.
type repoState struct {
	row *pb.Row
	// listed says that the database has a row.
	listed bool
	// recordedPacks is StoredRow.Packs.
	recordedPacks []uint64
	// unheardFromMs is StoredRow.UnheardFromMs.
	unheardFromMs int64
	// recordedChecks is what Record was given; nil if that was before the state was loaded.
	recordedChecks []*checked

	tables refs.Tables
	// largeWrite is the log address after the last write that takes the database long. No push waits for that.
	largeWrite uint64
	// newest holds the last published entries: those that the database lacks,
	// and those that readers are likely to ask for. Updates counts theirs.
	newest  []loggedEntry
	updates int
	// restedEntry, unless nil, is the encoded StoredEntry at the published position. A rest sets it, and any change clears it.
	restedEntry []byte

	// objects has the published storage id's, and any packs brought for a later one.
	objects objects.Set
	// ancestors may be nil, or behind HEAD.
	ancestors *db.StoredAncestors
	// headForcedAt is the last position, since the state was loaded, at which commits were forced off a branch that may be HEAD.
	headForcedAt uint64
	// indexed says that the landings' index has been written to since the state was loaded, and indexDrops how often it has been deleted.
	indexed    bool
	indexDrops uint32
	// era changes whenever objects are removed, which voids earlier checks.
	era uint64
	// rootsAhead is set only in the view of a pruneAhead, and is all that the prune keeps.
	rootsAhead []git.ID
	// encoded is set only inside a stateCell, where it stands for row and ancestors while the repository rests.
	encoded []byte
}

type loggedEntry struct {
	*db.StoredEntry
	// end is the log address after the write that published it.
	end     uint64
	updates int
}

// A state keeps entries for this long before its last one, with this many updates in all.
const (
	newestLifetimeMs = 1000
	newestUpdates    = 4096
)

// remember adds an entry to the newest, and forgets old ones that the log has applied.
func (st *repoState) remember(stored *db.StoredEntry, end, applied uint64) {
	logged := loggedEntry{stored, end, 1}
	for _, v := range stored.Entry.Pushes {
		logged.updates += max(len(v.Push.GetUpdates()), len(v.Outcome.GetConsumed()))
	}
	st.updates += logged.updates
	st.forget(func(old loggedEntry) bool {
		return old.end <= applied && (st.updates > newestUpdates || stored.Entry.TimeMs-old.Entry.TimeMs > newestLifetimeMs)
	})
	st.newest = append(st.newest, logged)
}

// forget drops entries from the start of the newest while old holds.
func (st *repoState) forget(old func(loggedEntry) bool) {
	for len(st.newest) > 0 && old(st.newest[0]) {
		st.newest, st.updates = st.newest[1:], st.updates-st.newest[0].updates
	}
	if len(st.newest) == 0 {
		st.newest = nil
	}
}

func emptyRow() *pb.Row { return &pb.Row{State: &pb.State{}} }

func (st *repoState) meta() *pb.Meta     { return st.row.State.GetMeta() }
func (st *repoState) storageID() uint64  { return st.meta().GetStorageId() }
func (st *repoState) format() git.Format { return git.Format(st.meta().GetFormat()) }

// headBranch returns the branch that HEAD points to.
func (st *repoState) headBranch() (string, error) { return replica.Head(&View{state: st}) }

// headTip returns that branch, and its value or nil.
func (st *repoState) headTip() (branch string, tip []byte, err error) {
	branch, err = st.headBranch()
	if err != nil {
		return "", nil, err
	}
	tip, err = st.tables.Refs.ID(branch)
	return branch, tip, err
}

// prefetchHead spares each listing of a wide repository a search of the database for the default branch.
func (st *repoState) prefetchHead() { st.tables.Refs.Prefetch(st.meta().GetHead()) }

// published returns the objects of the published storage id.
func (st *repoState) published() objects.Set { return st.objectsOn(st.storageID()) }

func (st *repoState) objectsOn(storageID uint64) objects.Set {
	set := st.objects.Where(func(p objects.Pack) bool { return p.StorageId == storageID })
	if storageID != st.storageID() {
		return set.Only(set.Packs...)
	}
	return set
}

// source reads the published objects.
func (st *repoState) source() *pack.Source { return st.published().Source(st.format()) }

// memoryBytes estimates the memory held.
func (st *repoState) memoryBytes() int64 {
	return int64(2<<10 + st.tables.MemoryBytes() + st.objects.MemoryBytes() + 3*st.ancestors.SizeVT() + 600*st.updates)
}

// tips returns the references' values.
func (st *repoState) tips() (ids [][]byte, err error) {
	err = st.tables.Refs.Each("", "", func(ref *pb.Ref) bool {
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

// loadState reads a bounded amount, however large the repository is.
func (s *Store) loadState(r *repo) (*repoState, error) {
	stateLoads.Inc()
	stored, found, err := s.loadRow(r.name)
	st := &repoState{
		row: stored.Row, listed: found, recordedPacks: stored.Packs, unheardFromMs: stored.UnheardFromMs,
		tables: refs.NewTables(s.db, r.keys), objects: r.folder.NewSet(), era: s.eras.Load(),
	}
	if err == nil && len(st.row.State.GetRewindsDigest()) > 0 {
		err = st.tables.LoadRewinds()
	}
	if err != nil {
		return nil, err
	}
	// Each scan seeks in every level of the database, so only a repository with many tags gets a second.
	manyTags, recents := false, objects.NewRecentsLoader()
	defer recents.Fill(&st.objects)
	load := func(key, value []byte) error {
		err := st.load(s.db, r.keys, recents, key, value)
		manyTags = err != nil && key[len(r.keys)] == db.DerivedPart
		return err
	}
	end := r.keys.Part(db.EntryPart)
	if err = s.db.Between(r.keys, end, load); err == nil && manyTags {
		err = s.db.Between(r.keys.Part(db.PacksPart), end, load)
	}
	return st, err
}

// load takes in one of the keys that make a state. It returns db.ErrStop if the rest of that key's part stays on the disk.
func (st *repoState) load(database *db.DB, keys db.Contents, recents *objects.RecentsLoader, key, value []byte) error {
	switch key[len(keys)] {
	case db.DerivedPart:
		if len(key) > len(keys)+1 {
			return st.tables.LoadTag(key, value)
		}
		st.ancestors = &db.StoredAncestors{}
		return database.Decode(value, st.ancestors)
	case db.PacksPart:
		var packs db.StoredPacks
		err := database.Decode(value, &packs)
		st.objects.LoadPacks(&packs)
		return err
	case db.RecentPart:
		if err := recents.Add(db.NumberOfKey(key), value); err != nil {
			return database.Damaged(err)
		}
	case db.RefPart:
		return st.tables.Refs.Load(key, value)
	}
	return nil
}
