package region

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// Only the primary calls post-receive webhooks, from where the last one stopped. A repository's webhook has its place in the
// repository, which is copied. The cluster's has a checkpoint in control, which a planned switch hands over.

// WhileCalling runs work for each time that this region should call the cluster's webhook, until ctx ends.
func (r *Region) WhileCalling(ctx context.Context, work func(context.Context)) {
	for {
		if _, err := r.await(ctx, func(*standing) bool { return r.Leads() }); err != nil || ctx.Err() != nil {
			return
		}
		calling, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			_, _ = r.await(calling, func(s *standing) bool { return !r.callsWebhook(s) }) // Either way the work is over.
		}()
		go r.adoptOwing(calling)
		work(calling)
		stop()
	}
}

// callsWebhook stays true until a successor has taken over, so that little is left to hand it.
func (r *Region) callsWebhook(s *standing) bool {
	return s.leads() || s.Yielded != 0 && r.awaitsSuccessor(s)
}

func (r *Region) answerBacklog(ctx context.Context, answer *regionpb.Backlog) (_ *regionpb.Backlog, err error) {
	answer.Checkpoint, err = r.Hooks.Backlog(ctx)
	return answer, err
}

// openDrained is open for a region that has all of a primary which has yielded.
func (r *Region) openDrained(ctx context.Context, term uint64) error {
	backlog := new(regionpb.Backlog)
	if s := r.standing.Load(); s.Term == term && s.Phase == draining && r.Hooks.Get().MayBeOwed() {
		err := r.ask(ctx, s, "backlog", "", backlog, backlog)
		if e, refused := errors.AsType[*types.Error](err); err != nil && (!refused || e.Status != http.StatusNotFound) { // An earlier release goes on calling.
			return err
		}
	}
	return r.openWith(ctx, term, backlog.Checkpoint)
}

// openWith is open, after which the cluster's webhook hears of a backlog and of what follows.
func (r *Region) openWith(ctx context.Context, term uint64, backlog string) error {
	s := r.standing.Load()
	if takesBack := s.Yielded != 0 && s.Phase == "" && (r.callsWebhook(s) || isRecent(int64(s.Term))); !takesBack && s.Phase != opening {
		stillFollows := func() error { return r.change(ctx, during(term, func(*record) {})) }
		if err := r.Hooks.TakeOver(ctx, backlog, stillFollows); err != nil && !r.standing.Load().leads() {
			return err
		}
	}
	return r.open(ctx, term)
}

// adoptOwing has one gateway adopt the copies whose webhooks are owed calls, once after each promotion. Nodes make no calls for a copy.
func (r *Region) adoptOwing(ctx context.Context) {
	promoted := r.promotedIn(r.standing.Load())
	if promoted == 0 {
		return
	}
	term := strconv.FormatUint(promoted, 10)
	ctx, done := context.WithCancel(ctx)
	defer done()
	r.control.Job("adopt").Run(ctx, r.config.Name, func() bool { return true }, func(ctx context.Context, doneIn *atomic.Pointer[string]) {
		for *doneIn.Load() != term {
			if err := r.adoptAllOwing(ctx); err == nil {
				doneIn.Store(&term)
			} else if wake.After(ctx, absentAfter) != nil {
				return
			} else {
				slog.Warn("some repositories' webhooks still wait for calls that the last primary owed them", "error", err)
			}
		}
		done()
	})
}

func (r *Region) adoptAllOwing(ctx context.Context) (err error) {
	var adopting errgroup.Group
	adopting.SetLimit(maxLargePacks)
	for _, deleted := range []bool{false, true} {
		for listing, more := (inspect.Listing{Limit: types.MaxRepoPage, Deleted: deleted}), true; more && err == nil; more = listing.After != "" {
			listing.After, err = r.Catalog.ListStates(ctx, listing, func(repo string, state *pb.State) {
				if protocol.Follows(state) && protocol.OwedFrom(state) != 0 {
					adopting.Go(func() error { return r.Adopt(ctx, repo) })
				}
			})
		}
	}
	return errors.Join(err, adopting.Wait())
}
