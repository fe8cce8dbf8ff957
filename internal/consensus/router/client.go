// Package router is the gateway's half of the protocol: it finds a group's
// coordinator, submits a push and resolves a lost answer (rules 4 and 11 of
// docs/protocol.md), and finds a replica that may serve a read (rule 12).
//
// Client holds the decisions and does no I/O. Connection runs one on the
// network, behind the blocking methods of Cluster.
package router

import (
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// readTimeout bounds a Locate and a Read. ReadGrace is added while only queues keep a majority from answering.
	readTimeout, readGrace = 3 * time.Second, 7 * time.Second
	// longQueue is the delay from which an overload explains why a call is late.
	longQueue = readTimeout / 10
)

// Client is called only from its Env's events, and calls back in later ones or at once.
type Client struct {
	// InZone, unless nil, reports whether a node is in this process's zone. It must not block.
	InZone func(node string) bool
	// MayBeRevoked, unless nil, reports whether this process can no longer vouch for a credential. It must not block.
	MayBeRevoked func(*pb.Credential) bool

	doubling doubling
	env      protocol.Env
	cluster  *protocol.Map
	calls    *call.Table
	groups   map[uint32]*group
	// detours is by coordinator.
	detours map[string]detour
	// unwritable has the nodes whose last answer to a probe said that their disks are full or failing.
	unwritable map[string]bool
	doubts     doubts
	clock      runningClock
	// locating holds, for each repository being probed, those who came too late for that probe.
	locating map[string][]locator
	located  recentPositions
	// stranded counts the calls of Locate whose groups have no majority up.
	stranded int
	// strandedBytes is the size of the late pushes whose groups have no majority that is well.
	strandedBytes int
	// roundTrip is a running mean of the time that a majority takes to answer a probe.
	roundTrip time.Duration
	// slowProbesAt is when a probe was last answered while that mean was over longQueue, by now.
	slowProbesAt time.Time
}

// New returns a client that knows no coordinator yet.
func New(env protocol.Env, cluster *protocol.Map) *Client {
	return &Client{
		env: env, cluster: cluster, calls: call.NewTable(env),
		clock: runningClock{env: env}, groups: map[uint32]*group{}, detours: map[string]detour{}, locating: map[string][]locator{},
		unwritable: map[string]bool{}, doubling: doubling{count: cluster.Doublings()},
		doubts: doubts{Env: env, since: map[string]time.Time{}, toldAt: map[partners]time.Time{}},
	}
}

// Receive handles a message addressed to the client.
func (c *Client) Receive(from protocol.Peer, m *pb.Message) {
	delete(c.doubts.since, from.Node)
	if relay := m.GetRelay(); relay != nil {
		from, m = protocol.Peer{Node: relay.Peer}, relay.Message
	}
	if !protocol.IsSupported(m) { // Clients get only answers, and this one is as good as lost.
		return
	}
	c.cluster.Learn(m.GetRefusal().GetConfig())
	if m.Epoch != nil {
		c.group(m.Group).note(m.Epoch)
	}
	if reply := m.GetProbeReply(); reply != nil {
		c.noteStanding(from, m.Group, reply)
	}
	c.noteObstacle(m.Group, m.GetRefusal())
	c.calls.Deliver(from, m)
}

// Changed tells the client that a node came up or went down.
func (c *Client) Changed(node string, up bool) {
	c.noteDoubling()
	delete(c.detours, node)
	c.calls.Changed(node, up)
}

// Slowed tells the client that a node turned slow or overdue. What waits for it seeks another way, as if it were down.
func (c *Client) Slowed(node string) { c.Changed(node, false) }

// now is the time by which requests are given up.
func (c *Client) now() time.Time { return c.clock.now() }

// slowAfter stretches a wait while all answers are slow. Asking again would only add to the load that makes them so.
func (c *Client) slowAfter(calm time.Duration) time.Duration {
	return min(calm+8*c.roundTrip, calm+time.Second)
}

func (c *Client) observe(roundTrip time.Duration) {
	c.roundTrip += (min(max(roundTrip, 0), 2*c.roundTrip+10*time.Millisecond) - c.roundTrip) / 16
	if c.roundTrip > longQueue {
		c.slowProbesAt = c.now()
	}
}

// isNear reports whether a node is in this process's zone, is well and has time.
func (c *Client) isNear(config *pb.Config, node string) bool {
	return c.InZone != nil && c.InZone(node) && protocol.HealthIn(config, c.env, node) == protocol.Steady && c.env.Backlog(node) < hedgeAfter
}

// nearFirst moves the first near node to the front, and keeps the order of the rest.
func (c *Client) nearFirst(config *pb.Config, nodes []string) {
	moveToFront(nodes, slices.IndexFunc(nodes, func(node string) bool { return c.isNear(config, node) }))
}

// moveToFront does nothing for an index below zero.
func moveToFront(nodes []string, index int) {
	for i := index; i > 0; i-- {
		nodes[i-1], nodes[i] = nodes[i], nodes[i-1]
	}
}

func (c *Client) message(to pb.Role, repo string, body protocol.Body) *pb.Message {
	return &pb.Message{To: to, From: pb.Role_CLIENT, Group: c.cluster.Group(repo), Repo: repo, Body: body}
}
