package race

import (
	"sync"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// maxRivalWait is several times what a push takes. One that takes longer may be in trouble, which its rivals need not share. Tests raise it.
var maxRivalWait = 50 * time.Millisecond

// Start is the value that a push expects of a reference, and would replace.
type Start struct {
	Repo, Ref string
	Old       git.ID
}

// Rivals has a gateway submit one push at a time from each Start. Of hundreds that come together at most one can win,
// and the others' packs would only stand in its way, to wait at the coordinator and be turned down there one by one.
//
// Invariant: it decides nothing. A push that has waited is either submitted or held against a current view, like any other.
//
// It is safe for concurrent use, and its zero value is ready.
type Rivals struct {
	mu sync.Mutex
	// heats has each Start from which a push is in flight. The value is nil until another waits for that.
	heats map[Start]*heat
}

// heat is the pushes that wait for the first.
type heat struct {
	waiters []*loop.Signal
	timeout *loop.Timer
	// over says that nobody waits any more, and won that this is because the first was accepted.
	over, won bool
}

// Standing is what a push has learned of its rivals.
type Standing int

const (
	// First has none in flight, and must call Finish.
	First Standing = iota
	// Beaten has waited for one that was accepted.
	Beaten
	// Open has one that has failed, or is slow.
	Open
)

// Enter waits for the push that is in flight from start, if there is one.
func (r *Rivals) Enter(start Start) Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	h, found := r.heats[start]
	switch {
	case !found:
		if r.heats == nil {
			r.heats = map[Start]*heat{}
		}
		r.heats[start] = nil
		return First
	case h == nil:
		h = r.newHeat()
		r.heats[start] = h
	case h.over:
		return Open
	}
	woken := new(loop.Signal)
	h.waiters = append(h.waiters, woken)
	r.mu.Unlock()
	woken.Wait()
	r.mu.Lock()
	if h.won {
		return Beaten
	}
	return Open
}

func (r *Rivals) newHeat() *heat {
	h := &heat{}
	h.timeout = loop.After(maxRivalWait, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		h.end(false)
	})
	return h
}

// Finish says whether the first push from start was accepted.
func (r *Rivals) Finish(start Start, won bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h := r.heats[start]; h != nil {
		h.timeout.Stop()
		h.end(won)
	}
	delete(r.heats, start)
}

func (h *heat) end(won bool) {
	for _, woken := range h.waiters {
		woken.Set()
	}
	h.waiters, h.over, h.won = nil, true, won
}
