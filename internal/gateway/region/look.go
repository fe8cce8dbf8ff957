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

// A primary's gateway serves only while it has a recent look at every address of each region that could have been promoted.
// A removed one could, as it may not have heard of that.
// A look is an answer that names no later primary, or the finding that the address is out of reach. A refusal is neither.
// A forced promotion first has its region name itself in every answer, and then waits until all earlier looks have run out.
const (
	// trustLasts is how long a look counts, from the start of its greeting. It covers two slow greetings, so a primary never waits for a follower.
	trustLasts = 2 * (helloTimeout + helloEvery)
	// outOfReachAfter is how long greetings must fail on end. One failure may be a load balancer's, or that of a gateway that is stopping.
	outOfReachAfter = 2 * time.Second
)

// errRefused ends a greeting of a region that runs, and does not count this one as a member.
var errRefused error = types.Errorf(http.StatusUnauthorized, "this region has been removed there, or is not known")

// looks is what the last greetings of all addresses come to.
type looks struct {
	// oldest is when the oldest look began. It is zero if one is missing.
	oldest time.Time
	// refusedBy names a region that refuses this one.
	refusedBy string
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
		a.looked, a.failingSince, a.refuses = began, time.Time{}, false
	case errors.Is(err, errRefused):
		a.looked, a.failingSince, a.refuses = time.Time{}, time.Time{}, true
	default:
		if a.failingSince.IsZero() || age(a.ended) > lookLasts {
			a.failingSince = began
		}
		if time.Since(a.failingSince) >= outOfReachAfter {
			a.looked, a.refuses = began, false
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
		if a.refuses {
			sum.refusedBy = a.region
		}
	}
	as.looks.Store(sum)
}

// hasLooked reports whether this gateway may act on a standing in which its region is the primary.
func (r *Region) hasLooked(s *standing) bool {
	if !s.rivals {
		return true
	}
	l := r.addresses.looks.Load()
	return l != nil && age(l.oldest) < trustLasts && r.standing.Load().leads() // The last look may have found a later primary.
}

// refusal returns why a primary does not serve, if that is another region's refusal.
func (r *Region) refusal(s *standing) error {
	if l := r.addresses.looks.Load(); l != nil && l.refusedBy != "" && s.leads() {
		return fmt.Errorf("%w: the region %s refuses this one, and may be the primary", router.ErrNoQuorum, l.refusedBy)
	}
	return nil
}

// isLooking reports whether a primary has yet to learn whether it still is one.
func (r *Region) isLooking(s *standing) bool {
	return s != nil && s.leads() && !r.hasLooked(s) && r.refusal(s) == nil
}

// Leads reports whether the gateway may serve a request as if there were no other region. It never blocks.
func (r *Region) Leads() bool {
	s := r.standing.Load()
	return s == nil || s.leads() && r.hasLooked(s)
}

// settled waits until the region is the primary or a follower. A primary that has just started or resumed first asks whether it still is one.
func (r *Region) settled(ctx context.Context) (*standing, error) {
	var refusal error
	s, err := r.hold(ctx, func(s *standing) bool {
		refusal = r.refusal(s)
		return s == nil || refusal != nil || s.Phase == "" && (!s.leads() || r.hasLooked(s))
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
