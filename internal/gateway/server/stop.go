package server

import (
	"context"
	"log/slog"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/httploop"
)

const (
	// A load balancer is in use if the settings say so, or if one has asked /readyz within probeMemory.
	probeMemory = time.Minute
	// drainPoll is how often a stopping gateway looks whether its clients are done.
	drainPoll = 20 * time.Millisecond
	flushTime = 5 * time.Second
	// proxyTime is how long a stopping gateway takes a proxy's connections. No push that has begun is awaited for longer.
	proxyTime = time.Minute
)

// stop gives load balancers notice, then refuses new conversations, and returns once the others have ended or had their time.
func (rs *routes) stop(server *httploop.Server, times config.Stop) {
	rs.stopping.Store(true)
	g, notice := rs.endpoints.Load().parts, rs.endpoints.Load().region.GiveNotice()
	if probed := rs.probedAt.Load(); g.Config.BehindProxy || probed != nil && time.Since(*probed) < probeMemory {
		slog.Info("stopping: /readyz fails, and requests are still served", "for", times.Notice)
		notice = max(notice, times.Notice.Duration)
	}
	time.Sleep(notice)
	// These fetches may have ended long ago, so the wait for them refuses nobody.
	for end := time.Now().Add(min(githttp.RequestGap, times.Drain.Duration)); rs.connections.MayBeFetching() && time.Now().Before(end); {
		time.Sleep(drainPoll)
	}
	slog.Info("stopping: waiting for the pushes and fetches in progress", "at_most", times.Drain)
	ctx, cancel := context.WithTimeout(context.Background(), times.Drain.Duration)
	defer cancel()
	g.drain.Close()
	rs.close()
	// A proxy may go on sending the POSTs of new conversations, which look like those of old ones. Only a refused connection moves them on.
	if g.Config.BehindProxy {
		defer time.AfterFunc(min(proxyTime, times.Drain.Duration/2), server.TurnAway).Stop()
	}
	// In this order, as an expected push that arrives goes from the one to the other.
	for rs.connections.ExpectMore() || !g.drain.Idle() {
		if wake.After(ctx, drainPoll) != nil {
			slog.Warn("stopping: stop.drain has passed, so the requests in progress are cut off")
			return
		}
	}
	// All that is left is to send the ends of answers. A client that does not read its own is not waited for.
	ctx, cancel = context.WithTimeout(ctx, flushTime)
	defer cancel()
	_ = server.Shutdown(ctx)
}
