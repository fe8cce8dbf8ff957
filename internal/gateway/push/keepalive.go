package push

import (
	"fmt"
	"sync"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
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
	// session is nil if the pusher takes no side band.
	session *gateway.Session
}

func startKeepAlive(s *gateway.Session, p *wire.Push) *keepAlive {
	k := &keepAlive{}
	if !p.SideBand {
		return k
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.session = s
	var waited time.Duration
	k.timer = time.AfterFunc(keepAliveInterval, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.stopped {
			return
		}
		waited += keepAliveInterval
		packet := emptyPacket
		if !p.Quiet {
			packet = wire.AppendBand(nil, wire.BandProgress, fmt.Appendf(nil, "Checking and replicating (request %s): %v\r", request.From(s.Ctx).ID, waited))
		}
		if _, err := s.Write(packet); err == nil {
			k.timer.Reset(keepAliveInterval)
		}
	})
	return k
}

// begin starts the answer before the push can apply. Otherwise Git may send
// the push again, and the pusher would be told only what became of the copy.
func (k *keepAlive) begin() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.session != nil {
		k.session.Begin()
	}
}

// stop returns once nothing more is written.
func (k *keepAlive) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stopped = true
	if k.timer != nil {
		k.timer.Stop()
	}
}
