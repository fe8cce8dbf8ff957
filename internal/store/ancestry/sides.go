package ancestry

// The merge of a plain git pull has the branch as its second parent. A pusher who has not fetched since has none of the
// first parents down to the puller's base, and would send all that the branch has gained since then.

import (
	"cmp"
	"slices"

	"quorate/internal/git"
	"quorate/internal/store/db"
)

// maxSides bounds a line's sides. Nearly all merges are of short topics, which save a pusher little.
const maxSides = 4

// sideStart is a parent of a merge by which no line goes on.
type sideStart struct {
	id git.ID
	// distance is its own from the tip, and lineDistance that of the merge on the line that brings it.
	lineDistance, distance int
}

func appendSideStarts(starts []sideStart, commit git.CommitHeader, taken git.ID, lineDistance, distance int) []sideStart {
	for parent := range commit.Parents() {
		if parent != taken && len(starts) < MaxDistance {
			starts = append(starts, sideStart{parent, lineDistance, distance})
		}
	}
	return starts
}

// findSides follows each start by first parents until it meets the line or another side. It reads MaxDistance commits at most.
func findSides(source git.Source, starts []sideStart, line []git.ID, top uint64) (sides []*db.StoredAncestors, _ error) {
	seen, reads := map[git.ID]bool{{}: true}, 0
	for _, id := range line {
		seen[id] = true
	}
	for i := 0; i < len(starts); i++ {
		at := starts[i]
		side := &db.StoredAncestors{Heights: []uint64{top - uint64(at.lineDistance)}}
		for ; !seen[at.id] && reads < MaxDistance; reads++ {
			header, err := git.ReadCommit(source, at.id)
			if err != nil {
				return nil, err
			}
			if height := top - uint64(at.distance); stays(height, top) {
				side.Ids, side.Heights = append(side.Ids, at.id.Append(nil)), append(side.Heights, height)
			}
			seen[at.id] = true
			at.id, at.distance = header.FirstParent(), at.distance+1
			starts = appendSideStarts(starts, header, at.id, at.lineDistance, at.distance)
		}
		if len(side.Ids) > 0 {
			sides = append(sides, side)
		}
	}
	return sides, nil
}

// longestSides keeps the sides that span the most doublings of the distance, and of equal ones the nearest.
func longestSides(sides []*db.StoredAncestors, top uint64) []*db.StoredAncestors {
	span := func(side *db.StoredAncestors) float64 {
		return float64(top-side.Heights[len(side.Ids)]) / float64(top-side.Heights[0]+1)
	}
	slices.SortStableFunc(sides, func(a, b *db.StoredAncestors) int { return cmp.Compare(span(b), span(a)) })
	return sides[:min(len(sides), maxSides)]
}

// thinSides returns what stays of sides once the tip is at top. Those of merges above joined may have been forced off.
func thinSides(sides []*db.StoredAncestors, joined, top uint64) (kept []*db.StoredAncestors) {
	for _, side := range sides {
		thinned := &db.StoredAncestors{Heights: slices.Clone(side.Heights[:1])}
		for i, id := range side.Ids {
			if height := side.Heights[i+1]; side.Heights[0] <= joined && stays(height, top) {
				thinned.Ids, thinned.Heights = append(thinned.Ids, id), append(thinned.Heights, height)
			}
		}
		if len(thinned.Ids) > 0 {
			kept = append(kept, thinned)
		}
	}
	return kept
}
