package admission

import (
	"math"
	"time"
)

const (
	// The present rate of arrivals is a mean over about presentTime, and the usual rate over usualTime.
	presentTime, usualTime = 250 * time.Millisecond, 3 * time.Second
	// surge is how many times the usual rate has to arrive before that is blamed for a delay.
	surge = 1.5
	// A delay has settled if it has grown by less than settledGrowth in settleTime.
	settleTime    = 500 * time.Millisecond
	settledGrowth = 1.25
	// futileTime is how long work is held to its floor before the delay is taken to have another cause.
	futileTime = time.Second
	// A repository is light if it has had less than this part of the recent turns.
	lightShare = 0.001
	// Work is narrow if light repositories have up to narrowShare of the turns, and broad from broadShare on.
	narrowShare, broadShare = 0.2, 0.4
)

// demand tells a queue of our own making from a cluster that has become slower, as when
// a route gets longer or every disk stalls. Holding work back cures the first, and only adds to the second.
type demand struct {
	load   *Load
	policy Policy
	// turns counts the recent turns, and lightTurns those of them that went to light repositories.
	turns, lightTurns float64
	// arrivals counts new work since reviewed, and waited says whether any of it found no turn.
	arrivals int
	waited   bool
	reviewed time.Time
	// present and usual are arrivals a second. Usual follows present while that is served
	// calmly, and fades while it is not, so that a delay which keeps growing is blamed on the work in the end.
	present, usual float64
	// slowAt and slowdown are a look at the present delay, and floorAt is when work was first held to its floor.
	// The times are zero while that is not so.
	slowAt, floorAt time.Time
	slowdown        float64
}

// count takes in a turn for a repository that has recently had so many.
func (d *demand) count(recent float64) {
	d.turns++
	if recent < lightShare*d.turns {
		d.lightTurns++
	}
}

// tolerance returns the slowdown to allow, which rises with the breadth of the work.
func (d *demand) tolerance() float64 {
	breadth := (d.lightTurns/max(d.turns, 1/lightShare) - narrowShare) / (broadShare - narrowShare)
	return d.policy.Tolerance + min(max(breadth, 0), 1)*max(d.policy.BroadTolerance-d.policy.Tolerance, 0)
}

// review takes in a reading, and reports whether the limit should heed it.
func (d *demand) review(now time.Time, slowdown float64, atFloor bool) (heed bool) {
	elapsed := max(now.Sub(d.reviewed), time.Millisecond).Seconds()
	follow := func(mean *float64, value float64, over time.Duration) {
		*mean += (value - *mean) * (1 - math.Exp(-elapsed/over.Seconds()))
	}
	follow(&d.present, float64(d.arrivals)/elapsed, presentTime)
	waited := d.waited
	d.arrivals, d.waited, d.reviewed = 0, false, now
	if slowdown <= d.tolerance() {
		if slowdown > 0 && !waited {
			follow(&d.usual, d.present, usualTime)
		}
		d.slowAt, d.floorAt = time.Time{}, time.Time{}
		return true
	}
	surging := d.present > surge*d.usual
	follow(&d.usual, 0, usualTime)
	if !atFloor || d.floorAt.IsZero() {
		d.floorAt = now
	}
	settled := false
	if d.slowAt.IsZero() || now.Sub(d.slowAt) >= settleTime {
		settled = !d.slowAt.IsZero() && slowdown < settledGrowth*d.slowdown
		d.slowAt, d.slowdown = now, slowdown
	}
	if settled && !surging || now.Sub(d.floorAt) >= futileTime {
		d.load.acceptAsCalm()
		return false
	}
	return surging
}
