package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/webhook"
)

const (
	// A call has whole entries, and takes no more once it has this many updates.
	maxUpdates = 100
	// saveGap spaces the entries that raise the cursor. A failover repeats about this much.
	saveGap = time.Second

	firstRetry = 250 * time.Millisecond
	maxRetry   = time.Minute
	// standbyGap is the least time between two looks at whether the first replica is still up.
	standbyGap = 500 * time.Millisecond
	// takeOverAfter is how long the cursor may stand still before every replica
	// tries, since the first may be up, and yet stale or cut off from the webhook.
	takeOverAfter = 2 * time.Minute
)

var (
	behind = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_webhook_backlogs", Help: "Repositories on this node with events that their post-receive webhook has not taken.",
	})
	calls = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_webhook_calls_total", Help: "Calls of post-receive webhooks.",
	}, []string{"result"})
	gaps = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_webhook_gaps_total", Help: "Times that a webhook was told of events that left history undelivered.",
	})
	failureLog = rate.Sometimes{First: 10, Interval: time.Second}
)

// Delivery is the body of a post-receive call.
type Delivery struct {
	Repository string `json:"repository"`
	Generation uint64 `json:"generation"`
	// LostThrough, if set, says that undelivered events up to that position have left history.
	LostThrough uint64        `json:"lost_through,omitempty"`
	Events      []types.Event `json:"events"`
}

// progress is what one turn leaves for the next.
type progress struct {
	// sent is the position that the webhook has taken from this node.
	sent protocol.Position
	// saved is the cursor as this node last published it, and savedAt when that was first seen.
	saved   uint64
	savedAt time.Time
	// retries is nil unless the last call failed.
	retries *backoff.ExponentialBackOff
}

type deliverer struct {
	*Deliverer
	ctx     context.Context
	cluster router.Cluster
}

// turn makes at most one call for a repository, whose state on this node is local.
func (d *deliverer) turn(b *backlog, local *pb.State) pause {
	if !protocol.HasUndelivered(local) {
		return pause{}
	}
	if cursor := local.Meta.Delivered; cursor != b.saved {
		b.saved, b.savedAt = cursor, time.Now()
	}
	if still := time.Since(b.savedAt); still < takeOverAfter && !d.first(b.repo) {
		return pause{Duration: max(standbyGap, still/8)}
	}
	wait, err := d.advance(b)
	if err == nil {
		b.retries = nil
		return pause{wait, true}
	}
	if d.ctx.Err() == nil {
		failureLog.Do(func() { d.log.Warn("post-receive webhook is not delivered", "repo", b.repo, "error", err) })
	}
	if b.retries == nil {
		b.retries = newRetries()
	}
	return pause{Duration: min(b.retries.NextBackOff(), maxRetry)}
}

func newRetries() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRetry, Multiplier: 2, RandomizationFactor: 0.25, MaxInterval: maxRetry}
}

// advance sends the next events, and raises the cursor if that is due. It asks
// a majority first, so that a stale node neither repeats much nor calls an old URL.
func (d *deliverer) advance(b *backlog) (wait time.Duration, err error) {
	state, place, err := router.Current(d.ctx, d.cluster, b.repo)
	if err != nil || !protocol.HasUndelivered(state) {
		return maxRetry, err // This node will hear when it catches up.
	}
	delivered, end := place.At(state.Meta.Delivered), place.At(state.Position)
	b.sent = max(b.sent, delivered)
	if b.sent < end {
		err = d.send(b, state, place)
	}
	wait = saveGap - time.Since(b.savedAt)
	if wait <= 0 && b.sent > delivered {
		// If this fails, a later turn finds the cursor behind and tries again.
		d.cluster.Push(b.repo, &pb.Push{
			Op: pb.Op_OP_DELIVERED, Generation: state.Meta.Generation, Meta: &pb.Meta{Delivered: b.sent.Index()},
		}, nil)
		wait = saveGap
	}
	if b.sent < end {
		wait = 0
	}
	return wait, err
}

func (d *deliverer) send(b *backlog, state *pb.State, place router.Place) error {
	delivery, through, err := d.gather(state, place, b.sent.Index())
	if err == nil && (len(delivery.Events) > 0 || delivery.LostThrough > 0) {
		err = post(d.ctx, d.hooks, hookOf(state), delivery)
	}
	if err != nil {
		return err
	}
	b.sent = place.At(through)
	if delivery.LostThrough > 0 {
		gaps.Inc()
		d.log.Error("events left history before the post-receive webhook took them", "repo", b.repo, "through", through)
	}
	return nil
}

// gather returns the delivery that follows a position, and the position that it reaches.
func (d *deliverer) gather(state *pb.State, place router.Place, after uint64) (_ Delivery, through uint64, _ error) {
	delivery := Delivery{Repository: place.Repo, Generation: state.Meta.Generation, Events: []types.Event{}}
	entries, err := router.Entries(d.ctx, d.cluster, place, after, min(maxUpdates, state.Position-after))
	if errors.Is(err, router.ErrTrimmed) {
		through, err = router.LastTrimmed(d.ctx, d.cluster, place, after)
		delivery.LostThrough = uint64(place.At(through))
		return delivery, through, err
	}
	for updates := 0; len(entries) > 0 && updates < maxUpdates; entries = entries[1:] {
		for _, event := range types.EventsOf(entries[0], place.Lineage, false) {
			delivery.Events, updates = append(delivery.Events, event), updates+len(event.Updates)
		}
		through = entries[0].Position
	}
	return delivery, through, err
}

func post(ctx context.Context, client *webhook.Client, hook *pb.Webhook, delivery Delivery) error {
	body, err := json.Marshal(delivery)
	if err != nil {
		return err
	}
	reply, err := client.Post(ctx, hook, "post-receive", body)
	if reply.OK() {
		calls.WithLabelValues("taken").Inc()
		return nil
	}
	calls.WithLabelValues("failed").Inc()
	if err == nil {
		err = fmt.Errorf("it answered with status %d", reply.Status)
	}
	return err
}
