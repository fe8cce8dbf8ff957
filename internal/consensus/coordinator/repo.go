package coordinator

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxWaiters bounds the resolves and advances that wait on one repository.
const maxWaiters = 2 * maxRepoPushes

// repo is one repository during one term. What must outlive half a second without a use belongs in Rest.
type repo struct {
	coordinator *Coordinator
	env         protocol.Env
	term        *term
	name        string
	phase       phase
	state       *pb.State
	// fence, unless zero, is the position of the first entry made in this epoch that has committed.
	// Nothing that an earlier epoch left behind can commit there or later.
	fence uint64

	turns turns
	usage *usage
	// chainLength is how many landings the next chain may have.
	chainLength int
	// pending holds the unanswered pushes by id.
	pending      map[string]*push
	pendingBytes int
	// watching is set while a look for pushes that have waited too long is due.
	watching bool
	// catchingUpAt is when a replica that a majority needs last said that it is catching up.
	catchingUpAt time.Time
	// accepted holds the ballots that wait for the next entry.
	accepted []*ballot
	// proposal is the entry in flight.
	proposal *proposal
	waiters  []waiter

	usedAt time.Time
	place  *list.Element
}

// waiter waits for a settled repository to meet a condition, which empty entries bring about.
type waiter struct {
	met  func() bool
	done func()
	// asker, if any, is refused should the term end first.
	asker request
}

// proceed starts the ballots whose turn has come, and the next entry.
func (r *repo) proceed() {
	if r.phase == unsettled && !r.term.ended {
		r.presumeOrSettle()
	}
	if r.phase != settled || r.term.ended {
		return
	}
	if r.term.owesReset(r.state) {
		if r.proposal == nil && r.term.sound() {
			r.nextProposal().record()
		}
		return
	}
	for p := r.turns.next(); p != nil; p = r.turns.next() {
		r.hold(p)
	}
	waiters := r.waiters
	r.waiters = nil
	for _, w := range waiters {
		if w.met() {
			w.done()
		} else {
			r.waiters = append(r.waiters, w)
		}
	}
	if r.proposal == nil && len(r.accepted)+len(r.waiters) > 0 && r.term.sound() {
		r.nextProposal().record()
	}
}

func (r *repo) wait(w waiter) {
	if len(r.waiters) >= maxWaiters && w.asker.Message != nil {
		r.coordinator.refuse(w.asker, pb.Why_BUSY, "")
		return
	}
	r.waiters = append(r.waiters, w)
	r.proceed()
}

// abandon answers everyone who waits, as the term ends.
func (r *repo) abandon(why pb.Why) {
	if r.proposal != nil {
		for _, b := range r.proposal.ballots {
			for _, p := range b.pushes {
				r.finish(p, protocol.Refuse(pb.Why_UNCERTAIN, r.term.obstacle))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.pending)) {
		r.finish(r.pending[id], protocol.Refuse(why, r.term.obstacle))
	}
	for _, w := range r.waiters {
		if w.asker.Message != nil {
			r.coordinator.answer(w.asker, r.term.successor, protocol.Refuse(why, r.term.obstacle))
		}
	}
	r.waiters = nil
	r.coordinator.recent.Remove(r.place)
}
