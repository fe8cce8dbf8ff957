package request

import (
	"sync"
	"time"
)

// This file gives every request its deadline.
//
// A request starts with an allowance of Log.RequestTime. Moving bytes to or from the client is all that earns time back, and never
// more than that allowance. So a transfer of any size goes on while it keeps up LeastRate, and a request that stalls ends within the allowance.

const (
	// LeastRate is how many bytes earn a second.
	LeastRate = 4 << 10
	// lastWordTime is what each write gets after the deadline, so that the client can be told how its request ended.
	lastWordTime = 10 * time.Second
	// sweepGap is how often the requests are searched for those that are overdue. A timer for each would slow small pushes.
	sweepGap = time.Second
)

// watchlist has the requests that are in progress.
type watchlist struct {
	mu sync.Mutex
	// requests are in no order. Each knows its index.
	requests []*Request
	sweeping bool
}

// Watch starts the deadline. The request's context then ends when that passes, or at Finish.
func (r *Request) Watch() {
	if r.watched = true; r.log.RequestTime == 0 {
		return
	}
	r.deadline.Store(int64(r.log.RequestTime))
	w := &r.log.watched
	w.mu.Lock()
	defer w.mu.Unlock()
	r.index, w.requests = len(w.requests), append(w.requests, r)
	if !w.sweeping {
		w.sweeping = true
		time.AfterFunc(sweepGap, w.sweep)
	}
}

func (r *Request) unwatch() {
	r.watched = false
	if r.cancel(); r.log.RequestTime == 0 {
		return
	}
	w := &r.log.watched
	w.mu.Lock()
	defer w.mu.Unlock()
	last := len(w.requests) - 1
	w.requests[r.index], w.requests[last].index = w.requests[last], r.index
	w.requests[last], w.requests = nil, w.requests[:last]
}

func (w *watchlist) sweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		if r.Overdue() {
			go r.cancel()
		}
	}
	if w.sweeping = len(w.requests) > 0; w.sweeping {
		time.AfterFunc(sweepGap, w.sweep)
	}
}

// Overdue reports whether the deadline has passed. Nothing moves it after that.
func (r *Request) Overdue() bool {
	deadline := time.Duration(r.deadline.Load())
	return deadline != 0 && time.Since(r.began) >= deadline
}

// Received counts bytes that the client has sent.
func (r *Request) Received(bytes int) {
	r.bytesIn.Add(int64(bytes))
	r.earn(bytes)
}

// Sent counts bytes that the client has taken.
func (r *Request) Sent(bytes int) {
	r.bytesOut.Add(int64(bytes))
	r.earn(bytes)
}

// earn moves the deadline on for bytes that have moved.
func (r *Request) earn(bytes int) {
	deadline, age := time.Duration(r.deadline.Load()), time.Since(r.began)
	if earned := min(deadline+time.Duration(bytes)*time.Second/LeastRate, age+r.log.RequestTime); age < deadline && earned > deadline {
		r.deadline.Store(int64(earned))
	}
}

// Allow raises the time from the request's start to its deadline, for work that is long and moves no bytes.
func (r *Request) Allow(whole time.Duration) {
	if deadline := r.deadline.Load(); deadline != 0 {
		r.deadline.Store(max(deadline, int64(whole)))
	}
}

// ReadTime returns how long a read from the client may wait, which is at most idle.
func (r *Request) ReadTime(idle time.Duration) time.Duration {
	now := time.Now()
	return r.ReadDeadline(now, idle).Sub(now)
}

// ReadDeadline is ReadTime for a caller that has read the clock.
func (r *Request) ReadDeadline(now time.Time, idle time.Duration) time.Time {
	if deadline := time.Duration(r.deadline.Load()); deadline != 0 {
		idle = min(idle, deadline-now.Sub(r.began))
	}
	return now.Add(idle)
}

// WriteTime is ReadTime for a write.
func (r *Request) WriteTime(idle time.Duration) time.Duration {
	return min(idle, max(r.ReadTime(idle), lastWordTime))
}
