package router

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file names the cause of a refusal.
//
// The step at which a call runs out of time is chance, and an outage makes queues of its own. So the cause comes from
// the members: a group that lacks a majority that can serve, or lacked one while the call waited, is never called busy.

// noteStanding takes a member's answer to a probe, even one that comes after the probe's end.
func (c *Client) noteStanding(member protocol.Peer, group uint32, reply *pb.ProbeReply) {
	if reply.Unwritable {
		c.unwritable[member.Node] = true
	} else {
		delete(c.unwritable, member.Node)
	}
	if g := c.group(group); len(g.abstaining) > 0 {
		g.abstaining = slices.DeleteFunc(g.abstaining, func(other protocol.Peer) bool { return other == member })
	}
}

func (c *Client) noteAbstention(group uint32, member protocol.Peer) {
	if g := c.group(group); !slices.Contains(g.abstaining, member) {
		g.abstaining = append(g.abstaining, member)
	}
}

// noteObstacle takes a coordinator's word on what ended its term. A disk may fill while a push waits, and that sends no probes.
func (c *Client) noteObstacle(group uint32, refusal *pb.Refusal) {
	if why := refusal.GetWhy(); refusal.GetDetail() != "" && (why == pb.Why_NO_QUORUM || why == pb.Why_UNCERTAIN) {
		g := c.group(group)
		g.outage, g.outageAt = notAgreed(refusal.Detail), c.now()
	}
}

// outage returns why a group has had no majority that can serve, or nil. It is asked only for a call whose time is up.
func (c *Client) outage(group uint32) error {
	g, config := c.group(group), c.cluster.Config(group)
	unable, full := slices.Clone(g.abstaining), []string(nil)
	for _, m := range protocol.Voters(config) {
		if c.unwritable[m.Node] {
			unable, full = append(unable, protocol.Peer{Node: m.Node, Disk: m.Disk}), append(full, m.Node)
		}
	}
	switch {
	case !protocol.Reachable(config, c.env, unable...):
		g.outage, g.outageAt = errNoMajority, c.now()
		if slices.Sort(full); len(full) > 0 {
			g.outage = notAgreed(strings.Join(slices.Compact(full), ", ") + ": the disk is full or failing")
		}
	case c.now().Sub(g.outageAt) >= resolveTimeout:
		g.outage = nil
	}
	return g.outage
}

// notAgreed is the refusal of a push that the replicas were asked to run. Obstacle, unless empty, is what stopped some of them.
func notAgreed(obstacle string) error {
	if obstacle != "" {
		obstacle = " (" + obstacle + ")"
	}
	return noQuorum("no majority of the repository's replicas agreed in time" + obstacle + "; try again later")
}

// noteQueue is called while a call is late. A queue that used up its time may be gone by the time that it is given up.
// The queues of processes that get no processor are in the kernel, and show only in the round trips.
func (c *Client) noteQueue(group uint32) {
	if _, nodes := c.cluster.ConfigAndNodes(group); max(protocol.BacklogOf(nodes, c.env), c.env.RoundTrip()) > longQueue {
		c.group(group).queuedAt = c.now()
	}
}

// noteWait is noteQueue as a call falls due. A queue puts that off, and may have ended meanwhile.
func (c *Client) noteWait(group uint32, late *call.Call) {
	if c.noteQueue(group); late.Excused() > 2*longQueue {
		c.group(group).queuedAt = c.now()
	}
}

// isQueued reports whether a group has a majority up, whose queues explain why calls are late.
// Probes also wait where pings do not and no backlog is measured, as behind other messages or for a repository to be loaded.
func (c *Client) isQueued(group uint32) bool {
	c.noteQueue(group)
	now := c.now()
	return protocol.Reachable(c.cluster.Config(group), c.env) && min(now.Sub(c.group(group).queuedAt), now.Sub(c.slowProbesAt)) < resolveTimeout
}

// patience is how long a read waits for its group.
type patience struct {
	deadline time.Time
	// queued is set once queues have kept it waiting past the deadline.
	queued bool
}

// exhausted returns why a read should fail, or nil. One that only queues gets more time,
// as it has already cost something, and the gate keeps the queues from growing.
func (c *Client) exhausted(p *patience, group uint32, now time.Time, otherwise error) error {
	overdue := now.Sub(p.deadline)
	if overdue <= 0 || c.awaitsDoubling() {
		return nil
	}
	switch outage := c.outage(group); {
	case outage != nil:
		return outage
	case overdue < readGrace && c.isQueued(group):
		p.queued = true
		return nil
	case p.queued, c.group(group).queuedAt.After(p.deadline.Add(-readTimeout)):
		return errBacklog
	}
	return c.timedOut(group, otherwise)
}

// timedOut returns why a group has not answered in time, which is otherwise unless an outage or queues explain it.
func (c *Client) timedOut(group uint32, otherwise error) error {
	if c.isQueued(group) {
		otherwise = errBacklog
	} else if errors.Is(otherwise, errNoMajority) { // That is true only in an outage.
		otherwise = errLate
	}
	return cmp.Or(c.outage(group), otherwise)
}
