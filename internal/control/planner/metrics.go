package planner

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/control/clustermap"
)

var (
	groupsMetric = prometheus.NewDesc("quorate_control_groups",
		"Groups that are moving, waiting to move, unavailable or closed, or whose repositories are uncounted. Only the planner reports it.", []string{"state"}, nil)
	repositoriesMetric = prometheus.NewDesc("quorate_control_repositories",
		"Repositories that are unavailable, unwritable or short of a copy. Only the planner reports it.", []string{"state"}, nil)
	overdueMetric = prometheus.NewDesc("quorate_control_overdue",
		"Repairs that keep failing, and other maintenance that is overdue. Only the planner reports it.", nil, nil)

	metrics gauges
)

func init() { prometheus.MustRegister(&metrics) }

// gauges works out the availability at each scrape, so it never shows an old one.
type gauges struct {
	// planner is nil unless this process plans.
	planner atomic.Pointer[planner]
	// waiting is how many steps the last plan had.
	waiting atomic.Int64
}

func (*gauges) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- groupsMetric
	descriptions <- repositoriesMetric
	descriptions <- overdueMetric
}

// Collect differs from Status only in taking each node's word from its report, as control cannot ask the nodes.
func (g *gauges) Collect(samples chan<- prometheus.Metric) {
	p := g.planner.Load()
	if p == nil || p.View().Cluster() == nil || p.stillListening(p.situation()) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), clustermap.AttemptTimeout)
	defer cancel()
	known := knowledge{view: p.View()}
	if known.readReports(ctx, p.Client) != nil {
		return
	}
	f := known.fleet(func(node string) (bool, []uint32) {
		return p.condition(node).up, known.reports[node].GetUsage().GetHeldGroups()
	})
	a := f.availability()
	overdue, _ := f.overdue()
	samples <- prometheus.MustNewConstMetric(overdueMetric, prometheus.GaugeValue, float64(overdue))
	for metric, counts := range map[*prometheus.Desc]map[string]int{
		groupsMetric: {
			"moving": a.groups.Moving, "waiting": int(g.waiting.Load()), "unavailable": a.groups.Unavailable, "closed": a.groups.Closed,
			"uncounted": a.repositories.UncountedGroups,
		},
		repositoriesMetric: {"unavailable": a.repositories.Unavailable, "unwritable": a.repositories.Unwritable, "short": a.repositories.Short},
	} {
		for state, count := range counts {
			samples <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(count), state)
		}
	}
}
