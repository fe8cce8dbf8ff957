package maintenance

import "time"

const (
	// Work that has just fallen due rests this many times as long as it runs. Once it is maxLateness late, it does not rest.
	maxRestRatio = 9
	maxLateness  = LogLifetime
	// A rest is saved up to minRest, as a timer costs a wake-up. It is cut to maxRest, so that a stalled disk is not waited for again.
	minRest, maxRest = 5 * time.Millisecond, 100 * time.Millisecond
)

// Pacer spreads out work that falls due in bursts, and on all replicas at once. The
// later the work is, the less it rests, so it settles at the pace that keeps up.
type Pacer struct {
	due  time.Time
	owed time.Duration
}

// NewPacer returns the pacer of work that fell due at that time.
func NewPacer(due time.Time) *Pacer { return &Pacer{due: due} }

// Rest returns how long to rest after a step of the work. It is mostly zero.
func (p *Pacer) Rest(began, ended time.Time) time.Duration {
	slack := 1 - min(max(float64(ended.Sub(p.due))/float64(maxLateness), 0), 1)
	p.owed += time.Duration(float64(ended.Sub(began)) * maxRestRatio * slack)
	if p.owed < minRest {
		return 0
	}
	rest := min(p.owed, maxRest)
	p.owed = 0
	return rest
}
