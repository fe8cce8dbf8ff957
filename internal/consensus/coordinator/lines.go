package coordinator

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file says when each moving group has its turn. It bears only on speed.
//
// Groups that copy wait in one line, and those that only switch to members which have copied wait in another.
// A push takes two rounds during a switch, so that must not last until other groups' copies have ended.

const (
	// maxMovingGroups of a line are enough to share their writes to sockets and disks, and few enough that a push's
	// messages wait only a millisecond or two behind theirs.
	maxMovingGroups = 16
	// No copy begins while work waits for longer than brakeAt on one of its group's members. The line looks again after brakeGap.
	brakeAt, brakeGap = 8 * time.Millisecond, 10 * time.Millisecond
	// reviewGap spaces the attempts at moves that have not ended. A review looks at each, so it is longer by as much for each reviewedPerGap.
	reviewGap      = time.Second
	reviewedPerGap = 4096
)

// moves is the coordinator's work on moving groups.
type moves struct {
	// groups holds this node's groups that are moving.
	groups map[uint32]bool
	// reviewing is set while a review of them is due.
	reviewing        bool
	switches, copies line
	pacer            *protocol.Pacer
	// unpaced counts the quiet repositories that have been secured since the last that waited for a turn of the pacer.
	unpaced int
}

// line is moves of one kind, in the order in which they begin.
type line struct {
	// unclaimed has the groups that may lack a coordinator, and queued the terms that wait for their turn.
	unclaimed []uint32
	queued    []*term
	running   int
	// braked is set while a look at the members' backlog is due.
	braked bool
}

func (m *moves) lines() [2]*line { return [2]*line{&m.switches, &m.copies} }

func (m *moves) lineOf(config *pb.Config) *line {
	if isSwitch(config) {
		return &m.switches
	}
	return &m.copies
}

// isSwitch reports whether a group is joint after its learners have copied. One that only has a node's new disk
// take the old one's place is joint while it copies.
func isSwitch(config *pb.Config) bool {
	isOnNewNode := func(next *pb.Member) bool {
		return !slices.ContainsFunc(config.Members, func(m *pb.Member) bool { return m.Node == next.Node })
	}
	return protocol.IsJoint(config) && (len(config.Next) != len(config.Members) || slices.ContainsFunc(config.Next, isOnNewNode))
}

// MapChanged tells the coordinator which groups have a new configuration.
func (c *Coordinator) MapChanged(groups []uint32) {
	for _, group := range groups {
		config, nodes := c.Map.ConfigAndNodes(group)
		delete(c.claims.held, group)
		c.current(group, nil) // A term in an older configuration ends.
		if protocol.IsMoving(config) && slices.Contains(nodes, c.Self) {
			c.moves.groups[group] = true
			l := c.moves.lineOf(config)
			l.unclaimed = append(l.unclaimed, group)
		} else {
			delete(c.moves.groups, group)
		}
	}
	c.claimQueued()
	c.reviewMovesLater()
	c.claimChangedLater(groups)
}

// reviewMovesLater sees to it that each moving group has a coordinator, even an
// idle group. Its term then does the move.
func (c *Coordinator) reviewMovesLater() {
	if c.moves.reviewing || len(c.moves.groups) == 0 {
		return
	}
	c.moves.reviewing = true
	c.Env.After(reviewGap*time.Duration(1+len(c.moves.groups)/reviewedPerGap), func() {
		c.moves.reviewing = false
		for _, l := range c.moves.lines() {
			if len(l.unclaimed) == 0 {
				isOthers := func(group uint32) bool { return c.moves.lineOf(c.Map.Config(group)) != l }
				l.unclaimed = slices.DeleteFunc(slices.Collect(maps.Keys(c.moves.groups)), isOthers)
				slices.Sort(l.unclaimed)
			}
			for l.hasRoom() { // So every move ends, under any load.
				l.startNext()
			}
		}
		c.claimQueued()
		c.reviewMovesLater()
	})
}

// claimMoving claims the groups whose turn is near. A new disk has thousands move at once,
// and to claim one long before its turn would only put all those claims into the first second.
func (c *Coordinator) claimMoving() {
	for _, l := range c.moves.lines() {
		for len(l.unclaimed) > 0 && c.claims.running+len(l.queued) < maxMovingGroups {
			group := l.unclaimed[0]
			l.unclaimed = l.unclaimed[1:]
			c.claimAhead(c.Map.Config(group))
		}
	}
}

func (t *term) queueMove() {
	if t.move.state == moveIdle && t.additionsUpFor(0) {
		l := t.coordinator.moves.lineOf(t.config)
		t.move.state, l.queued = moveQueued, append(l.queued, t)
		l.start()
	}
}

// start fills the line's free places, unless pushes have to wait. A move's messages and writes pass a push's run in a node's
// queue, so nothing else would slow them. Fewer places would not do: even one move after another takes a tenth of a core.
func (l *line) start() {
	for !l.braked && l.hasRoom() {
		t := l.queued[0]
		if isSwitch(t.config) || max(t.env.Backlog(t.coordinator.Self), t.othersBacklog()) <= brakeAt {
			l.startNext()
			continue
		}
		l.braked = true
		t.env.After(brakeGap, func() {
			l.braked = false
			l.start()
		})
	}
}

func (l *line) hasRoom() bool { return len(l.queued) > 0 && l.running < maxMovingGroups }

func (l *line) startNext() {
	t := l.queued[0]
	if l.queued = l.queued[1:]; !t.ended {
		l.running++
		t.move.state, t.move.begun = moveRunning, true
		t.listRepos()
	}
}

// awaitsItsTurn reports whether a node is being added to the group, and its copying has yet to begin. No majority needs it.
// Each entry that it was sent would have it copy that repository by itself, at several times the cost and past the brake.
func (t *term) awaitsItsTurn(node string) bool {
	return !t.move.begun && protocol.IsAdded(t.config, node) && !isSwitch(t.config) && !t.isOldMember(node)
}

// isOldMember reports whether a node is on a disk that was a member before the move, as when that has returned.
func (t *term) isOldMember(node string) bool {
	return slices.ContainsFunc(t.config.Members, protocol.Peer{Node: node, Disk: t.env.Disk(node)}.Is)
}

// leaveMove gives the term's place among the running moves to the next.
func (t *term) leaveMove() {
	if t.move.state != moveRunning {
		return
	}
	l := t.coordinator.moves.lineOf(t.config)
	t.move.state = moveIdle
	l.running--
	l.start()
	if len(l.unclaimed) > 0 {
		t.env.After(0, t.coordinator.claimQueued)
	}
}
