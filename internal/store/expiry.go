package store

import "time"

// expiry finds how much of a numbered log, read from its start, has left history.
//
// The first item that is too young ends the search, so a clock that was behind ends nothing early.
// An item that is dated in the future tells nothing, and goes with the first old one that follows it.
type expiry struct {
	cutoffMs, nowMs int64
	// through is the last item that is known to be old, and filled the last in the batch.
	through, filled uint64
}

func (s *Store) newExpiry(cutoff time.Time) *expiry {
	return &expiry{cutoffMs: cutoff.UnixMilli(), nowMs: s.date().UnixMilli()}
}

// cutoff returns a time before which everything has left history, even if one clock is wrong.
func (s *Store) cutoff() time.Time {
	earliest, _ := s.options.Clock()
	return earliest.Add(-s.options.History)
}

// date returns the time from which the age of something new counts.
func (s *Store) date() time.Time {
	_, latest := s.options.Clock()
	return latest
}

// gather offers the log's next item for a batch, and reports whether to go on. Only the batch's items up to e.through may be trimmed.
func gather[T any](e *expiry, batch *[]T, item T, number uint64, timeMs int64) (more bool) {
	switch {
	case timeMs < e.cutoffMs:
		e.through = max(e.through, number)
	case timeMs <= e.nowMs && number > e.through:
		return false
	}
	if len(*batch) < trimBatch {
		*batch, e.filled = append(*batch, item), number
	}
	return len(*batch) < trimBatch || e.through < e.filled
}
