package admission

import (
	"math"
	"time"
)

const (
	// Live work is never limited unless it takes slowFactor times as long as when calm, and crowdTurns are in progress.
	slowFactor = 3
	crowdTurns = 64

	// There is a storm if repositories that each make stormShare of the calls make half of them, and work has been slow for stormTime.
	stormShare = 1.0 / 16
	stormTime  = 250 * time.Millisecond
	// There is an overload if the work in progress has grown by growthFactor in each growthStep of growthTime.
	growthFactor           = 1.05
	growthStep, growthTime = 250 * time.Millisecond, time.Second
	// A backlog stops growing when the clients run out of connections, so swampedFactor times calm is an overload too.
	swampedFactor = 64
	// An overload is broad if quiet repositories make broadShare of the calls. Nobody can then be
	// spared, so the limit only keeps the wait from growing, at a tolerance that leaves batches large.
	broadShare     = 0.25
	broadTolerance = 32

	// A limit stays wide enough for work to wait only about fairWait, as long as that takes under fairShare of the capacity.
	fairWait  = 2 * time.Second
	fairShare = 0.125

	// Limiting ends once there has been no crowd for idleTime. Clients that go to each
	// gateway in turn pile up at one and then at another, so a short lull means nothing.
	idleTime = 5 * time.Second
	// It also ends once work has been slow for futileTime at the least limit.
	futileTime = time.Second
	// Work is being turned away if shortfall times as much has arrived as finished, for shortfallTime.
	shortfall     = 1.25
	shortfallTime = 3 * time.Second

	// An overload that began with the cluster finishing under stalledShare of its capacity may have been a passing stall.
	stalledShare = 0.75

	// Rates are means over about rateTime, and may be wrong by the factor rateError.
	rateTime  = 250 * time.Millisecond
	rateError = 1.1
	// The capacity, and limits that were lifted, are remembered for about memoryTime.
	memoryTime = 2 * time.Minute
)

// retryAfter is, by the number of limits lately lifted, the least time before the next such experiment.
var retryAfter = [...]time.Duration{0, 15 * time.Second, time.Minute}

type regime int

const (
	// unlimited serves all work at once, as a server with no admission would.
	unlimited regime = iota
	// storm delays the repositories that make it.
	storm
	// overload delays those that make it, and refuses their work at once if it would wait too long.
	overload
	// broadOverload limits all repositories.
	broadOverload
)

// detector decides when live work is limited at all. A limit has a price: batches
// shrink, and capacity falls by half or more. So it is not the answer to every delay.
//
// Invariant: a limit under which work piles up, although the cluster has lately served as much, is lifted again.
type detector struct {
	load   *Load
	regime regime
	// changed is when the regime began, and reviewed the time of the last reading.
	changed, reviewed time.Time
	// lifted counts the recent limits that were lifted because work piled up.
	lifted int
	// stalled says that the cluster was doing less than it can when the regime began, and stormed that a few repositories made the load.
	stalled, stormed bool

	// counted is since reviewed, and rate is a second.
	counted, rate flow
	// capacity is the highest recent rate of finished calls.
	capacity float64

	// stepAt and stepSize are the last look at how much work was in progress, and refused says whether any has been refused since.
	stepAt   time.Time
	stepSize int
	refused  bool

	slow, swamped, growing, short, idle, futile streak
}

// flow counts calls. Those of quiet and of storming repositories are also among the
// arrived. Spared ones were let past a limit, and dequeued ones have had their turn after a wait.
type flow struct{ arrived, quiet, storming, spared, dequeued, finished float64 }

// streak is how long a condition has held.
type streak struct{ since time.Time }

func (s *streak) update(since time.Time, holds bool) {
	if !holds {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = since
	}
}

func (s *streak) lasted(now time.Time, least time.Duration) bool {
	return !s.since.IsZero() && now.Sub(s.since) >= least
}

// occupancy is a pool's state at a reading.
type occupancy struct {
	held, waiting int
	// flooded says that the queue is filling up, and atLeast that the limit can fall no further.
	flooded, atLeast bool
}

func (o occupancy) crowded() bool { return o.held+o.waiting >= crowdTurns }

// review takes in a reading, and may change the regime.
func (d *detector) review(now time.Time, slowdown float64, o occupancy) {
	// A reading describes the time since the one before.
	d.slow.update(d.reviewed, slowdown > slowFactor)
	d.swamped.update(d.reviewed, slowdown > swampedFactor && !d.draining())
	finishing := d.updateRates(now)
	d.updateGrowth(now, o.held+o.waiting)
	d.short.update(now, d.rate.arrived > shortfall*d.rate.finished)
	d.idle.update(now, !o.crowded())
	d.futile.update(now, slowdown > slowFactor && o.atLeast)

	next := d.nextWhileLimited
	if d.regime == unlimited {
		next = d.nextWhileUnlimited
	}
	if regime := next(now, o); regime != d.regime {
		d.stormed = d.regime == storm || d.storming()
		d.regime, d.changed = regime, now
		d.stalled = d.rate.finished < stalledShare*d.capacity
		d.capacity = max(d.capacity, finishing) // The mean lags behind a sudden storm.
		d.stepAt, d.stepSize, d.refused = now, o.held+o.waiting, false
		d.swamped, d.growing, d.short, d.idle, d.futile = streak{}, streak{}, streak{}, streak{}, streak{}
	}
}

// updateRates returns the rate of finished calls during this reading alone.
func (d *detector) updateRates(now time.Time) (finishing float64) {
	elapsed := max(now.Sub(d.reviewed), time.Millisecond).Seconds()
	follow := func(mean *float64, count float64) {
		*mean += (count/elapsed - *mean) * (1 - math.Exp(-elapsed/rateTime.Seconds()))
	}
	follow(&d.rate.arrived, d.counted.arrived)
	follow(&d.rate.quiet, d.counted.quiet)
	follow(&d.rate.storming, d.counted.storming)
	follow(&d.rate.spared, d.counted.spared)
	follow(&d.rate.dequeued, d.counted.dequeued)
	follow(&d.rate.finished, d.counted.finished)
	finishing = d.counted.finished / elapsed
	d.counted, d.reviewed = flow{}, now
	if d.regime == unlimited {
		d.capacity *= math.Exp(-elapsed / memoryTime.Seconds())
	}
	d.capacity = max(d.capacity, d.rate.finished)
	return finishing
}

func (d *detector) updateGrowth(now time.Time, inProgress int) {
	if now.Sub(d.stepAt) >= growthStep {
		d.growing.update(d.stepAt, d.refused || float64(inProgress) > growthFactor*float64(d.stepSize))
		d.stepAt, d.stepSize, d.refused = now, inProgress, false
	}
}

func (d *detector) nextWhileUnlimited(now time.Time, o occupancy) regime {
	if now.Sub(d.changed) > memoryTime {
		d.lifted = 0
	}
	if !d.slow.lasted(now, stormTime) || !o.crowded() || d.draining() {
		return unlimited
	}
	broad := !d.storming() && d.rate.quiet >= broadShare*d.rate.arrived
	growing := d.growing.lasted(now, growthTime)
	switch {
	case broad && growing:
		return broadOverload
	case broad:
		return unlimited
	case growing, d.swamped.lasted(now, growthTime), !d.servable() && d.growing.lasted(now, growthTime/2):
		return overload
	case d.storming() && d.mayRetry(now):
		return storm
	}
	return unlimited
}

func (d *detector) nextWhileLimited(now time.Time, o occupancy) regime {
	switch {
	case d.futile.lasted(now, futileTime): // The delay has another cause, such as a longer route.
		d.load.acceptAsCalm()
		return unlimited
	case d.idle.lasted(now, idleTime):
		return unlimited
	case d.servable() && d.pilesUp(now, o):
		d.lifted++
		return unlimited
	case !d.servable() && d.regime == storm && d.growing.lasted(now, growthTime/2):
		return overload
	}
	return d.regime
}

func (d *detector) storming() bool { return d.rate.storming >= d.rate.arrived/2 }

// draining reports whether a backlog is shrinking by itself.
func (d *detector) draining() bool { return d.rate.finished > rateError*d.rate.arrived }

// servable reports whether the cluster has lately served as much as is arriving.
func (d *detector) servable() bool { return d.rate.arrived <= rateError*d.capacity }

// pilesUp reports whether the limit keeps back so much that serving everything is worth a try.
// In an overload that has already failed once, so it takes more evidence.
func (d *detector) pilesUp(now time.Time, o occupancy) bool {
	growing := d.growing.lasted(now, growthTime)
	if d.regime == storm {
		return growing && (o.flooded || float64(o.waiting) > 1.5*fairWait.Seconds()*d.rate.dequeued)
	}
	if d.stalled && d.short.lasted(now, shortfallTime) && d.mayRetry(now) {
		return true
	}
	return growing && now.Sub(d.changed) >= retryAfter[len(retryAfter)-1]
}

func (d *detector) mayRetry(now time.Time) bool {
	return now.Sub(d.changed) >= retryAfter[min(d.lifted, len(retryAfter)-1)]
}

// starvation returns how many times faster waiting work ought to get its turns.
func (d *detector) starvation(waiting int) float64 {
	return min(float64(waiting)/fairWait.Seconds(), fairShare*d.capacity) / max(d.rate.dequeued, 1)
}
