package store

import (
	"math"
	"slices"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/store/changelog"
	"quorate/internal/store/space"
)

const trimChangesEvery = time.Hour

// changeRetention decides how far each round trims the change log.
//
// While a node is away, readers get its events from other disks, so a young cursor may have an old mark here. That mark is at most
// History older than the outage, and its reader comes at most History after the return. So for that long the disk keeps such changes.
type changeRetention struct {
	// last is the cutoff of the round before, and returned the last round before which the node may have been away.
	// It was if it was stopped or suspended. If it misses a peer, it may itself be the one that is cut off.
	last, returned time.Time
}

func (r *changeRetention) trim(s *Store) error {
	cutoff, history := s.cutoff(), s.options.History
	if cutoff.Sub(r.last) > 2*trimChangesEvery || s.options.MemberDown() {
		r.returned = cutoff.Add(history)
	}
	if r.last = cutoff; cutoff.Before(r.returned) {
		// If the cutoff lies in the outage, this change is the last before it. Unlike a time in memory, it outlasts further restarts.
		ms, err := s.changes.TimeBefore(cutoff.UnixMilli(), s.date().UnixMilli())
		if err != nil {
			return err
		}
		cutoff = time.UnixMilli(ms).Add(-history)
	}
	return s.trimChanges(cutoff)
}

// ChangeLog returns the list of the disk's changes.
func (s *Store) ChangeLog() *changelog.Log { return s.changes }

func (s *Store) loadChangeLog() (err error) {
	s.changes, err = changelog.Open(changelog.Core{
		DB: s.db, WAL: s.log, Room: func() error { return s.space.Allows(space.Last, 0) },
		Position: func(repo string) (uint64, error) {
			stored, _, err := s.loadRow(repo)
			return stored.Row.GetState().GetPosition(), err
		},
	})
	return err
}

// submitChange gives the log a change's batch, with its place in the change log if it moves the position. No feed shows a stage.
func (c *change) submitChange(how durability) (end uint64, err error) {
	if sequence := c.beginLogged(); sequence != 0 {
		defer c.s.changes.End(sequence)
	}
	return c.s.submit(how, c.r.name, c.batch)
}

// beginLogged adds the change to the change log, if it belongs there. Otherwise it returns zero.
func (c *change) beginLogged() (sequence uint64) {
	from, to := c.was.row.State.GetPosition(), c.row.State.GetPosition()
	if from == to || protocol.IsStage(c.r.name) {
		return 0
	}
	return c.s.changes.Begin(c.batch, c.r.name, from, to, c.s.date())
}

// trimChanges removes the changes that were made before a time.
func (s *Store) trimChanges(before time.Time) error {
	return s.paced(jobs.Cleaning, "changes", func(pace func() error) error { return s.trimChangesAt(pace, before) })
}

func (s *Store) trimChangesAt(pace func() error, before time.Time) error {
	for e := s.newExpiry(before); ; {
		trimmed, err := s.changes.Trimmed()
		if err != nil {
			return err
		}
		var old []*feedpb.Change
		err = s.changes.Changes(trimmed.Sequence, math.MaxUint64, func(change *feedpb.Change) bool {
			return gather(e, &old, change, change.Sequence, change.TimeMs)
		})
		if err != nil {
			return err
		}
		if old = slices.DeleteFunc(old, func(change *feedpb.Change) bool { return change.Sequence > e.through }); len(old) == 0 {
			return s.changes.TrimMarks()
		}
		if err := s.changes.Trim(old, before); err != nil {
			return err
		}
		if err := pace(); err != nil {
			return err
		}
	}
}
