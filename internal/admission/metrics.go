package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	slotsByPool = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_admission_turns", Help: "How much work may run at once. It falls while live work is slow.",
	}, []string{"pool"})
	waitingByPool = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_admission_waiting", Help: "Work that is waiting for a turn.",
	}, []string{"pool"})

	regimeGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_admission_state", Help: "Why a gateway limits live work: 0 if it does not, 1 a storm, 2 an overload, 3 an overload by very many repositories.",
	})
	heldRate = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_storm_rate", Help: "Calls a second to which busy repositories are held for the others' sake, or 0.",
	})

	exported    atomic.Pointer[Load]
	waitSeconds [classes]prometheus.Observer
	refusals    [classes]prometheus.Counter
)

func init() {
	exported.Store(&Load{})
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_admission_slowdown", Help: "How many times longer live work takes than when this process is calm.",
	}, func() float64 { return exported.Load().Slowdown(time.Now()) })
	waits := promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "quorate_admission_wait_seconds", Help: "Time spent waiting for a turn, by work that found none free.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"class"})
	refused := promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_admission_refused_total", Help: "Work refused because the queue was full or the wait too long.",
	}, []string{"class"})
	for class := range classes {
		waitSeconds[class], refusals[class] = waits.WithLabelValues(class.String()), refused.WithLabelValues(class.String())
	}
}

type poolGauges struct{ slots, waiting prometheus.Gauge }

func newPoolGauges(pool string) poolGauges {
	return poolGauges{slotsByPool.WithLabelValues(pool), waitingByPool.WithLabelValues(pool)}
}

func (g poolGauges) set(slots, waiting int) {
	g.slots.Set(float64(slots))
	g.waiting.Set(float64(waiting))
}

func (d *detector) export() {
	regimeGauge.Set(float64(d.regime))
	if d.regime == unlimited {
		heldRate.Set(0)
	} else {
		heldRate.Set(d.rate.dequeued)
	}
}

// ExportMetric publishes l as the process's load. It replaces any other.
func (l *Load) ExportMetric() { exported.Store(l) }
