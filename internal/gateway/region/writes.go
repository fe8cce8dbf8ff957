package region

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var errNotCrossed = errors.New("another region became the primary while this write was in flight")

// Fenced returns a cluster that takes the writes of clients only while this region is the primary.
func (r *Region) Fenced(cluster router.Cluster) router.Cluster { return &fenced{cluster, r} }

type fenced struct {
	router.Cluster
	region *Region
}

func (f *fenced) Push(repo string, push *pb.Push, pack []byte) router.Answer {
	r, cluster := f.region, f.Cluster
	before := r.standing.Load()
	if before != nil && isOwnBusiness(repo, push) {
		return cluster.Push(repo, push, pack)
	} else if !r.Leads() && before.leads() {
		var err error
		offloop.Run(func() { before, err = r.settled(r.life) })
		if err != nil {
			return router.Answer{Status: router.Refused, Err: err}
		}
	}
	if !before.leads() {
		return router.Answer{Status: router.Refused, Err: link.ErrSwitching}
	}
	push.Term = copying.TermFor(before.own(), repo)
	answer := cluster.Push(repo, push, pack)
	if answer.Outcome.GetVerdict() == pb.Verdict_FOLLOWS {
		answer = r.copier.PushAfterReset(cluster, repo, push, pack)
	}
	if after := r.standing.Load(); after == nil || !after.needsLease {
		return answer
	}
	if answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED {
		if err := r.confirm(before, repo, uint64(answer.Shown)); err != nil {
			answer = router.Answer{Status: router.Unknown, ID: answer.ID, Err: err}
		}
	}
	if answer.Status == router.Unknown && !protocol.IsStage(repo) {
		repo := strings.Clone(repo) // The work outlasts its request.
		r.chores.Queue("comparing "+repo, func() (struct{}, error) { return struct{}{}, r.compareAgain(r.life, repo) })
	}
	return answer
}

// compareAgain is for a write that may have been committed after this region became a follower and compared its repository.
// Nothing else would find it before a failback made it current.
func (r *Region) compareAgain(ctx context.Context, repo string) error {
	for wake.After(ctx, link.HelloEvery) == nil {
		if s, err := r.confirmed(); err == nil && (s.leads() || r.copier.Sync(ctx, repo) == nil) {
			break
		}
	}
	return ctx.Err()
}

// fenceTables is a clustermap.Fence. A write to a shared table applies only while the record, in the same control, says that this region
// is the primary. So it comes before any yield, and the successor copies it.
func (r *Region) fenceTables(ctx context.Context, table string, write func(clustermap.Condition) error) error {
	if !slices.Contains(sharedTables, table) {
		return write(nil)
	}
	var term uint64
	err := write(r.records.While(recordRow, func(own terms.Record) error {
		if term = own.Term; own.Primary != own.Self || !r.standing.Load().leads() {
			return link.ErrSwitching
		}
		return nil
	}))
	if err != nil || term == 0 {
		return err
	}
	s, err := r.hold(ctx, func(s *standing) bool { return !r.isLooking(s) })
	refused := r.refusal(s) != nil && table != memberTable // Changing the members is how a refusal is ended.
	if err != nil || refused || !s.leads() && (s.Yielded != term || s.Deposed) {
		return fmt.Errorf("%w: %w", auth.ErrNotEverywhere, errNotCrossed)
	}
	return nil
}

// isOwnBusiness reports whether a write changes nothing that another region must hear of.
func isOwnBusiness(repo string, push *pb.Push) bool {
	return protocol.IsVerbatim(push) || !copying.IsShared(repo) || protocol.IsStage(repo) && push.Op == pb.Op_OP_PURGE
}

// confirm returns nil if a write that has been committed at a position may be acknowledged.
// The next primary copies to the feed's end only once every gateway knows of it. So if this one does not, the write will cross.
func (r *Region) confirm(before *standing, repo string, shown uint64) error {
	goesOn := func(now *standing) bool { return now.leads() && (before == nil || now.HasLedSince(before.Term)) }
	if now, err := r.confirmed(); err != nil || goesOn(now) && r.isServing(now) {
		return err
	}
	return offloop.Do(func() error {
		return r.acrossSwitch(r.life, func(s *standing) error {
			if goesOn(s) {
				return nil
			} else if s.leads() || before == nil {
				return errNotCrossed
			}
			theirs, err := r.copier.Peek(r.life, strings.Clone(repo))
			if err == nil && !copying.HasCrossed(theirs, before.Term, shown) {
				return errNotCrossed
			}
			return err
		})
	})
}
