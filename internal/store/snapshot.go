package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/purge"
	"quorate/internal/store/space"
)

// historyPageBytes of entries are read at a time. A busy repository keeps gigabytes.
const historyPageBytes = 1 << 20

var errNothingPurged = errors.New("the replica has nothing that the snapshot shows to be purged")

// Snapshot returns the state and the references. EachRewinds and History give the rest of what Install takes.
func (v *View) Snapshot() (*pb.Snapshot, error) {
	all, err := v.state.tables.Refs.All()
	return &pb.Snapshot{State: v.state.row.State, Refs: all}, err
}

// History calls each for pages of the entries past after that are still kept.
// There may be gaps. It holds no iterator meanwhile, so each may be slow.
func (v *View) History(after uint64, each func([]*pb.Entry) error) error {
	for {
		var page []*pb.Entry
		size := 0
		err := v.kept(after, func(stored *db.StoredEntry) bool {
			page, size = append(page, stored.Entry), size+stored.Entry.SizeVT()
			return size < historyPageBytes
		})
		if err != nil || len(page) == 0 {
			return err
		}
		if err := each(page); err != nil {
			return err
		}
		after = page[len(page)-1].Position
	}
}

// AddHistory durably stores a chain of committed entries: those of a snapshot that are too many for Install.
// They are from past the published position, so no view shows them before that, unless the replica is diverged and gives up its history.
// They then take the place of its own. Its later ones stay until Install, as a comparison needs them to tell the two histories apart.
func (s *Store) AddHistory(repo string, entries []*pb.Entry) error {
	if err := s.AdmitHistory(entries); err != nil {
		return err
	}
	return s.update(repo, durably, func(c *change) error {
		if at := c.row.State.Position; entries[0].Position <= at && !c.row.Diverged {
			return fmt.Errorf("entry %d is not past position %d", entries[0].Position, at)
		}
		c.ensureListed()
		return errors.Join(c.keepKeysFrom(), c.addHistory(entries[0].Position-1, entries[0].Parent, entries))
	})
}

// AdmitHistory returns an error unless entries fit above the reserve.
func (s *Store) AdmitHistory(entries []*pb.Entry) error { return s.space.Admit(storedBytes(entries)) }

// storedBytes counts entries twice, as they go to the log and then to the database.
func storedBytes(entries []*pb.Entry) (size uint64) {
	for _, entry := range entries {
		size += 2 * uint64(entry.SizeVT())
	}
	return size
}

// AddedHistory is History for what AddHistory has stored, past after and up to last.
func (v *View) AddedHistory(after, last uint64, each func([]*pb.Entry) error) error {
	ahead := v.of(&repoState{row: &pb.Row{State: &pb.State{Position: last}}})
	return ahead.History(after, each)
}

// Install implements replica.Store. It returns replica.ErrRecheck if an object that a reference names is not here.
func (s *Store) Install(repo string, snapshot *pb.Snapshot) error {
	loop.Detach()
	err := s.install(repo, snapshot)
	if errors.Is(err, ErrFull) {
		return errors.Join(err, s.DropPurged(repo, snapshot)) // The next attempt may then fit.
	}
	return err
}

func (s *Store) install(repo string, snapshot *pb.Snapshot) error {
	floor := space.Purge
	if len(snapshot.Refs) == 0 {
		floor = space.Last
	}
	if err := s.space.Allows(floor, storedBytes(snapshot.Entries)); err != nil {
		return err
	}
	s.staged.DropCopy(repo) // It may be of a repository that has been purged since.
	return s.update(repo, durably, func(c *change) error {
		c.forgetAncestors()
		return c.install(snapshot)
	})
}

func (c *change) install(snapshot *pb.Snapshot) error {
	old, state := c.row, snapshot.State
	if state == nil {
		state = &pb.State{}
	}
	batch, brought, err := c.checkObjects(snapshot)
	if err == nil {
		err = c.checkAddedRewinds(snapshot)
	}
	if err != nil {
		return err
	}
	if err := c.keepWhatGivesWay(snapshot); err != nil {
		return err
	}
	c.r.pruning.spoil()
	if c.storageID() == 0 && purge.DestroyedAStorageID(state) && c.s.quarantine.MayHave(c.r.name) {
		c.purgeNow(&db.StoredPurge{}) // That copy may have missed the purge.
	}
	c.adopt(state.Meta)
	c.dropUnpublished(state.Meta)
	if err := c.objectChange.AddBatch(batch, c.putCopied); err != nil {
		return err
	}
	if old.Diverged {
		c.dropLandingIndex()
	}
	if protocol.IsFork(state.Meta) {
		c.plan(relinkTask)
	}
	if state.Position != 0 && !bringsAllHistory(snapshot, brought, c.linkedOn(state.Meta.GetStorageId())) { // A purged repository has events too.
		c.plan(historyTask)
	}
	if err := c.tableChange.Replace(snapshot.Refs); err != nil {
		return err
	}
	if err := c.installRewinds(snapshot); err != nil {
		return err
	}
	c.installConsumed(snapshot)
	position, id := state.Position, state.Id
	if entries := snapshot.Entries; len(entries) > 0 {
		position, id = entries[0].Position-1, entries[0].Parent
	}
	if err := errors.Join(c.dropPublished(state.Position, old.State.Position), c.addHistory(position, id, snapshot.Entries)); err != nil {
		return err
	}
	if err := c.setKeysFrom(snapshot, position+1); err != nil {
		return err
	}
	if bytes.Equal(state.Id, old.State.Id) {
		c.setRow(&pb.Row{State: state, Recorded: old.Recorded}, c.recordedPacks, c.recordedChecks)
	} else {
		c.setRow(&pb.Row{State: state}, nil, nil)
	}
	// Only now is it known how many references differ. They too go to the log and then to the database.
	return c.s.space.Allows(space.Last, 2*uint64(len(c.batch.Bytes())))
}

// keepWhatGivesWay copies what the replica has, if a snapshot that takes its place may lack some of it.
func (c *change) keepWhatGivesWay(snapshot *pb.Snapshot) error {
	if !bytes.Equal(snapshot.State.GetId(), c.row.State.Id) {
		if err := c.keepIfLeftOut(snapshot); err != nil {
			return err
		}
	}
	if !c.row.Diverged || c.published().Size().Objects == 0 {
		return nil
	}
	err := c.s.setAside(c.r, c.was)
	if errors.Is(err, ErrFull) {
		if pruned, _ := c.bringsPrune(snapshot); pruned { // The prune deletes such a copy, so it is not worth waiting for room.
			return nil
		}
	}
	return err
}

// DropPurged is for a sound snapshot that does not fit. It drops at once the objects that installing it would, by a purge or a prune.
// It returns replica.ErrMadeRoom if they include published ones, and the replica is then diverged until a snapshot is installed.
func (s *Store) DropPurged(repo string, snapshot *pb.Snapshot) error {
	if err := s.space.Allows(space.Last, 0); err != nil {
		return err
	}
	var outcome error
	meta := snapshot.State.GetMeta()
	err := s.update(repo, durably, func(c *change) error {
		published := c.row.State
		if meta.GetStorageId() <= c.meta().GetGeneration() || snapshot.State.Position <= published.Position {
			return errNothingPurged
		}
		successor, err := c.entryAt(snapshot, published.Position+1)
		switch {
		case err != nil:
			return err
		case successor != nil && !bytes.Equal(successor.Parent, published.Id): // Another history's purge says nothing of this one.
		case c.storageID() == 0:
			c.dropUnpublished(meta)
		case c.published().Size().Objects > 0 || c.holdsPurged(meta):
			if err := c.keepWhatGivesWay(snapshot); err != nil {
				return err
			}
			c.r.pruning.spoil()
			c.dropObjects(meta.StorageId)
			c.purgeNow(&db.StoredPurge{})
			c.markDiverged()
			outcome = replica.ErrMadeRoom
		}
		if c.purge == nil {
			return errNothingPurged
		}
		return nil
	})
	if errors.Is(err, errNothingPurged) {
		return s.pruneAhead(repo, snapshot)
	} else if err == nil {
		s.staged.DropCopy(repo) // It may be of what was purged.
	}
	return cmp.Or(err, outcome)
}

// checkObjects returns the objects that a snapshot brings and the replica lacks, and their ids. With those it must have every reference's.
func (c *change) checkObjects(snapshot *pb.Snapshot) (*objects.Batch, git.IDSet, error) {
	meta := snapshot.State.GetMeta()
	held := c.objectsOn(meta.GetStorageId())
	batch, err := held.ParseBatch(snapshot.Objects)
	if err != nil {
		return nil, nil, err
	}
	source, brought := held.Source(git.Format(meta.GetFormat())), batch.IDs()
	for _, ref := range snapshot.Refs {
		if len(ref.Id) == 0 || brought.Has(ref.Id) { // A lookup in vain would have the indexes checked.
			continue
		}
		if has, err := source.Has(git.IDOf(ref.Id)); err != nil {
			return nil, nil, err
		} else if !has {
			return nil, nil, fmt.Errorf("%w: %s names %x, which is not here", replica.ErrRecheck, ref.Name, ref.Id)
		}
	}
	return batch, brought, nil
}

func (c *change) putCopied(data []byte) (address uint64, _ error) {
	if err := c.s.space.Take(space.Growth, uint64(len(data))); err != nil {
		return 0, err
	}
	return c.s.log.Put(c.r.name, data)
}

// dropUnpublished purges the packs that were copied for a storage id which has been purged before this replica published it.
func (c *change) dropUnpublished(meta *pb.Meta) {
	if c.storageID() == 0 && c.holdsPurged(meta) {
		c.dropObjects(meta.GetStorageId())
		c.purgeNow(&db.StoredPurge{Prune: c.purge.GetPrune() || c.s.purges.Of(c.r.name).GetPrune()})
	}
}

// holdsPurged reports whether any pack is of a storage id that has ended by meta.
func (c *change) holdsPurged(meta *pb.Meta) bool {
	return slices.ContainsFunc(c.objects.Packs, func(p objects.Pack) bool {
		return p.StorageId != meta.GetStorageId() && p.StorageId <= meta.GetGeneration()
	})
}

// addHistory adds entries that follow the one with a position and an id. Those already here before them stay only if they lead up to it.
func (c *change) addHistory(position uint64, id []byte, entries []*pb.Entry) error {
	if keys := c.r.keys; !bytes.Equal(id, c.row.State.Id) {
		var before db.StoredEntry
		lower, upper, stale := keys.Part(db.EntryPart), keys.Numbered(db.EntryPart, position+1), false
		_, err := c.s.db.Get(keys.Numbered(db.EntryPart, position), &before)
		if err == nil && !bytes.Equal(id, before.Entry.GetId()) { // Spare the copy of an idle repository a range deletion.
			stale = len(c.newest) > 0 // The database may lack those yet.
			err = c.s.db.Between(lower, upper, func(_, _ []byte) error { stale = true; return db.ErrStop })
		}
		if err != nil {
			return err
		}
		if stale {
			c.batch.DeleteRange(lower, upper)
			c.batch.DeleteRange(keys.Part(db.KeyedPart), keys.Part(db.KeyedPart+1))
		}
	}
	if err := c.dropPublished(position, position+uint64(len(entries))); err != nil {
		return err
	}
	c.newest, c.updates = nil, 0
	for _, entry := range entries {
		c.putEntry(&db.StoredEntry{Entry: entry})
	}
	return nil
}

// dropPublished deletes the replica's own entries past after, up to last. It has any there only if it gives up its history.
func (c *change) dropPublished(after, last uint64) error {
	return (&View{s: c.s, r: c.r, state: c.was}).kept(after, func(stored *db.StoredEntry) bool {
		if stored.Entry.Position <= last {
			c.batch.Delete(c.r.keys.Numbered(db.EntryPart, stored.Entry.Position))
			c.dropKeys(stored.Entry)
		}
		return stored.Entry.Position < last
	})
}
