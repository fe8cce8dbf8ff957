package feed

import (
	"context"
	"errors"
	"sync/atomic"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/clustermap"
	"quorate/internal/feed/webhook"
)

const hooksRow = "cluster"

var errTurnedOff = errors.New("it has been turned off")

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
	hooks, _ := c.Lookup()
	return hooks
}

// Lookup is Get that also reports whether the webhooks have ever been set.
func (c *ClusterHooks) Lookup() (Hooks, bool) { return c.table.Get(hooksRow) }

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
	call := func(ctx context.Context, delivery Delivery) error {
		hook := c.Get().PostReceive
		if hook == nil { // The job ends a moment later.
			return errTurnedOff
		}
		return post(ctx, client, hook, delivery)
	}
	c.job.Run(ctx, self, wanted, func(ctx context.Context, checkpoint *atomic.Pointer[string]) {
		(&relay{feed: c.Feed, post: call, checkpoint: checkpoint}).run(ctx)
	})
}
