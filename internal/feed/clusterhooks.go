package feed

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/clustermap"
	"quorate/internal/feed/webhook"
)

const (
	hooksRow = "cluster"
	// clusterCalls bounds the calls in progress of the cluster's post-receive webhook.
	clusterCalls = 64
	clusterPage  = 2000
)

// Hooks are the webhooks of every repository. Either may be nil.
type Hooks struct {
	PreReceive  *pb.Webhook `json:"pre_receive,omitempty"`
	PostReceive *pb.Webhook `json:"post_receive,omitempty"`
}

// ClusterHooks keeps the cluster's webhooks in control, and calls the post-receive one. That is
// done by one gateway at a time, as a reader of the feed, so it adds no write to any repository.
type ClusterHooks struct {
	table *clustermap.Table[Hooks]
	job   clustermap.Job
	// Feed must be set before Change or Run is called.
	Feed *Reader
}

// NewClusterHooks returns the webhooks that control holds.
func NewClusterHooks(control *clustermap.Client) *ClusterHooks {
	return &ClusterHooks{table: clustermap.NewTable[Hooks](control, "webhooks"), job: control.Job("post-receive")}
}

// Get never blocks.
func (c *ClusterHooks) Get() Hooks {
	hooks, _ := c.table.Get(hooksRow)
	return hooks
}

// Change stores what edit makes of the webhooks. A post-receive webhook that it turns on hears of what follows.
func (c *ClusterHooks) Change(ctx context.Context, edit func(*Hooks) error) error {
	return c.table.Update(ctx, hooksRow, func(old Hooks, _ bool) (Hooks, error) {
		hooks := old
		if err := edit(&hooks); err != nil || old.PostReceive != nil || hooks.PostReceive == nil {
			return hooks, err
		}
		now, err := c.Feed.start(ctx, Now)
		if err != nil {
			return hooks, err
		}
		return hooks, c.job.Reset(ctx, now.String())
	})
}

// Run takes its turn at calling the post-receive webhook, until ctx ends.
func (c *ClusterHooks) Run(ctx context.Context, self string, client *webhook.Client) {
	wanted := func() bool { return c.Get().PostReceive != nil }
	c.job.Run(ctx, self, wanted, func(ctx context.Context, cursor *atomic.Pointer[string]) {
		for ctx.Err() == nil {
			_ = persist(ctx, func() error { return c.deliverPage(ctx, client, cursor) }) // It fails only once ctx has ended.
		}
	})
}

func (c *ClusterHooks) deliverPage(ctx context.Context, client *webhook.Client, cursor *atomic.Pointer[string]) error {
	page, err := c.Feed.Read(ctx, *cursor.Load(), clusterPage, time.Minute)
	if errors.Is(err, ErrExpired) {
		gaps.Inc()
		slog.Error("events left history before the cluster's post-receive webhook took them", "error", err)
		cursor.Store(new(""))
	}
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(clusterCalls)
	for _, deliveries := range byRepository(page.Events) {
		calls.Go(func() error {
			for _, delivery := range deliveries {
				err := persist(ctx, func() error { return post(ctx, client, c.Get().PostReceive, *delivery) })
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	cursor.Store(&page.Cursor)
	return nil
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
