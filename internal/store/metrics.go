package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "quorate_store_sync_seconds", Help: "Time to write and sync the log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
	syncFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_store_sync_failures_total", Help: "Writes and syncs of the log that failed.",
	})
	logBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_store_log_bytes_total", Help: "Bytes written to the log.",
	})
	freeBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_store_free_bytes", Help: "Free space on the data folder's disk.",
	})
	stateLoads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_store_loads_total", Help: "Repositories read from the disk because they were not in memory.",
	})
)
