package admission

import (
	"math"
	"time"
)

// Live work is slow at slowFactor times calm. It is then held back only if crowdTurns are in progress, and there is a storm or an overload.
const (
	slowFactor = 3
	crowdTurns = 64
	// There is a storm if repositories that each make stormShare of the calls make half of them, and work has been slow for stormTime.
	stormShare = 1.0 / 16
	stormTime  = 250 * time.Millisecond
	// There is an overload if the work in progress has grown by growthFactor in each growthStep of growthTime.
	growthFactor           = 1.05
	growthStep, growthTime = 250 * time.Millisecond, time.Second
	// An overload is broad if quiet repositories make broadShare of the calls. Nobody can then be
	// spared, so the limit only keeps the wait from growing, at a tolerance that leaves batches large.
	broadShare     = 0.25
	broadTolerance = 32
	// Limiting ends once, for endTime, nothing has waited, or work has been slow at the least limit.
	endTime = time.Second
	// capacityMargin allows for the error in a rate.
	capacityMargin = 1.1
	// Rates are means over about rateTime. The capacity and failed limits are remembered for about memoryTime.
	rateTime, memoryTime = 250 * time.Millisecond, 2 * time.Minute
)

// retryAfter is, by the number of limits lately found to do harm, how long the next attempt waits.
var retryAfter = [...]time.Duration{0, 15 * time.Second, time.Minute}

type regime int

const (
	// unlimited serves all work at once, as a server with no admission would.
	unlimited regime = iota
	// storm and overload limit the repositories that are not quiet.
	storm
	overload
	// broadOverload limits all repositories.
	broadOverload
)

// detector decides when live work is limited at all. A limit has a price: batches
// shrink, and capacity falls by up to half. So it is not the answer to every delay.
//
// Invariant: a limit under which work piles up, although the cluster has lately served as much, is lifted again.
type detector struct {
	load   *Load
	regime regime
	// changed is when the regime began, and reviewed the time of the last reading.
	changed, reviewed time.Time

	// counted is since reviewed, and rate is a second.
	counted, rate flow
	// capacity is the highest recent rate of finished calls.
	capacity float64
	// harmful counts the limits that were lifted as they did harm.
	harmful int

	// stepAt and stepSize are the last look at how much work was in progress.
	stepAt   time.Time
	stepSize int
	// waited and refused say whether any work has been, since reviewed and since stepAt.
	waited, refused bool

	slow, growing, idle, futile streak
}

// flow counts calls. Those of quiet and of storming repositories are also among the arrived.
type flow struct{ arrived, quiet, storming, finished float64 }

// streak is how long a condition has held.
type streak struct{ since time.Time }

func (s *streak) update(now time.Time, holds bool) {
	if !holds {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = now
	}
}

func (s *streak) lasted(now time.Time, least time.Duration) bool {
	return !s.since.IsZero() && now.Sub(s.since) >= least
}

// occupancy is a pool's state at a reading.
type occupancy struct {
	// inProgress is the work that holds a turn or waits for one, and flooded says that it nears the pool's bounds.
	inProgress int
	flooded    bool
	atLeast    bool
}

// review takes in a reading, and may change the regime.
func (d *detector) review(now time.Time, slowdown float64, o occupancy) {
	d.slow.update(d.reviewed, slowdown > slowFactor) // The reading describes the time since then.
	finishing := d.measure(now, o)
	d.idle.update(now, !d.waited && slowdown <= slowFactor)
	d.futile.update(now, slowdown > slowFactor && o.atLeast)
	d.waited = false
	next := d.nextWhileLimited
	if d.regime == unlimited {
		next = d.nextWhileUnlimited
	}
	if regime := next(now, o); regime != d.regime {
		d.regime, d.changed = regime, now
		d.capacity = max(d.capacity, finishing) // The mean lags behind a sudden storm.
		d.stepAt, d.stepSize = now, o.inProgress
		d.growing, d.idle, d.futile = streak{}, streak{}, streak{}
	}
}

// measure updates the rates, and returns the rate of finished calls during this reading alone.
func (d *detector) measure(now time.Time, o occupancy) (finishing float64) {
	elapsed := max(now.Sub(d.reviewed), time.Millisecond).Seconds()
	follow := func(mean *float64, count float64) {
		*mean += (count/elapsed - *mean) * (1 - math.Exp(-elapsed/rateTime.Seconds()))
	}
	follow(&d.rate.arrived, d.counted.arrived)
	follow(&d.rate.quiet, d.counted.quiet)
	follow(&d.rate.storming, d.counted.storming)
	follow(&d.rate.finished, d.counted.finished)
	finishing = d.counted.finished / elapsed
	d.counted, d.reviewed = flow{}, now
	if d.regime == unlimited {
		d.capacity *= math.Exp(-elapsed / memoryTime.Seconds())
	}
	d.capacity = max(d.capacity, d.rate.finished)
	if now.Sub(d.stepAt) >= growthStep {
		growth := float64(o.inProgress) / float64(max(d.stepSize, 1))
		// A flood cannot grow once it has used up the clients' connections.
		stuck := d.regime == unlimited && o.flooded && growth > 1/growthFactor
		d.growing.update(d.stepAt, d.refused || growth > growthFactor || stuck)
		d.stepAt, d.stepSize, d.refused = now, o.inProgress, false
	}
	return finishing
}

func (d *detector) nextWhileUnlimited(now time.Time, o occupancy) regime {
	if now.Sub(d.changed) > memoryTime {
		d.harmful = 0
	}
	if !d.slow.lasted(now, stormTime) || o.inProgress < crowdTurns {
		return unlimited
	}
	overloaded := d.growing.lasted(now, growthTime)
	storming := d.rate.storming >= d.rate.arrived/2
	switch {
	case overloaded && !storming && d.rate.quiet >= broadShare*d.rate.arrived:
		return broadOverload
	case overloaded:
		return overload
	case storming && d.mayRetry(now):
		return storm
	}
	return unlimited
}

func (d *detector) nextWhileLimited(now time.Time, _ occupancy) regime {
	switch {
	case d.futile.lasted(now, endTime): // The delay has another cause, such as a longer route.
		d.load.acceptAsCalm()
		return unlimited
	case d.idle.lasted(now, endTime):
		return unlimited
	case d.growing.lasted(now, growthTime) && d.rate.arrived <= capacityMargin*d.capacity && (d.regime == storm || d.mayRetry(now)):
		d.harmful++
		return unlimited
	}
	return d.regime
}

func (d *detector) mayRetry(now time.Time) bool {
	return now.Sub(d.changed) >= retryAfter[min(d.harmful, len(retryAfter)-1)]
}
