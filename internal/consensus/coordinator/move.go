package coordinator

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	maxMovingGroups = 64
	// maxSecuring bounds the repositories of one group that are being copied.
	maxSecuring = 8
	// reviewGap spaces the attempts at moves that have not ended.
	reviewGap = time.Second
	// secureTimeout ends an attempt at a move. The replica goes on copying, and the next attempt finds it further.
	secureTimeout = 15 * time.Second
)

// moves is the coordinator's work on joint configurations.
type moves struct {
	// joint holds this node's groups that are moving.
	joint map[uint32]bool
	// reviewing is set while a review of them is due.
	reviewing bool
	queued    []*term
	running   int
}

type moveState int

const (
	moveIdle moveState = iota
	moveQueued
	moveRunning
	moveDone
)

// MapChanged tells the coordinator which groups have a new configuration.
func (c *Coordinator) MapChanged(groups []uint32) {
	for _, group := range groups {
		config := c.Map.Config(group)
		c.current(group, nil) // A term in an older configuration ends.
		if protocol.IsJoint(config) && slices.Contains(protocol.NodesOf(config), c.Self) {
			c.moves.joint[group] = true
			c.claims.moving = append(c.claims.moving, group)
		} else {
			delete(c.moves.joint, group)
		}
	}
	c.claimQueued()
	c.reviewMovesLater()
	c.claimAheadLater()
}

// reviewMovesLater sees to it that each moving group has a coordinator, even an
// idle group. A term in a joint configuration then does the move.
func (c *Coordinator) reviewMovesLater() {
	if c.moves.reviewing || len(c.moves.joint) == 0 {
		return
	}
	c.moves.reviewing = true
	c.Env.After(reviewGap, func() {
		c.moves.reviewing = false
		if len(c.claims.moving) == 0 {
			c.claims.moving = slices.Sorted(maps.Keys(c.moves.joint))
		}
		c.claimQueued()
		c.reviewMovesLater()
	})
}

// resumeMove starts the term's move again if it has stopped, or repeats that it is done.
func (t *term) resumeMove() {
	switch {
	case t.move == moveDone:
		t.coordinator.Moved(t.config)
	case t.leading && protocol.IsJoint(t.config):
		t.queueMove()
	}
}

func (t *term) queueMove() {
	if t.move == moveIdle && !slices.ContainsFunc(protocol.Additions(t.config), func(m *pb.Member) bool { return t.env.UpFor(m.Node) == 0 }) {
		t.move, t.coordinator.moves.queued = moveQueued, append(t.coordinator.moves.queued, t)
		t.coordinator.startMoves()
	}
}

func (c *Coordinator) startMoves() {
	for m := &c.moves; len(m.queued) > 0 && m.running < maxMovingGroups; {
		t := m.queued[0]
		m.queued = m.queued[1:]
		if !t.ended {
			m.running++
			t.move = moveRunning
			t.listRepos()
		}
	}
}

// leaveMove gives up the term's place among the running moves.
func (t *term) leaveMove() {
	if t.move == moveRunning {
		t.move = moveIdle
		t.coordinator.moves.running--
		t.coordinator.startMoves()
	}
}

// listRepos learns the group's repositories from a majority. Each of those has
// promised this epoch, so any repository that they omit has nothing committed
// in an earlier one, and never will.
func (t *term) listRepos() {
	var members []protocol.Peer
	names := map[string]bool{}
	p := t.termPoll(&pb.Message_List{List: &pb.List{}})
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		if m.GetListed() == nil {
			return false
		}
		for _, s := range m.GetListed().Repos {
			names[s.Repo] = true
		}
		members = append(members, from)
		if protocol.IsQuorum(t.config, members) {
			p.close()
			(&copying{term: t, left: slices.Sorted(maps.Keys(names))}).more()
		}
		return true
	}
	t.open(p)
}

// copying is one attempt to have the new members hold every repository durably.
type copying struct {
	term   *term
	left   []string
	active int
	failed bool
}

func (c *copying) more() {
	for len(c.left) > 0 && c.active < maxSecuring && !c.term.ended {
		r := c.term.repo(c.left[0])
		c.left, c.active = c.left[1:], c.active+1
		r.wait(waiter{met: func() bool { return true }, done: func() { c.secure(r) }})
	}
	if c.active > 0 || c.term.ended {
		return
	}
	c.term.leaveMove()
	if !c.failed {
		c.term.move = moveDone
		c.term.coordinator.Moved(c.term.config)
	}
}

func (c *copying) secure(r *repo) {
	done := func() {
		c.active--
		c.more()
	}
	p := &poll{
		repo: r.name, deadline: c.term.env.Now().Add(secureTimeout),
		question: always(&pb.Message_Secure{Secure: &pb.Secure{Position: r.state.Position, Id: r.state.Id}}),
		expired: func() {
			c.failed = true
			done()
		},
	}
	c.term.gather(p, func(holders []protocol.Peer) bool {
		holds := func(m *pb.Member) bool { return protocol.IsAmong(m, holders) }
		return protocol.IsMajority(c.term.config.Next, holds) &&
			!slices.ContainsFunc(protocol.Additions(c.term.config), func(m *pb.Member) bool { return !holds(m) })
	}, done)
}
