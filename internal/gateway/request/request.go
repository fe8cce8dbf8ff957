// Package request follows one request through a gateway: its id, where its time
// went and how it ended. Each becomes a line of the access log, a count, and a trace if it is sampled.
package request

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"quorate/internal/base/admission"
	"quorate/internal/gateway/sender"
)

// Operation is what a request asks for.
type Operation int

// Git's requests come first.
const (
	AdvertisePush Operation = iota
	Push
	AdvertiseFetch
	List
	Fetch
	// API is any call of the API, and Write each change to a repository that one makes.
	API
	Write
	// Other is the status page, Git's empty probes, and whatever is not understood.
	Other
	operations
)

func (o Operation) String() string {
	return [operations]string{"advertise_push", "push", "advertise_fetch", "list", "fetch", "api", "write", "other"}[o]
}

// Continues reports whether the request follows an advertisement. Refusing it would waste what its Git command has already cost.
func (o Operation) Continues() bool { return o == Push || o == List || o == Fetch }

// Writes reports whether the request is a step of a change to a repository.
func (o Operation) Writes() bool { return o == AdvertisePush || o == Push || o == Write }

// Outcome is how a request ended.
type Outcome int

// The outcomes from Busy on are the cluster's failures.
const (
	OK Outcome = iota
	// Lost is a push that another push beat.
	Lost
	// Rejected is against a rule or a limit, malformed, or for something that does not exist.
	Rejected
	// Unauthenticated had no valid credentials. Git's first request has none.
	Unauthenticated
	// WebhookFailed is a push whose repository's own pre-receive webhook did not answer.
	WebhookFailed
	// Abandoned is a request whose client left.
	Abandoned
	Busy
	NoQuorum
	// Unknown is a push that applies whole or not at all.
	Unknown
	Failed
	outcomes
)

func (o Outcome) String() string {
	return [outcomes]string{"ok", "lost", "rejected", "unauthenticated", "webhook_failed", "abandoned", "busy", "no_quorum", "unknown", "failed"}[o]
}

// ClusterFailed reports whether the cluster, and not the client or its tenant, is to blame.
func (o Outcome) ClusterFailed() bool { return o >= Busy }

// Phase is a part of a request's time.
type Phase int

// Phases do not overlap. What is left of a request's time is the gateway's own work, and sending the answer.
const (
	// Advertise is the time that a push's advertisement took, in an earlier request.
	Advertise Phase = iota
	// Receive is the client's sending of its push.
	Receive
	// Queue is waiting for a turn.
	Queue
	// Race is a fetch's waiting for a turn because its subject keeps losing a race.
	Race
	// Locate is asking a majority where the repository stands, and Read asking one replica for more.
	Locate
	Read
	Webhook
	// Stage is handing a large pack to the replicas.
	Stage
	// Detect, Elect and Resolve are the parts of a router.Failover.
	Detect
	Elect
	Resolve
	// Commit is the coordinator's ordering and the replicas' vote.
	Commit
	phases
)

func (p Phase) String() string {
	return [phases]string{"advertise", "receive", "queue", "race", "locate", "read", "webhook", "stage", "detect", "elect", "resolve", "commit"}[p]
}

// Request belongs to the goroutine that serves it. Others may only read Subject, time its phases, and use its deadline and its context.
type Request struct {
	// ID is shown to the client.
	ID        string
	Operation Operation
	// Transport is "http" or "ssh".
	Transport, Remote string
	Repo, Subject     string
	// Call is the method and path of a request that is not Git's.
	Call string
	// Admin says that it is a call which only an admin may make.
	Admin bool
	// ByAdmin says that the write which it is making through the API is by an admin of that repository.
	ByAdmin bool
	// Unlimited says that an admin of the whole cluster is importing, restoring or backing up, which no tenant's limit stops.
	Unlimited bool
	// Ticket is nil unless it has asked the gate before it was parsed. TurnedAway says that the gate refused it then.
	Ticket     *admission.Ticket
	TurnedAway bool
	// Large says that a push's pack is too large for a message.
	Large bool
	// SendsPack says that the answer ends a fetch.
	SendsPack bool
	// Pushed is set once a write has its answer.
	Pushed *Pushed
	// Sender is nil unless the request is a client's, and may write. Its parts have the same.
	Sender *sender.Sender
	// PassedOnAt is zero unless a follower has said when it passed the request on.
	PassedOnAt time.Time

	lifetime
	log *Log
	// shownID holds ID.
	shownID [1]string
	began   time.Time
	// queuedBefore is how long the request of which it is a part had waited at the gate.
	queuedBefore time.Duration
	// early is how long it had waited by then.
	early time.Duration
	// took is set by Finish. After that only Log uses the request.
	took  time.Duration
	spent [phases]atomic.Int64
	// bytesIn and bytesOut count the bodies, without headers or encryption.
	bytesIn, bytesOut atomic.Int64
	// deadline is since began, and zero until Watch. Index is the request's place in Log.watched.
	deadline atomic.Int64
	index    int
	watched  bool
	// admitted says that its client has a right to Repo. Rated says that it is held to its tenant's rate, and unbilled that it is the operator's.
	admitted, rated, unbilled bool
	// passedOn says that a follower has held it to its tenant's rate already.
	passedOn bool
	// proxy is the peer that passed the request on, if Remote is not the peer.
	proxy string
	// span is nil unless the request is traced.
	span trace.Span
	// ended says that outcome and reason are set.
	ended   bool
	outcome Outcome
	reason  string
}

// Pushed is what there is to tell of a write.
type Pushed struct {
	// Ref is the reference that was to blame, or else the first. Verdict is the replicas' or the gateway's, if there is one.
	Ref, Verdict string
	Details      []slog.Attr
}

// IDHeader returns the request's id as the values of a header.
func (r *Request) IDHeader() []string {
	r.shownID[0] = r.ID
	return r.shownID[:]
}

// End sets the outcome, unless an earlier call has.
func (r *Request) End(outcome Outcome, reason string) {
	if !r.ended {
		r.ended, r.outcome, r.reason = true, outcome, reason
	}
}

// Add counts time toward a phase.
func (r *Request) Add(phase Phase, took time.Duration) { r.spent[phase].Add(int64(took)) }

// Spent returns the time that has been counted toward a phase.
func (r *Request) Spent(phase Phase) time.Duration { return time.Duration(r.spent[phase].Load()) }

// Queued returns how long the client has waited for its turns.
func (r *Request) Queued() time.Duration { return r.queuedBefore + r.Spent(Queue) }

// Timer is a phase in progress.
type Timer struct {
	request *Request
	phase   Phase
	// began is since the request did.
	began time.Duration
	span  trace.Span
}

// Start begins a phase.
func (r *Request) Start(phase Phase) Timer {
	t := Timer{request: r, phase: phase, began: time.Since(r.began)}
	if r.span != nil {
		_, t.span = r.log.Tracer.Start(trace.ContextWithSpan(context.Background(), r.span), phase.String())
	}
	return t
}

// Stop ends the phase.
func (t Timer) Stop() {
	t.request.Add(t.phase, time.Since(t.request.began)-t.began)
	if t.span != nil {
		t.span.End()
	}
}

// Span returns the phase's place in a trace, which is not valid unless the request is traced.
func (t Timer) Span() trace.SpanContext {
	if t.span == nil {
		return trace.SpanContext{}
	}
	return t.span.SpanContext()
}

// PassedOn reports whether a follower has passed the request on.
func (r *Request) PassedOn() bool { return r.passedOn }
