package gateway

import (
	"fmt"
	"sync"
	"time"

	"quorate/internal/git/wire"
)

// pulseInterval is how often a waiting pusher hears from the gateway.
const pulseInterval = 2 * time.Second

var keepAlive = []byte(wire.KeepAlive)

// pulse shows progress on a long push, which also keeps proxies from cutting it off.
type pulse struct {
	mu      sync.Mutex
	timer   *time.Timer
	stopped bool
	// unbegun is the session, until begin has started its answer.
	unbegun *session
}

func startPulse(s *session, p *wire.Push) *pulse {
	u := &pulse{}
	if !p.SideBand {
		return u
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if !s.stateful {
		u.unbegun = s
	}
	var waited time.Duration
	u.timer = time.AfterFunc(pulseInterval, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if waited += pulseInterval; u.stopped {
			return
		}
		beat := keepAlive
		if !p.Quiet {
			beat = wire.AppendBand(nil, wire.BandProgress, fmt.Appendf(nil, "Checking and replicating: %v\r", waited))
		}
		if _, err := s.Write(beat); err == nil {
			u.timer.Reset(pulseInterval)
		}
	})
	return u
}

// begin starts the answer before the push can apply. If a connection breaks
// before the first byte, Git's curl sends the request again, and the pusher
// would be told of the copy: that a push which applied was rejected.
func (u *pulse) begin() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.unbegun != nil {
		_, _ = u.unbegun.Write(keepAlive) // A pusher who has gone is told nothing.
		u.unbegun = nil
	}
}

// stop returns once the pulse writes no more.
func (u *pulse) stop() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stopped = true; u.timer != nil {
		u.timer.Stop()
	}
}
