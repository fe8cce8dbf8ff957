package router

import "time"

// freshFor is how long a located position spares a push its own probe. It
// is short, so that a push is not sent into a quorum lost long before.
const freshFor = 250 * time.Millisecond

type knownPosition struct {
	position, lineage uint64
	// sound is set if a majority had reached the position, and could record. Without one, a push
	// that took one round would end as unknown, where two rounds refuse it.
	sound bool
}

// recentPositions remembers located positions for between one and two times freshFor.
type recentPositions struct {
	young, old map[string]knownPosition
	since      time.Time
}

func (r *recentPositions) age(now time.Time) {
	if elapsed := now.Sub(r.since); elapsed > freshFor || r.young == nil {
		r.old, r.young, r.since = r.young, r.old, now
		if elapsed > 2*freshFor {
			r.old = nil
		}
		if r.young == nil || len(r.young) > 4*len(r.old) { // A burst's map is not kept.
			r.young = map[string]knownPosition{}
		}
		clear(r.young)
	}
}

func (r *recentPositions) put(now time.Time, repo string, known knownPosition) {
	r.age(now)
	r.young[repo] = known
}

func (r *recentPositions) get(now time.Time, repo string) (knownPosition, bool) {
	r.age(now)
	known, ok := r.young[repo]
	if !ok {
		known, ok = r.old[repo]
	}
	return known, ok
}
