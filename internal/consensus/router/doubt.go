package router

import (
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// In a fleet, one gateway or another asks a node something every few milliseconds, but any one gateway or partner does so
// only about once a second. If each found a silence by itself, a push would wait for its gateway to find it, and then for the members.
// So the first question that is late has the members look at once, and pushes do not wait for the client's own ping.
//
// A doubt deposes nobody: the members go by their own pings. At worst it costs a push one round trip.

// doubtLasts is how long a doubt stands in for the outcome of its ping, and the least time between two that are passed on.
const doubtLasts = 100 * time.Millisecond

// doubts is an Env to which a node is overdue from when its answer is late, and not only once a ping has been.
type doubts struct {
	protocol.Env
	// since has the nodes that have sent nothing since they were doubted.
	since map[string]time.Time
	// toldAt is when a member was last asked to ping a node.
	toldAt map[partners]time.Time
}

type partners struct{ member, silent string }

func (d *doubts) Health(node string) protocol.Health {
	health := d.Env.Health(node)
	if since, doubted := d.since[node]; doubted && d.isRecent(since) {
		return min(health, protocol.Overdue)
	}
	return health
}

func (d *doubts) isRecent(at time.Time) bool { return d.Now().Sub(at).Abs() < doubtLasts }

// doubt pings a node that has left a question unanswered, and has the group's other members do the same.
func (c *Client) doubt(node string, members []string) {
	d := &c.doubts
	c.env.Ping(node)
	if c.env.UpFor(node) == 0 {
		return
	}
	if d.Health(node) >= protocol.Recovering {
		d.since[node] = d.Now()
		delete(c.detours, node) // It is from an earlier doubt, and may lead straight to the node.
	}
	d.share(node, members)
}

// share has the other members of one of a node's groups ping it.
func (d *doubts) share(node string, members []string) {
	for _, member := range members {
		if pair := (partners{member, node}); member != node && !d.isRecent(d.toldAt[pair]) && d.Health(member) > protocol.Overdue {
			d.toldAt[pair] = d.Now()
			d.Send(member, &pb.Message{To: pb.Role_RECOVERY, From: pb.Role_CLIENT, Body: &pb.Message_Silent{Silent: &pb.Member{Node: node}}})
		}
	}
}

// avoids reports whether the client would rather not wait for node as a group's coordinator.
func (c *Client) avoids(config *pb.Config, node string) bool {
	if _, doubted := c.doubts.since[node]; doubted && protocol.Avoids(config, &c.doubts, node) {
		return true
	}
	return protocol.Avoids(config, c.env, node) // Doubts of the others are no reason to keep it.
}
