package admission

import (
	"math"
	"time"
)

// steepestFall is the least factor by which one window multiplies a limit.
const steepestFall = 0.25

// Limit is a number of things to do at once, which follows a Load. A Queue has
// one for each pool; a role that cannot block keeps its own queue and asks a Limit.
// It reads no clock, and is not safe for concurrent use.
type Limit struct {
	load   *Load
	policy Policy
	slots  float64
	// floor, if it is above the policy's least, takes its place.
	floor float64
	// peak is the most that has been in use since the reading with that number.
	peak   int
	number uint64
	asked  time.Time
	// overshot says that more than the limit was in use during the last reading.
	overshot bool
}

// NewLimit returns a limit that starts at its most. Of the policy it uses Least, Most and Tolerance.
func NewLimit(load *Load, policy Policy) *Limit {
	return &Limit{load: load, policy: policy, slots: float64(policy.Most)}
}

func (l *Limit) startAt(now time.Time, slots float64) {
	l.asked, l.slots = now, min(max(slots, float64(l.policy.Least)), float64(l.policy.Most))
}

// Slots returns how many things may be in progress now, given how many are.
func (l *Limit) Slots(now time.Time, inUse int) int {
	if l.policy.Least == l.policy.Most {
		return l.policy.Most
	}
	if now.Sub(l.asked) > 2*maxWindow {
		l.slots, l.peak = float64(l.policy.Most), 0
	}
	l.asked, l.peak = now, max(l.peak, inUse)
	if r := l.load.read(now); r.number != l.number {
		l.adjust(now, r.slowdown)
		l.number, l.peak = r.number, inUse
	}
	return int(l.slots)
}

func (l *Limit) adjust(now time.Time, slowdown float64) {
	least, most, peak := float64(l.policy.Least), float64(l.policy.Most), float64(l.peak)
	if l.slots > least && l.slots < most && 2*peak >= l.slots {
		l.load.noteHeld(now)
	}
	overshot, overshotBefore := peak > l.slots, l.overshot
	l.overshot = overshot
	// The roots damp the answer to a signal that lags. A rise is the more careful: it may hurt.
	switch factor := math.Sqrt(l.policy.Tolerance / max(slowdown, 1)); {
	case slowdown == 0: // There is no live work to protect.
		l.slots *= 2
	case factor >= 1:
		if 2*peak >= l.slots { // A limit that is not in use has not been shown to be safe.
			l.slots *= math.Sqrt(factor)
		}
	case overshot || overshotBefore: // The reading does not yet show the last fall.
	case 2*peak > least: // With less in use, this work is not the cause.
		l.slots = min(l.slots, peak/fillable) * max(factor, steepestFall)
	}
	l.slots = min(max(l.slots, least, l.floor), most)
}
