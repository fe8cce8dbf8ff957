package loop

import (
	"sync/atomic"
	"time"
)

// A process is at its peak while its own short work is heavy and its processors are never idle. Every task then waits anyway,
// so how much the machine gets done matters more than how soon a thread wakes. journal/capacity.md has the measurements.
//
// A machine that is full of other work, such as clones, is no peak: there short work must still pass that work.
//
// Processes that share a machine reach the peak together: one whose work is heavy leads, and the others follow.
// If only the nodes gave way, a gateway would interrupt them and never be interrupted, and the machine would serve less than before.

const (
	// Short work is heavy from heavyShare of the processors on, and at least one of them.
	heavyShare = 0.25
	// A peak begins below peakIdleShare. It lasts until a limit is missed by the factor peakMargin, or it would come and go all the time.
	peakIdleShare, peakMargin = 0.15, 1.5
	// peakSamples is about how many looks, useGap apart, make up the mean of the short work.
	peakSamples = 10
	// A process follows for followFor after a leader's last word, if its own work is at least followShare of heavy.
	followFor, followShare = 2 * window, 0.25
)

var (
	atPeak, leadsPeak atomic.Bool
	onPeak            atomic.Pointer[func()]
	// followUntil is by now.
	followUntil atomic.Int64
)

// AtPeak reports whether the process is at its peak.
func AtPeak() bool { return atPeak.Load() }

// LeadsPeak reports whether the process is at its peak by its own work. Others on its machine should then call FollowPeak.
func LeadsPeak() bool { return leadsPeak.Load() }

// FollowPeak notes that another process on this machine has just said that it leads a peak.
func FollowPeak() {
	// It is seldom written, so that the processors keep it in their caches.
	if until := now() + followFor; until-time.Duration(followUntil.Load()) > useGap {
		followUntil.Store(int64(until))
	}
}

// OnPeak has fn called on a goroutine after each change of AtPeak. It replaces any earlier one.
func OnPeak(fn func()) { onPeak.Store(&fn) }

// peak is the state of that judgement.
type peak struct {
	// shortCores is a moving mean of the cores that tasks have used.
	shortCores float64
	// reached is set whenever leads is.
	reached, leads bool
}

func (p *peak) look(shortCores float64, processors int, follows bool, idleShare func() (share float64, known bool)) {
	p.shortCores += (shortCores - p.shortCores) / peakSamples
	margin := 1.0
	if p.reached {
		margin = peakMargin
	}
	weight := p.shortCores / max(1, heavyShare*float64(processors))
	heavy := weight >= 1 || p.leads && weight*peakMargin >= 1
	if p.reached = heavy || follows && weight >= followShare; p.reached {
		idle, known := idleShare()
		p.reached = known && idle < peakIdleShare*margin
	}
	p.leads = p.reached && heavy
}

func (p *peak) announce() {
	if p.leads != leadsPeak.Load() {
		leadsPeak.Store(p.leads)
	}
	if p.reached == atPeak.Load() {
		return
	}
	atPeak.Store(p.reached)
	if fn := onPeak.Load(); fn != nil {
		go (*fn)()
	}
}
