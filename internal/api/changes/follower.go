// Package changes keeps a copy of many repositories up to date, from one shard of a cluster's feed.
// A follower cluster and a continuous backup both use it.
//
// The feed only says which repositories to look at, so repeats and gaps in a repository's events do no harm.
//
// Invariants:
//   - For every event before a checkpoint's cursor, a Sync that began after it has succeeded, or the checkpoint names its repository.
//   - What happened before the first cursor, or was skipped as a cursor expired, is found by a sweep that began afterwards.
//   - A repository that keeps failing holds up no other.
//   - Progress moves on in time only with a page that has every group's word, and no further than when that page was asked for.
package changes

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

const (
	// pollWait is short, so that silence soon shows as lag.
	pollWait = 500 * time.Millisecond
	// While this many repositories wait for a worker, the feed waits. A sweep waits far sooner, as changes queue behind it.
	maxQueued = 50_000
	// The pause after a failure doubles from firstRetry to lastRetry.
	firstRetry, lastRetry = 50 * time.Millisecond, 5 * time.Second
)

var errIncomplete = errors.New("a majority of some group is not answering, so its repositories may have changes that are not copied")

// Follower reads one shard. Set its fields, and call Run once.
type Follower struct {
	// Read returns the page after a cursor, which may be "now". It answers a cursor that has expired with a *types.Error of status 410.
	Read func(ctx context.Context, cursor string, wait time.Duration) (types.FeedPage, error)
	// Sync brings one repository's copy up to the time of the call. Two calls for one name never overlap, and one that fails is repeated.
	Sync func(ctx context.Context, repo string) error
	// Sweep compares all the shard's repositories with their copies, and names those that differ.
	Sweep func(ctx context.Context, differs func(repo string)) error
	// Wants chooses among the feed's repositories.
	Wants func(repo string) bool
	// Copied, unless nil, is told the time of the oldest event that a Sync has dealt with. It must not block.
	Copied func(changedAt time.Time)
	// Parallel is how many calls of Sync run at once.
	Parallel int
	// SweepEvery is the time between sweeps while the feed has no gap.
	SweepEvery time.Duration

	mu      sync.Mutex
	changed wake.Broadcast
	// hasWork wakes one worker.
	hasWork sync.Cond
	pending map[string]*debt
	queue   []string
	cursor  string
	// saved is the last checkpoint that could name all that was pending.
	saved Checkpoint
	// gaps counts the times that events were skipped, and swept is when the last sweep since then began.
	gaps  int
	swept time.Time
	// gapFrom is when the events began that the owed sweep must make up for. It is zero if that is unknown.
	gapFrom time.Time
	// heard is a time before which every event has been read, and asked is when the last read began that reached the end.
	heard, asked      time.Time
	readErr, sweepErr error
}

// debt is a repository that is queued, being copied, or waiting to be tried again.
type debt struct {
	// since is the time of the oldest change that is owed, and again that of the oldest that came during the present Sync, if it repeats.
	// Either is zero if it is unknown.
	since, again     time.Time
	running, repeats bool
	pause            time.Duration
	err              error
}

// Run goes on from a checkpoint, which may be the zero one, until ctx ends.
func (f *Follower) Run(ctx context.Context, from Checkpoint) {
	f.mu.Lock()
	f.hasWork.L, f.pending = &f.mu, map[string]*debt{}
	f.saved, f.cursor, f.swept, f.heard, f.gapFrom = from, from.Cursor, from.Swept, from.AsOf, from.AsOf
	for _, repo := range from.Pending {
		f.owe(repo, from.AsOf)
	}
	f.mu.Unlock()

	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { f.sweepWhenDue(ctx) })
	for range f.Parallel {
		all.Go(func() { f.work(ctx) })
	}
	for cursor := from.Cursor; ctx.Err() == nil; {
		var err error
		if cursor, err = f.readPage(ctx, cursor); err != nil {
			_ = wake.After(ctx, pollWait/2) // The loop sees that ctx has ended.
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hasWork.Broadcast()
}

// readPage takes in what follows a cursor, and returns the next. An empty cursor starts from the present.
func (f *Follower) readPage(ctx context.Context, cursor string) (next string, _ error) {
	asked, skips := time.Now(), cursor == ""
	at, wait := cursor, pollWait
	if skips {
		at, wait = "now", 0
	}
	page, err := f.Read(ctx, at, wait)
	if e, ok := errors.AsType[*types.Error](err); ok && e.Status == http.StatusGone && !skips {
		return "", nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readErr = err; err != nil {
		return cursor, err
	}
	if skips {
		if !f.swept.IsZero() {
			f.gapFrom = f.heard
		}
		f.gaps, f.swept = f.gaps+1, time.Time{}
		f.changed.Fire()
	}
	for _, e := range page.Events {
		if f.Wants(e.Stored()) || e.StoredName != "" && f.Wants(e.Repository) {
			f.owe(e.Stored(), e.Time)
		}
	}
	switch f.cursor = page.Cursor; {
	case page.Incomplete:
		f.readErr = errIncomplete
	case !page.More:
		f.heard, f.asked = asked, asked
	case len(page.Events) > 0: // The feed gives its oldest changes first.
		f.heard = slices.MinFunc(page.Events, func(a, b types.FeedEvent) int { return a.Time.Compare(b.Time) }).Time
	}
	f.awaitRoom(ctx, maxQueued)
	return page.Cursor, nil
}

// Owe has a repository copied for a change that the feed does not show. Run must have begun.
func (f *Follower) Owe(repo string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.owe(repo, f.heard)
}

// owe notes a change that was made at a time. It needs mu.
func (f *Follower) owe(repo string, at time.Time) {
	switch d := f.pending[repo]; {
	case d == nil:
		f.pending[repo] = &debt{since: at}
		f.enqueue(repo)
	case d.running && (!d.repeats || at.Before(d.again)):
		d.again, d.repeats = at, true
	}
	if d := f.pending[repo]; at.Before(d.since) {
		d.since = at
	}
}

func (f *Follower) enqueue(repo string) {
	f.queue = append(f.queue, repo)
	f.hasWork.Signal()
}

// awaitRoom waits until the queue is no longer than most. It needs mu, which it gives up meanwhile.
func (f *Follower) awaitRoom(ctx context.Context, most int) {
	for len(f.queue) > most && ctx.Err() == nil {
		f.awaitChange(ctx, lastRetry)
	}
}

func (f *Follower) awaitChange(ctx context.Context, limit time.Duration) {
	next := f.changed.Next()
	f.mu.Unlock()
	defer f.mu.Lock()
	select {
	case <-next:
	case <-time.After(limit):
	case <-ctx.Done():
	}
}

func (f *Follower) work(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil {
		if len(f.queue) == 0 {
			f.hasWork.Wait()
			continue
		}
		repo := f.queue[0]
		d := f.pending[repo]
		f.queue, d.running, d.repeats = f.queue[1:], true, false
		f.changed.Fire()
		f.mu.Unlock()
		err := f.Sync(ctx, repo)
		f.mu.Lock()
		f.settle(repo, d, err)
	}
}

// settle takes in how a Sync ended. It needs mu.
func (f *Follower) settle(repo string, d *debt, err error) {
	if err == nil && f.Copied != nil && !d.since.IsZero() {
		f.Copied(d.since)
	}
	switch d.running, d.err = false, err; {
	case err != nil:
		d.pause = min(max(2*d.pause, firstRetry), lastRetry)
		time.AfterFunc(d.pause, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.enqueue(repo)
		})
	case !d.repeats:
		delete(f.pending, repo)
	default:
		d.since, d.pause = d.again, 0
		f.enqueue(repo)
	}
}

func (f *Follower) sweepWhenDue(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var notBefore time.Time
	for pause := time.Duration(0); ctx.Err() == nil; {
		wait := max(f.SweepEvery-time.Since(f.swept), time.Until(notBefore))
		if f.cursor == "" {
			wait = lastRetry
		}
		if wait > 0 {
			f.awaitChange(ctx, wait)
			continue
		}
		began, gaps := time.Now(), f.gaps
		f.mu.Unlock()
		err := f.Sweep(ctx, func(repo string) {
			f.mu.Lock()
			defer f.mu.Unlock()
			since := f.heard // The feed has had no gap, so it is about to name the change.
			if f.swept.IsZero() {
				since = f.gapFrom
			}
			f.owe(repo, since)
			f.awaitRoom(ctx, f.Parallel)
		})
		f.mu.Lock()
		if f.sweepErr = err; err != nil || ctx.Err() != nil {
			pause = min(max(2*pause, firstRetry), lastRetry)
			notBefore = time.Now().Add(pause)
		} else if pause = 0; gaps == f.gaps {
			f.swept = began
		}
	}
}
