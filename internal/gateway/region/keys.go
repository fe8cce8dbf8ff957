package region

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Copies carry no idempotency keys while either region has yet to be upgraded. Once both are, each shard fetches those of the last day, and a planned switch waits for that.

// keyAge is the age up to which a key is carried. The clocks may differ.
const keyAge = protocol.KeyLifetime + time.Hour

// earlierKeys is how far one shard is with that.
type earlierKeys struct {
	mu            sync.Mutex
	has, fetching bool
	// missed is set if copies may have lacked keys since the fetching began.
	missed bool
}

func (k *earlierKeys) state() (has, fetching bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.has, k.fetching
}

// note takes in whether both regions are upgraded, and starts fetch if that is due.
func (k *earlierKeys) note(upgraded bool, fetch func() error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !upgraded {
		k.has, k.missed = false, true
	} else if !k.has && !k.fetching {
		k.fetching, k.missed = true, false
		go func() {
			err := fetch()
			k.mu.Lock()
			defer k.mu.Unlock()
			k.has, k.fetching = err == nil && !k.missed, false
		}()
	}
}

// insist repeats work until it succeeds, ctx ends, or the primary turns out to run an earlier release.
func insist(ctx context.Context, work func() error) error {
	for err := work(); err != nil; err = work() {
		if e, refused := errors.AsType[*types.Error](err); refused && e.Status == http.StatusNotFound || wake.After(ctx, absentAfter) != nil {
			return err
		}
		slog.Warn("this follower still lacks idempotency keys from before its upgrade", "error", err)
	}
	return nil
}

// fetchKeys asks the gateway that serves the shard's feed, as that one has said that it sends keys.
func (f *following) fetchKeys(ctx context.Context, scope *regionpb.Scope) error {
	var fetches errgroup.Group
	fetches.SetLimit(parallelCopies)
	var err error
	for _, deleted := range []bool{false, true} {
		for q, more := (&regionpb.ListRequest{Scope: scope, Deleted: deleted}), true; more && err == nil; more = q.After != "" {
			var page *regionpb.ListPage
			err = insist(ctx, func() (err error) { page, err = f.listPage(ctx, q); return err })
			for _, copied := range page.Repos {
				left := &regionpb.Entries{Repo: copied.Repo}
				fetches.Go(func() error { return insist(ctx, func() error { return f.fetchKeysOf(ctx, scope, left) }) })
			}
			q.After = page.Next
		}
	}
	return errors.Join(err, fetches.Wait())
}

// fetchKeysOf has a copy carry the entries with keys. Left is those that it has yet to ask for.
func (f *following) fetchKeysOf(ctx context.Context, scope *regionpb.Scope, left *regionpb.Entries) error {
	for more := true; more; more = left.After < left.Through {
		page := new(regionpb.Entries)
		if err := f.ask(ctx, f.standing, "keys", fmt.Sprint(scope.Shard), left, page); err != nil {
			return err
		}
		if err := f.carryKeys(ctx, page); err != nil {
			return err
		}
		left.After, left.Through = page.After, page.Through
	}
	return nil
}

func (f *following) carryKeys(ctx context.Context, page *regionpb.Entries) (err error) {
	for len(page.Entries) > 0 {
		c := &copying{Region: f.Region, ctx: ctx, repo: page.Repo, carried: page.Entries}
		if c.local, c.place, err = router.Current(ctx, f.Cluster, c.repo); err != nil {
			return err
		}
		if !protocol.Follows(c.local) { // Its first copy brings the keys.
			return nil
		}
		meta := c.local.Meta.CloneVT()
		if len(meta.Origin.Past) == 0 && isSame(summarize(c.repo, c.local), page.Summary) { // Keys count only with a past. If it is behind, its next copy records one.
			meta.Origin.Past = protocol.Past(page.Past).Moved(f.standing.Primary, f.standing.Self)
		}
		if err = c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: meta}, nil); !errors.Is(err, errMoved) {
			break
		}
	}
	return err
}

// answerKeys is answerEntries for those with keys alone. The first question names no entries, and stands for all that are young enough.
func (r *Region) answerKeys(ctx context.Context, q *regionpb.Entries) (*regionpb.Entries, error) {
	if err := protocol.ValidRepoName(q.Repo); err != nil {
		return nil, err
	}
	state, place, err := router.Current(ctx, r.Cluster, q.Repo)
	if q.Through == 0 && state.GetMeta().GetStorageId() != 0 && err == nil {
		q.Through = state.Position
		q.After, err = r.lastKnown(ctx, contents{state: state, place: place}, nil, keyAge)
	}
	if q.Through = min(q.Through, state.GetPosition()); err != nil {
		return nil, err
	}
	if q, err = r.fillCarried(ctx, state, place, q); err == nil {
		q.Entries = slices.DeleteFunc(q.Entries, func(e *pb.Entry) bool { return len(protocol.KeysIn(e)) == 0 })
		q.Summary, q.Past = summarize(q.Repo, state), protocol.PastOf(state)
	}
	return q, err
}
