package push

import (
	"fmt"
	"sync"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/git/wire"
)

// keepAliveInterval is how often a waiting pusher hears from the gateway.
const keepAliveInterval = 2 * time.Second

var emptyPacket = []byte(wire.KeepAlive)

// keepAlive shows progress on a long push, which also keeps proxies from cutting it off.
type keepAlive struct {
	mu      sync.Mutex
	timer   *time.Timer
	stopped bool
	// unbegun is the session, until begin has started its answer.
	unbegun *gateway.Session
}

func startKeepAlive(s *gateway.Session, p *wire.Push) *keepAlive {
	k := &keepAlive{}
	if !p.SideBand {
		return k
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !s.Stateful {
		k.unbegun = s
	}
	var waited time.Duration
	k.timer = time.AfterFunc(keepAliveInterval, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if waited += keepAliveInterval; k.stopped {
			return
		}
		packet := emptyPacket
		if !p.Quiet {
			packet = wire.AppendBand(nil, wire.BandProgress, fmt.Appendf(nil, "Checking and replicating: %v\r", waited))
		}
		if _, err := s.Write(packet); err == nil {
			k.timer.Reset(keepAliveInterval)
		}
	})
	return k
}

// begin starts the answer before the push can apply. If a connection breaks
// before the first byte, Git's curl sends the request again, and the pusher
// would be told of the copy: that a push which applied was rejected.
func (k *keepAlive) begin() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.unbegun != nil {
		_, _ = k.unbegun.Write(emptyPacket) // A pusher who has gone is told nothing.
		k.unbegun = nil
	}
}

// stop returns once nothing more is written.
func (k *keepAlive) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopped = true; k.timer != nil {
		k.timer.Stop()
	}
}
