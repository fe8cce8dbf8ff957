package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var resolves = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_client_resolves_total", Help: "Submissions whose answer was late or lost.",
})
