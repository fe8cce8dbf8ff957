package request

import (
	"time"

	"quorate/internal/gateway/activity"
)

// Failures is what status needs to tell that a gateway is up but does not serve.
type Failures struct {
	// Small and Large follow pushes that failed for another reason than the want of a quorum.
	// They are apart because only large ones need the gateway's disk and its streams to the nodes.
	Small, Large activity.Failures
	// NoQuorum follows requests of any kind.
	NoQuorum activity.Failures
}

func (f *Failures) note(r *Request, now time.Time) {
	pushes := &f.Small
	if r.Large {
		pushes = &f.Large
	}
	switch {
	case r.outcome == NoQuorum:
		f.NoQuorum.Add(now, r.Repo, r.reason)
	case r.Operation != Push && r.Pushed == nil:
	case r.outcome == OK:
		pushes.Clear()
	// A small push that is told busy has only met an overload, and the fair queue lets others through.
	case r.outcome == Failed, r.outcome == Busy && r.Large:
		pushes.Add(now, r.Repo, r.reason)
	}
}
