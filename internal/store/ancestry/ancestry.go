// Package ancestry keeps first-parent ancestors of a branch's tip, at growing
// distances. An advertisement names them, so that a pusher who lacks the tip
// can still leave the shared history out of its pack.
//
// Each commit has a height, one more than the next on the line. One stays listed
// while its height is a multiple of a power of two that grows with its distance
// from the tip. So the list has two commits for each doubling of the distance,
// and moving the tip costs only the commits in between.
//
// A merge may have the branch's former tip as its second parent. After a plain git
// pull, other pushers have that side. After a fast-forward to a branch that merged
// this one, they have the first parent's. The two look alike, so from the first such
// merge on, a second line is kept, which goes through the former tips.
//
// A list that is made afresh, as after a refill, knows no former tip. It keeps the
// sides of the merges that are long for their distance, which thin out by the same rule.
package ancestry

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"quorate/internal/git"
	"quorate/internal/store/db"
)

const (
	// MaxDistance is how far back a list that is made afresh reaches.
	MaxDistance = 1 << 17
	// freshHeight is the height of such a list's tip.
	freshHeight = 1 << 20
	// maxLimitedBytes ends a limited walk, for which a write waits. One commit may have 64 MiB.
	maxLimitedBytes = 1 << 20
)

// Follow returns the list for a branch whose tip is a stored commit, given an
// earlier list or nil. If limit is below MaxDistance, it returns nil rather than read more commits than that, or read on after large ones.
func Follow(source git.Source, earlier *db.StoredAncestors, branch string, tip git.ID, limit int) (*db.StoredAncestors, error) {
	var former git.ID
	if earlier != nil {
		former = git.IDOf(earlier.Ids[0])
	}
	split := earlier.GetThroughTips() != nil
	list, err := followLine(source, earlier, tip, limit, func(commit git.CommitHeader) git.ID {
		split = split || passesBy(commit, former)
		return commit.FirstParent()
	})
	if list == nil {
		return nil, err
	}
	list.Branch = []byte(branch)
	if !split {
		return list, nil
	}
	list.ThroughTips, err = followLine(source, cmp.Or(earlier.ThroughTips, earlier), tip, limit, func(commit git.CommitHeader) git.ID {
		if passesBy(commit, former) {
			return former
		}
		return commit.FirstParent()
	})
	if list.ThroughTips == nil {
		return nil, err
	}
	return list, nil
}

// Commits returns those of both lines and their sides, each once and the tip first. The caller must not change them.
func Commits(list *db.StoredAncestors) [][]byte {
	ids := slices.Clip(list.GetIds())
	second := list.GetThroughTips()
	for _, more := range slices.Concat([]*db.StoredAncestors{second}, list.GetSides(), second.GetSides()) {
		for _, id := range more.GetIds() {
			if indexOf(ids, id) < 0 {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func indexOf(ids [][]byte, id []byte) int {
	return slices.IndexFunc(ids, func(other []byte) bool { return bytes.Equal(other, id) })
}

// passesBy reports whether a commit has id as a parent, but not as its first.
func passesBy(commit git.CommitHeader, id git.ID) bool {
	return commit.IsMerge() && commit.FirstParent() != id && slices.Contains(slices.Collect(commit.Parents()), id)
}

// followLine is Follow for one line, on which below gives the parent that comes next.
func followLine(source git.Source, earlier *db.StoredAncestors, tip git.ID, limit int, below func(git.CommitHeader) git.ID) (*db.StoredAncestors, error) {
	known := earlier.GetIds()
	place := func(id git.ID) int { return indexOf(known, id.Bytes()) }
	var walked []git.ID
	var merged []sideStart
	next, read := tip, 0
	for !next.IsZero() && place(next) < 0 && len(walked) < MaxDistance {
		if len(walked) == limit || limit < MaxDistance && read > maxLimitedBytes {
			return nil, nil
		}
		header, err := git.ReadCommit(source, next)
		if err != nil {
			return nil, err
		}
		walked, next, read = append(walked, next), below(header), read+len(header.Rest)
		if limit >= MaxDistance && next == header.FirstParent() { // The first parent that the second line passes by is on the first.
			merged = appendSideStarts(merged, header, next, len(walked)-1, len(walked))
		}
	}
	top, joined := uint64(freshHeight), place(next)
	if joined >= 0 {
		top = earlier.Heights[joined] + uint64(len(walked))
	}
	list := &db.StoredAncestors{Ids: make([][]byte, 0, len(known)+1), Heights: make([]uint64, 0, len(known)+1)}
	keep := func(id []byte, height uint64) {
		list.Ids, list.Heights = append(list.Ids, id), append(list.Heights, height)
	}
	for i, id := range walked {
		if height := top - uint64(i); stays(height, top) || joined < 0 && i == len(walked)-1 {
			keep(id.Append(nil), height)
		}
	}
	for i := joined; i >= 0 && i < len(known); i++ {
		if height := earlier.Heights[i]; stays(height, top) || i == len(known)-1 {
			keep(known[i], height)
		}
	}
	if joined >= 0 {
		list.Sides = thinSides(earlier.Sides, earlier.Heights[joined], top)
	}
	if len(merged) == 0 {
		return list, nil
	}
	sides, err := findSides(source, merged, slices.Concat(walked, git.IDsOf(known)), top)
	if err != nil {
		return nil, err
	}
	list.Sides = longestSides(append(list.Sides, sides...), top)
	return list, nil
}

func stays(height, top uint64) bool { return bits.TrailingZeros64(height) >= bits.Len64(top-height)-2 }

// Extends reports whether next is earlier with a few more commits on top. Then a
// reader loses little if it finds only earlier, so next need not be stored.
func Extends(next, earlier *db.StoredAncestors) bool {
	// Within one such stretch of heights, a commit that is a multiple of it stays listed.
	const stretch = 4
	if earlier == nil || !bytes.Equal(next.Branch, earlier.Branch) || next.Heights[0]/stretch != earlier.Heights[0]/stretch {
		return false
	}
	return indexOf(next.Ids, earlier.Ids[0]) >= 0
}
