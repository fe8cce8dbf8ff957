package region

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
)

// A primary's gateway serves only while it holds a lease, which is a recent look at every address of each region that could have been
// promoted. A removed one could, as it may not have heard of that.
// A look is an answer that lets this primary go on, or the finding that the address is out of reach.
// A forced promotion first has its region name itself in every answer, and then waits until all earlier leases have run out.
const (
	// trustLasts is how long a look counts, from the start of its greeting. It covers two slow greetings, so a primary never waits for a follower.
	trustLasts = 2 * (helloTimeout + helloEvery)
	// outOfReachAfter is how long greetings must fail on end. One failure may be a load balancer's, or that of a gateway that is stopping.
	outOfReachAfter = 2 * time.Second
)

// errRefused ends a greeting of a region that runs, and does not count this one as a member.
var errRefused error = types.Errorf(http.StatusUnauthorized, "this region has been removed there, or is not known")

// errRival ends a greeting of a region that leads another term, and that this gateway may not serve beside.
var errRival = conflict("it was promoted without knowing of this region's primary")

// looks is what the last greetings of all addresses come to.
type looks struct {
	// oldest is when the oldest look began. It is zero if one is missing.
	oldest time.Time
	// refusedBy names a region that refuses this one.
	refusedBy string
	// rival names one that keeps this gateway waiting.
	rival string
}

// age is the time since t by whichever clock gives more. The monotonic one stands still while a machine is suspended.
func age(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t))
}

// noteLook takes in how a greeting ended, before the address does. It needs addresses.mu.
func (a *address) noteLook(began time.Time, err error) {
	switch {
	case err == nil:
		a.looked, a.failingSince, a.refusal = began, time.Time{}, nil
	case errors.Is(err, errRefused), errors.Is(err, errRival):
		if a.refusal == nil {
			a.refusingSince = began
		}
		a.looked, a.failingSince, a.refusal = time.Time{}, time.Time{}, err
	default:
		if a.failingSince.IsZero() || age(a.ended) > lookLasts {
			a.failingSince = began
		}
		if time.Since(a.failingSince) >= outOfReachAfter {
			a.looked, a.refusal = began, nil
		}
	}
}

// sumLooks needs mu.
func (as *addresses) sumLooks() {
	sum := &looks{oldest: time.Now()}
	for _, a := range as.all {
		if a.looked.Before(sum.oldest) {
			sum.oldest = a.looked
		}
		if errors.Is(a.refusal, errRival) {
			sum.rival = a.region
		} else if a.refusal != nil {
			sum.refusedBy = a.region
		}
	}
	as.looks.Store(sum)
}

// hasLease reports whether every other region has lately let this one go on, or has been out of reach.
func (r *Region) hasLease(s *standing) bool {
	if !s.needsLease {
		return true
	}
	l := r.addresses.looks.Load()
	return l != nil && age(l.oldest) < trustLasts
}

// isServing reports whether this gateway may answer clients as the primary.
func (r *Region) isServing(s *standing) bool {
	mayServe := func(s *standing) bool { return s.leads() && s.Phase == "" && !s.stopped }
	return mayServe(s) && r.hasLease(s) && mayServe(r.standing.Load()) // The last look may have brought news.
}

// rivalOf names the region whose promotion keeps a primary from serving, or else is empty.
func (r *Region) rivalOf(s *standing) string {
	if s == nil || !s.leads() || s.Phase != "" {
		return ""
	} else if s.stopped {
		return s.Stop.Rival.Primary
	} else if l := r.addresses.looks.Load(); l != nil {
		return l.rival
	}
	return ""
}

// refusal returns why a primary does not serve, if another region is the cause.
func (r *Region) refusal(s *standing) error {
	if rival := r.rivalOf(s); rival != "" {
		return fmt.Errorf("%w: this region and %s were each made the primary without knowing of the other", router.ErrNoQuorum, rival)
	}
	if l := r.addresses.looks.Load(); l != nil && l.refusedBy != "" && s.leads() {
		return fmt.Errorf("%w: the region %s refuses this one, and may be the primary", router.ErrNoQuorum, l.refusedBy)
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

// settled waits until the region is the primary or a follower. A primary that has just started or resumed first asks whether it still is one.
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
