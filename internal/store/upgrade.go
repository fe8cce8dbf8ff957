package store

import (
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
)

// HasDroppedRules implements replica.View.
func (*View) HasDroppedRules(push *pb.Push) bool { return protocol.HasEarlierRules(push) }

// upgrade takes a folder of format 1 to the present one, which only adds to it. It indexes
// every repository's tags, and has its ancestors traced. After a crash it starts over.
func (s *Store) upgrade() error {
	key := []byte{db.UpgradeKey}
	if s.format < formatVersion {
		// An older build ignores the key, and must refuse the folder before it holds anything else that is new.
		if err := s.write(durably, func(b db.Batch) error { b.Set(key, nil); return nil }); err != nil {
			return err
		}
	}
	if s.oldStamp {
		if err := s.writeStamp(max(s.format, formatVersion)); err != nil {
			return err
		}
	}
	if due, err := s.db.Value(key, func([]byte) error { return nil }); !due || err != nil {
		return err
	}
	err := s.db.Scan([]byte{db.NameKeys}, func(key, _ []byte) error {
		name := string(key)
		s.repos.Remove(name) // Nothing uses a repository before Start.
		s.keeper.queues[ancestryTask].Add(name)
		return s.write(lazily, func(b db.Batch) error {
			b.Set(db.TaskKey(byte(ancestryTask), name), nil)
			return refs.IndexTags(s.db, s.contentsOf(name), b)
		})
	})
	if err != nil {
		return err
	}
	return s.write(durably, func(b db.Batch) error { b.Delete(key); return nil })
}
