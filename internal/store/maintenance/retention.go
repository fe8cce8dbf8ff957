package maintenance

import "time"

const (
	// LogLifetime is how long the log keeps every pack, for peers that are catching up.
	LogLifetime = 3 * time.Minute
	// maxOutage is the longest absence of a member for which the log is kept. After a longer one, snapshots copy less.
	maxOutage = 2 * time.Hour
)

// Retention says how much of the log to keep. The zero value has seen no member down.
type Retention struct {
	// An outage has lasted from firstDown, and a member was last seen down at lastDown.
	firstDown, lastDown time.Time
}

// Cutoff returns the time before which the log may be cleaned. It is called every few seconds.
// A member that has returned has LogLifetime to catch up.
func (r *Retention) Cutoff(now time.Time, memberDown bool) time.Time {
	if now.Sub(r.lastDown) > LogLifetime {
		r.firstDown = now
	}
	if memberDown {
		r.lastDown = now
	}
	return now.Add(-LogLifetime - min(now.Sub(r.firstDown), maxOutage))
}
