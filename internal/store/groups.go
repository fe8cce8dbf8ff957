package store

import (
	"fmt"
	"maps"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// The keys of a repository begin with the group that it had when the cluster was made, so a doubling of the groups rewrites none.

func (s *Store) groups() uint32 { return s.options.Groups << s.options.Doublings }

func (s *Store) group(name string) uint32 { return protocol.GroupOf(name, s.groups()) }

func (s *Store) rowKey(name string) []byte {
	return db.RowKey(protocol.GroupOf(name, s.options.Groups), name)
}

func (s *Store) contentsOf(name string) db.Contents {
	return db.ContentsOf(protocol.GroupOf(name, s.options.Groups), name)
}

// rowsAround returns the prefix of a group's rows, and of those of the groups that it was once one with.
func (s *Store) rowsAround(group uint32) []byte {
	return db.GroupKey(db.RowKeys, group%s.options.Groups)
}

// loadPromises gives both halves of a group that has been doubled since the promise of the whole.
func (s *Store) loadPromises() error {
	stored := &db.StoredDoublings{}
	if _, err := s.db.Get([]byte{db.DoublingsKey}, stored); err != nil {
		return err
	}
	if stored.Count > s.options.Doublings {
		return fmt.Errorf("it has %d groups, and the map only %d: restore a later snapshot of control", s.options.Groups<<stored.Count, s.groups())
	}
	s.doubled = stored.Count < s.options.Doublings
	return s.db.Scan([]byte{db.PromiseKeys}, func(key, value []byte) error {
		epoch := &pb.Epoch{}
		for group := db.GroupOfKey(key); group < s.groups(); group += s.options.Groups << stored.Count {
			s.promises[group], s.newPromises[group] = epoch, true
		}
		return s.db.Decode(value, epoch)
	})
}

// saveDoubling comes before any new promise, which is to one half only.
func (s *Store) saveDoubling() error {
	if !s.doubled {
		return nil
	}
	return s.write(inLog, func(b db.Batch) error {
		for group, epoch := range s.Promises() {
			b.Put(db.GroupKey(db.PromiseKeys, group), epoch)
		}
		b.Put([]byte{db.DoublingsKey}, &db.StoredDoublings{Count: s.options.Doublings})
		return nil
	})
}

// Promise implements replica.Store.
func (s *Store) Promise(group uint32, epoch *pb.Epoch) error {
	err := s.setDurably(db.GroupKey(db.PromiseKeys, group), epoch)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.promises[group], s.newPromises[group] = epoch, true
	}
	return err
}

// Promises returns every group's promise.
func (s *Store) Promises() map[uint32]*pb.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.promises)
}

// PromisesPast returns the promises of a later version than the map has of their group. A version in the map must never fall,
// so that a promise which it has reached need not be looked at again.
func (s *Store) PromisesPast(cluster *protocol.Map) map[uint32]*pb.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	past, still := map[uint32]*pb.Epoch{}, map[uint32]bool{}
	for group := range s.newPromises {
		if epoch := s.promises[group]; epoch.GetVersion() > cluster.Config(group).GetVersion() {
			past[group], still[group] = epoch, true
		}
	}
	s.newPromises = still
	return past
}

// GroupDigest sums protocol.GroupTerm over a group's published states. It never blocks.
func (s *Store) GroupDigest(group uint32) uint64 {
	if group >= s.groups() {
		return 0
	}
	return s.digests[group].Load()
}

// GroupSizes lists the groups that have repositories here, and how many each has. It never blocks.
func (s *Store) GroupSizes() (groups, sizes []uint32) {
	for group := range s.byGroup {
		if size := s.byGroup[group].Load(); size > 0 {
			groups, sizes = append(groups, uint32(group)), append(sizes, uint32(size))
		}
	}
	return groups, sizes
}
