package push

import (
	"fmt"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
)

var emptyPacket = []byte(wire.KeepAlive)

// startKeepAlive returns nil if the pusher takes no side band.
func startKeepAlive(s *gateway.Session, p *wire.Push) *gateway.KeepAlive {
	if !p.SideBand {
		return nil
	}
	return s.KeepAlive(func(waited time.Duration) []byte {
		if p.Quiet {
			return emptyPacket
		}
		return wire.AppendBand(nil, wire.BandProgress, fmt.Appendf(nil, "Checking and replicating (request %s): %v\r", request.From(s.Ctx).ID, waited))
	})
}
