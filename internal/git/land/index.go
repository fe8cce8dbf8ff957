package land

// A landing compares its commits with a summary of each that the branch has gained since its base.
// Summaries take long to make from trees, so a node makes them ahead, and stores them as an index.

import (
	"iter"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// Indexer makes the segments that the index lacks for landings on a branch.
type Indexer struct {
	Objects Stored
	// Graph, Branch and Index are as in Landing.
	Graph  *graph.Cache
	Branch string
	Index  graph.Index
	// Covers reports whether the index has all that an earlier call of Segments yielded for top.
	Covers func(top git.ID) (bool, error)
}

// Top returns the newest commit of a branch at which a segment begins, or the zero ID.
func (x Indexer) Top(tip git.ID) (git.ID, error) {
	for range MaxBehind {
		if tip.IsZero() || graph.IsBoundary(tip) {
			return tip, nil
		}
		header, err := git.ReadCommit(x.Objects, tip)
		if err != nil {
			return git.ID{}, err
		}
		tip = header.FirstParent()
	}
	return git.ID{}, nil
}

// Segments yields, the newest first, those that are missing from top down to MaxBehind commits below it. It ends at an error.
func (x Indexer) Segments(top git.ID) iter.Seq2[*graph.Segment, error] {
	return func(yield func(*graph.Segment, error) bool) {
		s := newSummarizer(x.Objects)
		for id, commits := top, 0; !id.IsZero() && commits <= MaxBehind; {
			segment, made, err := x.segmentAt(&s, id)
			if (made || err != nil) && !yield(segment, err) || segment == nil {
				return
			}
			id, commits = segment.Below, commits+len(segment.Stops)
		}
	}
}

// segmentAt returns a commit's segment, or nil if the index covers that commit.
func (x Indexer) segmentAt(s *summarizer, id git.ID) (segment *graph.Segment, made bool, err error) {
	if covered, err := x.Covers(id); covered || err != nil {
		return nil, false, err
	}
	if segment, err := x.Index(id); segment != nil || err != nil {
		return segment, false, err
	}
	segment, err = x.Graph.NewSegment(x.Objects, x.Branch, id, s.summarize)
	if err == nil {
		err = s.addPatches(segment.Stops)
	}
	if err != nil {
		return nil, false, err
	}
	return segment, true, nil
}

// addPatches hashes the patches of the commits that change the same paths as another of them.
// So a landing to a file that thousands of commits have changed is left with one patch to hash in each segment, at most.
func (s *summarizer) addPatches(stops []graph.Stop) error {
	counts := map[uint32]int{}
	for stop := range withBrought(stops) {
		counts[stop.Paths]++
	}
	for stop := range withBrought(stops) {
		if stop.Patch == 0 && stop.Paths != noPatch && counts[stop.Paths] > 1 {
			patch, err := patchOf(s.objects, stop.ID)
			if err != nil {
				return err
			}
			stop.Patch = patch.short()
		}
	}
	return nil
}
