package feed

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"quorate/internal/auth/webhook"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

const (
	hooksRow = "cluster"
	// closeTimeout bounds the wait for the feed when the webhook is turned off.
	closeTimeout = 20 * time.Second
)

var errOvertaken = errors.New("another change has turned the webhook on")

// Hooks are the webhooks of every repository. Either may be nil.
type Hooks struct {
	PreReceive  *pb.Webhook `json:"pre_receive,omitempty"`
	PostReceive *pb.Webhook `json:"post_receive,omitempty"`
	// Paused says that the checkpoint has what was waiting when PostReceive was turned off. Earlier releases abandoned it.
	Paused bool `json:"paused,omitempty"`
	// Pause is new each time that PostReceive is turned off, to tell that checkpoint from an older one. Earlier releases leave it empty.
	Pause string `json:"pause,omitempty"`
	// PostReceiveUnset says that nobody has yet turned PostReceive on or off, so a restore may. Earlier releases leave it out.
	PostReceiveUnset bool `json:"post_receive_unset,omitempty"`
}

// MayBeOwed reports whether events may be waiting for a post-receive webhook.
func (h Hooks) MayBeOwed() bool { return h.PostReceive != nil || h.Paused }

// ClusterHooks keeps the cluster's webhooks in control, and calls the post-receive one. That is
// done by one gateway at a time, as a reader of the feed, so it adds no write to any repository.
type ClusterHooks struct {
	table hooksTable
	job   relayJob
	// takenOver is never run. Its checkpoint is the last term whose backlog went into job's, so control loses the two together.
	takenOver relayJob
	// Feed must be set before Change or Run is called.
	Feed *Reader
	// BacklogTerm returns the last term that left this region a backlog, or zero. It must outlast control's data.
	BacklogTerm func() uint64
	// OwesResets reports whether some resets of a forced switch may be yet to come. They stand for calls that were waiting,
	// so until then even a webhook that is off may skip nothing.
	OwesResets func(context.Context) bool
}

// hooksTable is a clustermap.Table. If control loses a row, the other processes give it back.
type hooksTable interface {
	Get(key string) (Hooks, bool)
	Refresh(ctx context.Context, prefix string) error
	Update(ctx context.Context, key string, change func(Hooks, bool) (Hooks, error)) error
}

// relayJob is a clustermap.Job. Only control has its checkpoint, which may so be missing or older than the row.
type relayJob interface {
	Checkpoint(ctx context.Context) (string, error)
	Reset(ctx context.Context, change func(checkpoint string) (string, error)) error
	Run(ctx context.Context, self string, wanted func() bool, work func(context.Context, *atomic.Pointer[string]))
}

// NewClusterHooks returns the webhooks that control holds.
func NewClusterHooks(control *clustermap.Client) *ClusterHooks {
	return &ClusterHooks{
		table: clustermap.NewTable[Hooks](control, "webhooks"), job: control.Job("post-receive"), takenOver: control.Job("post-receive-term"),
		BacklogTerm: func() uint64 { return 0 }, OwesResets: func(context.Context) bool { return false },
	}
}

// Get never blocks.
func (c *ClusterHooks) Get() Hooks {
	hooks, _ := c.Lookup()
	return hooks
}

// Lookup is Get that also reports whether the webhooks have ever been set.
func (c *ClusterHooks) Lookup() (Hooks, bool) { return c.table.Get(hooksRow) }

// Change stores what edit makes of the webhooks. A post-receive webhook that it turns on hears of what follows,
// and of what was waiting when the last one was turned off.
func (c *ClusterHooks) Change(ctx context.Context, edit func(*Hooks) error) error {
	var hooks Hooks
	var turnedOff bool
	err := c.table.Update(ctx, hooksRow, func(old Hooks, found bool) (Hooks, error) {
		hooks = old
		hooks.PostReceiveUnset = old.PostReceiveUnset || !found
		err := edit(&hooks)
		if turnedOff = old.PostReceive != nil && hooks.PostReceive == nil; turnedOff {
			hooks.Paused, hooks.Pause = true, rand.Text()
		} else if hooks.PostReceive != nil {
			hooks.Paused, hooks.Pause, hooks.PostReceiveUnset = false, "", false
		}
		if err != nil || old.PostReceive != nil || hooks.PostReceive == nil {
			return hooks, err
		}
		return hooks, c.resetWhileOff(ctx, old, checkpoint.opened)
	})
	if err != nil || !turnedOff || c.OwesResets(ctx) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	if err := c.resetWhileOff(ctx, hooks, checkpoint.closed); err != nil {
		slog.Warn("the cluster's next post-receive webhook will also hear of the events from now until it is set", "error", err)
	}
	return nil
}

// resetWhileOff stores what change makes of the checkpoint, unless the webhook has been on since it was as off says.
// It looks at that last, so that all which change has skipped in the feed is of the time when it was off.
func (c *ClusterHooks) resetWhileOff(ctx context.Context, off Hooks, change func(checkpoint, context.Context, *Reader, Hooks) (string, error)) error {
	err := c.job.Reset(ctx, func(text string) (string, error) {
		if !off.MayBeOwed() {
			text = Now
		}
		text, err := change(parseCheckpoint(text), ctx, c.Feed, off)
		if err == nil {
			err = c.table.Refresh(ctx, hooksRow)
		}
		if now := c.Get(); now.PostReceive != nil || now.Paused != off.Paused || now.Pause != off.Pause {
			err = errOvertaken
		}
		return text, err
	})
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

// Backlog returns all that the post-receive webhook has yet to take, for another region to take over. Writes must have stopped.
// A busy cluster's checkpoint is always many repositories behind, so it is given a few seconds to catch up.
func (c *ClusterHooks) Backlog(ctx context.Context) (string, error) {
	if _, err := c.dropIfPutBack(ctx); err != nil {
		return "", err
	}
	for began := time.Now(); ; {
		text, err := c.job.Checkpoint(ctx)
		if err != nil || !c.Get().MayBeOwed() {
			return "", err
		}
		backlog, err := parseCheckpoint(text).closed(ctx, c.Feed, c.Get())
		if !errors.Is(err, errTooManyLags) && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrReopened) {
			return backlog, err
		}
		if c.Get().Paused || time.Since(began) > 2*saveGap || wake.After(ctx, saveGap) != nil {
			return parseCheckpoint(text).closedByTime(ctx, c.Feed)
		}
	}
}

// HasCalls reports whether a backlog has anything for the webhook.
func HasCalls(backlog string) bool { return len(parseCheckpoint(backlog).lags) > 0 }

// TakeOver has the post-receive webhook hear of a term's backlog, and of what follows.
// A backlog of "" is unknown. The resets that follow stand for it, so even a webhook that is off may skip nothing from now on.
// Idle must fail if this region may have taken a write since it became a follower, as the webhook would miss that.
func (c *ClusterHooks) TakeOver(ctx context.Context, term uint64, backlog string, idle func() error) error {
	hooks := c.Get()
	if !hooks.MayBeOwed() {
		return nil
	}
	from := checkpoint{lags: parseCheckpoint(backlog).lags, off: true, pause: hooks.Pause}
	if _, all := from.lags[everyRepo]; all { // This region's clock may be behind, and will date its own writes.
		from.oweSince(time.Now().Add(-clockMargin).UnixMilli())
	}
	text, err := from.format()
	if hooks.PostReceive != nil || backlog == "" || c.OwesResets(ctx) {
		text, err = from.opened(ctx, c.Feed, Hooks{Pause: from.pause}) // In a follower it is as good as off.
	}
	if err := cmp.Or(err, idle()); err != nil {
		return err
	}
	return c.startFrom(ctx, text, term)
}

// startFrom stores a checkpoint that includes a term's backlog.
func (c *ClusterHooks) startFrom(ctx context.Context, text string, term uint64) error {
	if err := c.job.Reset(ctx, func(string) (string, error) { return text, nil }); err != nil {
		return err
	}
	return c.takenOver.Reset(ctx, func(string) (string, error) { return strconv.FormatUint(term, 10), nil })
}

// dropIfPutBack takes a checkpoint from before the last backlog for lost. The feed after its cursor does not have those calls.
func (c *ClusterHooks) dropIfPutBack(ctx context.Context) (dropped bool, _ error) {
	term := c.BacklogTerm()
	if term == 0 {
		return false, nil
	}
	text, err := c.takenOver.Checkpoint(ctx)
	if stored, _ := strconv.ParseUint(text, 10, 64); err != nil || stored >= term { // It is empty at first.
		return false, err
	}
	return true, c.startFrom(ctx, "", term)
}

// Run takes its turn at calling the post-receive webhook, until ctx ends.
func (c *ClusterHooks) Run(ctx context.Context, self string, cluster router.Cluster, client *webhook.Client, list Lister) {
	hook := func() *pb.Webhook { return c.Get().PostReceive }
	c.job.Run(ctx, self, func() bool { return hook() != nil }, func(ctx context.Context, checkpoint *atomic.Pointer[string]) {
		if dropped, err := c.dropIfPutBack(ctx); !dropped && err == nil { // Otherwise the job is taken again.
			relayFeed(ctx, c.Feed, cluster, client, hook, list, checkpoint)
		}
	})
}
