package jobs

import "time"

// A process may get far less than its cores, under a quota or beside other programs. Floors that ignored that would give nearly all
// of its time to upkeep, while pushes waited. So Cleaning and Maintenance are each sure of at most upkeepShare of what it has lately got.
// That lets them keep pace, as their work comes from what the rest of that time is spent on. Two full cores give them the same share.
const upkeepShare = 1.0 / 8

// leastUpkeep is the part of their floors that is left however little the process gets, so that every job ends.
const leastUpkeep = 1.0 / 8

// floor returns how many of so many cores the class may use under any load, in a process that has lately got so many.
func (c Class) floor(cores, got float64) float64 {
	if c < Cleaning {
		return max(1, cores/8)
	}
	whole := max(0.25, cores/32)
	return min(max(upkeepShare*got, leastUpkeep*whole), whole)
}

// usage measures how many cores the process and the children of its jobs have lately got.
type usage struct {
	cores float64
	// children is all the processor time of those so far. Total includes the process's own, as of at.
	children, total time.Duration
	at              time.Time
}

// note takes the process's own processor time so far.
func (u *usage) note(now time.Time, own time.Duration) {
	total, elapsed := own+u.children, now.Sub(u.at)
	if elapsed > 0 {
		u.cores += (float64(total-u.total) - u.cores*float64(elapsed)) / float64(max(elapsed, remembered))
		u.total, u.at = total, now
	}
}
