package coordinator

import (
	"bytes"
	"container/list"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// An idle repository is forgotten, at the price of settling it again.
	idleFor   = time.Minute
	maxRecent = 50_000
	sweepGap  = time.Second
	// maxWaiters bounds the resolves and advances that wait on one repository.
	maxWaiters = 2 * maxRepoPushes
)

// repo is one repository during one term.
type repo struct {
	coordinator *Coordinator
	env         protocol.Env
	term        *term
	name        string
	// state is the committed state, or nil until the repository is settled.
	state *pb.State
	// fenced is set once an entry made in this epoch has committed. Nothing
	// that an earlier epoch left behind can commit after that.
	fenced bool

	turns turns
	// pending holds the unanswered pushes by id.
	pending      map[string]*push
	pendingBytes int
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

// repo returns a repository of the group, and starts to settle it if it is new to the term.
func (t *term) repo(name string) *repo {
	r := t.repos[name]
	if r == nil {
		if t.repos == nil {
			t.repos = map[string]*repo{}
		}
		r = &repo{coordinator: t.coordinator, env: t.env, term: t, name: name, pending: map[string]*push{}}
		r.place = t.coordinator.recent.PushFront(r)
		t.repos[name] = r
		t.coordinator.sweepLater()
		r.settle()
	}
	t.coordinator.recent.MoveToFront(r.place)
	r.usedAt = t.env.Now()
	return r
}

// settle learns the committed state from a majority. An entry that any of
// them has recorded past it may have committed, so it is recorded again first.
func (r *repo) settle() {
	var answered []protocol.Peer
	var answers []*pb.Settled
	p := r.term.termPoll(&pb.Message_Settle{Settle: &pb.Settle{}})
	p.repo = r.name
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		settled := m.GetSettled()
		if settled == nil || !protocol.IsSealed(settled.Row.State) {
			return false
		}
		if r.shuns(from, settled.Row.Recorded.GetEntry()) {
			return true
		}
		answered, answers = append(answered, from), append(answers, settled)
		if protocol.IsQuorum(r.term.config, answered) {
			p.close()
			if published, orphan := newest(answers); orphan != nil {
				r.adopt(published, orphan)
			} else {
				r.state = published
				r.proceed()
			}
		}
		return true
	}
	r.term.open(p)
}

// shuns reports whether to settle without a member, as its recorded entry could not be adopted last time.
// Any majority will do. If every one has that entry, it may have committed, and the next attempt tries it again.
func (r *repo) shuns(member protocol.Peer, recorded *pb.Entry) bool {
	if recorded == nil || !bytes.Equal(recorded.Id, r.coordinator.unadopted) {
		return false
	}
	r.coordinator.unadopted = nil
	return protocol.HasMajority(r.term.config, func(m *pb.Member) bool { return !member.Is(m) && r.env.UpFor(m.Node) > 0 })
}

// newest returns the highest published state and, of the entries recorded
// after it, the one with the highest epoch.
func newest(answers []*pb.Settled) (published *pb.State, orphan *pb.Parcel) {
	published = &pb.State{}
	for _, a := range answers {
		if a.Row.State.GetPosition() > published.Position {
			published = a.Row.State
		}
	}
	var best *pb.Recorded
	for _, a := range answers {
		if rec := a.Row.Recorded; rec.GetEntry().GetPosition() == published.Position+1 && protocol.CompareEpochs(rec.Epoch, best.GetEpoch()) > 0 {
			best = rec
		}
	}
	if best == nil {
		return published, nil
	}
	orphan = &pb.Parcel{Entry: best.Entry}
	for _, a := range answers {
		if len(a.Packs) > 0 && bytes.Equal(a.Row.Recorded.Entry.Id, best.Entry.Id) {
			orphan.Packs = a.Packs
		}
	}
	return published, orphan
}

// proceed starts the ballots whose turn has come, and the next entry.
func (r *repo) proceed() {
	if r.term.ended || r.state == nil {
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
		r.propose()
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
				r.finish(p, protocol.Refuse(pb.Why_UNCERTAIN, ""))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.pending)) {
		r.finish(r.pending[id], protocol.Refuse(why, ""))
	}
	for _, w := range r.waiters {
		if w.asker.Message != nil {
			r.coordinator.answer(w.asker, r.term.successor, protocol.Refuse(why, ""))
		}
	}
	r.waiters = nil
	r.coordinator.recent.Remove(r.place)
}

func (c *Coordinator) sweepLater() {
	if c.sweeping || c.recent.Len() == 0 {
		return
	}
	c.sweeping = true
	c.Env.After(sweepGap, func() {
		c.sweeping = false
		now := c.Env.Now()
		for range c.recent.Len() {
			r := c.recent.Back().Value.(*repo)
			if now.Sub(r.usedAt) < idleFor && c.recent.Len() <= maxRecent {
				break
			}
			if r.state == nil || r.proposal != nil || len(r.pending) > 0 {
				c.recent.MoveToFront(r.place)
				continue
			}
			c.recent.Remove(r.place)
			delete(r.term.repos, r.name)
		}
		c.sweepLater()
	})
}
