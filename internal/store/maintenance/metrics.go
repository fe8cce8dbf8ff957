package maintenance

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	choresWaiting = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_store_chores_waiting", Help: "Repositories that wait for housekeeping.",
	}, []string{"chore"})
	choreSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_store_chore_seconds_total", Help: "Time spent on housekeeping.",
	}, []string{"chore"})
	choreFailures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_store_chore_failures_total", Help: "Housekeeping that failed.",
	}, []string{"chore"})
)

// SetWaiting publishes how many repositories wait for a chore that has no Queue.
func SetWaiting(chore string, repos int) { choresWaiting.WithLabelValues(chore).Set(float64(repos)) }
