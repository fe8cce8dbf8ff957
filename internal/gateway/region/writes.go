package region

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/offloop"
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
	} else if !before.leads() {
		return router.Answer{Status: router.Refused, Err: errSwitching}
	}
	answer := cluster.Push(repo, push, pack)
	if answer.Outcome.GetVerdict() == pb.Verdict_FOLLOWS {
		answer = r.pushToCopy(cluster, repo, push, pack)
	}
	if after := r.standing.Load(); after != nil && after.rivals && answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED {
		if err := r.confirm(before, repo, uint64(answer.Shown)); err != nil {
			return router.Answer{Status: router.Unknown, ID: answer.ID, Err: err}
		}
	}
	return answer
}

// isOwnBusiness reports whether a write changes nothing that another region must hear of.
func isOwnBusiness(repo string, push *pb.Push) bool {
	return protocol.IsVerbatim(push) || !isShared(repo) || protocol.IsStage(repo) && push.Op == pb.Op_OP_PURGE
}

func (r *Region) pushToCopy(cluster router.Cluster, repo string, push *pb.Push, pack []byte) router.Answer {
	err := offloop.Do(func() error { return r.Adopt(r.life, repo) })
	if err == nil {
		if answer := cluster.Push(repo, push, pack); answer.Outcome.GetVerdict() != pb.Verdict_FOLLOWS {
			return answer
		}
	}
	return router.Answer{Status: router.Refused, Err: cmp.Or(err, errSwitching)}
}

// Adopt makes a copy the primary's own, if it is not yet. A promotion leaves that to each repository's first use.
// The write is a reset, so positions jump past all that the last primary may have shown, and webhooks hear of it.
func (r *Region) Adopt(ctx context.Context, repo string) (err error) {
	for tries := 0; r.HasOthers() && tries < maxTries; tries++ {
		c := &copying{Region: r, ctx: ctx, repo: repo, standing: r.standing.Load()}
		if c.local, c.place, err = router.Current(ctx, r.Cluster, repo); err != nil || !protocol.Follows(c.local) {
			return err
		}
		meta := c.local.Meta.CloneVT()
		origin := meta.Origin
		if !c.standing.leads() || origin.Term >= c.standing.Term { // Another gateway has heard of a later primary.
			return errSwitching
		}
		origin.Follows, origin.Term, origin.CrossedIn, origin.HeldAt = false, c.standing.Term, origin.Term, c.local.Position
		meta.Delivered = c.local.Position
		reset := protocol.NewReset(rand.Uint64(), time.Now(), protocol.Position(origin.Shown))
		if err = c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: meta, NewTimeline: reset}, nil); !errors.Is(err, errMoved) {
			break
		}
	}
	return err
}

// confirm returns nil if a write that has been committed at a position may be acknowledged.
// The next primary copies to the feed's end only once every gateway knows of it. So if this one does not, the write will cross.
func (r *Region) confirm(before *standing, repo string, shown uint64) error {
	now, err := r.confirmed()
	if err != nil || now.leads() && (before == nil || now.Term == before.Term) {
		return err
	}
	return offloop.Do(func() error {
		return r.acrossSwitch(r.life, func(s *standing) error {
			if s.leads() || before == nil {
				return errNotCrossed
			}
			theirs, err := r.peek(r.life, strings.Clone(repo))
			if err == nil && !hasCrossed(theirs, before.Term, shown) {
				return errNotCrossed
			}
			return err
		})
	})
}
