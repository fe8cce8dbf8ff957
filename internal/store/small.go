package store

import (
	"cmp"
	"errors"
	"fmt"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// A small repository is copied as one snapshot that has its history and its objects too, and many such are stored in one write.

// maxSmallTableBytes bounds a small repository's entries, references, rewinds and rows of landings together.
const maxSmallTableBytes = 1 << 20

var errNotSmall = errors.New("the repository is not small")

// Small returns all of the repository, or nil if it must be copied by itself. Of a fork's objects it has only those that are in no linked pack.
func (v *View) Small() (*pb.Snapshot, error) {
	state := v.Row().State
	if state.Position == 0 {
		return nil, nil
	}
	snapshot := &pb.Snapshot{State: state}
	err := v.addSmallObjects(snapshot)
	if err == nil {
		err = v.addSmallTables(snapshot)
	}
	if errors.Is(err, errNotSmall) {
		return nil, nil
	}
	return snapshot, err
}

func (v *View) addSmallObjects(to *pb.Snapshot) error {
	meta := to.State.Meta
	if meta.GetStorageId() == 0 {
		return nil
	}
	offer := v.offerWithLinks(meta.StorageId, meta.PurgedMs)
	if offer == nil {
		return errNotSmall
	}
	defer offer.Close()
	own := offer.set.Where(func(p objects.Pack) bool { return !p.Linked() })
	if own.Size().Exceeds(maxLoggedCopy) || len(own.Where(objects.Pack.Thin).Packs) < len(own.Packs) {
		return errNotSmall
	}
	return own.EachBatch(maxLoggedCopy, func(batch []byte) error {
		if to.Objects != nil {
			return errNotSmall
		}
		to.Objects = batch
		return nil
	})
}

func (v *View) addSmallTables(to *pb.Snapshot) (err error) {
	room := maxSmallTableBytes
	take := func(size int) error {
		if room -= size; room < 0 {
			return errNotSmall
		}
		return nil
	}
	err = v.Refs("", func(ref *pb.Ref) bool {
		to.Refs = append(to.Refs, ref)
		return take(ref.SizeVT()) == nil
	})
	if err = errors.Join(err, take(0)); err != nil {
		return err
	}
	if !protocol.MatchesDigest(to.State, to.Refs) {
		return fmt.Errorf("%w: its references do not match their digest", git.ErrDamaged)
	}
	err = v.History(0, func(page []*pb.Entry) error {
		for _, entry := range page {
			if n := len(to.Entries); n > 0 && entry.Position != to.Entries[n-1].Position+1 { // Only the chain since the last gap counts.
				to.Entries = nil
			}
			to.Entries, room = append(to.Entries, entry), room-entry.SizeVT()
		}
		return take(0)
	})
	if err == nil {
		err = v.EachRewinds(func(rewinds *pb.Rewinds) error {
			to.Rewinds = append(to.Rewinds, rewinds)
			return take(rewinds.SizeVT())
		})
	}
	if err == nil && to.State.GetConsumed().GetCount() > 0 {
		to.Consumed = map[uint64]*pb.Consumed{}
		err = v.ConsumedFrom(0, func(row *pb.Consumed) bool {
			to.Consumed[uint64(len(to.Consumed))] = row
			return take(row.SizeVT()) == nil
		})
		err = errors.Join(err, take(0))
	}
	if err == nil && (len(to.Entries) == 0 || to.Entries[0].Position > 1) { // Read last, so that it covers a trim meanwhile.
		to.KeysFrom, err = v.KeysFrom()
	}
	return err
}

// InstallAll implements replica.Store. A repository's ancestors are traced when it is first read or pushed to, as most never are.
func (s *Store) InstallAll(repos []string, snapshots []*pb.Snapshot) error {
	if len(repos) == 0 {
		return nil
	}
	loop.Detach()
	var size uint64
	for _, snapshot := range snapshots {
		size += storedBytes(snapshot.Entries)
	}
	if err := s.space.Allows(space.Growth, size); err != nil {
		return err
	}
	b := s.db.NewBatch()
	defer b.Close()
	changes := make([]*change, len(repos))
	for i, name := range repos {
		r, err := s.pin(name)
		if err != nil {
			return err
		}
		defer r.unpin()
		r.writing.Lock()
		defer r.writing.Unlock()
		c := s.begin(r, b)
		defer c.end()
		if c.listed { // Without a row, the database has nothing of it that this write would have to wait for.
			return fmt.Errorf("%s is not empty", name)
		}
		if err := c.install(snapshots[i]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		c.planPacking()
		c.planLandingIndex()
		if sequence := c.beginLogged(); sequence != 0 {
			defer s.changes.End(sequence)
		}
		changes[i] = c
		loop.GiveWay()
	}
	end, err := s.log.Commit("", b.Bytes())
	if err == nil {
		for _, c := range changes {
			c.show(end)
		}
	}
	return err
}

// InstallFork implements replica.Store.
func (s *Store) InstallFork(repo string, snapshot *pb.Snapshot) error {
	loop.Detach()
	meta := snapshot.State.Meta
	if err := s.space.Allows(space.Growth, storedBytes(snapshot.Entries)); err != nil {
		return err
	}
	if _, _, err := s.Link(repo, meta, false); err != nil {
		return err
	}
	return s.update(repo, durably, func(c *change) error {
		if c.row.State.Position > 0 || c.row.Recorded != nil {
			return fmt.Errorf("%s is not empty", repo)
		}
		if err := checkRestsOn(c.objectsOn(meta.StorageId), snapshot); err != nil {
			return fmt.Errorf("%w: %s", replica.ErrRecheck, err.Error()) // It is no damage of the fork's.
		}
		return c.install(snapshot)
	})
}

// checkRestsOn returns an error unless held has all that a fork's own objects refer to or are deltas on. The peer's links may be
// to other packs than this node's, as when their parent has been pruned since. What is held has all that it refers to.
func checkRestsOn(held objects.Set, snapshot *pb.Snapshot) error {
	batch, err := held.ParseBatch(snapshot.Objects)
	if err != nil {
		return err
	}
	source, found := held.Source(git.Format(snapshot.State.Meta.Format)), batch.IDs()
	source.Recent, source.Cache = batch.Finder(), pack.NewCache(privateCacheBytes)
	var lacking error
	for id := range batch.IDs() {
		err := eachLink(source, fsck.Link{ID: id}, func(link fsck.Link) {
			if _, seen := found[link.ID]; !seen && lacking == nil {
				found[link.ID] = struct{}{}
				if has, err := source.Has(link.ID); !has {
					lacking = cmp.Or(err, git.Absent(link.ID))
				}
			}
		})
		if err := cmp.Or(err, lacking); err != nil {
			return err
		}
	}
	return nil
}

// bringsAllHistory reports whether a snapshot has every entry from the first on, and each value that they replaced is brought or held.
// No peer then has anything to add.
func bringsAllHistory(snapshot *pb.Snapshot, brought git.IDSet, held objects.Set) bool {
	if len(snapshot.Entries) == 0 || snapshot.Entries[0].Position != 1 {
		return false
	}
	for _, entry := range snapshot.Entries {
		for old := range protocol.RefsChangedBy(entry) {
			if len(old) == 0 || brought.Has(old) {
				continue
			}
			if has, _ := held.Has(git.IDOf(old)); !has { // The task that fills gaps meets any error again.
				return false
			}
		}
	}
	return true
}
