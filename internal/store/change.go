package store

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/forks"
	"quorate/internal/store/objects"
	"quorate/internal/store/refs"
)

// durability says whether a write waits for the disk.
type durability int

const (
	lazily durability = iota
	// durably also waits for the database, which has all that was durable before by the time that the change is built.
	durably
	// inLog waits for the disk alone. It is for the writes that a push waits for.
	inLog
)

// The database takes largeWriteBytes in about ten milliseconds.
const largeWriteBytes = 1 << 20

// change is one write to one repository: the state that it leads to, and the
// batch that makes the database agree. Nothing shows until it is committed.
type change struct {
	repoState
	s     *Store
	r     *repo
	was   *repoState
	batch db.Batch

	// These change state.tables and state.objects.
	tableChange  refs.TablesChange
	objectChange objects.Change
	// entries is those that it publishes.
	entries []publishedEntry
	purge   *db.StoredPurge
	planned [tasks]bool

	// added is the objects that it publishes, and seen those of the entry's earlier pushes. The next change reuses their memory.
	added []objects.Single
	seen  map[git.ID]bool
	// storedRow is on its way into the batch.
	storedRow db.StoredRow
}

var changes = sync.Pool{New: func() any { return &change{seen: map[git.ID]bool{}} }}

// update makes one change to a repository.
func (s *Store) update(name string, how durability, build func(*change) error) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	b := s.db.NewBatch()
	defer b.Close()
	loop.Lock(&r.writing)
	defer r.writing.Unlock()
	if st := r.state.Load(); how == inLog && st.tables.AwaitDatabase() && st.largeWrite <= s.log.Applied().Address {
		how = durably
	}
	if how == durably {
		if err := s.log.CatchUp(); err != nil {
			return err
		}
	}

	c := s.begin(r, b)
	defer c.end()
	var end uint64
	err = build(c)
	if err == nil {
		c.planPacking()
		c.planLandingIndex()
		end, err = c.submitChange(how)
	}
	if err == nil {
		c.show(end)
	} else if how == lazily { // A durable write that failed may yet be found after a crash.
		c.objectChange.Discard()
	}
	return err
}

// begin starts a change, which the caller ends. The caller holds r.writing.
func (s *Store) begin(r *repo, b db.Batch) *change {
	c := changes.Get().(*change)
	c.s, c.r, c.was, c.batch = s, r, r.state.Load(), b
	c.repoState = *c.was
	c.restedEntry = nil
	c.tableChange, c.objectChange = c.tables.Change(b), c.objects.Change(b, r.keys)
	return c
}

// end ends the use of the change, whether or not it was shown.
func (c *change) end() {
	const maxReusedObjects = 1 << 10
	c.tableChange.Cancel()
	if len(c.added) <= maxReusedObjects {
		clear(c.seen)
		clear(c.entries)
		*c = change{added: c.added[:0], seen: c.seen, entries: c.entries[:0]}
		changes.Put(c)
	}
}

// show makes the change visible, once the log has it up to end.
func (c *change) show(end uint64) {
	s, r := c.s, c.r
	for _, e := range c.entries {
		c.remember(e.StoredEntry, end, s.log.Applied().Address)
	}
	c.tableChange.Keep()
	if len(c.batch.Bytes()) > largeWriteBytes {
		c.largeWrite = end
	}
	if end <= s.log.Applied().Address {
		c.tables.Applied()
	}
	c.prefetchHead()
	r.written.Store(end)
	retired := c.objectChange.Keep(func() {
		next := c.repoState // A copy, as the change is used again.
		r.state.Store(&next)
	})
	s.retire(retired, end)
	if c.row.State != c.was.row.State {
		s.account(r.name, c.was.row.State, c.row.State)
	}
	s.tellNames(r.name, c.was.row, c.row)
	if s.options.Changed != nil {
		s.options.Changed(r.name)
	}
	if c.purge != nil {
		s.purges.Note(r.name, c.purge)
	}
	for t := range tasks {
		if c.planned[t] {
			s.keeper.queues[t].Add(r.name)
		}
	}
}

// setRow sets the row. Packs and checks belong to its recorded entry.
func (c *change) setRow(row *pb.Row, packs []uint64, checks []*checked) {
	if !c.listed {
		c.batch.Set(db.NamedKey(db.NameKeys, c.r.name), nil)
	}
	if !bytes.Equal(furthestID(row), furthestID(c.row)) {
		c.unheardFromMs = c.s.options.LastWordMs() + 1
	}
	c.row, c.listed, c.recordedPacks, c.recordedChecks = row, true, packs, checks
	c.storedRow.Row, c.storedRow.Packs, c.storedRow.UnheardFromMs = row, packs, c.unheardFromMs
	c.batch.Put(c.r.rowKey, &c.storedRow)
}

// ensureListed gives the repository a row, so that Drop and the scrub find it.
func (c *change) ensureListed() {
	if !c.listed {
		c.setRow(c.row, nil, nil)
	}
}

func (c *change) markDiverged() {
	c.setRow(&pb.Row{State: c.row.State, Recorded: c.row.Recorded, Diverged: true}, c.recordedPacks, c.recordedChecks)
}

func (c *change) putEntry(stored *db.StoredEntry) {
	c.batch.Put(c.r.keys.Numbered(db.EntryPart, stored.Entry.Position), stored)
	for _, key := range protocol.KeysIn(stored.Entry) {
		c.batch.Set(c.r.keys.Keyed(key, stored.Entry.Position), nil)
	}
}

// addPack lists a pack that came from outside.
func (c *change) addPack(p objects.Pack) {
	c.objectChange.AddPack(p)
	if slices.ContainsFunc(c.objects.Packs, func(q objects.Pack) bool { return mayRepeat(p, q) || mayRepeat(q, p) }) {
		c.plan(mergeTask)
	}
	if protocol.IsFork(c.meta()) || p.Bytes >= max(forks.MinRelinkedBytes, c.objects.Size().Bytes/2) {
		c.plan(relinkTask)
	}
}

// dropObjects removes every object but the packs brought for another storage id, and starts an era.
func (c *change) dropObjects(keptStorageID uint64) {
	c.setAncestors(nil)
	c.dropLandingIndex()
	c.objectChange.DropRecents()
	c.objectChange.ReplacePacks(func(p objects.Pack) bool { return p.StorageId != keptStorageID })
	c.era = c.s.eras.Add(1)
}

// purgeNow notes that destruction is due, of what came before this change.
func (c *change) purgeNow(purge *db.StoredPurge) {
	purge.Before, purge.TimeMs = c.s.log.End(), time.Now().UnixMilli()
	c.setPurge(purge)
}

func (c *change) setPurge(purge *db.StoredPurge) {
	c.purge = purge
	c.batch.Put(db.NamedKey(db.PurgeKeys, c.r.name), purge)
}

// adopt does what a change of meta demands of references and objects.
func (c *change) adopt(meta *pb.Meta) {
	if meta.GetStorageId() != c.storageID() && c.storageID() != 0 {
		c.tableChange.Clear()
		c.dropConsumed(meta.GetStorageId())
		c.dropRewindsTables(tablesOf(meta))
		c.dropObjects(meta.GetStorageId())
		c.purgeNow(&db.StoredPurge{})
	}
	if meta.GetPurgedMs() > c.meta().GetPurgedMs() {
		c.purgeNow(&db.StoredPurge{Prune: true})
		c.dropLandingIndex()
		c.forgetAncestors()
	}
	if meta.GetHead() != c.meta().GetHead() && c.storageID() != 0 {
		c.forgetAncestors()
	}
}
