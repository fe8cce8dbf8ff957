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
	"quorate/internal/auth/webhook"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

// A call has whole entries, and takes no more once it has this many updates, or this many bytes of their names and options.
// JSON may write a byte as six, and a call that is too large for its receiver would be sent for ever.
const maxUpdates, maxCallBytes = 100, 128 << 10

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
	// StoredSum and Generation tell the repository from any other that has had its name.
	StoredSum  string `json:"stored_sum"`
	Generation uint64 `json:"generation"`
	// ID is that of its last event, or of the reset that it stands for. Parent is that of its first, and its events have none missing between them.
	ID     string `json:"id,omitempty"`
	Parent string `json:"parent,omitempty"`
	// LostThrough, if set, says that events up to that position have left history undelivered, or may have been undone.
	LostThrough uint64        `json:"lost_through,omitempty"`
	Events      []types.Event `json:"events"`
}

// lag is the positions of a repository that a webhook has not taken. It is stored in the checkpoint of the cluster's webhook.
type lag struct {
	After   protocol.Position `json:"after"`
	Through protocol.Position `json:"through"`
	// SinceMs, if set, stands for After: the webhook has taken all that is older.
	SinceMs int64 `json:"since_ms,omitempty"`
	// events is all of their events, or else empty.
	events []types.FeedEvent
}

// debt is a lag, and the webhook that is to take it.
type debt struct {
	lag
	hook *pb.Webhook
	// state and place are the repository's present ones, unless the lag has its events.
	state *pb.State
	place router.Place
	// generation, if set, is the repository's present one. It stands for that of events that are lost.
	generation uint64
	// hears, if set, chooses the writes whose events are owed.
	hears func(*pb.Push) bool
}

// call sends the start of a debt, and returns the position that the webhook has then reached.
func (e *engine) call(ctx context.Context, repo string, d debt) (_ protocol.Position, err error) {
	if d.After >= d.Through {
		return d.Through, nil
	}
	if len(d.events) == 0 {
		if d.lag, err = d.reread(ctx, e.cluster); err != nil {
			return 0, err
		}
	}
	held := eventMemory().For(repo)
	defer held.Release()
	if err := held.TakeUpTo(types.BytesOfEvents(d.events)); err != nil {
		return 0, err
	}
	delivery, through := d.firstCall()
	if delivery == nil {
		return through, nil
	}
	delivery.StoredSum = protocol.StoredSum(repo)
	if delivery.Generation = cmp.Or(delivery.Generation, d.generation); delivery.LostThrough != 0 {
		delivery.Repository = cmp.Or(protocol.NameIn(d.state.GetMeta()), delivery.Repository)
	}
	if err := e.post(ctx, d.hook, delivery); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(d.events, func(e types.FeedEvent) bool { return e.Op == types.Gap && e.Position == delivery.LostThrough }) {
		gaps.Inc()
		e.log.Error("events left history before the post-receive webhook took them", "repo", repo, "through", delivery.LostThrough)
	}
	return through, nil
}

// reread returns the start of the lag with its events, or with the one which says that they are lost.
func (d debt) reread(ctx context.Context, cluster router.Cluster) (lag, error) {
	l, place, origin := d.lag, d.place, d.state.GetMeta().GetOrigin()
	if uint64(l.After) < origin.GetShown() {
		return d.rereadCarried(ctx, cluster)
	} else if origin.GetFollows() { // They never crossed.
		return lag{After: l.After, Through: l.Through, events: []types.FeedEvent{gapEvent(place.Repo, l.Through)}}, nil
	}
	after, present, err := router.IndexOf(ctx, cluster, place, l.After)
	if err != nil {
		return l, err
	}
	if heldAt := origin.GetHeldAt(); heldAt > 0 && (uint64(l.After) == origin.Shown || present && after < heldAt) { // The reset comes next.
		after, present = heldAt, true
	}
	if !present || after == place.Position { // The lag begins in a timeline that was abandoned.
		through := max(l.Through, place.Shown())
		if next := place.Timelines.After(l.After); next.GetId() != 0 { // What follows the reset is still owed.
			through = protocol.StartOf(next)
		}
		return lag{After: l.After, Through: through, events: []types.FeedEvent{gapEvent(place.Repo, through)}}, nil
	}
	h, err := readHistory(ctx, cluster, place, after, min(after+min(maxUpdates, uint64(l.Through-l.After)), place.Position), feedpb.Chain_CHAIN_CALLS)
	through := protocol.Position(h.LostShown)
	if n := len(h.Entries); n > 0 {
		through = protocol.ShownEntry(h.Entries[n-1])
	}
	if d.hears != nil {
		h.Entries = withPushes(h.Entries, d.hears)
	}
	return lag{After: l.After, Through: through, events: eventsOf(h)}.past(l.After), err
}

// withPushes returns entries that have only the wanted pushes, and the resets of the others.
func withPushes(entries []*pb.Entry, wanted func(*pb.Push) bool) (chosen []*pb.Entry) {
	for _, e := range entries {
		var pushes []*pb.Voted
		for _, v := range e.Pushes {
			if wanted(v.Push) {
				pushes = append(pushes, v)
			} else if protocol.Resets(v) {
				pushes = append(pushes, &pb.Voted{Push: &pb.Push{Op: v.Push.Op, NewTimeline: v.Push.NewTimeline}, Outcome: v.Outcome})
			}
		}
		chosen = append(chosen, &pb.Entry{Position: e.Position, Offset: e.Offset, Id: e.Id, Parent: e.Parent, NewTimeline: e.NewTimeline, Pushes: pushes})
	}
	return chosen
}

// firstCall returns the first call for a lag's events, if they need any, and the position that it reaches.
func (l lag) firstCall() (d *Delivery, through protocol.Position) {
	updates, bytes := 0, 0
	for _, e := range l.events {
		switch {
		case !isForWebhooks(e):
			continue
		case d == nil && isLoss(e):
			d = &Delivery{Repository: e.Repository, Generation: e.Generation, ID: e.ID, LostThrough: e.Position, Events: []types.Event{}}
			return d, protocol.Position(e.Position)
		case d == nil:
			d = &Delivery{Repository: e.Repository, Generation: e.Generation, Parent: e.Parent}
		case e.Position == uint64(through):
		case updates >= maxUpdates, bytes >= maxCallBytes, isLoss(e), e.Generation != d.Generation, e.Repository != d.Repository, e.Parent != d.ID:
			return d, through
		}
		d.Events, updates, through = append(d.Events, e.Event), updates+len(e.Updates), protocol.Position(e.Position)
		d.ID, bytes = e.ID, bytes+chosenBytes(e.Event)
	}
	return d, l.Through
}

// chosenBytes is the size of what a pusher has chosen in an event.
func chosenBytes(e types.Event) (n int) {
	for _, option := range e.Options {
		n += len(option) + len(`"",`)
	}
	for _, u := range e.Updates {
		n += len(u.Ref)
	}
	return n
}

// body returns the call as JSON, with the bytes of options that are not UTF-8.
func (d *Delivery) body() ([]byte, error) {
	type event struct {
		types.Event
		RawOptions [][]byte `json:"options_base64,omitempty"`
	}
	events := make([]event, len(d.Events))
	for i, e := range d.Events {
		events[i] = event{e, webhook.RawOptions(e.Options)}
	}
	return json.Marshal(struct {
		*Delivery
		Events []event `json:"events"`
	}{d, events})
}

// isForWebhooks leaves out a copy, of whose writes the primary has told them.
func isForWebhooks(e types.FeedEvent) bool {
	return len(e.Updates) > 0 && e.Op != types.Copy || isLoss(e)
}

// isLoss reports whether an event has its receiver list the references again.
func isLoss(e types.FeedEvent) bool { return e.Op == types.Gap || e.IsReset() }

func (e *engine) post(ctx context.Context, hook *pb.Webhook, delivery *Delivery) error {
	body, err := delivery.body()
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
