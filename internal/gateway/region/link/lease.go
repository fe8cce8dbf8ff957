package link

import (
	"errors"
	"net/http"
	"time"

	"quorate/internal/api/types"
)

// A primary's gateway serves only while it holds a lease, which is a recent look at every address of each region that could have been
// promoted. A removed one could, as it may not have heard of that.
// A look is an answer that lets this primary go on, or the finding that the address is out of reach.
// A forced promotion first has its region name itself in every answer, and then waits until all earlier leases have run out.
const (
	// LeaseLasts is how long a look counts, from the start of its greeting.
	// It covers two slow greetings, so a primary never waits for a follower.
	LeaseLasts = 2 * (HelloTimeout + HelloEvery)
	// OutOfReachAfter is how long greetings must fail on end. One failure may be a load balancer's, or that of a gateway that is stopping.
	OutOfReachAfter = 2 * time.Second
)

// ErrRefused ends a greeting of a region that runs, and does not count this one as a member.
var ErrRefused error = types.Errorf(http.StatusUnauthorized, "this region has been removed there, or is not known")

// ErrRival ends a greeting of a region that leads another term, and that this gateway may not serve beside.
var ErrRival error = types.Errorf(http.StatusConflict, "it was promoted without knowing of this region's primary")

// looks is what the last greetings of all addresses come to.
type looks struct {
	// oldest is when the oldest look began. It is zero if one is missing.
	oldest time.Time
	// refusedBy names a region that refuses this one.
	refusedBy string
	// rival names one that keeps this gateway waiting.
	rival string
}

// Age is the time since t by whichever clock gives more. The monotonic one stands still while a machine is suspended.
func Age(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t))
}

// noteLook takes in how a greeting ended, before the address does. It needs Peers.mu.
func (a *Address) noteLook(began time.Time, err error) {
	switch {
	case err == nil:
		a.looked, a.failingSince, a.refusal = began, time.Time{}, nil
	case errors.Is(err, ErrRefused), errors.Is(err, ErrRival):
		if a.refusal == nil {
			a.refusingSince = began
		}
		a.looked, a.failingSince, a.refusal = time.Time{}, time.Time{}, err
	default:
		if a.failingSince.IsZero() || Age(a.ended) > LookLasts {
			a.failingSince = began
		}
		if time.Since(a.failingSince) >= OutOfReachAfter {
			a.looked, a.refusal = began, nil
		}
	}
}

// sumLooks needs mu.
func (ps *Peers) sumLooks() {
	sum := &looks{oldest: time.Now()}
	for _, a := range ps.all {
		if a.looked.Before(sum.oldest) {
			sum.oldest = a.looked
		}
		if errors.Is(a.refusal, ErrRival) {
			sum.rival = a.Region
		} else if a.refusal != nil {
			sum.refusedBy = a.Region
		}
	}
	ps.looks.Store(sum)
}

// HasLease reports whether every other region has lately let this one go on, or has been out of reach. It never blocks.
func (ps *Peers) HasLease() bool {
	l := ps.looks.Load()
	return l != nil && Age(l.oldest) < LeaseLasts
}

// Obstacles names a region whose greetings end in ErrRival, and one whose greetings end in ErrRefused. Either may be empty.
func (ps *Peers) Obstacles() (rival, refuser string) {
	if l := ps.looks.Load(); l != nil {
		return l.rival, l.refusedBy
	}
	return "", ""
}

// RefusedFor returns how long a region has kept this gateway from serving, and whether it does.
func (ps *Peers) RefusedFor(region string) (longest time.Duration, refuses bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, a := range ps.all {
		if a.Region == region && a.refusal != nil {
			longest, refuses = max(longest, time.Since(a.refusingSince)), true
		}
	}
	return longest, refuses
}
