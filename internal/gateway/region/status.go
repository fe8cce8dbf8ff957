package region

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/types"
)

// worryingLag makes a follower's status unhealthy.
const worryingLag = 10 * time.Second

var (
	receivedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_follower_received_bytes_total", Help: "Bytes of the primary's answers to this gateway.",
	})
	copySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "quorate_follower_copy_seconds", Help: "Time from a write's arrival at the primary until the follower has committed it.",
		Buckets: []float64{.025, .05, .1, .15, .2, .25, .3, .4, .5, .75, 1, 1.5, 2, 5, 15, 60, 600},
	})
	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_follower_lag_seconds", Help: "How far this follower is behind or, at the primary, the furthest of its followers.",
	}, worstLag)
	// running is the process's region, once it has another.
	running atomic.Pointer[Region]
)

// outage is one result of Parts.Outage.
type outage struct {
	at           time.Time
	down, groups uint32
}

// recentOutage spares most greetings a walk over all groups.
func (r *Region) recentOutage() *outage {
	o := r.counted.Load()
	if o == nil || time.Since(o.at) > time.Second {
		o = &outage{at: time.Now()}
		o.down, o.groups = r.Outage()
		r.counted.Store(o)
	}
	return o
}

// progress returns how far this region has copied, or nil for the primary.
func (r *Region) progress(s *standing) *types.CopyProgress {
	if s.leads() {
		return nil
	}
	c := r.crew.Load()
	if c == nil || c.term != s.Term {
		return &types.CopyProgress{Comparing: true}
	}
	p, now := new(types.CopyProgress), time.Now()
	for _, shard := range c.shards {
		if shard.AsOf.IsZero() {
			shard.AsOf = c.since
		}
		p.LagSeconds, p.Pending = max(p.LagSeconds, shard.Lag(now).Round(time.Millisecond).Seconds()), p.Pending+shard.Pending
		p.Comparing, p.Error = p.Comparing || shard.Comparing, cmp.Or(p.Error, shard.Error)
	}
	return p
}

// regions describes the members. Of another follower, a follower knows nothing.
func (r *Region) regions(s *standing) (all []types.RegionStatus) {
	for _, m := range byName(s.members) {
		status := types.RegionStatus{Name: m.Name, URLs: m.URLs, Prefixes: m.Prefixes, Primary: m.Name == s.Primary, Self: m.Name == s.Self}
		r.addresses.mu.Lock()
		said := r.addresses.reports[m.Name]
		r.addresses.mu.Unlock()
		switch silence := time.Since(cmp.Or(said.at, started)); {
		case m.Removed:
			continue
		case status.Self:
			status.Progress, status.Switching = r.progress(s), s.Phase != ""
		case s.leads():
			status.Progress = new(*cmp.Or(said.progress, &types.CopyProgress{Comparing: true}))
			if said.at.IsZero() || silence > lookLasts {
				status.Progress.LagSeconds, status.Progress.Error = status.Progress.LagSeconds+silence.Round(time.Second).Seconds(), "it has not been in touch"
			}
		}
		all = append(all, status)
	}
	return all
}

// AddStatus tells of the regions in a cluster's status. A follower's trouble does not make its primary unhealthy.
func (r *Region) AddStatus(ctx context.Context, status *types.Status) {
	s := r.standing.Load()
	if s == nil {
		return
	}
	status.Regions = r.regions(s)
	if status.ControlUp {
		posted, _ := r.control.Board(ctx, board, nil) // Without it there is only a hint less.
		status.KeepsUnsent = len(posted[unsentKey].Value) > 0
	}
	if p := r.progress(s); p != nil && (p.Comparing || p.LagSeconds > worryingLag.Seconds() || s.Phase != "") {
		status.Healthy, status.Problems = false, append(status.Problems, types.Problem{
			What: fmt.Sprintf("this follower of %s is %s", s.Primary, p),
			Do:   "It catches up by itself. If it does not, check the link and the primary's status. If the primary is lost, see `quorate promote --help`.",
		})
	}
}

func worstLag() (seconds float64) {
	if r := running.Load(); r != nil {
		for _, status := range r.regions(r.standing.Load()) {
			if status.Progress != nil {
				seconds = max(seconds, status.Progress.LagSeconds)
			}
		}
	}
	return seconds
}
