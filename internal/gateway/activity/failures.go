package activity

import (
	"sync/atomic"
	"time"
)

// A failure says nothing of the present once it is this old.
const failureLife = time.Minute

// Failures follows one kind of request, and remembers how many have failed in a row. It is safe for concurrent use.
type Failures struct{ last atomic.Pointer[Failure] }

// Failure is the last of InARow failures.
type Failure struct {
	Repo, Reason string
	InARow       int
	time         time.Time
}

// Add counts a failure. Of two at the same moment it may count one.
func (f *Failures) Add(now time.Time, repo, reason string) {
	f.last.Store(&Failure{repo, reason, f.Last(now).InARow + 1, now})
}

// Clear notes a success. Unless there was a failure, it writes nothing.
func (f *Failures) Clear() {
	if f.last.Load() != nil {
		f.last.Store(nil)
	}
}

// Last returns the zero Failure if there has been a success since the last failure, or that is old.
func (f *Failures) Last(now time.Time) Failure {
	if last := f.last.Load(); last != nil && now.Sub(last.time) < failureLife {
		return *last
	}
	return Failure{}
}
