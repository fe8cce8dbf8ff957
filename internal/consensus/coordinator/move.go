package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A move has two stages, and the coordinator does the same work in each: it has the new members
// hold every repository, and then tells control (rule 15).
//
//   - In the first, the new members are learners. They get every message once their copying has begun, but no majority needs them,
//     so no push waits for the copy. This stage bears only on speed.
//   - In the second the configuration is joint, which makes the change safe. Little is left to copy.

const (
	// maxSecuring bounds the repositories of one group that are being copied.
	maxSecuring = 8
	// secureTimeout ends an attempt at a move. The replica goes on copying, and the next attempt finds it further.
	secureTimeout = 15 * time.Second
	// Learners are nearly up to date once a whole attempt has waited no longer than caughtUpWithin for any repository.
	// A slow disk or link may never show that, so the first stage also ends after maxSlowAttempts that copied everything.
	caughtUpWithin  = time.Second
	maxSlowAttempts = 4
)

type moveState int

const (
	moveIdle moveState = iota
	moveQueued
	moveRunning
	moveDone
)

// move is a term's progress in its stage of a move.
type move struct {
	state moveState
	// begun is set once an attempt has had its turn.
	begun bool
	// slowAttempts counts those that copied everything, but took long enough for more to have arrived.
	slowAttempts int
	doneAt       time.Time
	// singly is set once a SecureAll has failed. Each member may be unable to hold another of its repositories, while every one has a majority.
	singly bool
	// farBehind has the repositories in which the last listing found the learners so.
	farBehind map[string]bool
}

// resumeMove starts the term's move again if it has stopped, or repeats that it is done.
// A learner that has been away since then may be far behind again.
func (t *term) resumeMove() {
	if t.move.state == moveDone && !protocol.IsJoint(t.config) && !t.additionsUpFor(t.env.Now().Sub(t.move.doneAt)) {
		t.move = move{}
	}
	switch {
	case t.move.state == moveDone:
		t.coordinator.Moved(t.config)
	case t.leading && protocol.IsMoving(t.config):
		t.queueMove()
	}
}

// additionsUpFor reports whether every new member has been up for longer than d.
func (t *term) additionsUpFor(d time.Duration) bool {
	return !slices.ContainsFunc(protocol.Additions(t.config), func(m *pb.Member) bool { return t.env.UpFor(m.Node) <= d })
}

// listRepos learns the group's repositories from a majority. Each of those has
// promised this epoch, so any repository that they omit has nothing committed
// in an earlier one, and never will. Added members must answer too, even if there is nothing to copy. One could wait for a member
// that is down (rule 20) if it became a voter before its wait had ended, or crashed after the move while it owed a note.
func (t *term) listRepos() {
	var members []protocol.Peer
	held := holdings{}
	p := t.termPoll(&pb.Message_List{List: &pb.List{}})
	silent := func(m *pb.Member) bool { return !protocol.IsAmong(m, members) }
	endTerm := p.expired
	p.expired = func() {
		if protocol.IsQuorum(t.config, members) {
			t.leaveMove()
		} else {
			endTerm()
		}
	}
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		if m.GetListed() == nil {
			return false
		}
		if m.GetListed().Unready && slices.ContainsFunc(protocol.Additions(t.config), from.Is) {
			p.close()
			t.leaveMove()
			return true
		}
		for _, s := range m.GetListed().Repos {
			held[s.Repo] = append(held[s.Repo], holding{from, s})
		}
		members = append(members, from)
		if protocol.IsQuorum(t.config, members) && !slices.ContainsFunc(protocol.Additions(t.config), silent) {
			p.close()
			t.move.farBehind = held.farBehind(t.config)
			c := &copying{term: t}
			c.quiet, c.left = held.divide(t, held.toSecure(t.config))
			c.more()
		}
		return true
	}
	t.open(p)
}

// holdings says how far the members that have listed each repository have published it.
type holdings map[string][]holding

type holding struct {
	protocol.Peer
	*pb.Summary
}

func (h holdings) furthest(repo string) *pb.Summary {
	return slices.MaxFunc(h[repo], func(a, b holding) int { return cmp.Compare(a.Position, b.Position) }).Summary
}

// toSecure returns the repositories that an attempt goes through. The first stage leaves out those in which no learner is behind.
func (h holdings) toSecure(config *pb.Config) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h)), func(repo string) bool {
		furthest := h.furthest(repo)
		isBehind := func(m *pb.Member) bool {
			return !slices.ContainsFunc(h[repo], func(held holding) bool { return held.Is(m) && held.Position == furthest.Position })
		}
		return !protocol.IsJoint(config) && !slices.ContainsFunc(protocol.Needed(config), isBehind)
	})
}

// copying is one attempt to have the new members hold every repository durably.
type copying struct {
	term *term
	// quiet has the repositories that the listing has settled, and left those that are settled and secured one by one.
	quiet  []*pb.Summary
	left   []string
	active int
	failed bool
	// paging is set while some of the quiet ones are being secured.
	paging bool
	// slow is set if some repository took longer than caughtUpWithin.
	slow bool
}

func (c *copying) more() {
	c.secureQuiet()
	for len(c.left) > 0 && c.active < maxSecuring && !c.term.ended {
		name := c.left[0]
		c.left, c.active = c.left[1:], c.active+1
		c.term.coordinator.moves.pacer.Do(func() {
			if !c.term.ended {
				r := c.term.repo(name)
				r.wait(waiter{met: func() bool { return true }, done: func() { c.secure(r) }})
			}
		})
	}
	if c.active == 0 && !c.term.ended {
		c.end()
	}
}

// end reports the stage done, or leaves it for the next review to attempt again.
func (c *copying) end() {
	t := c.term
	t.leaveMove()
	switch {
	case c.failed:
	case c.slow && !protocol.IsJoint(t.config) && t.move.slowAttempts < maxSlowAttempts:
		t.move.slowAttempts++
	default:
		t.move.state, t.move.doneAt = moveDone, t.env.Now()
		t.coordinator.Moved(t.config)
	}
}

func (c *copying) secure(r *repo) {
	p := &poll{repo: r.name, question: always(&pb.Message_Secure{Secure: &pb.Secure{Position: r.state.Position, Id: r.state.Id}})}
	c.gather(p, func(secured bool) { c.failed = c.failed || !secured })
}

// gather asks until the new members have acknowledged, or the time is up. The attempt goes on after ended has been told which.
func (c *copying) gather(p *poll, ended func(secured bool)) {
	began := c.term.env.Now()
	end := func(secured bool) {
		ended(secured)
		c.slow = c.slow || c.term.env.Now().Sub(began) > caughtUpWithin
		c.active--
		c.more()
	}
	p.deadline, p.resend, p.expired = began.Add(secureTimeout), stuckAfter, func() { end(false) }
	c.term.gather(p, func(p *poll) bool {
		return p.isDurableOn(protocol.Target(c.term.config)) &&
			!slices.ContainsFunc(protocol.Needed(c.term.config), func(m *pb.Member) bool { return !p.hasAckOf(m) })
	}, func() { end(true) })
}
