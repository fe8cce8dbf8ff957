package region

import (
	"cmp"
	"context"
	"fmt"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
)

// hasLease reports whether every other region has lately let this one go on, or has been out of reach.
func (r *Region) hasLease(s *standing) bool {
	return !s.needsLease || r.peers.HasLease()
}

// isServing reports whether this gateway may answer clients as the primary.
func (r *Region) isServing(s *standing) bool {
	mayServe := func(s *standing) bool { return s.leads() && s.Phase == "" && !s.stopped && !s.refused }
	return mayServe(s) && r.hasLease(s) && mayServe(r.standing.Load()) // The last look may have brought news.
}

// obstacles names a region that has told of a rival, and one that refuses this region, be it through a follower. Either may be empty.
func (r *Region) obstacles() (speaker, refuser string) {
	speaker, refuser = r.peers.Obstacles()
	return speaker, cmp.Or(r.lastWordOf(refuser).bar.By, refuser)
}

// rivalOf names the region whose promotion keeps a primary from serving, or else is empty.
func (r *Region) rivalOf(s *standing) string {
	speaker, refuser := r.obstacles()
	switch {
	case s == nil || !s.leads() || s.Phase != "":
		return ""
	case !s.stopped: // The speaker may be a follower of the rival's.
		return cmp.Or(r.lastWordOf(speaker).term.Primary, speaker)
	case s.Stop.Rival.Primary == refuser || s.Stop.Rival.Primary == s.RefusedBy: // A refusal is the later news.
		return ""
	}
	return s.Stop.Rival.Primary
}

// refusal returns why a primary does not serve, if another region is the cause.
func (r *Region) refusal(s *standing) error {
	if rival := r.rivalOf(s); rival != "" {
		return fmt.Errorf("%w: this region and %s were each made the primary without knowing of the other", router.ErrNoQuorum, rival)
	}
	_, refuser := r.obstacles()
	if s != nil && s.refused {
		refuser = s.RefusedBy
	}
	if refuser != "" && s.leads() {
		return fmt.Errorf("%w: the region %s refuses this one, and may be the primary", router.ErrNoQuorum, refuser)
	}
	return nil
}

// Unready returns why some push would fail at this gateway, if another region is the cause.
func (r *Region) Unready() error {
	if r.HasOthers() {
		if refuses, problem := r.trouble(r.standing.Load()); refuses != "" {
			return fmt.Errorf("%w: %s: %s", router.ErrNoQuorum, types.RegionCannotServe, problem.What)
		}
	}
	return nil
}

// isLooking reports whether a primary has yet to learn whether it still is one.
func (r *Region) isLooking(s *standing) bool {
	return s != nil && s.leads() && !r.isServing(s) && r.refusal(s) == nil
}

// Leads reports whether the gateway may serve a request as if there were no other region. It never blocks.
func (r *Region) Leads() bool {
	s := r.standing.Load()
	return s == nil || r.isServing(s)
}

// IsFollower reports whether another region is the primary, as far as this gateway knows.
func (r *Region) IsFollower() bool {
	s := r.standing.Load()
	return s != nil && !s.leads()
}

// settled waits until the region is the primary or a follower.
// A primary that has just started or resumed first asks whether it still is one.
func (r *Region) settled(ctx context.Context) (*standing, error) {
	var refusal error
	s, err := r.hold(ctx, func(s *standing) bool {
		refusal = r.refusal(s)
		return s == nil || refusal != nil || s.Phase == "" && (!s.leads() || r.isServing(s))
	})
	if refusal != nil {
		return s, refusal
	}
	return s, err
}

// AwaitLook returns once a primary has asked whether it still is one. A gateway that starts says that it is ready only then.
func (r *Region) AwaitLook(ctx context.Context) {
	if r.HasOthers() {
		_, _ = r.hold(ctx, func(s *standing) bool { return !r.isLooking(s) }) // Each request checks again.
	}
}
