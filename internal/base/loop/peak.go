package loop

import "sync/atomic"

// A process is at its peak while its own short work is heavy and its processors are never idle. Every task then waits anyway,
// so how much the machine gets done matters more than how soon a thread wakes. journal/capacity.md has the measurements.
//
// A machine that is full of other work, such as clones, is no peak: there short work must still pass that work.

const (
	// Short work is heavy from heavyShare of the processors on, and at least one of them.
	heavyShare = 0.25
	// A peak begins below peakIdleShare. It lasts until a limit is missed by the factor peakMargin, or it would come and go all the time.
	peakIdleShare, peakMargin = 0.15, 1.5
	// peakSamples is about how many looks, useGap apart, make up the mean of the short work.
	peakSamples = 10
)

var (
	atPeak atomic.Bool
	onPeak atomic.Pointer[func()]
)

// AtPeak reports whether the process is at its peak.
func AtPeak() bool { return atPeak.Load() }

// OnPeak has fn called on a goroutine after each change of AtPeak. It replaces any earlier one.
func OnPeak(fn func()) { onPeak.Store(&fn) }

// peak is the state of that judgement.
type peak struct {
	// shortCores is a moving mean of the cores that tasks have used.
	shortCores float64
	reached    bool
}

func (p *peak) look(shortCores float64, processors int, idleShare func() (share float64, known bool)) {
	p.shortCores += (shortCores - p.shortCores) / peakSamples
	margin := 1.0
	if p.reached {
		margin = peakMargin
	}
	if p.reached = p.shortCores*margin >= max(1, heavyShare*float64(processors)); p.reached {
		idle, known := idleShare()
		p.reached = known && idle < peakIdleShare*margin
	}
}

func (p *peak) announce() {
	if p.reached == atPeak.Load() {
		return
	}
	atPeak.Store(p.reached)
	if fn := onPeak.Load(); fn != nil {
		go (*fn)()
	}
}
