package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

// A call has whole entries, and takes no more once it has this many updates.
const maxUpdates = 100

var (
	calls = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_webhook_calls_total", Help: "Calls of post-receive webhooks.",
	}, []string{"result"})
	gaps = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_webhook_gaps_total", Help: "Times that a webhook was told of events that left history undelivered.",
	})
)

// Delivery is the body of a post-receive call.
type Delivery struct {
	Repository string `json:"repository"`
	Generation uint64 `json:"generation"`
	// LostThrough, if set, says that undelivered events up to that position have left history.
	LostThrough uint64        `json:"lost_through,omitempty"`
	Events      []types.Event `json:"events"`
}

// lag is the positions of a repository that a webhook has not taken. It is stored in the checkpoint of the cluster's webhook.
type lag struct {
	After   protocol.Position `json:"after"`
	Through protocol.Position `json:"through"`
	// events is all of their events, or else empty.
	events []types.FeedEvent
}

// debt is a lag, and the webhook that is to take it.
type debt struct {
	lag
	hook *pb.Webhook
	// place is the repository's present one, unless the lag has its events.
	place router.Place
	// generation, if set, is the repository's present one. It stands for that of events that are lost.
	generation uint64
	// hears, if set, chooses the writes whose events are owed.
	hears func(*pb.Push) bool
}

// call sends the start of a debt, and returns the position that the webhook has then reached.
func (e *engine) call(ctx context.Context, repo string, d debt) (_ protocol.Position, err error) {
	if len(d.events) == 0 {
		if d.lag, err = d.reread(ctx, e.cluster); err != nil {
			return 0, err
		}
	}
	delivery, through := d.firstCall()
	if delivery == nil {
		return through, nil
	}
	delivery.Generation = cmp.Or(delivery.Generation, d.generation)
	if err := e.post(ctx, d.hook, delivery); err != nil {
		return 0, err
	}
	if delivery.LostThrough > 0 {
		gaps.Inc()
		e.log.Error("events left history before the post-receive webhook took them", "repo", repo, "through", delivery.LostThrough)
	}
	return through, nil
}

// reread returns the start of the lag with its events, or with the one which says that they are lost.
func (d debt) reread(ctx context.Context, cluster router.Cluster) (lag, error) {
	l, place := d.lag, d.place
	after, present := place.IndexOf(l.After)
	if !present || after >= place.Position { // The group has been reopened, or the name purged and restored.
		through := max(l.Through, place.Shown(place.Position))
		return lag{l.After, through, []types.FeedEvent{gapEvent(place.Repo, through)}}, nil
	}
	h, err := readHistory(ctx, cluster, place, after, min(after+min(maxUpdates, uint64(l.Through-l.After)), place.Position))
	if d.hears != nil {
		h.Entries = withPushes(h.Entries, d.hears)
	}
	return lag{l.After, place.Shown(max(h.LostThrough, after+uint64(len(h.Entries)))), eventsOf(h)}, err
}

// withPushes returns entries that have only the wanted pushes.
func withPushes(entries []*pb.Entry, wanted func(*pb.Push) bool) (chosen []*pb.Entry) {
	for _, e := range entries {
		pushes := slices.DeleteFunc(slices.Clone(e.Pushes), func(v *pb.Voted) bool { return !wanted(v.Push) })
		chosen = append(chosen, &pb.Entry{Position: e.Position, Pushes: pushes})
	}
	return chosen
}

// firstCall returns the first call for a lag's events, if they need any, and the position that it reaches.
func (l lag) firstCall() (d *Delivery, through protocol.Position) {
	updates := 0
	for _, e := range l.events {
		switch {
		case !isForWebhooks(e):
			continue
		case d == nil && e.Op == types.Gap:
			return &Delivery{Repository: e.Repository, LostThrough: e.Position, Events: []types.Event{}}, protocol.Position(e.Position)
		case d == nil:
			d = &Delivery{Repository: e.Repository, Generation: e.Generation}
		case e.Position != uint64(through) && (updates >= maxUpdates || e.Op == types.Gap || e.Generation != d.Generation):
			return d, through
		}
		d.Events, updates, through = append(d.Events, e.Event), updates+len(e.Updates), protocol.Position(e.Position)
	}
	return d, l.Through
}

func isForWebhooks(e types.FeedEvent) bool { return len(e.Updates) > 0 || e.Op == types.Gap }

func (e *engine) post(ctx context.Context, hook *pb.Webhook, delivery *Delivery) error {
	body, err := json.Marshal(delivery)
	if err != nil {
		return err
	}
	reply, err := e.client.Post(ctx, hook, "post-receive", body)
	if reply.OK() {
		calls.WithLabelValues("taken").Inc()
		return nil
	}
	calls.WithLabelValues("failed").Inc()
	return cmp.Or(err, fmt.Errorf("it answered with status %d", reply.Status))
}
