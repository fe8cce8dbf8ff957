package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/admission"
)

var (
	sessions = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_requests_total", Help: "Git requests, by transport and by whether they were served or met an error.",
	}, []string{"transport", "result"})
	heldBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_gateway_held_bytes", Help: "Memory and spool space that requests hold.",
	}, []string{"kind"})
	busyRefusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_busy_total", Help: "Requests refused for want of memory or spool space.",
	})
)

// CountSession counts a finished request.
func CountSession(transport string, err error) {
	result := "served"
	if err != nil {
		result = "error"
	}
	sessions.WithLabelValues(transport, result).Inc()
}

// NewBudget returns a budget of limit bytes, whose use is reported under kind.
func NewBudget(kind string, limit int64) *admission.Budget {
	return admission.NewBudget(limit, heldBytes.WithLabelValues(kind), busyRefusals)
}
