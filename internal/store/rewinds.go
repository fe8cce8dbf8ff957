package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
)

func decodeRewinds(stored *pb.Ref) (*pb.Rewinds, error) {
	rewinds := &pb.Rewinds{}
	// A set takes a value of some lengths for an id and a peeled id.
	if err := rewinds.UnmarshalVT(slices.Concat(stored.Id, stored.Peeled)); err != nil || !protocol.AreValidRewinds(rewinds) {
		return nil, fmt.Errorf("%w: what was forced off %s cannot be read", git.ErrDamaged, stored.Name)
	}
	return rewinds, nil
}

// Rewinds implements replica.View.
func (v *View) Rewinds(branch string) (*pb.Rewinds, error) {
	stored, err := v.state.tables.Rewinds.Get(branch)
	if stored == nil || err != nil {
		return nil, err
	}
	return decodeRewinds(stored)
}

// RewindsAfter implements replica.View.
func (v *View) RewindsAfter(branch string, each func(*pb.Rewinds) bool) error {
	return rewindsAfter(&v.state.tables.Rewinds, branch, each)
}

func rewindsAfter(table *refs.Set, branch string, each func(*pb.Rewinds) bool) (damage error) {
	err := table.Each("", branch+"\x00", func(stored *pb.Ref) bool {
		var rewinds *pb.Rewinds
		rewinds, damage = decodeRewinds(stored)
		return damage == nil && each(rewinds)
	})
	return cmp.Or(err, damage)
}

// EachRewinds visits those of every branch in order, and then fails unless they match the state's digest.
// It holds few at a time, as each branch that was ever deleted may have some.
func (v *View) EachRewinds(visit func(*pb.Rewinds) error) error {
	var reading, visiting error
	matches := protocol.MatchesRewinds(v.state.row.State, func(sum func(*pb.Rewinds) bool) {
		reading = v.RewindsAfter("", func(rewinds *pb.Rewinds) bool {
			visiting = visit(rewinds)
			return visiting == nil && sum(rewinds)
		})
	})
	if err := cmp.Or(reading, visiting); err != nil || matches {
		return err
	}
	return fmt.Errorf("%w: what was forced off its branches does not match its digest", git.ErrDamaged)
}

func (v *View) verifyRewinds() error { return v.EachRewinds(func(*pb.Rewinds) error { return nil }) }

func (c *change) setRewinds(all []*pb.Rewinds) error {
	branches := make([]*pb.Ref, len(all))
	for i, rewinds := range all {
		value, err := rewinds.MarshalVT()
		if err != nil {
			return err
		}
		branches[i] = &pb.Ref{Name: rewinds.Ref, Id: value}
	}
	return c.tableChange.SetRewinds(branches)
}

// AddRewinds durably moves the Rewinds that a snapshot has so far to a table of its own, which no view shows before Install.
// On a full disk they stay in the snapshot, as that may make room.
func (s *Store) AddRewinds(repo string, snapshot *pb.Snapshot) error {
	if !s.Writable() {
		return nil
	}
	if err := s.raiseFormat(tablesFormat); err != nil {
		return err
	}
	table := snapshot.RewindsTable
	err := s.update(repo, durably, func(c *change) error {
		c.ensureListed()
		if len(table) == 0 {
			c.dropRewindsTables(c.tables.RewindsTable) // An earlier copy may have been cut short.
			table = binary.BigEndian.AppendUint64(tablesOf(snapshot.State.GetMeta()), rand.Uint64())
		}
		c.putRewinds(table, snapshot.Rewinds)
		return nil
	})
	if err == nil {
		snapshot.RewindsTable, snapshot.Rewinds = table, nil
	}
	return err
}

// tablesOf returns the start of the names of a storage id's tables.
func tablesOf(meta *pb.Meta) []byte { return binary.BigEndian.AppendUint64(nil, meta.GetStorageId()) }

// putRewinds writes to a table that is not in use.
func (c *change) putRewinds(table []byte, all []*pb.Rewinds) {
	keys := c.r.keys.RewindsTable(table)
	for _, rewinds := range all {
		c.batch.Put(keys.Ref(rewinds.Ref), rewinds)
	}
}

// dropRewindsTables deletes the tables whose names do not start with kept, or all if that is empty.
func (c *change) dropRewindsTables(kept []byte) {
	all, own := c.r.keys.RewindsTable(nil), c.r.keys.RewindsTable(kept)
	if len(kept) == 0 {
		c.batch.DeletePrefix(all)
		return
	}
	c.batch.DeleteRange(all, own)
	c.batch.DeleteRange(db.PrefixEnd(own), db.PrefixEnd(all))
}

// checkAddedRewinds fails if a snapshot's table is not as its state says. The replica may have been dropped since it was written.
func (c *change) checkAddedRewinds(snapshot *pb.Snapshot) (err error) {
	if len(snapshot.RewindsTable) == 0 {
		return nil
	}
	table := refs.Stored(c.s.db, c.r.keys.RewindsTable(snapshot.RewindsTable))
	if protocol.MatchesRewinds(snapshot.State, func(sum func(*pb.Rewinds) bool) {
		err = rewindsAfter(&table, "", sum)
		slices.Values(snapshot.Rewinds)(sum)
	}) || err != nil {
		return err
	}
	return errors.New("what was forced off the snapshot's branches does not match its digest")
}

// installRewinds follows the replacement of the references by a snapshot's.
func (c *change) installRewinds(snapshot *pb.Snapshot) error {
	table, all := snapshot.RewindsTable, c.r.keys.RewindsTable(nil)
	if last, err := c.s.db.LastKey(all, db.PrefixEnd(all)); last != nil || err != nil { // Most copies are spared the deletion of a range.
		c.dropRewindsTables(table)
	}
	if len(table) == 0 {
		return c.setRewinds(snapshot.Rewinds)
	}
	c.putRewinds(table, snapshot.Rewinds)
	c.tableChange.UseRewinds(table)
	return nil
}
