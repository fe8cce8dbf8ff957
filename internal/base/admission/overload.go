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
	// A line shrinks if it loses one waiter for each shrinkPer calls that end.
	shrinkPer = 32
	// A command makes up to mostCalls.
	mostCalls = 4
	// An overload is over once easingLooks in a row find that fewer than one new command in refusedOf was refused.
	easingLooks, refusedOf = 2, 10
	// An overload is heavy once heavyShare of the new commands are refused.
	heavyShare = 0.6
	// What piles up in a stall may wait in the clients, so that the line does not shrink at first.
	// At four fifths of the capacity, working it off takes gracePerStall times as long as the stall.
	gracePerStall, maxGrace = 4, 30 * time.Second
	// No stall excuses a line of largestPile calls. The start of a flood stalls a gateway too.
	largestPile = 4 * largestCrowd
	// A process is starved if a tick was over lookGap late before each of the last starvedLooks.
	starvedLooks = 8
)

// detector decides whether a gateway is overloaded. It reads no clock.
type detector struct {
	overloaded bool
	// severity follows the share of refusals, and is 1 in a heavy overload. The gate tightens no further than that:
	// fewer calls make smaller batches, and so would keep up an overload under a load that a calm gateway serves.
	severity float64
	// These count the new commands and the ended calls since the last look.
	admitted, refused, ended int
	// late says that a tick since then was over lookGap late.
	late bool

	// awakeAt is when the process was last seen running, and stopped is for how long it has not been, in all.
	awakeAt, stopped time.Duration
	// graceUntil and lookedAt are running times.
	graceUntil, lookedAt time.Duration
	// waiting is as of the last look.
	waiting int
	// These count the latest looks in a row that found a standing line, that found few refusals, and that were late.
	standing, easing, starving int
}

// sight is what a look at a gate finds.
type sight struct {
	waiting int
	// long says that the line has too many calls, or has kept having too old a one.
	long bool
	// full says that the cluster has as many calls as it needs to be busy.
	full bool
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

// isFed reports whether new commands have kept coming since the last look. If not, a long line is a burst's, and will end.
func (d *detector) isFed() bool { return d.admitted+d.refused > d.ended/mostCalls }

func (d *detector) look(now time.Duration, s sight) {
	if s.full && d.ended == 0 {
		d.noteStall(now, now-d.lookedAt)
	}
	excused := now < d.graceUntil && s.waiting < largestPile
	d.standing = streak(d.standing, s.long && s.waiting >= d.waiting-d.ended/shrinkPer && !excused)
	d.starving = streak(d.starving, d.late)
	d.easing = streak(d.easing, d.overloaded && d.refused*refusedOf <= d.admitted+d.refused)
	d.overloaded = d.standing >= standingLooks || d.overloaded && d.easing < easingLooks
	d.severity = min(float64(d.refused)/float64(max(d.admitted+d.refused, 1))/heavyShare, 1)
	d.admitted, d.refused, d.ended, d.late = 0, 0, 0, false
	d.lookedAt, d.waiting = now, s.waiting
}

func streak(length int, goesOn bool) int {
	if goesOn {
		return length + 1
	}
	return 0
}
