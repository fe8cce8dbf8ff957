package clustermap

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// clockTolerance is how far a gateway's own clock may be from the others' and still be used.
	clockTolerance = time.Minute
	// compareEvery catches a clock that drifts. One that is set is noticed at once.
	compareEvery = 10 * time.Minute
)

// clock is the time by which credentials expire. It is the median of several machines', so one wrong clock extends nobody's rights.
type clock struct {
	last atomic.Pointer[comparison]
	// wasWrong is what the last comparison found. A clock that is set is wrong before the next.
	wasWrong atomic.Bool
	// slowest is the earliest time that a node told in the last comparison.
	slowest atomic.Pointer[comparison]
}

// comparison is the others' time at a moment of this process's monotonic clock.
type comparison struct {
	at, agreed time.Time
	// settled says that a majority of the nodes told that time.
	settled bool
}

// now also reports whether the time is this machine's own.
func (c *clock) now() (_ time.Time, own bool) {
	local, last := time.Now(), c.last.Load()
	if last == nil {
		return local, true
	}
	agreed := last.agreed.Add(local.Sub(last.at))
	if agreed.Sub(local).Abs() <= clockTolerance {
		return local, true
	}
	return agreed, false
}

// earliest returns a time that has come unless every clock is ahead, or zero before the first comparison. The median will
// not do for what cannot be undone: with one of three nodes down, a gateway and the node on its machine outvote the other.
func (c *clock) earliest() time.Time {
	slowest := c.slowest.Load()
	if slowest == nil {
		return time.Time{}
	}
	now, _ := c.now()
	return slices.MinFunc([]time.Time{now.Round(0), slowest.agreed.Add(time.Since(slowest.at))}, time.Time.Compare)
}

// due reports whether the clocks should be compared again.
func (c *clock) due() bool {
	last := c.last.Load()
	_, own := c.now()
	return last == nil || !own || !last.settled || time.Since(last.at) > compareEvery
}

// compare takes the times that some of the nodes that were asked have just told. It takes two of them to outvote this machine.
// Some may share its clock or each other's, so only a majority of them all can change a time that such a majority has given.
// It reports whether this machine's clock has turned out wrong since the last comparison.
func (c *clock) compare(others []time.Time, asked int) (turnedWrong bool) {
	next := &comparison{at: time.Now()}
	next.agreed = next.at.Round(0) // Without its monotonic reading, it is compared as a date.
	if len(others) > 0 {
		c.slowest.Store(&comparison{at: next.at, agreed: slices.MinFunc(others, time.Time.Compare).Round(0)})
	}
	if votes := slices.Clone(others); len(votes) >= 2 {
		if len(votes)%2 == 0 { // Otherwise this machine's vote could only make a tie.
			votes = append(votes, next.agreed)
		}
		slices.SortFunc(votes, time.Time.Compare)
		next.agreed = votes[len(votes)/2]
	}
	agreeing := slices.DeleteFunc(slices.Clone(others), func(t time.Time) bool { return t.Sub(next.agreed).Abs() > clockTolerance })
	next.settled = 2*len(agreeing) > asked
	if last := c.last.Load(); next.settled || last == nil || !last.settled {
		c.last.Store(next)
	}
	_, own := c.now()
	return !c.wasWrong.Swap(!own) && !own
}
