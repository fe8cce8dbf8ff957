package admission

import "time"

// A burst, a crowd whose members wait for their answers, and the end of a stall all make a long line, as an overload does.
// But a crowd's line is no longer than the crowd, and the other two shrink. So an overload is a long line that does not shrink.

const (
	lookGap = 250 * time.Millisecond
	// An overload takes standingLooks in a row. A burst may still be arriving at the first two.
	standingLooks = 3
	// largestCrowd is how many clients can keep waiting at one gateway without being taken for an overload.
	largestCrowd = 1500
	// A line shrinks if it loses one waiter for each shrinkPer requests that end.
	shrinkPer = 32
	// An overload is over once easingLooks in a row find that fewer than one new command in refusedOf was refused.
	easingLooks, refusedOf = 2, 10
	// An overload is heavy once heavyShare of the new commands are refused.
	heavyShare = 0.6
	// What piles up in a stall may wait in the clients, so that the line does not shrink at first.
	// At four fifths of the capacity, working it off takes gracePerStall times as long as the stall.
	gracePerStall, maxGrace = 4, 30 * time.Second
	// No stall excuses a line of largestPile. The start of a flood may stall a gateway too.
	largestPile = 4 * largestCrowd
)

// detector decides whether a gateway is overloaded. It reads no clock.
type detector struct {
	overloaded bool
	// severity follows the share of refusals, and is 1 in a heavy overload.
	severity float64
	// Since the last look, these count the new commands that were let in, refused, and given up by their clients, and the requests that ended.
	admitted, refused, abandoned, ended int

	// awakeAt is when the process was last seen running, and stopped is for how long it has not been, in all.
	awakeAt, stopped time.Duration
	// graceUntil and lookedAt are running times.
	graceUntil, lookedAt time.Duration
	// waiting is as of the last look.
	waiting int
	// These count the latest looks in a row that found a standing line, and that found few refusals.
	standing, easing int
}

// runningTime leaves out of at the time in which the process was stopped. It must be called more often than each lookGap.
func (d *detector) runningTime(at time.Duration) time.Duration {
	if gap := at - d.awakeAt; gap > lookGap {
		d.stopped += gap - idleTick
		d.noteStall(at-d.stopped, gap)
	}
	d.awakeAt = at
	return at - d.stopped
}

func (d *detector) noteStall(now, length time.Duration) {
	d.graceUntil = min(max(d.graceUntil, now)+gracePerStall*length, now+maxGrace)
}

// look takes the length of the line. Long says that it has too many requests or too old a one, and inHand how many have yet to end.
func (d *detector) look(now time.Duration, waiting int, long bool, inHand int) {
	if inHand >= calmPlaces && d.ended == 0 {
		d.noteStall(now, now-d.lookedAt)
	}
	excused := now < d.graceUntil && waiting < largestPile
	// Clients that give up keep a line from growing, while those who are served have waited nearly as long.
	long = long || waiting > shortLine && d.abandoned*refusedOf > d.admitted
	d.standing = streak(d.standing, long && waiting >= d.waiting-d.ended/shrinkPer-d.abandoned && !excused)
	d.easing = streak(d.easing, d.overloaded && d.refused*refusedOf <= d.admitted+d.refused)
	d.overloaded = d.standing >= standingLooks || d.overloaded && d.easing < easingLooks
	d.severity = min(float64(d.refused)/float64(max(d.admitted+d.refused, 1))/heavyShare, 1)
	d.admitted, d.refused, d.abandoned, d.ended = 0, 0, 0, 0
	d.lookedAt, d.waiting = now, waiting
}

// places shrinks only as far as the overload is heavy. Fewer places make smaller batches, and so would keep up an overload under a load that a calm gateway serves.
func (d *detector) places() int { return calmPlaces - int(d.severity*(calmPlaces-floodPlaces)) }

func streak(length int, goesOn bool) int {
	if goesOn {
		return length + 1
	}
	return 0
}
