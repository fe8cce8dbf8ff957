package feed

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/webhook"
	"quorate/internal/wake"
)

const (
	clusterCalls = 64
	// maxLagging bounds the checkpoint. While more repositories are behind, the feed waits.
	maxLagging = 256
	// maxHeld bounds the events that are kept for one repository. One that is further behind is read from its history.
	maxHeld = 2000
)

var errTurnedOff = errors.New("it has been turned off")

// relay is the ledger of the cluster's webhook. It reads the feed, and owes each repository what it has read.
// The invariant is that every event before the cursor has been taken, or is in its repository's lag. The checkpoint has both.
type relay struct {
	*engine
	feed *Reader
	hook func() *pb.Webhook
	lags map[string]lag
	// shrunk is signalled when a lag ends.
	shrunk chan struct{}
}

// relayFeed takes the feed to a webhook until ctx ends.
func relayFeed(ctx context.Context, feed *Reader, cluster router.Cluster, client *webhook.Client,
	hook func() *pb.Webhook, checkpoint *atomic.Pointer[string],
) {
	r := &relay{feed: feed, hook: hook, lags: map[string]lag{}, shrunk: make(chan struct{}, 1)}
	r.engine = newEngine(r, client, clusterCalls, slog.Default())
	var following sync.WaitGroup
	following.Go(func() { r.follow(ctx, checkpoint) })
	r.run(ctx, cluster)
	following.Wait()
}

// follow goes on from the checkpoint, which is a cursor and perhaps a space and the lags, until ctx ends.
func (r *relay) follow(ctx context.Context, checkpoint *atomic.Pointer[string]) {
	cursor, saved, _ := strings.Cut(*checkpoint.Load(), " ")
	var lags map[string]lag
	_ = json.Unmarshal([]byte(saved), &lags) // A new checkpoint has none.
	r.add(lags)
	for {
		saved, idle := r.awaitRoom(ctx)
		if ctx.Err() != nil {
			return
		}
		checkpoint.Store(new(cursor + " " + saved))
		wait := time.Minute
		if !idle {
			wait = saveGap
		}
		page, err := r.feed.Read(ctx, cursor, MaxPage, wait)
		switch {
		case err == nil:
			r.add(lagsOf(page.Events))
			cursor = page.Cursor
			continue
		case errors.Is(err, ErrExpired):
			gaps.Inc()
			r.log.Error("events left history before the cluster's post-receive webhook took them", "error", err)
			cursor = ""
		case ctx.Err() == nil:
			failureLog.Do(func() { r.log.Warn("the cluster's post-receive webhook is not delivered", "error", err) })
		}
		_ = wake.After(ctx, firstRetry) // The next round sees that ctx has ended.
	}
}

// awaitRoom waits until the lags are few enough to save, and returns them as text.
func (r *relay) awaitRoom(ctx context.Context) (saved string, none bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.lags) > maxLagging && ctx.Err() == nil {
		r.mu.Unlock()
		select {
		case <-r.shrunk:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	data, _ := json.Marshal(r.lags) // Strings and numbers always encode.
	return string(data), len(r.lags) == 0
}

func lagsOf(events []types.FeedEvent) map[string]lag {
	lags := map[string]lag{}
	for _, e := range events {
		if isForWebhooks(e) {
			l, found := lags[e.Repository]
			if !found {
				l.After = protocol.Position(e.Position - 1)
			}
			lags[e.Repository] = lag{l.After, protocol.Position(e.Position), append(l.events, e)}
		}
	}
	return lags
}

// add joins lags to those that their repositories have.
func (r *relay) add(lags map[string]lag) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for repo, l := range lags {
		if old, found := r.lags[repo]; found {
			joined := lag{After: old.After, Through: max(old.Through, l.Through)}
			if len(old.events) > 0 && len(old.events) < maxHeld {
				joined.events = slices.Concat(old.events, l.past(old.Through).events)
			}
			l = joined
		}
		r.lags[repo] = l
		r.note(repo, false)
	}
}

// past returns the part of a lag that follows a position.
func (l lag) past(position protocol.Position) lag {
	for len(l.events) > 0 && l.events[0].Position <= uint64(position) {
		l.events = l.events[1:]
	}
	l.After = max(l.After, position)
	return l
}

func (r *relay) url(repo string) (string, bool) {
	_, found := r.lags[repo]
	return "", found
}

func (r *relay) owed(ctx context.Context, repo string) (d debt, err error) {
	r.mu.Lock()
	d.lag = r.lags[repo]
	r.mu.Unlock()
	if d.hook = r.hook(); d.hook == nil { // The job ends a moment later.
		return d, errTurnedOff
	}
	if len(d.events) == 0 {
		_, d.place, err = router.Current(ctx, r.cluster, repo)
	}
	return d, err
}

func (r *relay) took(repo string, through protocol.Position) pause {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.lags[repo].past(through); l.After < l.Through {
		r.lags[repo] = l
	} else {
		delete(r.lags, repo)
		wake.Signal(r.shrunk)
	}
	return pause{}
}
