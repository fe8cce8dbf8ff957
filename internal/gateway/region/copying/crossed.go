package copying

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file has the proofs that the primary's history includes what a follower has.

// hasUnsent reports whether the repository has references that the primary may never have had, or may have lost.
// It says no only with proof that the primary's history includes them.
func (c *attempt) hasUnsent() bool {
	local, source := c.local, c.source.Summary
	switch {
	case local.GetMeta().GetStorageId() == 0:
		return false
	case protocol.SameDigest(local.Digest, nil) && (protocol.IsUnfinished(local.Meta) || local.Meta.StorageId != source.StorageId):
		return false // Otherwise it may have deleted the references that the primary has.
	case c.isFound() || c.hadSinceParting(local.Digest):
		return false
	}
	purged := source.StorageId == 0 && source.Generation == local.Meta.Generation
	return !purged || !c.seemsBehind()
}

// isFound reports whether the primary's history has the very state that this region has.
func (c *attempt) isFound() bool {
	have := summarize(c.repo, c.local)
	_, _, startsAtIt := entryOf(have, c.source.State) // A delta from the repository's creation shows nothing about the copy.
	return c.source.Found || c.source.Delta && startsAtIt && !c.askedAsGoal || c.wentOnFrom(have.Id)
}

// seemsBehind reports whether the primary's history includes this region's position. That alone is no proof, as a position may be used twice.
func (c *attempt) seemsBehind() bool {
	return c.source.Summary.Generation != 0 && !c.source.Disowned && c.includes(c.local)
}

// wentOnFrom reports whether an id is that of the last state that crossed to the primary.
func (c *attempt) wentOnFrom(id []byte) bool {
	return len(id) > 0 && bytes.Equal(id, c.source.Summary.Origin.GetId())
}

// hadSinceParting reports whether the primary's history is known to have some references where it parts from this region's, or later.
// Then whatever never crossed has left them as the primary had them. A switch that both histories have proves nothing,
// as the references may have left its digest by pushes that crossed, and come back by one that did not.
func (c *attempt) hadSinceParting(digest []byte) bool {
	ours, theirs := c.local.Meta.Origin, c.source.Summary.Origin
	if protocol.SameDigest(digest, c.source.Summary.Digest) || ours.GetTerm() < theirs.GetTerm() && bytes.Equal(digest, theirs.Digest) {
		return true
	}
	switchesWithIt := func(origin *pb.Origin) int {
		return len(slices.DeleteFunc(slices.Clone(handedDown(origin)), func(id uint64) bool { return id != protocol.ShortID(digest) }))
	}
	return len(handedDown(ours)) < protocol.MaxEarlier && switchesWithIt(theirs) > switchesWithIt(ours) // A full list may have dropped that switch.
}

// includes reports whether the primary's history includes the position of a state that this region has had.
func (c *attempt) includes(state *pb.State) bool {
	past := protocol.PastOf(state)
	if protocol.Follows(state) {
		ours, theirs := state.Meta.Origin, c.source.Summary.Origin
		if len(ours.Id) > 0 && len(theirs.GetId()) > 0 && ours.Shown == theirs.Shown { // The last primary may have used that position twice.
			return c.wentOnFrom(ours.Id)
		}
		if len(ours.Id) > 0 && len(theirs.GetPast()) == 0 && c.copiedFurther(ours) { // An earlier release records no past.
			return true
		}
		past = ours.Past // An unfinished copy may have any of the references that it was to get.
	}
	if len(past) == 0 {
		return c.includesEarlierCopy(state.Meta)
	}
	return c.past.Includes(past[len(past)-1])
}

// includesEarlierCopy is the proof for a copy that an earlier release made. It has no past, but names the term whose primary showed it.
func (c *attempt) includesEarlierCopy(meta *pb.Meta) bool {
	source, copied := c.source.Summary, meta.Origin
	if c.copiedFurther(copied) {
		return true
	}
	// A primary of that release looks for no entry, so the position must be of its own history, and of the same term or generation.
	index, inTimeline := protocol.TimelinesOf(c.source.State).IndexOf(protocol.Position(copied.Shown))
	return inTimeline && copied.Shown <= source.Shown && (index == 0 || protocol.OwnPlace(c.source.State, index) != nil) &&
		(copied.Term == c.own.Term || source.Generation == meta.Generation && index > 0)
}

// copiedFurther reports whether the primary, as a follower, got at least as far in the same timeline as a copy.
// Another offset means a reset between the two, which may be that of a reopening.
func (c *attempt) copiedFurther(copied *pb.Origin) bool {
	source := c.source.Summary
	return copied.Term != c.own.Term && HasCrossed(source, copied.Term, copied.Shown) &&
		source.Origin.Shown-source.Origin.Position == copied.Shown-copied.Position
}

// lastCrossed returns the last of the repository's entries that the primary's history is known to include, or zero if the list has none.
func (c *attempt) lastCrossed() (last uint64, _ error) {
	var doubted []*pb.State
	reused := c.source.Disowned || c.seemsBehind()
	err := c.eachNamedEntry(c.ctx, c.place, 0, c.local.Position, func(entry *pb.Entry) {
		then := &pb.State{Position: entry.Position, Id: entry.Id, Digest: entry.Digest}
		if len(entry.Pushes) > 0 {
			then.Meta = entry.Pushes[0].Outcome.Meta
		}
		have, own := summarize(c.repo, then), protocol.OwnPlace(c.local, entry.Position)
		switch {
		case c.wentOnFrom(have.Id):
			last = entry.Position
		case own != nil && c.past.Includes(own):
			if !protocol.Follows(c.local) && entry.Position > c.local.Meta.Origin.GetHeldAt() {
				then.Meta = c.local.Meta
				then.Timelines = slices.DeleteFunc(slices.Clone(c.local.Timelines), func(t *pb.Timeline) bool { return t.First > entry.Position })
				doubted = append(doubted, then.CloneVT())
			} else {
				last = entry.Position
			}
		case isWholeCopy(have) && (reused || c.includes(then) || c.copiedFurther(have.Origin)):
			doubted = append(doubted, then.CloneVT())
		}
	})
	// The primary may have used positions again, even if it has not come as far as this region. It must be asked where that began.
	doubted = slices.DeleteFunc(doubted, func(then *pb.State) bool { return then.Position <= last })
	isLost := func(i int) bool {
		answer := new(regionpb.Changes)
		err = cmp.Or(err, c.askChanges(doubted[i], answer))
		return answer.Disowned || reused && !c.source.Disowned && answer.State != nil && !answer.Found
	}
	owned := len(doubted)
	if owned > 0 && (reused || isLost(owned-1)) {
		owned = sort.Search(owned, isLost)
	}
	if owned > 0 {
		last = max(last, doubted[owned-1].Position)
	}
	return last, err
}
