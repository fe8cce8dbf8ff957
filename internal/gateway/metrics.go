package gateway

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/admission"
)

var (
	heldBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_gateway_held_bytes", Help: "Memory and spool space that requests hold.",
	}, []string{"kind"})
	busyRefusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_busy_total", Help: "Requests refused for want of memory or spool space.",
	})
	repeatedAnswers = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_repeated_fetches_total", Help: "Rounds of fetches that got an earlier one's pack, and asked no node.",
	})
)

// NewBudget returns a budget of limit bytes, whose use is reported under kind.
func NewBudget(kind string, limit int64) *admission.Budget {
	return admission.NewBudget(limit, heldBytes.WithLabelValues(kind), busyRefusals)
}

// NewMemoryBudget returns the budget of all requests' memory.
func NewMemoryBudget(limit int64) *admission.Budget {
	budget := NewBudget("memory", limit)
	budget.TooLarge = fmt.Errorf("%w: %w", ErrNeverFits, OverLimit("the request's memory in bytes is", "request_memory_bytes", budget.Limit()))
	return budget
}

// NewGate returns a gate whose refusals count with the budgets'.
func NewGate(o admission.GateOptions) *admission.Gate {
	o.Refusals = busyRefusals
	return admission.NewGate(o)
}
