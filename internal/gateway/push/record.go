package push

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
)

// Prometheus sees no rise in a series that appears with its first failures already counted.
func init() {
	pushSeconds.WithLabelValues("refused")
	pushSeconds.WithLabelValues("unknown")
}

func verdictName(v pb.Verdict) string { return strings.ToLower(pb.Verdict_name[int32(v)]) }

// record logs and counts a finished write.
func (svc *Service) record(w *write, answer router.Answer, took time.Duration) {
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
	ref = ref[:min(len(ref), svc.limits.MaxRefNameBytes)]
	svc.Activity.Add(time.Now(), w.repo, ref, accepted, took)

	if !svc.Log.Enabled(context.Background(), level) {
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
	_ = svc.Log.Handler().Handle(context.Background(), line)
}
