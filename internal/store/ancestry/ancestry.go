// Package ancestry keeps one line of ancestors of a branch's tip, at growing
// distances. An advertisement names them, so that a pusher who lacks the tip
// can still leave the shared history out of its pack.
//
// Each commit has a height, one more than the next on the line. One stays listed
// while its height is a multiple of a power of two that grows with its distance
// from the tip. So the list has two commits for each doubling of the distance,
// and moving the tip costs only the commits in between.
package ancestry

import (
	"bytes"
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
	known := earlier.GetIds()
	place := func(id git.ID) int {
		return slices.IndexFunc(known, func(raw []byte) bool { return bytes.Equal(raw, id.Bytes()) })
	}
	var walked []git.ID
	next, read := tip, 0
	for !next.IsZero() && place(next) < 0 && len(walked) < MaxDistance {
		if len(walked) == limit || limit < MaxDistance && read > maxLimitedBytes {
			return nil, nil
		}
		header, err := git.ReadCommit(source, next)
		if err != nil {
			return nil, err
		}
		walked, next, read = append(walked, next), below(header, known), read+len(header.Rest)
	}
	top, joined := uint64(freshHeight), place(next)
	if joined >= 0 {
		top = earlier.Heights[joined] + uint64(len(walked))
	}
	list := &db.StoredAncestors{Branch: []byte(branch), Ids: make([][]byte, 0, len(known)+1), Heights: make([]uint64, 0, len(known)+1)}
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
	return list, nil
}

// below returns a commit's first parent, unless it merges the earlier tip, as that of a plain git pull does.
// Its first parents then pass by all that the branch had gained since the puller's base.
func below(header git.CommitHeader, known [][]byte) git.ID {
	if len(known) > 0 && header.IsMerge() && slices.Contains(slices.Collect(header.Parents()), git.IDOf(known[0])) {
		return git.IDOf(known[0])
	}
	return header.FirstParent()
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
	return slices.ContainsFunc(next.Ids, func(id []byte) bool { return bytes.Equal(id, earlier.Ids[0]) })
}
