package smart

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"time"

	"quorate/internal/base/wake"
)

// A gateway is probed every probeGap, and passed over for unreadyFor after a probe has failed.
const probeGap, unreadyFor = time.Second, 3 * time.Second

// Balance does what the supplied settings make a load balancer do, until ctx ends: it passes over
// the gateways that are not ready, and of the others chooses the one with the fewest sessions.
func (c *Client) Balance(ctx context.Context) {
	c.balanced.Store(true)
	var probing sync.WaitGroup
	for _, g := range c.gateways {
		probing.Go(func() {
			prober := &http.Client{Timeout: dialTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: g.roots}}}
			defer prober.CloseIdleConnections()
			for wake.After(ctx, probeGap) == nil {
				if !g.isReady(ctx, prober) {
					g.deadUntil.Store(time.Now().Add(unreadyFor).UnixNano())
				}
			}
		})
	}
	probing.Wait()
}

func (g *gateway) isReady(ctx context.Context, prober *http.Client) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url.JoinPath("readyz").String(), nil)
	if err != nil {
		return false
	}
	response, err := prober.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
