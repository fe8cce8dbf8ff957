package copying

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Positions rise through every change of the primary by one rule: a region that has taken over from another begins its first write
// to each name with a reset. That holds whether it has a copy of the name, a state of its own from an earlier term, or nothing.
// If another region turns out to have gone further all the same, as a former primary does that is reopened, there is one more.

// TermFor returns the Term of a write, by which the replicas hold the region to that rule.
func TermFor(s *terms.Record, repo string) uint64 {
	if s == nil || !IsShared(repo) || protocol.IsStage(repo) {
		return 0
	}
	return s.Promoted
}

// PushAfterReset repeats a write that the replicas have refused by that rule.
func (cp *Copier) PushAfterReset(cluster router.Cluster, repo string, push *pb.Push, pack []byte) router.Answer {
	var unused bool
	err := offloop.Do(func() (err error) {
		unused, err = cp.adopt(cp.life, repo, 0)
		return err
	})
	if err == nil {
		if unused && push.NewTimeline == nil {
			push = push.CloneVT()
			push.NewTimeline = protocol.NewReset(rand.Uint64(), time.Now(), 0)
			push.NewTimeline.Promotion = true
		}
		if answer := cluster.Push(repo, push, pack); answer.Outcome.GetVerdict() != pb.Verdict_FOLLOWS {
			return answer
		}
	}
	return router.Answer{Status: router.Refused, Err: cmp.Or(err, link.ErrSwitching)}
}

// Adopt makes a repository this primary's own, if it is not yet. A promotion leaves that to each one's first use.
// The write is a reset, so positions jump past all that the last primary may have shown, and webhooks hear of it.
func (cp *Copier) Adopt(ctx context.Context, repo string) error {
	_, err := cp.adopt(ctx, repo, 0)
	return err
}

// adopt also makes a reset if the repository has not reached a position. It reports whether the name has never been used here, and so has none.
func (cp *Copier) adopt(ctx context.Context, repo string, least protocol.Position) (unused bool, err error) {
	for tries := 0; cp.Region.Own() != nil && tries < maxTries; tries++ {
		c := &attempt{Copier: cp, ctx: ctx, repo: repo, own: cp.Region.Own()}
		c.local, c.place, err = router.Current(ctx, cp.Cluster, repo)
		meta, own := c.local.GetMeta(), hasAdopted(c.own, repo, c.local)
		if unused = meta.GetGeneration() == 0; err != nil || unused || own && protocol.Shown(c.local) >= least {
			break
		}
		if !c.own.Leads() || !own && meta.Origin.GetTerm() >= c.own.Term { // Another gateway has heard of a later primary.
			return false, link.ErrSwitching
		}
		if !own {
			meta = adopted(c.local, c.own.Term)
		}
		reset := protocol.NewReset(rand.Uint64(), time.Now(), max(protocol.Shown(c.local), least))
		reset.Promotion = !protocol.Follows(c.local)
		if err = c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: meta, NewTimeline: reset}, nil); !errors.Is(err, errMoved) {
			break
		}
	}
	return unused, err
}

// resetPast gives a repository a reset past what another region has of it. A name whose creation never crossed first gets a tombstone to hold that.
func (cp *Copier) resetPast(ctx context.Context, theirs *regionpb.Summary) error {
	repo, least := theirs.Repo, protocol.Position(theirs.Shown)
	unused, err := cp.adopt(ctx, repo, least)
	c := &attempt{Copier: cp, ctx: ctx, repo: repo, own: cp.Region.Own()}
	if !unused || err != nil || theirs.Origin.GetTerm() >= TermFor(c.own, repo) {
		return err
	}
	tombstone := uncrossed(theirs.Generation, time.Now().UnixMilli())
	tombstone.Origin = &pb.Origin{Follows: true}
	if name := nameIn(theirs); name != repo { // Webhooks have heard of it by that name. A tombstone holds none, so it stays free.
		tombstone.Naming = &pb.Naming{Count: 1, Name: name}
	}
	if err = c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: tombstone}, nil); err == nil || errors.Is(err, errMoved) {
		_, err = cp.adopt(ctx, repo, least)
	}
	return err
}

func hasAdopted(s *terms.Record, repo string, state *pb.State) bool {
	return !protocol.Follows(state) && state.GetMeta().GetOrigin().GetTerm() >= TermFor(s, repo)
}

// adopted returns the Meta with which a state goes on in a term.
func adopted(state *pb.State, term uint64) *pb.Meta {
	meta := state.Meta.CloneVT()
	if !protocol.Follows(state) {
		meta.Origin = &pb.Origin{
			Term: meta.Origin.GetTerm(), Id: state.Id, Position: state.Position, Shown: uint64(protocol.Shown(state)), Digest: state.Digest,
			Earlier: handedDown(meta.Origin), Past: protocol.PastOf(state).Trimmed(time.Now(), keyAge), OwedFrom: uint64(protocol.OwedFrom(state)),
			VoidThrough: meta.Origin.GetVoidThrough(), MarksFrom: marksFrom(state),
		}
	}
	origin := meta.Origin
	if pruned := protocol.PrunedMs(state.Meta); pruned != meta.PurgedMs {
		origin.PurgedMs, origin.OwnPurgedMs = pruned, meta.PurgedMs
	}
	origin.Follows, origin.Term, origin.CrossedIn, origin.HeldAt = false, term, origin.Term, state.Position
	origin.CarriedTo = nil                                     // The reset ends the timeline, so no history that goes on from here has those positions.
	if meta.Delivered = state.Position; origin.OwedFrom != 0 { // See protocol.OwedFrom.
		meta.Delivered, meta.Owed = state.Position-1, true
	}
	return meta
}
