package replica

import (
	"sync/atomic"
	"time"

	"quorate/internal/consensus/repair"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A run can take many seconds, as when a landing walks a long history. The coordinator asks again
// meanwhile, and waits on for as long as the replica says that it is getting further.
// A run that is stuck, as on a disk that does not answer, says nothing, and so times out.

// progressLasts lets requests that come together share one sign of progress.
const progressLasts = time.Second

// liveLag is how many entries a replica on the live stream may be behind.
const liveLag = 2

// longRunLasts covers the longest gap between the coordinator's requests.
const longRunLasts = 3 * time.Second

// progress shows whether a repository's runs are getting further.
type progress struct {
	// lookedUp is set by the runs at each lookup of an object, and cleared by the events.
	lookedUp atomic.Bool
	seenAt   time.Time
	// publishedAt is when the position last rose.
	publishedAt time.Time
}

// reportRunning answers a repeated request about a push that is still being run, if the runs are getting further.
func (p *repo) reportRunning(req request) {
	now := p.env.Now()
	if p.progress.lookedUp.Swap(false) {
		p.progress.seenAt = now
	}
	if now.Sub(p.progress.seenAt) < progressLasts {
		p.group.longRunAt = now
		p.replica.refuse(req, pb.Why_RUNNING)
	}
}

// reportCatchingUp tells whoever waits for a position that the replica is on its way there, if a majority may need it.
func (p *repo) reportCatchingUp(req request, position uint64) {
	if position <= p.published()+liveLag || p.env.Now().Sub(p.progress.publishedAt) >= progressLasts {
		return
	}
	if urgency := p.urgency(); urgency == repair.Awaited || urgency == repair.Scarce {
		p.replica.answer(req, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_RUNNING, CatchingUp: true}})
	}
}

// givesUp reports whether the replica would rather have another coordinator. A failover starts every run again, so during
// a long one it waits until a silent node is down. Otherwise brief pauses could keep that push from ever ending.
func (g *group) givesUp(config *pb.Config, coordinator string) bool {
	patient := g.env.Now().Sub(g.longRunAt) < longRunLasts && g.env.Health(coordinator) == protocol.Overdue
	return !patient && protocol.Avoids(config, g.env, coordinator)
}
