package diff

// Git's patches do not use the histogram diff of its merges, but Myers's "An O(ND) Difference Algorithm and Its Variations",
// from both ends at once. This file makes its choices among equally short answers.

import (
	"math"
	"math/bits"
)

const (
	// maxRounds is where Git stops looking for the shortest answer, and guesses.
	maxRounds = 256
	// A search may take baseSteps, and stepsPerLine for each line. So many files take no longer than their bytes warrant.
	baseSteps, stepsPerLine = 1 << 12, 64
)

// shortest returns the hunks of Git's patch, unless Git would guess or they take long to find.
func shortest(n numbering, from, to *text) ([]hunk, bool) {
	c := comparison{old: newSide(from), new: newSide(to)}
	r := whole(from, to).trimmed(from.lines, to.lines)
	s := &pathSearch{
		old: c.old.sift(r.old, occurrences(n, to)), new: c.new.sift(r.new, occurrences(n, from)),
		steps: baseSteps + stepsPerLine*(len(from.lines)+len(to.lines)),
	}
	diagonals := len(s.old.lines) + len(s.new.lines) + 3
	s.forward, s.backward = make([]int32, diagonals), make([]int32, diagonals)
	if !s.mark(hunk{span{0, len(s.old.lines)}, span{0, len(s.new.lines)}}) {
		return nil, false
	}
	c.old.slideAll(c.new, from)
	c.new.slideAll(c.old, to)
	return c.hunks(), true
}

// trimmed leaves out the lines with which both sides start, and then those with which they end.
func (r hunk) trimmed(from, to []int32) hunk {
	for r.old.len() > 0 && r.new.len() > 0 && from[r.old.start] == to[r.new.start] {
		r.old.start, r.new.start = r.old.start+1, r.new.start+1
	}
	for r.old.len() > 0 && r.new.len() > 0 && from[r.old.end-1] == to[r.new.end-1] {
		r.old.end, r.new.end = r.old.end-1, r.new.end-1
	}
	return r
}

func occurrences(n numbering, t *text) []int32 {
	counts := make([]int32, len(n))
	for _, line := range t.lines {
		counts[line]++
	}
	return counts
}

// sifted is the lines of a side that may be unchanged, and their places in it.
type sifted struct {
	of            side
	lines, places []int32
}

// sift marks as changed the lines that the other text lacks, and those that are commonplace there and stand among such lines.
// Otherwise a rewritten function would be shown in pieces between its blank lines.
func (s side) sift(region span, inOther []int32) sifted {
	const maxCommonplace, reach = 1024, 100
	commonplace := int32(min(1<<((bits.Len(uint(len(s.lines)))+1)/2), maxCommonplace)) // About the square root.
	neighbours := func(at, step int) (lacking, common int) {
		for i := at + step; i >= max(region.start, at-reach) && i < min(region.end, at+reach+1); i += step {
			switch count := inOther[s.lines[i]]; {
			case count == 0:
				lacking++
			case count >= commonplace:
				common++
			default:
				return lacking, common
			}
		}
		return lacking, common
	}
	isStranded := func(at int) bool {
		above, commonAbove := neighbours(at, -1)
		below, commonBelow := neighbours(at, 1)
		return above > 0 && below > 0 && above+below > 3*(commonAbove+commonBelow+2)
	}
	kept := sifted{of: s}
	for at := region.start; at < region.end; at++ {
		if count := inOther[s.lines[at]]; count == 0 || count >= commonplace && isStranded(at) {
			s.changed[at] = true
		} else {
			kept.lines, kept.places = append(kept.lines, s.lines[at]), append(kept.places, int32(at))
		}
	}
	return kept
}

func (s sifted) mark(lines span) {
	for _, at := range s.places[lines.start:lines.end] {
		s.of.changed[at] = true
	}
}

// pathSearch finds a shortest path through the grid of old and new lines. A diagonal is the points (x, y) with one value of x-y.
type pathSearch struct {
	old, new sifted
	// forward and backward have, for each diagonal, the furthest x that a path from the start, or from the end, has reached.
	forward, backward []int32
	steps             int
}

// mark marks the changed lines of a region, unless it gives up.
func (s *pathSearch) mark(r hunk) bool {
	if r = r.trimmed(s.old.lines, s.new.lines); r.old.len() == 0 || r.new.len() == 0 {
		s.old.mark(r.old)
		s.new.mark(r.new)
		return true
	}
	x, y, found := s.middle(r)
	return found && s.mark(hunk{span{r.old.start, x}, span{r.new.start, y}}) && s.mark(hunk{span{x, r.old.end}, span{y, r.new.end}})
}

// front is the ends of the paths with some number of changes, on every second diagonal from low to high.
type front struct {
	x         []int32
	shift     int
	low, high int
}

func (f *front) at(diagonal int) int   { return int(f.x[diagonal+f.shift]) }
func (f *front) set(diagonal, x int)   { f.x[diagonal+f.shift] = int32(x) }
func (f *front) has(diagonal int) bool { return f.low <= diagonal && diagonal <= f.high }

// widen prepares for one more change. It puts a value that no path prefers beside the new diagonals.
func (f *front) widen(r hunk, never int) {
	if f.low++; f.low-1 > r.old.start-r.new.end {
		f.low -= 2
		f.set(f.low-1, never)
	}
	if f.high--; f.high+1 < r.old.end-r.new.start {
		f.high += 2
		f.set(f.high+1, never)
	}
}

// middle returns the point at which paths from the region's two ends first meet.
func (s *pathSearch) middle(r hunk) (x, y int, found bool) {
	a, b := s.old.lines, s.new.lines
	first, last := r.old.start-r.new.start, r.old.end-r.new.end
	forth, back := &front{s.forward, len(b) + 1, first, first}, &front{s.backward, len(b) + 1, last, last}
	forth.set(first, r.old.start)
	back.set(last, r.old.end)
	meetGoingForth := (first-last)%2 != 0
	for round := 0; round < maxRounds && s.steps > 0; round++ {
		forth.widen(r, -1)
		for d := forth.high; d >= forth.low; d -= 2 {
			x = max(forth.at(d-1)+1, forth.at(d+1))
			for s.steps--; x < r.old.end && x-d < r.new.end && a[x] == b[x-d]; s.steps-- {
				x++
			}
			if forth.set(d, x); meetGoingForth && back.has(d) && back.at(d) <= x {
				return x, x - d, true
			}
		}
		back.widen(r, math.MaxInt32)
		for d := back.high; d >= back.low; d -= 2 {
			x = min(back.at(d-1), back.at(d+1)-1)
			for s.steps--; x > r.old.start && x-d > r.new.start && a[x-1] == b[x-d-1]; s.steps-- {
				x--
			}
			if back.set(d, x); !meetGoingForth && forth.has(d) && x <= forth.at(d) {
				return x, x - d, true
			}
		}
	}
	return 0, 0, false
}
