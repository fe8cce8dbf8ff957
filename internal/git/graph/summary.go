package graph

import (
	"slices"

	"quorate/internal/git"
)

// mergeCost is how many commits a merge counts for, as it takes a walk to learn what it brought.
const mergeCost = 8

// Summary is what landings have worked out about a commit, kept for the next one.
type Summary struct {
	// Paths and Origin are short hashes by which to pass over most commits. Paths is zero until the summary is known.
	Paths, Origin uint32
	// Patch is a hash of the commit's change, or zero until one is needed.
	Patch uint32
	// Merge is nil unless the commit is a merge on the line.
	Merge *Merge
}

// Merge is the commits that a merge brought to a line.
type Merge struct {
	Brought []Stop
	// TooLarge says that they are too many to list.
	TooLarge bool
}

// Brought returns the commits that the commit has merged, if any.
func (s *Summary) Brought() []Stop {
	if s.Merge == nil {
		return nil
	}
	return s.Merge.Brought
}

// summarize gives its summary to a commit of the line that has none.
func (l *Line) summarize(stop *Stop, summary Summary) {
	stop.Summary = summary
	l.merged += len(summary.Brought())
	l.note(l.heights[stop.ID], &summary)
}

// note keeps unsettled and lastSeen true of a summary at that height.
func (l *Line) note(height int, s *Summary) {
	if s.Paths == 0 || s.Merge != nil && s.Merge.TooLarge {
		l.unsettled = max(l.unsettled, height)
	}
	for _, hash := range [...]uint32{s.Paths, s.Origin} {
		if last, seen := l.lastSeen[hash]; !seen || last < height {
			l.lastSeen[hash] = height
		}
	}
	for i := range s.Brought() {
		l.note(height, &s.Merge.Brought[i].Summary)
	}
}

// MayHave reports false only if no summary after fork has that hash as its Paths or its Origin.
func (l *Line) MayHave(fork git.ID, hash uint32) bool {
	last, seen := l.lastSeen[hash]
	return seen && last > l.heights[fork]
}

// unsettledAfter is After, but ends at the last commit that may need a summary.
func (l *Line) unsettledAfter(fork git.ID) []Stop {
	return l.After(fork)[:max(0, min(l.unsettled, l.tip)-l.heights[fork])]
}

// Recall fills in the summaries that the index has of the commits after fork. It returns the cost,
// in commits, of those that the index lacks. The commits above the newest boundary do not count, as it never has them.
func (l *Line) Recall(fork git.ID) (lacking int, _ error) {
	stops, lowest := l.After(fork), slices.IndexFunc(l.unsettledAfter(fork), func(s Stop) bool { return s.Paths == 0 })
	linked, expected := false, false
	for i := len(stops) - 1; lowest >= 0 && i >= lowest; {
		segment, err := l.index.at(stops[i].ID, linked)
		if err != nil {
			return 0, err
		}
		linked, expected = segment != nil, expected || IsBoundary(stops[i].ID)
		if segment == nil {
			if expected && stops[i].Paths == 0 {
				lacking += 1 + (mergeCost-1)*int(stops[i].merges-stops[max(i-1, 0)].merges)
			}
			i--
			continue
		}
		for _, stored := range slices.Backward(segment.Stops) {
			if i >= 0 && stops[i].Paths == 0 {
				l.summarize(&stops[i], stored.Summary)
			}
			i--
		}
	}
	return lacking, nil
}

// Summarize calls work for each commit after fork that has no summary. It returns the first merge that is too large, or the zero ID.
func (l *Line) Summarize(fork git.ID, work func(git.ID) (Summary, error)) (tooLarge git.ID, _ error) {
	stops := l.unsettledAfter(fork)
	for i := range stops {
		stop := &stops[i]
		if stop.Paths == 0 {
			summary, err := work(stop.ID)
			if err != nil {
				return git.ID{}, err
			}
			l.summarize(stop, summary)
		}
		if stop.Merge != nil && stop.Merge.TooLarge {
			return stop.ID, nil
		}
	}
	if l.unsettled <= l.tip {
		l.unsettled = min(l.unsettled, l.heights[fork])
	}
	return git.ID{}, nil
}
