package protocol

import (
	"math"
	"slices"
)

// Dates is a set of commits' dates, as ranges: the first and the last second of each, in order. No method changes its receiver.
//
// A date is a part of its commit, as the id is. So a commit whose date is not in the set is none of those commits, whatever their clocks said.
type Dates []int64

// IsValid reports whether d has whole ranges, in order and apart.
func (d Dates) IsValid() bool {
	for i := 2; i < len(d); i += 2 {
		if d[i] == d[i-1] {
			return false
		}
	}
	return len(d)%2 == 0 && slices.IsSorted(d)
}

// Has reports whether a date is in the set.
func (d Dates) Has(date int64) bool {
	i, found := slices.BinarySearch(d, date)
	return found || i%2 == 1
}

// Covers reports whether d has every date of other.
func (d Dates) Covers(other Dates) bool { return slices.Equal(d.Union(other), d) }

// Union returns the dates that either set has.
func (d Dates) Union(other Dates) Dates {
	if len(other) == 0 {
		return d
	}
	all := make(Dates, 0, len(d)+len(other))
	for len(d)+len(other) > 0 {
		if len(d) == 0 || len(other) > 0 && other[0] < d[0] {
			d, other = other, d
		}
		if last := len(all) - 1; last > 0 && d[0] <= all[last] {
			all[last] = max(all[last], d[1])
		} else {
			all = append(all, d[:2]...)
		}
		d = d[2:]
	}
	return all
}

// Widen returns a set of at most so many ranges that covers d. It closes first the gaps
// that are narrowest for their distance from present, since new commits are dated near that.
func (d Dates) Widen(ranges int, present int64) Dates {
	for len(d) > 2*ranges {
		narrowest, least := 1, math.Inf(1)
		for i := 1; i+1 < len(d); i += 2 {
			from, to := float64(d[i])-float64(present), float64(d[i+1])-float64(present)
			if width := (to - from) / (1 + max(0, from, -to)); width < least {
				narrowest, least = i, width
			}
		}
		d = slices.Concat(d[:narrowest], d[narrowest+2:])
	}
	return d
}
