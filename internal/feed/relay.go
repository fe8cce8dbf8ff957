package feed

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/router"
	"quorate/internal/wake"
)

const (
	// clusterCalls bounds the calls in progress for one page of the feed.
	clusterCalls = 64
	clusterPage  = 2000
	// maxLagging bounds the checkpoint. If calls fail for more repositories, the webhook itself is down, and the feed waits.
	maxLagging = 256
)

// relay takes the feed to the cluster's post-receive webhook.
//
// A repository whose call fails is left behind, and catches up from its own history while the feed goes on.
//
// Invariants:
//   - Every event before the cursor has been taken, or is in its repository's lag. The checkpoint has both.
//   - A repository with a lag is called for only by its catchUp, so its calls stay in order.
type relay struct {
	feed       *Reader
	post       func(context.Context, Delivery) error
	checkpoint *atomic.Pointer[string]
	catching   sync.WaitGroup

	mu      sync.Mutex
	cursor  string
	lagging map[string]lag
}

// lag is the positions of a repository that the feed has passed, and the webhook has not taken.
type lag struct {
	After   protocol.Position `json:"after"`
	Through protocol.Position `json:"through"`
}

// run goes on from the checkpoint, which is a cursor and perhaps a space and the lags, until ctx ends.
func (r *relay) run(ctx context.Context) {
	defer r.catching.Wait()
	cursor, lags, _ := strings.Cut(*r.checkpoint.Load(), " ")
	r.mu.Lock()
	r.cursor, r.lagging = cursor, map[string]lag{}
	_ = json.Unmarshal([]byte(lags), &r.lagging) // A new checkpoint has none.
	for repo := range r.lagging {
		r.catching.Go(func() { r.catchUp(ctx, repo) })
	}
	r.mu.Unlock()
	for ctx.Err() == nil {
		_ = persist(ctx, func() error { return r.deliverPage(ctx) }) // It fails only once ctx has ended.
	}
}

// save needs mu.
func (r *relay) save() {
	lags, _ := json.Marshal(r.lagging) // Strings and numbers always encode.
	r.checkpoint.Store(new(r.cursor + " " + string(lags)))
}

func (r *relay) moveTo(cursor string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cursor = cursor
	r.save()
}

func (r *relay) deliverPage(ctx context.Context) error {
	page, err := r.feed.Read(ctx, r.cursor, clusterPage, time.Minute) // Only this goroutine changes the cursor.
	if errors.Is(err, ErrExpired) {
		gaps.Inc()
		slog.Error("events left history before the cluster's post-receive webhook took them", "error", err)
		r.moveTo("")
	}
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(clusterCalls)
	for _, deliveries := range byRepository(page.Events) {
		calls.Go(func() error {
			for _, delivery := range deliveries {
				if err := persist(ctx, func() error { return r.offer(ctx, delivery) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	r.moveTo(page.Cursor)
	return nil
}

// offer has the webhook take a delivery, or adds it to its repository's lag. It fails if neither can be done.
func (r *relay) offer(ctx context.Context, d *Delivery) error {
	if r.extendLag(d) {
		return nil
	}
	err := r.post(ctx, *d)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil || len(r.lagging) >= maxLagging {
		return err
	}
	r.lagging[d.Repository] = d.span()
	r.catching.Go(func() {
		if wake.After(ctx, firstRetry) == nil {
			r.catchUp(ctx, d.Repository)
		}
	})
	return nil
}

func (r *relay) extendLag(d *Delivery) (found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, found := r.lagging[d.Repository]
	if found {
		r.lagging[d.Repository] = lag{l.After, max(l.Through, d.span().Through)}
	}
	return found
}

func (d *Delivery) span() lag {
	first, last := d.LostThrough, d.LostThrough
	if len(d.Events) > 0 {
		first, last = d.Events[0].Position, d.Events[len(d.Events)-1].Position
	}
	return lag{protocol.Position(first - 1), protocol.Position(last)}
}

// takeUpTo notes that the webhook has a repository's events up to a position, and returns what is left of its lag.
func (r *relay) takeUpTo(repo string, position protocol.Position) (_ lag, left bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.save()
	l := r.lagging[repo]
	l.After = max(l.After, position)
	if l.After >= l.Through {
		delete(r.lagging, repo)
		return lag{}, false
	}
	r.lagging[repo] = l
	return l, true
}

// catchUp delivers a repository's lag, until none is left or ctx ends.
func (r *relay) catchUp(ctx context.Context, repo string) {
	for l, left := r.takeUpTo(repo, 0); left; {
		var taken protocol.Position
		err := persist(ctx, func() (err error) {
			taken, err = r.callAgain(ctx, repo, l)
			return err
		})
		if err != nil {
			return
		}
		l, left = r.takeUpTo(repo, taken)
	}
}

// callAgain makes at most one call for the start of a lag, and returns the position that the webhook has then reached.
func (r *relay) callAgain(ctx context.Context, repo string, l lag) (protocol.Position, error) {
	events, through, err := r.feed.reread(ctx, repo, l)
	deliveries := byRepository(events)[repo]
	if err != nil || len(deliveries) == 0 {
		return through, err
	}
	return deliveries[0].span().Through, r.post(ctx, *deliveries[0])
}

// reread returns the first events of a lag, or the one which says that they are lost, and the position that they reach.
func (r *Reader) reread(ctx context.Context, repo string, l lag) (events []types.FeedEvent, through protocol.Position, _ error) {
	_, place, err := router.Current(ctx, r.Cluster, repo)
	if err != nil {
		return nil, 0, err
	}
	if l.After.Lineage() != place.Lineage || l.After.Index() >= place.Position { // The group has been reopened.
		through = max(l.Through, place.At(place.Position))
		return []types.FeedEvent{gapEvent(repo, through)}, through, nil
	}
	after := l.After.Index()
	entries, err := router.Entries(ctx, r.Cluster, place, after, min(maxUpdates, uint64(l.Through-l.After), place.Position-after))
	if errors.Is(err, router.ErrTrimmed) {
		lost, err := router.LastTrimmed(ctx, r.Cluster, place, after)
		return []types.FeedEvent{gapEvent(repo, place.At(lost))}, place.At(lost), err
	}
	for _, entry := range entries {
		events, through = append(events, types.FeedEventsOf(repo, entry, place.Lineage)...), place.At(entry.Position)
	}
	return events, through, err
}

// byRepository makes the calls that the repositories' own webhooks would get.
func byRepository(events []types.FeedEvent) map[string][]*Delivery {
	all := map[string][]*Delivery{}
	for _, e := range events {
		if len(e.Updates) == 0 && e.Op != types.Gap {
			continue
		}
		deliveries := all[e.Repository]
		if len(deliveries) == 0 || !deliveries[len(deliveries)-1].takes(e) {
			deliveries = append(deliveries, &Delivery{Repository: e.Repository, Generation: e.Generation, Events: []types.Event{}})
		}
		if last := deliveries[len(deliveries)-1]; e.Op == types.Gap {
			last.LostThrough = e.Position
		} else {
			last.Events = append(last.Events, e.Event)
		}
		all[e.Repository] = deliveries
	}
	return all
}

// takes reports whether an event belongs in the same call.
func (d *Delivery) takes(e types.FeedEvent) bool {
	if len(d.Events) == 0 || e.Op == types.Gap || e.Generation != d.Generation {
		return false
	}
	updates := 0
	for _, event := range d.Events {
		updates += len(event.Updates)
	}
	return updates < maxUpdates || e.Position == d.Events[len(d.Events)-1].Position
}

// persist tries until it succeeds or ctx ends.
func persist(ctx context.Context, try func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, try() },
		backoff.WithBackOff(newRetries()), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) {
			failureLog.Do(func() { slog.Warn("the cluster's post-receive webhook is not delivered", "error", err) })
		}))
	return err
}
