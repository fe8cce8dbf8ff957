package changes

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxSaved is how many repositories a checkpoint names. While more are pending, the last checkpoint that named them all stands.
const maxSaved = 1024

// Checkpoint is where another run can go on. It is meant to be stored as JSON.
type Checkpoint struct {
	Cursor  string   `json:"cursor,omitempty"`
	Pending []string `json:"pending,omitempty"`
	// Swept is when the last sweep began. It is zero if one is owed.
	Swept time.Time `json:"swept,omitzero"`
	// AsOf is the time before which all of the feed's events have been copied.
	AsOf time.Time `json:"as_of,omitzero"`
}

// Progress is how far a Follower has come.
type Progress struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// AsOf is the time before which all of the feed's events have been copied. It is zero while that is unknown, as until a first copy is whole.
	AsOf time.Time `json:"as_of,omitzero"`
	// Asked is when the last read began that reached the feed's end, by this machine's clock.
	Asked time.Time `json:"asked,omitzero"`
	// Comparing says that events were skipped, and that the sweep has not ended.
	Comparing bool `json:"comparing,omitempty"`
	// Pending counts the repositories that are behind, and Failing those of them whose last Sync failed.
	Pending int `json:"pending,omitempty"`
	Failing int `json:"failing,omitempty"`
	// Error is one of the failures that last.
	Error string `json:"error,omitempty"`
}

// Progress may be called at any time, and from any goroutine. Before Run it returns the zero value.
func (f *Follower) Progress() Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := Progress{AsOf: f.heard, Asked: f.asked, Comparing: f.swept.IsZero(), Pending: len(f.pending)}
	err := cmp.Or(f.readErr, f.sweepErr)
	for repo, d := range f.pending {
		if d.since.Before(p.AsOf) {
			p.AsOf = d.since
		}
		if d.err != nil {
			if p.Failing++; err == nil {
				err = fmt.Errorf("%s: %w", repo, d.err)
			}
		}
	}
	if err != nil {
		p.Error = fmt.Sprintf("%.500s", err)
	}
	if len(f.pending) <= maxSaved {
		f.saved = Checkpoint{Cursor: f.cursor, Pending: slices.Sorted(maps.Keys(f.pending)), Swept: f.swept, AsOf: p.AsOf}
		if p.Comparing && f.gapFrom.Before(p.AsOf) {
			f.saved.AsOf = f.gapFrom
		}
	}
	p.Checkpoint = f.saved
	return p
}

// Lag returns how far the copies are behind at a time. While nothing changes, that is up to about a second. AsOf must not be zero.
func (p Progress) Lag(now time.Time) time.Duration { return max(now.Sub(p.AsOf), 0) }

// CaughtUp reports whether the copies have all that the feed had at a time, by this machine's clock.
func (p Progress) CaughtUp(since time.Time) bool {
	return p.Asked.After(since) && !p.Comparing && p.Pending == 0
}
