package bulk

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	streams     = promauto.NewCounterVec(metric("streams_total", "Streams that this node answered."), []string{"kind", "result"})
	packings    = promauto.NewCounter(metric("upload_packs_total", "Packs begun for clones and large fetches."))
	cacheHits   = promauto.NewCounter(metric("cache_hits_total", "Clones and fetches that shared another's pack."))
	retries     = promauto.NewCounter(metric("read_retries_total", "Long reads that this gateway started again at another replica."))
	copiedBytes = promauto.NewCounter(metric("copied_bytes_total", "Bytes sent to repair peers."))
)

func metric(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Namespace: "quorate", Subsystem: "bulk", Name: name, Help: help}
}

func countStream(kind string, err error) {
	result := "ok"
	if errors.Is(err, ErrBusy) {
		result = "busy"
	} else if err != nil {
		result = "failed"
	}
	streams.WithLabelValues(kind, result).Inc()
}
