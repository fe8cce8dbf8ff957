package replica

import (
	"time"

	"quorate/internal/protocol/pb"
)

// Running a missed push costs what running it live did. So a replica that
// returns to a storm which fills its processors only keeps pace, and the
// repository has no copy to spare. It then asks the coordinator to slow the storm.
// It asks only while it is running entries. A copy takes as long whatever the pushes do.

const (
	// chaseWindow is how long the replica watches before it estimates when it will have caught up. Its first seconds are slow, as its caches are cold.
	chaseWindow = 10 * time.Second
	// maxChase is the longest estimate that it accepts.
	maxChase = 30 * time.Second
	// laggingGap is how often it asks, once it has begun to.
	laggingGap = 250 * time.Millisecond
	// maxPause is how long it goes on asking with no entry published. It may be waiting for a large pack.
	maxPause = time.Second
	// liveLag is how many entries a replica on the live stream may be behind.
	liveLag = 2
)

// chase is a repair's race against new pushes. It lasts from the first entries until a snapshot or the live stream.
type chase struct {
	// At since, the replica had published up to published, and the latest entry was at latest.
	since             time.Time
	published, latest uint64
	// askedAt is zero until the replica has asked.
	askedAt time.Time
	// reached is its position, which was first seen at reachedAt.
	reached   uint64
	reachedAt time.Time
}

func (p *repo) beginChase() {
	if p.repair.chase == nil {
		p.repair.chase = &chase{since: p.env.Now(), published: p.published(), latest: p.known.GetPosition()}
	}
}

// followChase takes note of the coordinator's latest entry.
func (p *repo) followChase(coordinator string, latest uint64) {
	c, now := p.repair.chase, p.env.Now()
	if c != nil && c.reached != p.published() {
		c.reached, c.reachedAt = p.published(), now
	}
	switch {
	case c == nil:
	case latest <= p.published()+liveLag, p.repair.needSnapshot, p.row.Diverged:
		p.repair.chase = nil
	case now.Sub(c.since) < chaseWindow || now.Sub(c.askedAt) < laggingGap:
	// With many other repairs to do, this replica is slow because of those, and ordinary repositories would be held for nothing.
	case now.Sub(c.reachedAt) > maxPause, c.askedAt.IsZero() && (p.replica.repairs.IsLong() || !c.isLosing(now, p.published(), latest)):
		c.since, c.published, c.latest, c.askedAt = now, p.published(), latest, time.Time{}
	default:
		c.askedAt = now
		p.env.Send(coordinator, &pb.Message{
			To: pb.Role_COORDINATOR, From: pb.Role_REPLICA, Group: p.group.id, Repo: p.name, Body: &pb.Message_Lagging{Lagging: &pb.Lagging{}},
		})
	}
}

// isLosing reports whether new pushes are what keeps the replica behind. A
// slower storm would not help one that is stuck, or that merely has far to go.
func (c *chase) isLosing(now time.Time, published, latest uint64) bool {
	applied, added := float64(published)-float64(c.published), float64(latest)-float64(c.latest)
	gainPerSecond := (applied - added) / now.Sub(c.since).Seconds()
	return applied > 0 && added > applied/2 && float64(latest-published) > gainPerSecond*maxChase.Seconds()
}
