package push

import (
	"encoding/hex"
	"log/slog"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol/pb"
)

var packBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_gateway_pack_bytes_total", Help: "Size of the packs received.",
})

func verdictName(v pb.Verdict) string { return strings.ToLower(pb.Verdict_name[int32(v)]) }

// record tells the request how its write ended.
func (w *write) record() {
	answer := w.answer
	packBytes.Add(float64(w.pack.about.GetSize()))
	ref := answer.Outcome.GetRef()
	if ref == "" && len(w.push.Updates) > 0 {
		ref = w.push.Updates[0].Ref
	}
	r := request.From(w.ctx)
	r.Subject, answer.Err = w.push.Pusher, gateway.OrOverdue(r, answer.Err)
	r.Pushed = &request.Pushed{Ref: ref[:min(len(ref), w.limits.MaxRefNameBytes)], Details: []slog.Attr{
		slog.String("id", hex.EncodeToString(answer.ID)), slog.String("op", pb.Op_name[int32(w.push.Op)]),
		slog.Int("updates", len(w.push.Updates)), slog.Uint64("position", answer.Position),
	}}
	if w.push.OnBehalfOf != "" {
		r.Pushed.Details = append(r.Pushed.Details, slog.String("on_behalf_of", w.push.OnBehalfOf))
	}
	if answer.Status == router.Decided {
		r.Pushed.Verdict = verdictName(answer.Outcome.Verdict)
	}
	if outcome := outcomeOf(answer); outcome == request.OK {
		r.End(outcome, "")
	} else {
		r.End(outcome, reasonOf(answer))
	}
}

func outcomeOf(answer router.Answer) request.Outcome {
	switch answer.Status {
	case router.Unknown:
		return request.Unknown
	case router.Refused:
		return gateway.OutcomeOf(answer.Err)
	}
	switch answer.Outcome.Verdict {
	case pb.Verdict_ACCEPTED, pb.Verdict_ANSWERED:
		return request.OK
	case pb.Verdict_STALE, pb.Verdict_CONFLICT, pb.Verdict_OVERTAKEN:
		return request.Lost
	}
	return request.Rejected
}
