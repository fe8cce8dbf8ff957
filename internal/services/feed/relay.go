package feed

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/base/memory"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

const (
	clusterCalls = 64
	// While more than maxLagging repositories are behind whose last call has not failed, the feed waits.
	// It is also how many of the others have their events kept.
	maxLagging = 256
	// failingReads bounds the reads of histories a second for calls that are tried again, as in an outage all repositories may have one.
	failingReads = 200
	// One repository's events are kept while they take under one part in heldPart of the memory budget. If it is further behind,
	// they are read from its history.
	heldPart = 1024
)

var errTurnedOff = errors.New("it has been turned off")

// Lister calls each with the present position of every repository, deleted or not. It fails if it may have missed one.
type Lister func(ctx context.Context, each func(repo string, at protocol.Position)) error

// relay is the ledger of the cluster's webhook. It reads the feed, and owes each repository what it has read.
// The invariant is that every event before the cursor has been taken, or is in its repository's lag. The checkpoint has both.
type relay struct {
	*engine
	feed *Reader
	hook func() *pb.Webhook
	list Lister
	lags map[string]lag
	// failing has the repositories whose last call failed.
	failing map[string]bool
	rereads *rate.Limiter
	// shrunk is signalled when a lag ends or its call fails.
	shrunk chan struct{}
}

// relayFeed takes the feed to a webhook until ctx ends.
func relayFeed(ctx context.Context, feed *Reader, cluster router.Cluster, client *webhook.Client,
	hook func() *pb.Webhook, list Lister, checkpoint *atomic.Pointer[string],
) {
	reader := *feed
	reader.Chain = feedpb.Chain_CHAIN_CALLS
	r := &relay{
		feed: &reader, hook: hook, list: list, lags: map[string]lag{}, failing: map[string]bool{},
		rereads: rate.NewLimiter(failingReads, clusterCalls), shrunk: make(chan struct{}, 1),
	}
	r.engine = newEngine(r, client, clusterCalls, slog.Default())
	var following sync.WaitGroup
	following.Go(func() { r.follow(ctx, checkpoint) })
	r.run(ctx, cluster)
	following.Wait()
}

// follow goes on from the checkpoint until ctx ends.
func (r *relay) follow(ctx context.Context, saved *atomic.Pointer[string]) {
	var text string
	if !r.keepTrying(ctx, func() (err error) { // Control may have lost the checkpoint, or have one from when the webhook was off.
		text, err = parseCheckpoint(*saved.Load()).opened(ctx, r.feed, Hooks{PostReceive: new(pb.Webhook)})
		return err
	}) {
		return
	}
	from := parseCheckpoint(text)
	sinceMs := from.lags[everyRepo].SinceMs
	delete(from.lags, everyRepo)
	r.add(from.lags)
	if sinceMs != 0 && !r.keepTrying(ctx, func() error { return r.addHistories(ctx, sinceMs) }) {
		return
	}
	for cursor := from.cursor; ; {
		idle := r.awaitRoom(ctx, cursor, saved)
		if ctx.Err() != nil {
			return
		}
		wait := time.Minute
		if !idle {
			wait = saveGap
		}
		next, err := r.read(ctx, cursor, wait)
		if err == nil {
			cursor = next
			continue
		}
		r.warn(ctx, err)
		_ = wake.After(ctx, firstRetry) // The next round sees that ctx has ended.
	}
}

// keepTrying reports whether step succeeded before ctx ended.
func (r *relay) keepTrying(ctx context.Context, step func() error) bool {
	for err := step(); err != nil; err = step() {
		r.warn(ctx, err)
		if wake.After(ctx, saveGap) != nil {
			return false
		}
	}
	return true
}

func (r *relay) warn(ctx context.Context, err error) {
	if ctx.Err() == nil {
		failureLog.Do(func() { r.log.Warn("the cluster's post-receive webhook is not delivered", "error", err) })
	}
}

// read adds what follows a cursor to the lags, and returns the next cursor.
func (r *relay) read(ctx context.Context, cursor string, wait time.Duration) (string, error) {
	page, err := r.feed.Read(ctx, cursor, MaxPage, wait)
	switch {
	case errors.Is(err, ErrReopened): // Each repository's reset follows in the feed.
		return page.Cursor, nil
	case errors.Is(err, ErrExpired):
		r.log.Error("the cluster's post-receive webhook is further behind than the feed reaches, so it gets each repository's history", "error", err)
		if page, err = r.feed.Read(ctx, Now, MaxPage, 0); err == nil {
			err = r.addHistories(ctx, 0)
		}
	}
	r.add(lagsOf(page.Events))
	return page.Cursor, err
}

// addHistories owes every repository its history since a time, or all of it. Reading that shows what is no longer kept.
func (r *relay) addHistories(ctx context.Context, sinceMs int64) error {
	lags := map[string]lag{}
	err := r.list(ctx, func(repo string, at protocol.Position) {
		if at > 0 {
			lags[repo] = lag{Through: at, SinceMs: sinceMs}
		}
	})
	if err == nil {
		r.add(lags)
	}
	return err
}

// awaitRoom waits until the webhook has taken or refused all but a few lags, and saves them with the cursor if they fit.
// If they do not, the checkpoint stays where it is, and a gateway that takes over repeats more.
func (r *relay) awaitRoom(ctx context.Context, cursor string, saved *atomic.Pointer[string]) (idle bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.lags)-len(r.failing) > maxLagging && ctx.Err() == nil {
		r.mu.Unlock()
		select {
		case <-r.shrunk:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	if text, err := (checkpoint{cursor: cursor, lags: r.lags}).format(); err == nil {
		saved.Store(&text)
	}
	return len(r.lags) == 0
}

func lagsOf(events []types.FeedEvent) map[string]lag {
	lags := map[string]lag{}
	for _, e := range events {
		if isForWebhooks(e) {
			l, found := lags[e.Stored()]
			if !found {
				l.After = protocol.Position(e.Position - 1)
			}
			lags[e.Stored()] = lag{After: l.After, Through: protocol.Position(e.Position), events: append(l.events, e)}
		}
	}
	return lags
}

// add joins lags to those that their repositories have.
func (r *relay) add(lags map[string]lag) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for repo, l := range lags {
		if l = r.lags[repo].followedBy(l); types.BytesOfEvents(l.events) > memory.Budget()/heldPart {
			l.events = nil
		}
		r.lags[repo] = l
		r.note(repo, false)
	}
}

// followedBy returns a lag, which may be none, joined with a later one.
func (l lag) followedBy(later lag) lag {
	if l.Through == 0 {
		return later
	}
	joined := lag{After: l.After, Through: max(l.Through, later.Through), SinceMs: l.SinceMs}
	// A reset that seems to be a repeat may be that of a reopening under a wrong clock. Reading the history again shows which.
	mayHaveFallen := slices.ContainsFunc(later.events, func(e types.FeedEvent) bool { return e.IsReset() && e.Position <= uint64(l.Through) })
	if len(l.events) > 0 && len(later.events) > 0 && !mayHaveFallen {
		joined.events = slices.Concat(l.events, later.past(l.Through).events)
	}
	return joined
}

// past returns the part of a lag that follows a position.
func (l lag) past(position protocol.Position) lag {
	for len(l.events) > 0 && l.events[0].Position <= uint64(position) {
		l.events = l.events[1:]
	}
	if l.After = max(l.After, position); position > 0 {
		l.SinceMs = 0
	}
	return l
}

func (r *relay) url(repo string) (string, bool) {
	_, found := r.lags[repo]
	return "", found
}

func (r *relay) owed(ctx context.Context, repo string) (d debt, err error) {
	r.mu.Lock()
	d.lag = r.lags[repo]
	failing := r.failing[repo]
	r.mu.Unlock()
	if d.hook = r.hook(); d.hook == nil { // The job ends a moment later.
		return d, errTurnedOff
	}
	if len(d.events) == 0 && failing {
		err = r.rereads.Wait(ctx)
	}
	if len(d.events) == 0 && err == nil {
		d.state, d.place, err = router.Current(ctx, r.cluster, repo)
	}
	if d.SinceMs > protocol.LongAgoMs && err == nil {
		d.After, err = d.positionSince(ctx, r.cluster)
	}
	return d, err
}

func (r *relay) took(repo string, through protocol.Position) pause {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lags[repo].past(through)
	delete(r.failing, repo)
	if through == 0 {
		if len(r.failing) >= maxLagging {
			l.events = nil
		}
		r.failing[repo] = true
	}
	if r.lags[repo] = l; l.After >= l.Through {
		delete(r.lags, repo)
	}
	wake.Signal(r.shrunk)
	return pause{}
}
