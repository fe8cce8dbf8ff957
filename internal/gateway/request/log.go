package request

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"quorate/internal/gateway/activity"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
)

// maxLoggedBytes bounds each text in a line that a client chose.
const maxLoggedBytes = 1024

var (
	latencyBuckets = prometheus.ExponentialBuckets(0.0005, 2, 17)

	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "quorate_gateway_request_seconds", Help: "Every request's time, by operation and outcome.", Buckets: latencyBuckets,
	}, []string{"operation", "outcome"})
	pushSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "quorate_gateway_push_seconds", Buckets: latencyBuckets,
		Help: "A push's wait, from its advertisement to its answer but without its upload, by outcome: accepted, refused, unknown, or why it was rejected.",
	}, []string{"outcome"})
	gitRequests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_requests_total", Help: "Git requests, by transport and by whether they were served or met an error.",
	}, []string{"transport", "result"})

	// These spare a request the search for its series.
	servedOverHTTP = sync.OnceValue(func() prometheus.Counter { return gitRequests.WithLabelValues("http", "served") })
	secondsOf      [operations][outcomes]func() prometheus.Observer
)

// Prometheus sees no rise in a series that appears with its first failures already counted.
func init() {
	for operation := range operations {
		for outcome := range outcomes {
			secondsOf[operation][outcome] = sync.OnceValue(func() prometheus.Observer {
				return requestSeconds.WithLabelValues(operation.String(), outcome.String())
			})
		}
	}
	pushSeconds.WithLabelValues("refused")
	pushSeconds.WithLabelValues("unknown")
	for operation := range Other {
		for outcome := Busy; outcome < outcomes; outcome++ {
			secondsOf[operation][outcome]()
		}
	}
}

// Log is where a gateway's requests are recorded. It is safe for concurrent use.
type Log struct {
	// Lines gets one for each request, when Later says so. It must not keep a record.
	Lines    slog.Handler
	Later    func(telemetry.Line)
	Activity *activity.Tally
	Failures Failures
	// Tracer is nil if tracing is off.
	Tracer  trace.Tracer
	Proxies Proxies
	// RequestTime is each request's allowance of time. With zero there are no deadlines.
	RequestTime time.Duration
	// Admit, unless nil, refuses a request that is over its tenant's rate.
	Admit func(context.Context, Asking) error
	// IsRegion, unless nil, reports whether a secret is that of another region.
	IsRegion func(secret string) bool

	watched watchlist
}

// Begin returns a new request, which is also the context to serve it in. The caller must Finish it.
func (l *Log) Begin(ctx context.Context, operation Operation, transport, remote string) (context.Context, *Request) {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	r := &Request{ID: hex.EncodeToString(id[:]), Operation: operation, Transport: transport, Remote: remote, log: l, began: time.Now()}
	if l.Tracer != nil {
		var span trace.Span
		ctx, span = l.Tracer.Start(ctx, operation.String(), trace.WithSpanKind(trace.SpanKindServer))
		if span.IsRecording() {
			r.span = span
		}
	}
	r.parent = ctx
	return r, r
}

// BeginPart is Begin for a part of ctx's request that is recorded by itself, under the same id.
func (l *Log) BeginPart(ctx context.Context, operation Operation, repo string) (context.Context, *Request) {
	whole := From(ctx)
	ctx, r := l.Begin(ctx, operation, whole.Transport, whole.Remote)
	r.ID, r.Repo, r.Subject, r.Admin, r.proxy = cmp.Or(whole.ID, r.ID), repo, whole.Subject, whole.Admin, whole.proxy
	r.ByAdmin = whole.ByAdmin
	r.Unlimited, r.unbilled, r.Sender, r.queuedBefore = whole.Unlimited, whole.unbilled, whole.Sender, whole.Queued()
	return ctx, r
}

// Finish records the request, and returns how long it took. One that was never ended is OK.
func (r *Request) Finish() time.Duration {
	if r.watched {
		r.unwatch()
	}
	r.took = time.Since(r.began) + r.early
	r.count(r.began.Add(r.took-r.early), r.took)
	r.bill()
	if r.span != nil {
		r.endSpan()
	}
	r.log.Later(r)
	return r.took
}

// Log implements telemetry.Line. It does all of a finished request's recording that can wait.
func (r *Request) Log() {
	now := r.began.Add(r.took - r.early)
	if r.Operation <= API && r.outcome != Rejected && r.outcome != Unauthenticated && protocol.ValidRepoName(r.Repo) == nil {
		r.log.Activity.AddRequest(now, r.Repo)
		failed := r.outcome.ClusterFailed()
		if failed {
			r.log.Activity.AddFailure(now, r.Repo)
		}
		if r.Operation == Fetch || failed && (r.Operation == AdvertiseFetch || r.Operation == List) {
			r.log.Activity.AddFetch(now, failed)
		}
	}
	r.writeLine(now, r.took)
}

func (r *Request) count(now time.Time, took time.Duration) {
	secondsOf[r.Operation][r.outcome]().Observe(took.Seconds())
	if r.outcome == Unauthenticated {
		return
	}
	r.log.Failures.note(r, now)
	if r.Operation < API {
		result := "served"
		if r.outcome != OK && r.Pushed == nil {
			result = "error"
		}
		if r.Transport == "http" && result == "served" {
			servedOverHTTP().Inc()
		} else {
			gitRequests.WithLabelValues(r.Transport, result).Inc()
		}
	}
	pushed := r.Pushed
	if pushed == nil && (r.Operation > Push || !r.outcome.ClusterFailed()) {
		return
	}
	if pushed == nil { // It failed before it could say what it pushes.
		pushed = &Pushed{}
	}
	waited := took + time.Duration(r.spent[Advertise].Load()-r.spent[Receive].Load())
	pushSeconds.WithLabelValues(r.pushOutcome()).Observe(waited.Seconds())
	r.log.Activity.AddPush(now, r.Repo, pushed.Ref, r.tallied(), waited)
}

func (r *Request) pushOutcome() string {
	switch {
	case r.outcome == Unknown:
		return "unknown"
	case r.outcome.ClusterFailed():
		return "refused"
	case r.Pushed.Verdict != "":
		return r.Pushed.Verdict
	}
	return r.outcome.String()
}

func (r *Request) tallied() activity.Result {
	switch {
	case r.outcome == OK:
		return activity.Accepted
	case r.outcome.ClusterFailed():
		return activity.Failed
	}
	return activity.Rejected
}

var lineRooms = sync.Pool{New: func() any { return new([28]slog.Attr) }}

func (r *Request) writeLine(now time.Time, took time.Duration) {
	level := slog.LevelInfo
	if r.outcome.ClusterFailed() {
		level = slog.LevelWarn
	}
	if !r.log.Lines.Enabled(context.Background(), level) {
		return
	}
	room := lineRooms.Get().(*[28]slog.Attr)
	defer lineRooms.Put(room)
	attrs := room[:0]
	attrs = append(attrs, slog.String("request", r.ID), slog.String("remote", r.Remote))
	text := func(key, value string) {
		if value != "" {
			attrs = append(attrs, slog.String(key, value[:min(len(value), maxLoggedBytes)]))
		}
	}
	text("proxy", r.proxy)
	text("call", r.Call)
	text("repo", r.Repo)
	message := r.Operation.String()
	if r.Pushed != nil {
		message = Push.String()
		text("pusher", r.Subject)
		text("ref", r.Pushed.Ref)
		attrs = append(attrs, r.Pushed.Details...)
		text("outcome", r.pushOutcome())
	} else {
		text("subject", r.Subject)
		text("outcome", r.outcome.String())
	}
	attrs = append(attrs, slog.Int64("bytes_in", r.bytesIn.Load()), slog.Int64("bytes_out", r.bytesOut.Load()))
	attrs = append(attrs, slog.Duration("took", (took+time.Duration(r.spent[Advertise].Load())).Round(time.Microsecond)))
	for phase := range phases {
		if spent := time.Duration(r.spent[phase].Load()).Round(time.Microsecond); spent > 0 {
			attrs = append(attrs, slog.Duration(phase.String(), spent))
		}
	}
	text("reason", r.reason)
	if r.span != nil {
		text("trace", r.span.SpanContext().TraceID().String())
	}
	// Not through a logger, which would spend as much again on finding this line's number.
	line := slog.NewRecord(now, level, message, 0)
	line.AddAttrs(slog.GroupAttrs("", attrs...)) // A group with no name is written as its members are, and spares the record a copy of them.
	_ = r.log.Lines.Handle(context.Background(), line)
}

func (r *Request) endSpan() {
	r.span.SetName(r.Operation.String())
	r.span.SetAttributes(
		attribute.String("quorate.request", r.ID), attribute.String("quorate.repo", strings.ToValidUTF8(r.Repo[:min(len(r.Repo), maxLoggedBytes)], "")),
		attribute.String("quorate.subject", r.Subject), attribute.String("quorate.outcome", r.outcome.String()),
	)
	if r.outcome.ClusterFailed() {
		r.span.SetStatus(codes.Error, r.outcome.String())
	}
	r.span.End()
}
