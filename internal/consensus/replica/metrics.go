package replica

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

var (
	replays = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_replica_replays_total", Help: "Entries whose pushes had to be run when the entry came.",
	})
	spanned = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_replica_unpacked_entries_total", Help: "Committed entries that were taken without judging their pushes again.",
	})
	diverged = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_replica_wrong_total", Help: "Times that a replica was outvoted or found damaged.",
	})
	repairs = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_replica_repairs_total", Help: "Pages of entries, snapshots, and snapshots in a batch that were taken from a peer.",
	}, []string{"kind"})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_replica_failures_total", Help: "Steps that failed on this node's disk.",
	}, []string{"step"})

	// A failing disk fails every push. The counter has the number, and the log a sample.
	failureLog = rate.Sometimes{First: 10, Interval: time.Second}
)
