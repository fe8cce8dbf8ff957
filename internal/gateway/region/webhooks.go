package region

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
)

// Only the primary calls post-receive webhooks, from where the last one stopped. A repository's webhook has its place in the
// repository, which is copied. The cluster's has a checkpoint in control, which a planned switch hands over.
// After a forced switch nobody knows what a webhook has heard, so each is told to list the references again.

// parallelAdoptions leaves most of a new primary to its clients.
const parallelAdoptions = 32

// adoptAgainAfter paces the attempts while some group is down.
const adoptAgainAfter = 3 * time.Second

// adoptJob is that of adoptOwing. Its checkpoint is the last promotion after which it has ended.
const adoptJob = "adopt"

// owesResets reports whether a forced switch has come since that checkpoint.
func owesResets(own terms.Record, checkpoint string) bool {
	last, _ := strconv.ParseUint(checkpoint, 10, 64) // It is empty at first.
	return own.Forced > last
}

// WhileCalling runs work for each time that this region should call the cluster's webhook, until ctx ends.
func (r *Region) WhileCalling(ctx context.Context, work func(context.Context)) {
	for {
		began, err := r.await(ctx, func(*standing) bool { return r.Leads() })
		if err != nil || ctx.Err() != nil {
			return
		}
		calling, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			_, _ = r.await(calling, func(s *standing) bool { // Either way the work is over.
				return !r.callsWebhook(s) || s.promoted() != began.promoted()
			})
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
	if s := r.standing.Load(); s.Term == term && s.Phase == terms.Draining && r.Hooks.Get().MayBeOwed() {
		if err := r.peers.Ask(ctx, &s.Record, "backlog", "", backlog, backlog); err != nil {
			return err
		}
	}
	return r.openWith(ctx, term, backlog.Checkpoint, (*terms.Record).Open)
}

// openForced is open for a region that goes on without its primary.
func (r *Region) openForced(ctx context.Context, term uint64) error {
	if err := r.changeSoon(ctx, term, func(own *terms.Record) { own.Forced = term }); err != nil {
		return err
	}
	return r.openWith(ctx, term, "", func(own *terms.Record) { own.Force(r.draw()) })
}

// openWith is open, after which the cluster's webhook hears of a backlog and of what follows.
func (r *Region) openWith(ctx context.Context, term uint64, backlog string, first func(*terms.Record)) error {
	s := r.standing.Load()
	if neverStopped := r.callsWebhook(s) && backlog == ""; !neverStopped && s.Phase != terms.Opening {
		stillFollows := func() error {
			return r.change(ctx, during(term, func(own *terms.Record) {
				if feed.HasCalls(backlog) {
					own.Backlog = term
				}
			}))
		}
		if err := r.Hooks.TakeOver(ctx, term, backlog, stillFollows); err != nil && !r.standing.Load().leads() {
			return err
		}
	}
	return r.open(ctx, term, first)
}

// BacklogTerm is feed.ClusterHooks.BacklogTerm.
func (r *Region) BacklogTerm() uint64 {
	own, _ := r.records.Get(recordRow)
	return own.Backlog
}

// OwesResets is feed.ClusterHooks.OwesResets.
func (r *Region) OwesResets(ctx context.Context) bool {
	own, _ := r.records.Get(recordRow)
	if own.Forced == 0 {
		return false
	}
	adopted, err := r.control.Job(adoptJob).Checkpoint(ctx)
	return err != nil || owesResets(own, adopted)
}

// adoptOwing has one gateway adopt the repositories whose webhooks are owed calls, once after each promotion. Nodes make no calls for a copy.
func (r *Region) adoptOwing(ctx context.Context) {
	s := r.standing.Load()
	if !s.leads() || s.promoted() == 0 {
		return
	}
	term := strconv.FormatUint(s.Promoted, 10)
	ctx, done := context.WithCancel(ctx)
	defer done()
	r.control.Job(adoptJob).Run(ctx, r.config.Name, func() bool { return true }, func(ctx context.Context, doneIn *atomic.Pointer[string]) {
		for *doneIn.Load() != term {
			if err := r.adoptAllOwing(ctx, owesResets(s.Record, *doneIn.Load())); err == nil {
				doneIn.Store(&term)
			} else if wake.After(ctx, adoptAgainAfter) != nil {
				return
			} else {
				slog.Warn("some repositories' webhooks still wait for calls that the last primary owed them", "error", err)
			}
		}
		done()
	})
}

func (r *Region) adoptAllOwing(ctx context.Context, forced bool) (err error) {
	var adopting errgroup.Group
	adopting.SetLimit(parallelAdoptions)
	for _, deleted := range []bool{false, true} {
		for listing, more := (inspect.Listing{Limit: types.MaxRepoPage, Deleted: deleted}), true; more && err == nil; more = listing.After != "" {
			listing.After, err = r.Catalog.ListStates(ctx, listing, func(repo string, state *pb.State) {
				if protocol.Follows(state) && protocol.OwedFrom(state) != 0 {
					adopting.Go(func() error { return r.copier.Adopt(ctx, repo) })
				} else if forced && state.Meta.GetStorageId() != 0 {
					adopting.Go(func() error { return r.adoptIfHooked(ctx, repo) })
				}
			})
		}
	}
	return errors.Join(err, adopting.Wait())
}

func (r *Region) adoptIfHooked(ctx context.Context, repo string) error {
	if !r.Hooks.Get().MayBeOwed() {
		state, _, err := router.Current(ctx, r.Cluster, repo) // A listing has no settings.
		if state.GetMeta().GetSettings().GetPostReceive() == nil {
			return err
		}
	}
	return r.copier.Adopt(ctx, repo)
}
