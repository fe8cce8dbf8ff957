package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	sentMessages   = promauto.NewCounter(metric("sent_messages_total", "Messages written to other processes."))
	sentBatches    = promauto.NewCounter(metric("sent_batches_total", "Batches written, heartbeats included."))
	sentHeartbeats = promauto.NewCounter(metric("sent_heartbeats_total", "Batches written that carried no message."))
	sentBytes      = promauto.NewCounter(metric("sent_bytes_total", "Bytes written, before TLS."))
	downs          = promauto.NewCounter(metric("peer_downs_total", "Times that a node which was up was found down."))
	refused        = promauto.NewCounter(metric("refused_connections_total", "Accepted connections whose handshake failed."))
	dropped        = promauto.NewCounterVec(metric("dropped_messages_total", "Messages dropped before they were written."), []string{"why"})
	overdues       = promauto.NewCounter(metric("peer_overdues_total", "Times that a node's answer to a ping was late."))
	slowPeer       = promauto.NewGaugeVec(prometheus.GaugeOpts(metric("slow_peer", "1 for each node that this process finds slow.")), []string{"peer", "cause"})
	roundTrip      = promauto.NewGauge(prometheus.GaugeOpts(metric("round_trip_seconds", "How long a slow round trip to the median node takes.")))
	slowPeers      = promauto.NewGauge(prometheus.GaugeOpts(metric("slow_peers", "Nodes that this process finds slow. The metric slow_peer names them.")))
)

var droppedInOutage = dropped.WithLabelValues("silent")

func metric(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Namespace: "quorate", Subsystem: "transport", Name: name, Help: help}
}
