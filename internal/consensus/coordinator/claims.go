package coordinator

import (
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A group needs a coordinator before its next push or its move can begin, and
// a claim takes two round trips. So after a start or a failover, the first
// candidate claims each group in the background. It holds a pre-vote
// like any claimant, and leaves alone a group that has a coordinator.

const (
	// claimAheadAfter lets the claims that pushes wait for go first, and a short silence pass.
	claimAheadAfter = 250 * time.Millisecond
	// maxIdleClaims bounds the claims in progress that no move waits for. A push's messages queue behind theirs.
	maxIdleClaims = 8
	// Those are spread as if all of a node's groups had to be claimed in claimAllIn. When a zone fails, every node has many.
	claimAllIn = 10 * time.Second
	// Groups with a member that has just fallen silent go first, and at most takeOverGap apart. A push would otherwise meet most of them unclaimed.
	// The others mostly have a coordinator. A zone that returns holds a pre-vote in each of its groups, and there is no hurry.
	takeOverGap = 20 * time.Millisecond
	// A member's groups are taken over once it has been overdue for takeOverGap, a round trip, and takeOverPerGroup for each
	// of this node's groups. So the more work a false alarm would cause, the longer it must last.
	takeOverPerGroup = 50 * time.Microsecond
)

// claimQueue holds the groups that may lack a coordinator, apart from those in a line of moves.
type claimQueue struct {
	idle    []uint32
	running int
	// held has, for a moving group, the epoch to which its members were last loyal.
	held map[uint32]*pb.Epoch
	// changed has the groups whose new configurations are about to be added to idle.
	changed []uint32
	// due is set while the idle groups are about to be listed again.
	due bool
	// doubted has the members for which takeOverLater is waiting.
	doubted map[string]bool
	// pacer spaces the claims of idle groups, and pacing is set while one waits for it.
	pacer  *protocol.Pacer
	pacing bool
	// hurried counts the groups at the head of idle that have a silent member, and hurrying says that the last one taken had.
	hurried  int
	hurrying bool
	// None is hurried after hurryUntil. To a node whose links come back one by one, most groups have a member that has long been silent.
	hurryUntil time.Time
}

func (c *Coordinator) claimAheadLater() {
	if c.claims.due {
		return
	}
	c.claims.due = true
	c.Env.After(claimAheadAfter, func() {
		c.claims.due = false
		c.claimIdle()
	})
}

// claimChangedLater is claimAheadLater for some groups. A refill changes a few of thousands many times a second.
func (c *Coordinator) claimChangedLater(groups []uint32) {
	q := &c.claims
	due := len(q.changed) > 0
	for _, group := range groups {
		if _, nodes := c.Map.ConfigAndNodes(group); !c.moves.groups[group] && slices.Contains(nodes, c.Self) {
			q.changed = append(q.changed, group)
		}
	}
	if due || len(q.changed) == 0 {
		return
	}
	c.Env.After(claimAheadAfter, func() {
		slices.Sort(q.changed)
		q.idle, q.changed = append(q.idle, slices.DeleteFunc(slices.Compact(q.changed), c.needsNoClaim)...), nil
		c.claimQueued()
	})
}

// needsNoClaim reports whether a group has this node's term, or is empty. After a reopening, the others may hold repositories that owe a reset.
func (c *Coordinator) needsNoClaim(group uint32) bool {
	return c.hasTerm(group) || !c.Holds(group) && protocol.ReopeningID(c.Map.Config(group)) == 0
}

// takeOverLater claims a member's groups if it stays silent. Gateways then learn of the new coordinator
// with the advertisement, and their pushes wait neither for the silence to be found nor for a claim.
func (c *Coordinator) takeOverLater(member string) {
	if c.claims.doubted[member] || c.Env.Health(member) > protocol.Overdue {
		return
	}
	c.claims.doubted[member] = true
	wait := takeOverGap + c.Env.RoundTrip() + time.Duration(len(c.Map.GroupsOf(c.Self)))*takeOverPerGroup
	c.Env.After(wait, func() {
		delete(c.claims.doubted, member)
		if c.Env.Health(member) <= protocol.Overdue {
			c.claims.hurryUntil = c.Env.Now().Add(2 * claimAheadAfter)
			c.claimIdle()
			c.claimAheadLater() // The other members may begin to look only when these claims reach them.
		}
	})
}

// overtaken takes the own replica's word that it has promised another node. An idle term would otherwise never learn
// that it is over, and its group would not be claimed ahead when that node fails.
func (c *Coordinator) overtaken(group uint32, by *pb.Epoch) {
	if t := c.terms[group]; t != nil {
		t.overtakenBy = protocol.MaxEpoch(t.overtakenBy, by)
	}
}

// hasTerm reports whether the node leads a group or is claiming it. It ends a term that has been overtaken.
func (c *Coordinator) hasTerm(group uint32) bool {
	t := c.terms[group]
	return t != nil && c.current(group, t.overtakenBy) != nil
}

func (c *Coordinator) claimIdle() {
	var hurried, others []uint32
	hurries, silent := c.Env.Now().Before(c.claims.hurryUntil), map[string]bool{}
	isSilent := func(node string) bool {
		if _, known := silent[node]; !known {
			silent[node] = c.Env.Health(node) <= protocol.Overdue
		}
		return silent[node]
	}
	for _, group := range c.Map.GroupsOf(c.Self) {
		switch _, nodes := c.Map.ConfigAndNodes(group); {
		case c.needsNoClaim(group):
		case hurries && slices.ContainsFunc(nodes, isSilent):
			hurried = append(hurried, group)
		default:
			others = append(others, group)
		}
	}
	c.claims.idle, c.claims.hurried = slices.Concat(hurried, others), len(hurried)
	c.claimQueued()
}

func (c *Coordinator) claimQueued() {
	c.claimMoving()
	q := &c.claims
	for len(q.idle) > 0 && q.running < maxIdleClaims && !q.pacing {
		group := q.idle[0]
		q.hurrying, q.hurried = q.hurried > 0, q.hurried-1
		if q.idle = q.idle[1:]; c.terms[group] != nil || !c.isFirstCandidate(c.Map.Config(group)) {
			continue
		}
		q.pacing = true
		q.pacer.Do(func() {
			q.pacing = false
			c.claimAhead(c.Map.Config(group))
			c.claimQueued()
		})
	}
}

func (c *Coordinator) idleClaimGap(time.Duration) time.Duration {
	longest := claimAheadAfter
	if c.claims.hurrying {
		longest = takeOverGap
	}
	return min(claimAllIn/time.Duration(max(len(c.Map.GroupsOf(c.Self)), 1)), longest)
}

func (c *Coordinator) claimAhead(config *pb.Config) {
	if config == nil {
		return
	}
	if t := c.current(config.Group, nil); t != nil {
		t.resumeMove()
		return
	}
	if !c.isFirstCandidate(config) {
		return
	}
	if held := c.claims.held[config.Group]; held.GetVersion() == config.Version && c.Env.Health(held.Node) >= protocol.Recovering {
		c.Env.Send(held.Node, leadRequest(config, held, false)) // A pre-vote would only come to this again.
		return
	}
	delete(c.claims.held, config.Group)
	c.claims.running++
	c.calls.Ask(c.Self, leadRequest(config, nil, false), claimTimeout, func(answer *pb.Message) {
		if answer.GetRefusal().GetWhy() == pb.Why_LOYAL { // The node that they are loyal to may have restarted.
			c.Env.Send(answer.Epoch.GetNode(), leadRequest(config, answer.Epoch, false))
			if protocol.IsMoving(config) {
				c.claims.held[config.Group] = answer.Epoch
			}
		}
		c.claims.running--
		c.claimQueued()
	})
}
