package store

import (
	"cmp"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

// Expired returns the repositories that still have contents, although these have waited to expire since before the time that cutoff gives.
// After an error it still returns those that it is sure of.
func (s *Store) Expired(cutoff func(name string) time.Time) (map[string]*pb.Meta, error) {
	expired, young := map[string]*pb.Meta{}, map[string]*pb.Meta{}
	err := s.scanRows([]byte{db.RowKeys}, func(name string, row *pb.Row) {
		switch meta, from := row.State.Meta, protocol.ExpiresFromMs(row.State.Meta); {
		case meta.GetStorageId() == 0 || from == 0:
		case from < cutoff(name).UnixMilli():
			expired[name] = meta
		case meta.Stage == "":
			young[name] = meta
		}
	})
	for name, meta := range young {
		byMs, failure := s.deletedBy(name, meta)
		if err = cmp.Or(err, failure); failure == nil && byMs < cutoff(name).UnixMilli() {
			expired[name] = meta
		}
	}
	return expired, err
}

// deletedBy returns a time by which a repository had been deleted. That is its tombstone's, unless this replica has found that in the future.
//
// A delete is dated by the later of two clocks, so a fast one would keep the contents for as long as it was ahead.
// The replica then notes the present, but no time before the earlier of the two, as it may be its own clocks that have gone back.
func (s *Store) deletedBy(name string, meta *pb.Meta) (int64, error) {
	var noted db.StoredRedated
	if _, err := s.db.Get(s.contentsOf(name).Part(db.RedatedPart), &noted); err != nil {
		return 0, err
	} else if noted.Generation == meta.Generation && noted.DeletedMs == meta.DeletedMs {
		return noted.ByMs, nil
	}
	earliest, latest := s.options.Clock()
	if earliest.IsZero() || meta.DeletedMs <= latest.UnixMilli() {
		return meta.DeletedMs, nil
	}
	v, err := s.Read(name)
	if err != nil {
		return 0, err
	}
	defer v.Close()
	soonestMs, err := v.earlierDateOf(meta)
	if err != nil || soonestMs == 0 {
		return meta.DeletedMs, err
	}
	redated := &db.StoredRedated{Generation: meta.Generation, DeletedMs: meta.DeletedMs, ByMs: max(latest.UnixMilli(), soonestMs)}
	return redated.ByMs, s.update(name, lazily, func(c *change) error {
		if c.listed { // Otherwise it has been dropped since.
			c.batch.Put(c.r.keys.Part(db.RedatedPart), redated)
		}
		return nil
	})
}

// earlierDateOf returns the earlier of the times in the push that made a tombstone, or zero if that is not kept.
// In a follower, it is the time at which the tombstone was copied.
func (v *View) earlierDateOf(tombstone *pb.Meta) (timeMs int64, _ error) {
	err := v.kept(0, func(stored *db.StoredEntry) bool {
		for _, voted := range stored.Entry.Pushes {
			if meta := voted.Outcome.GetMeta(); timeMs == 0 && meta.GetGeneration() == tombstone.Generation && meta.GetDeletedMs() == tombstone.DeletedMs {
				timeMs = min(voted.Push.TimeMs, cmp.Or(voted.Push.ReceivedMs, voted.Push.TimeMs))
			}
		}
		return timeMs == 0
	})
	return timeMs, err
}
