package store

import (
	"errors"
	"fmt"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// A small repository is copied as one snapshot that has its history and its objects too, and many such are stored in one write.

// maxSmallTableBytes bounds a small repository's entries, references and rewinds together.
const maxSmallTableBytes = 1 << 20

var errNotSmall = errors.New("the repository is not small")

// Small returns all of the repository, or nil if it must be copied by itself. A fork must, so that it shares its relatives' packs.
func (v *View) Small() (*pb.Snapshot, error) {
	state := v.Row().State
	if state.Position == 0 || protocol.IsFork(state.Meta) || state.GetConsumed().GetCount() > 0 {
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
	offer := v.Offer(meta.StorageId, meta.PurgedMs)
	if offer == nil {
		return errNotSmall
	}
	defer offer.Close()
	if offer.Size().Exceeds(maxLoggedCopy) || len(offer.set.Where(objects.Pack.Thin).Packs) < len(offer.set.Packs) {
		return errNotSmall
	}
	return offer.set.EachBatch(maxLoggedCopy, func(batch []byte) error {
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
	}
	end, err := s.log.Commit("", b.Bytes())
	if err == nil {
		for _, c := range changes {
			c.show(end)
		}
	}
	return err
}

// bringsAllHistory reports whether a snapshot has every entry from the first on, and brings each value that they replaced.
// No peer then has anything to add.
func bringsAllHistory(snapshot *pb.Snapshot, batch *objects.Batch) bool {
	if len(snapshot.Entries) == 0 || snapshot.Entries[0].Position != 1 {
		return false
	}
	brought := batch.IDs()
	for _, entry := range snapshot.Entries {
		for old := range protocol.RefsChangedBy(entry) {
			if len(old) > 0 && !brought.Has(old) {
				return false
			}
		}
	}
	return true
}
