package gateway

import (
	"context"
	"encoding/hex"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

var (
	pushSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "quorate_gateway_push_seconds",
		Help:    "Time from having a whole push to its answer, by outcome: accepted, refused, unknown, or why it was rejected.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 17),
	}, []string{"outcome"})
	packBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_pack_bytes_total", Help: "Size of the packs received.",
	})
	sessions = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_requests_total", Help: "Git requests, by transport and by whether they were served or met an error.",
	}, []string{"transport", "result"})
	fetches = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_fetches_total", Help: "Rounds of fetches, answered in process or by stock Git.",
	}, []string{"path"})
	fetchesInProcess, fetchesRelayed = fetches.WithLabelValues("in_process"), fetches.WithLabelValues("stock")
	fetchesShared                    = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_shared_packs_total", Help: "Small fetches answered with the pack of an identical one.",
	})

	heldBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_gateway_held_bytes", Help: "Memory and spool space that requests hold.",
	}, []string{"kind"})
	busyRefusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_busy_total", Help: "Requests refused for want of memory or spool space.",
	})
)

// Prometheus sees no rise in a series that appears with its first failures already counted.
func init() {
	pushSeconds.WithLabelValues("refused")
	pushSeconds.WithLabelValues("unknown")
}

func countSession(transport string, err error) {
	result := "served"
	if err != nil {
		result = "error"
	}
	sessions.WithLabelValues(transport, result).Inc()
}

func verdictName(v pb.Verdict) string { return strings.ToLower(pb.Verdict_name[int32(v)]) }

// record logs and counts a finished write.
func (g *Gateway) record(w *write, answer router.Answer, took time.Duration) {
	accepted := answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED
	outcome, level := "refused", slog.LevelWarn
	switch answer.Status {
	case router.Decided:
		outcome, level = verdictName(answer.Outcome.Verdict), slog.LevelInfo
	case router.Unknown:
		outcome = "unknown"
	}
	pushSeconds.WithLabelValues(outcome).Observe(took.Seconds())
	packBytes.Add(float64(w.pack.about.GetSize()))
	ref := answer.Outcome.GetRef()
	if ref == "" && len(w.push.Updates) > 0 {
		ref = w.push.Updates[0].Ref
	}
	ref = ref[:min(len(ref), g.limits.MaxRefNameBytes)]
	g.Activity.Add(time.Now(), w.repo, ref, accepted, took)

	if !g.Log.Enabled(context.Background(), level) {
		return
	}
	// Not through the logger, which would spend as much again on finding this line's number.
	line := slog.NewRecord(time.Now(), level, "push", 0)
	line.AddAttrs(
		slog.String("id", hex.EncodeToString(answer.ID)), slog.String("op", pb.Op_name[int32(w.push.Op)]),
		slog.String("repo", w.repo), slog.String("pusher", w.push.Pusher), slog.String("ref", ref),
		slog.Int("updates", len(w.push.Updates)), slog.String("outcome", outcome),
		slog.Uint64("position", answer.Position), slog.Duration("took", took),
	)
	if !accepted {
		line.AddAttrs(slog.String("reason", reasonOf(answer)))
	}
	_ = g.Log.Handler().Handle(context.Background(), line)
}
