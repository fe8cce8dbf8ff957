package race

import (
	"sync"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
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
	// over says that nobody waits any more, and decided that this is because the race has a winner.
	over, decided bool
}

// Standing is what a push has learned of its rivals.
type Standing int

const (
	// First has none in flight, and must call Finish.
	First Standing = iota
	// Beaten has waited for one that has won, or has lost to a push through another gateway.
	Beaten
	// Open has one that has failed for another reason, or is slow.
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
	if h.decided {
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

// Finish takes the verdict on the first push from start, or zero if there is none.
func (r *Rivals) Finish(start Start, verdict pb.Verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h := r.heats[start]; h != nil {
		h.timeout.Stop()
		h.end(verdict == pb.Verdict_ACCEPTED || verdict == pb.Verdict_STALE)
	}
	delete(r.heats, start)
}

func (h *heat) end(decided bool) {
	for _, woken := range h.waiters {
		woken.Set()
	}
	h.waiters, h.over, h.decided = nil, true, decided
}
