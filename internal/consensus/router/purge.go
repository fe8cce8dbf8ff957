package router

import (
	"fmt"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// purgeNoticeGap is how long a purge goes unanswered before the replicas are told, and again between notices.
	purgeNoticeGap = time.Second
	// purgeGrace is the time that the replicas get to clear a purge's way.
	purgeGrace = 8 * time.Second
)

// clearWay keeps telling the replicas that a purge waits. They then take an entry that is in its way even without its objects (rule 13).
func (p *pendingPush) clearWay() {
	c, done, told, answered := p.client, p.done, false, false
	p.deadline = p.deadline.Add(purgeGrace)
	p.done = func(answer Answer) {
		answered = true
		if told && answer.Status == Refused { // They may have given up objects for it, so it has begun.
			answer.Status, answer.Err = Unknown, fmt.Errorf("the purge may have begun, and an admin must send it again: %w", answer.Err)
		}
		done(answer)
	}
	var notify func()
	notify = func() {
		if answered {
			return
		}
		told = true
		purge := protocol.WithID(p.push, nil, p.began)
		purge.Credentials = p.push.Credentials
		m := c.message(pb.Role_REPLICA, p.repo, &pb.Message_PurgeWaits{PurgeWaits: purge})
		for _, node := range protocol.NodesOf(c.cluster.Config(p.group.id)) {
			c.env.Send(node, m)
		}
		c.env.After(purgeNoticeGap, notify)
	}
	c.env.After(purgeNoticeGap, notify)
}
