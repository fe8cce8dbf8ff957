package copying

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/changes"
	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
)

// A follower's gateways share the primary's feed by way of a board in control. Each posts there that it is present, and how far its
// shards have come. All work out the same owners from that. For a moment a shard may have two, which does no harm.
const (
	board                  = "follow"
	gatewayKeys, shardKeys = "gateway/", "shard/"
	postEvery              = 250 * time.Millisecond
	// A gateway that has stopped posting loses its shards after absentAfter, and its claims on large packs after claimLasts.
	absentAfter, claimLasts = 3 * time.Second, 15 * time.Second
	// maxShards bounds what a follower costs its primary's feed.
	maxShards = 8
	// parallelCopies lets a shard keep up with 2,000 changes a second, 100 ms from the primary.
	parallelCopies = 256
	sweepEvery     = 6 * time.Hour
)

// gatewayPost is a gateway's word that it is present.
type gatewayPost struct {
	Wanted  []string `json:"wanted,omitempty"`
	Copying []string `json:"copying,omitempty"`
}

// shardPost is how far a shard has come.
type shardPost struct {
	Term uint64 `json:"term"`
	// Reopenings changes when this region goes on without some of its own entries, or may have lost some. All must then be compared again.
	Reopenings uint64 `json:"reopenings,omitempty"`
	changes.Progress
	// Drained says that it has all that a primary which has yielded ever acknowledged.
	Drained bool `json:"drained,omitempty"`
}

// crew is what the board showed last.
type crew struct {
	term uint64
	// since is when this gateway began to follow the term's primary.
	since time.Time
	// owners and shards have an element for each shard.
	owners []string
	shards []shardPost
	// copying has the families whose large packs are on their way to other gateways.
	copying map[string]bool
	// unconfirmed says that the nodes have yet to show that the shards' checkpoints still hold.
	unconfirmed bool
	// posted is when this gateway made the post that went with this reading.
	posted time.Time
}

func (c *crew) ownerOf(repo string) string {
	if c == nil {
		return ""
	}
	return c.owners[protocol.GroupOf(repo, uint32(len(c.owners)))]
}

func shardKey(index, count int) string { return fmt.Sprint(shardKeys, index, "/", count) }

// following is this gateway's part in copying one term's primary.
type following struct {
	*Copier
	own        *terms.Record
	since      time.Time
	reopenings uint64
	// drainedAt is when this gateway first saw that every shard was drained.
	drainedAt time.Time
	// seen has each gateway's last post, and when this one first saw it.
	seen   map[string]sighting
	shards map[string]*shard
}

type sighting struct {
	revision int64
	at       time.Time
}

// Follow copies until ctx ends, or this region may have lost some of its copies.
// While control is down, the gateway goes on with the shards that it has. One gateway calls drained, again and again, once
// the region may open.
func (cp *Copier) Follow(ctx context.Context, s *terms.Record, drained func()) {
	f := &following{Copier: cp, own: s, since: time.Now(), seen: map[string]sighting{}, shards: map[string]*shard{}}
	defer cp.changed.Fire()
	defer cp.crew.Store(nil)
	var posted map[string]clustermap.Post
	lookNow := make(chan struct{}, 1)
	go cp.watchNodes(ctx, cp.lookAtNodes(ctx), lookNow)
	for f.reopenings = cp.losses(); ctx.Err() == nil && f.reopenings == cp.losses(); f.rest(ctx) {
		began, posts := time.Now(), f.posts()
		if now, err := cp.control.Board(ctx, board, posts); err == nil {
			posted = now
		} else if posted == nil {
			continue
		}
		for key, value := range posts {
			posted[key] = clustermap.Post{Value: value, Revision: time.Now().UnixNano()}
		}
		c := f.read(ctx, posted)
		_, confirmed := cp.epochs.present()
		c.posted, c.unconfirmed = began, confirmed.Before(f.since)
		f.takeShards(ctx, c)
		cp.crew.Store(c)
		cp.changed.Fire()
		if now := cp.Region.Own(); c.owners[0] == cp.config.Name && f.mayOpen(now.Phase, c, lookNow) {
			drained()
		}
	}
}

// losses changes whenever this region may have lost some of its own entries.
func (cp *Copier) losses() uint64 {
	id, _ := cp.epochs.present()
	return cp.control.View().ReopeningRanks() + id
}

// mayOpen reports whether the region is opening already, or has drained its primary and its nodes have since shown that they lost nothing.
func (f *following) mayOpen(phase terms.Phase, c *crew, lookNow chan struct{}) bool {
	if phase != terms.Draining || !c.isDrained() {
		f.drainedAt = time.Time{}
		return phase == terms.Opening
	}
	if f.drainedAt.IsZero() {
		f.drainedAt = time.Now()
		wake.Signal(lookNow)
	}
	_, confirmed := f.epochs.present()
	return confirmed.After(f.drainedAt) && f.reopenings == f.losses()
}

func (f *following) rest(ctx context.Context) {
	select {
	case <-time.After(postEvery):
	case <-f.claimed:
		_ = wake.After(ctx, postEvery/10) // The loop sees that ctx has ended.
	case <-ctx.Done():
	}
}

// claim returns once this is the only gateway that brings large packs for a family. While control is down, it cannot tell, and goes on.
func (cp *Copier) claim(ctx context.Context, family string) (release func()) {
	for {
		release, began := cp.bringing.add(family), time.Now()
		wake.Signal(cp.claimed)
		if !cp.awaitCrew(ctx, func(c *crew) bool { return c.posted.After(began) }).isCopying(family) || ctx.Err() != nil {
			return release
		}
		release()
		cp.awaitCrew(ctx, func(c *crew) bool { return !c.isCopying(family) })
	}
}

// awaitCrew returns nil at once if this gateway has no part in copying.
func (cp *Copier) awaitCrew(ctx context.Context, until func(*crew) bool) *crew {
	for {
		next, c := cp.changed.Next(), cp.crew.Load()
		if c == nil || until(c) {
			return c
		}
		select {
		case <-next:
		case <-ctx.Done(): // The caller's next step sees that.
			return c
		}
	}
}

func (c *crew) isCopying(family string) bool { return c != nil && c.copying[family] }

func (c *crew) isDrained() bool {
	return !slices.ContainsFunc(c.shards, func(p shardPost) bool { return !p.Drained })
}

func (f *following) posts() map[string][]byte {
	posts := map[string][]byte{}
	posts[gatewayKeys+f.config.Name], _ = json.Marshal(gatewayPost{f.wanted.some(parallelCopies), f.bringing.some(parallelCopies)}) // Strings always encode.
	drains := f.Region.Own().Phase != ""
	for key, sh := range f.shards {
		if drains && !sh.toEnd.Swap(true) {
			sh.drainsSince = time.Now()
		}
		progress := sh.Progress()
		if progress.Checkpoint.Cursor == "" { // It may not have begun to run.
			progress = sh.from
		}
		posts[key], _ = json.Marshal(shardPost{f.own.Term, f.reopenings, progress, drains && progress.CaughtUp(sh.drainsSince)})
	}
	return posts
}

// read works out the crew from the board, and copies what readers at other gateways await of this one.
func (f *following) read(ctx context.Context, posted map[string]clustermap.Post) *crew {
	c := &crew{term: f.own.Term, since: f.since, copying: map[string]bool{}}
	present, wanted := []string{f.config.Name}, []string(nil)
	for _, key := range slices.Sorted(maps.Keys(posted)) {
		name, isGateway := strings.CutPrefix(key, gatewayKeys)
		if isGateway && f.seen[name].revision != posted[key].Revision {
			f.seen[name] = sighting{posted[key].Revision, time.Now()}
		}
		var post gatewayPost
		if !isGateway || time.Since(f.seen[name].at) > claimLasts || json.Unmarshal(posted[key].Value, &post) != nil {
			continue
		}
		if time.Since(f.seen[name].at) <= absentAfter {
			present, wanted = append(present, name), append(wanted, post.Wanted...)
		}
		for _, family := range post.Copying {
			c.copying[family] = c.copying[family] || name != f.config.Name
		}
	}
	present = slices.Compact(slices.Sorted(slices.Values(present)))
	count := 1
	for count < maxShards && (count < len(present) || hasShardsOver(posted, count)) {
		count *= 2
	}
	for i := range count {
		c.owners, c.shards = append(c.owners, present[i%len(present)]), append(c.shards, f.postOf(posted, i, count))
	}
	for _, repo := range wanted {
		if c.ownerOf(repo) == f.config.Name {
			go func() { _ = f.Sync(ctx, repo) }() // If it fails, the reader's own gateway tries.
		}
	}
	return c
}

// hasShardsOver reports whether the feed has ever been split further. A cursor can be split, but two cannot be joined.
func hasShardsOver(posted map[string]clustermap.Post, count int) bool {
	for key := range posted {
		var index, of int
		if _, err := fmt.Sscanf(key, shardKeys+"%d/%d", &index, &of); err == nil && of > count {
			return true
		}
	}
	return false
}

// postOf returns this term's post of a shard or, until it has one, of the shard that it was split from.
func (f *following) postOf(posted map[string]clustermap.Post, index, count int) shardPost {
	for ; count > 0; count /= 2 {
		var post shardPost
		err := json.Unmarshal(posted[shardKey(index%count, count)].Value, &post)
		if err == nil && post.Term == f.own.Term && post.Reopenings == f.reopenings {
			return post
		}
	}
	return shardPost{Progress: changes.Progress{Comparing: true}}
}

func (f *following) takeShards(ctx context.Context, c *crew) {
	had := f.shards
	f.shards = map[string]*shard{}
	for i, owner := range c.owners {
		if key := shardKey(i, len(c.owners)); owner == f.config.Name {
			if f.shards[key] = had[key]; had[key] == nil {
				scope := &regionpb.Scope{Shard: uint32(i), Shards: uint32(len(c.owners)), Prefixes: f.Region.Self().Prefixes}
				f.shards[key] = f.startShard(ctx, scope, c.shards[i])
			}
			delete(had, key)
		}
	}
	for _, sh := range had {
		sh.stop()
	}
}

// shard is one that this gateway copies.
type shard struct {
	changes.Follower
	stop context.CancelFunc
	// from is how far its last owner came.
	from changes.Progress
	// toEnd is set before drainsSince, so every read that begins after that time goes to the feed's end.
	toEnd       atomic.Bool
	drainsSince time.Time
}

func (f *following) startShard(ctx context.Context, scope *regionpb.Scope, post shardPost) *shard {
	from := post.Progress
	from.Asked = time.Time{} // It is by another machine's clock.
	sh := &shard{from: from, Follower: changes.Follower{
		Sync: f.Sync, Wants: func(string) bool { return true }, Parallel: parallelCopies, SweepEvery: sweepEvery,
		Sweep:  func(ctx context.Context, differs func(string)) error { return f.sweep(ctx, f.own, scope, differs) },
		Copied: func(changedAt time.Time) { copySeconds.Observe(time.Since(changedAt).Seconds()) },
	}}
	sh.Read = func(ctx context.Context, cursor string, wait time.Duration) (types.FeedPage, error) {
		q, answer := &regionpb.FeedRequest{Scope: scope, Cursor: cursor, WaitMs: uint32(wait.Milliseconds()), ToEnd: sh.toEnd.Load()}, new(regionpb.FeedPage)
		err := f.Peers.Ask(ctx, f.own, "feed", fmt.Sprint(scope.Shard), q, answer)
		page := types.FeedPage{Cursor: answer.Cursor, More: answer.More, Incomplete: answer.Incomplete}
		for i := range min(len(answer.Repos), len(answer.TimesMs)) {
			page.Events = append(page.Events, types.FeedEvent{Repository: answer.Repos[i], Event: types.Event{Time: time.UnixMilli(answer.TimesMs[i])}})
		}
		return page, err
	}
	ctx, sh.stop = context.WithCancel(ctx)
	go sh.Run(ctx, from.Checkpoint)
	return sh
}

var copySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "quorate_follower_copy_seconds", Help: "Time from a write's arrival at the primary until the follower has committed it.",
	Buckets: []float64{.025, .05, .1, .15, .2, .25, .3, .4, .5, .75, 1, 1.5, 2, 5, 15, 60, 600},
})

// Progress returns how far this region has copied the primary of a term.
func (cp *Copier) Progress(term uint64) *types.CopyProgress {
	c := cp.crew.Load()
	if c == nil || c.term != term {
		return &types.CopyProgress{Comparing: true, LagUnknown: true}
	}
	p, now := &types.CopyProgress{LagUnknown: c.unconfirmed}, time.Now()
	for _, shard := range c.shards {
		p.LagUnknown = p.LagUnknown || shard.Comparing || shard.AsOf.IsZero()
		if shard.AsOf.IsZero() {
			shard.AsOf = c.since
		}
		p.LagSeconds, p.Pending = max(p.LagSeconds, shard.Lag(now).Round(time.Millisecond).Seconds()), p.Pending+shard.Pending
		p.Comparing, p.Error = p.Comparing || shard.Comparing, cmp.Or(p.Error, shard.Error)
	}
	return p
}
