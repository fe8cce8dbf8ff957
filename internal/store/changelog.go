package store

// The change log lists every move of a repository's published position, in the order of this
// disk's writes. The cluster's feed is read from it. Invariants:
//   - A change is written in the batch that makes it, so a crash keeps both or neither.
//   - A reader is shown a change only once it is durable and no lower sequence number can still appear.
//     So a number that a reader has seen is never used again, though the numbers have gaps.

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"quorate/internal/feed/feedpb"
	"quorate/internal/jobs"
	"quorate/internal/store/db"
	"quorate/internal/store/wal"
	"quorate/internal/wake"
)

const (
	// trimChangesEvery is also how long after a start the first trim comes. A node that
	// was down for long thus gives readers time to take its last changes.
	trimChangesEvery = time.Hour
	// appliedPoll is how often a reader looks whether the log has synced. It causes no sync of its own.
	appliedPoll = 5 * time.Millisecond
	// maxAppliedWait is a little more than a lazy write lingers. A stalled disk then shows what it has.
	maxAppliedWait = 300 * time.Millisecond
)

// changeLog hands out sequence numbers.
type changeLog struct {
	mu   sync.Mutex
	last uint64
	// open has, in order, the numbers whose batches have not yet reached the log or failed.
	open   []uint64
	closed wake.Broadcast
	// The batches up to durable are in the database. Those up to pending are in the log before the address pendingEnd.
	durable, pending, pendingEnd uint64
}

func (l *changeLog) begin() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	l.open = append(l.open, l.last)
	return l.last
}

func (l *changeLog) end(sequence uint64) {
	l.mu.Lock()
	i, _ := slices.BinarySearch(l.open, sequence)
	l.open = slices.Delete(l.open, i, i+1)
	l.mu.Unlock()
	l.closed.Fire()
}

// visible returns the number up to which every batch is durable or has failed, and the last number handed out.
func (l *changeLog) visible(log *wal.Log) (visible, last uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range 2 { // In an idle log, what becomes pending is durable already.
		if log.Applied().Address >= l.pendingEnd {
			l.durable, l.pending, l.pendingEnd = l.pending, l.last, log.End()
			if len(l.open) > 0 {
				l.pending = l.open[0] - 1
			}
		}
	}
	return l.durable, l.last
}

// firstSequenceAt is the time that sequence number zero stands for.
var firstSequenceAt = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// loadChangeLog starts a run's numbers at the clock's microsecond. A disk that was put back may keep its id (rule 20), and
// has forgotten numbers that readers have seen. No run makes a change every microsecond, so the clock is past them all.
func (s *Store) loadChangeLog() error {
	stored, err := s.lastChange(1<<64 - 2)
	s.changes.last = max(stored, uint64(max(time.Since(firstSequenceAt).Microseconds(), 0)))
	return err
}

// submitChange gives the log a change's batch, with its place in the change log if it moves the position.
func (c *change) submitChange(how durability) (end uint64, err error) {
	if from, to := c.was.row.State.GetPosition(), c.row.State.GetPosition(); from != to {
		sequence := c.s.changes.begin()
		defer c.s.changes.end(sequence)
		c.batch.Put(db.ChangeKey(sequence), &feedpb.Change{Repo: c.r.name, From: from, To: to, TimeMs: time.Now().UnixMilli()})
		c.batch.Set(db.RepoChangeKey(c.r.name, sequence), binary.AppendUvarint(nil, from))
	}
	return c.s.submit(how, c.r.name, c.batch)
}

// lastChange returns the highest sequence number in the database, up to a limit.
func (s *Store) lastChange(limit uint64) (uint64, error) {
	key, err := s.db.LastKey(db.ChangeKey(0), db.ChangeKey(limit+1))
	if err != nil {
		return 0, err
	} else if key == nil {
		return s.trimmedChanges()
	}
	return db.NumberOfKey(key), nil
}

func (s *Store) trimmedChanges() (uint64, error) {
	var last feedpb.Place
	_, err := s.db.Get([]byte{db.TrimmedChangesKey}, &last)
	return last.Sequence, err
}

// NextChange returns a channel that is closed once there may be another change.
func (s *Store) NextChange() <-chan struct{} { return s.changes.closed.Next() }

// Changes returns up to limit changes that follow a sequence number. It gives those already made a moment to become durable.
func (s *Store) Changes(ctx context.Context, after uint64, limit int) (*feedpb.ChangePage, error) {
	visible, made := s.changes.visible(s.log)
	for began := time.Now(); visible < made && time.Since(began) < maxAppliedWait; {
		if err := wake.After(ctx, appliedPoll); err != nil {
			return nil, err
		}
		visible, _ = s.changes.visible(s.log)
	}
	if visible <= after {
		return &feedpb.ChangePage{Last: after}, nil
	}
	page := &feedpb.ChangePage{}
	err := s.eachChange(after, visible, func(change *feedpb.Change) bool {
		if len(page.Changes) < limit {
			page.Changes = append(page.Changes, change)
		}
		return len(page.Changes) < limit
	})
	if err == nil {
		page.Last, err = s.lastChange(visible)
	}
	if err == nil {
		page.Trimmed, err = s.trimmedChanges() // Read last, so that it covers a trim during the scan.
	}
	return page, err
}

func (s *Store) eachChange(after, through uint64, each func(*feedpb.Change) bool) error {
	return s.db.Between(db.ChangeKey(after+1), db.ChangeKey(through+1), func(key, value []byte) error {
		change := &feedpb.Change{Sequence: db.NumberOfKey(key)}
		err := s.db.Decode(value, change)
		if err == nil && !each(change) {
			return db.ErrStop
		}
		return err
	})
}

// PositionAt returns a repository's position as of a sequence number that Changes has shown and that is not trimmed.
func (s *Store) PositionAt(repo string, sequence uint64) (uint64, error) {
	// The row is the database's, and is read first: every change that it includes is then found below.
	stored, _, err := s.loadRow(repo)
	if err != nil {
		return 0, err
	}
	position := stored.Row.State.GetPosition()
	err = s.db.Between(db.RepoChangeKey(repo, sequence+1), db.RepoChangeKey(repo, 1<<64-1), func(_, value []byte) error {
		position, _ = binary.Uvarint(value)
		return db.ErrStop
	})
	return position, err
}

// trimChanges removes the changes that were made before a time.
func (s *Store) trimChanges(before time.Time) error {
	return s.paced(jobs.Cleaning, "changes", func(pace func() error) error { return s.trimChangesAt(pace, before) })
}

func (s *Store) trimChangesAt(pace func() error, before time.Time) error {
	e := newExpiry(before)
	for {
		after, err := s.trimmedChanges()
		if err != nil {
			return err
		}
		var old []*feedpb.Change
		err = s.eachChange(after, 1<<64-2, func(change *feedpb.Change) bool {
			return gather(e, &old, change, change.Sequence, change.TimeMs)
		})
		old = slices.DeleteFunc(old, func(change *feedpb.Change) bool { return change.Sequence > e.through })
		if err != nil || len(old) == 0 {
			return err
		}
		err = s.write(durably, func(b db.Batch) error {
			for _, change := range old {
				b.Delete(db.ChangeKey(change.Sequence))
				b.Delete(db.RepoChangeKey(change.Repo, change.Sequence))
			}
			b.Put([]byte{db.TrimmedChangesKey}, &feedpb.Place{Sequence: old[len(old)-1].Sequence})
			return nil
		})
		if err == nil {
			err = pace()
		}
		if err != nil {
			return err
		}
	}
}
