package region

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file has the proofs that the primary's history includes what a follower has.

const (
	// maxFastForwards is how many a primary is asked to show for one repository, as each takes a call.
	maxFastForwards = 256
	// emptyPackBytes is a pack's header and the longer of its checksums.
	emptyPackBytes = 12 + sha256.Size
)

// hasUnsent reports whether the repository has references that the primary may never have had, or may have lost.
// It says no only with proof that the primary's history includes them.
func (c *copying) hasUnsent() bool {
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
	return !c.seemsBehind() || !purged && !c.valuesCrossed
}

// isFound reports whether the primary's history has the very state that this region has.
func (c *copying) isFound() bool {
	return c.source.Found || c.source.Delta && c.local.GetMeta().GetStorageId() == c.source.Summary.StorageId ||
		c.wentOnFrom(summarize(c.repo, c.local).Id)
}

// seemsBehind reports whether the primary's history includes this region's position. That alone is no proof, as a position may be used twice.
func (c *copying) seemsBehind() bool {
	return c.source.Summary.Generation != 0 && !c.source.Disowned && c.includes(c.local)
}

// seekProof asks further where the primary has no mark at this region's position. Every release answers these questions.
func (c *copying) seekProof() (err error) {
	if !c.hasUnsent() || !c.seemsBehind() {
		return nil
	}
	if c.local.Meta.StorageId == c.source.Summary.StorageId {
		if !c.source.KeepsMarks {
			c.valuesCrossed, err = c.primaryDescends()
		}
	} else if c.source.Delta && isWholeCopy(summarize(c.repo, c.local)) {
		// If a name has just been created again, an earlier release looks only for a copy of the new contents.
		asked, answer := c.local.CloneVT(), new(regionpb.Changes)
		asked.Meta.StorageId, asked.Digest = c.source.Summary.StorageId, nil
		err = c.askChanges(asked, answer)
		c.source.Found = answer.Found || answer.Delta
	}
	return err
}

// primaryDescends reports whether the primary's references descend from the local ones, which is all that an earlier release can show.
func (c *copying) primaryDescends() (bool, error) {
	have, err := c.contents()
	if err != nil {
		return false, err
	}
	unshown, err := c.lastUnshown()
	if err != nil {
		return false, err
	}
	forwards, possible := fastForwardsTo(c.source, slices.Collect(have.refs), unshown)
	for i := 0; i < len(forwards) && possible; i++ {
		possible, err = c.isFastForward(forwards[i])
	}
	return possible, err
}

// unshownWrites has the references of writes whose loss would leave the primary with every commit, and so look like lag.
type unshownWrites map[unshownWrite]bool

type unshownWrite struct {
	ref string
	// creates is set for a reference that came with no object, and otherwise one was deleted or forced.
	creates bool
}

func (w unshownWrites) add(entry *pb.Entry) {
	for _, v := range entry.Pushes {
		for i, u := range protocol.Changes(v) {
			if creates := len(u.Old) == 0; creates && v.Push.Pack.GetSize() <= emptyPackBytes || !creates && mayDrop(v, i, u) {
				w[unshownWrite{u.Ref, creates}] = true
			}
		}
	}
}

// lastUnshown returns those among this region's last maxNamedEntries.
func (c *copying) lastUnshown() (_ unshownWrites, err error) {
	found, last := unshownWrites{}, c.local.Position
	for after := max(c.local.Born-1, last-min(last, maxNamedEntries)); err == nil && after < last; {
		var reading *pb.Reading
		if reading, err = router.Entries(c.ctx, c.Cluster, c.place, after, last-after); errors.Is(err, router.ErrTrimmed) {
			after, err = router.LastTrimmed(c.ctx, c.Cluster, c.place, after)
		}
		for _, entry := range reading.GetEntries() {
			found.add(entry)
			after = entry.Position
		}
	}
	return found, err
}

// fastForwardsTo returns the updates that must be fast-forwards if some references only lag behind the primary's.
// One that the primary lacks must be a branch that was merged into HEAD's. None may be where the loss of an unshown write would have left it.
func fastForwardsTo(source *regionpb.Changes, local []*pb.Ref, unshown unshownWrites) (forwards []*pb.Update, possible bool) {
	head := slices.IndexFunc(source.Refs, func(ref *pb.Ref) bool { return ref.Name == source.State.GetMeta().GetHead() })
	for _, u := range protocol.UpdatesBetween(local, source.Refs) {
		switch {
		case unshown[unshownWrite{ref: u.Ref, creates: len(u.New) == 0}]:
			return nil, false
		case len(u.Old) == 0:
		case len(u.New) > 0:
			forwards = append(forwards, u)
		case head >= 0 && strings.HasPrefix(u.Ref, protocol.Branches):
			forwards = append(forwards, &pb.Update{Ref: u.Ref, Old: u.Old, New: source.Refs[head].Id})
		default:
			return nil, false
		}
	}
	return forwards, len(forwards) <= maxFastForwards
}

// isFastForward asks the primary for a pack of what the old value reaches and the new one does not, which must be empty.
func (c *copying) isFastForward(u *pb.Update) (bool, error) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	var header struct{ Signature, Version, Objects uint32 }
	q := &regionpb.PackRequest{Repo: c.repo, Generation: c.source.Summary.Generation, Wants: [][]byte{u.Old}, Haves: [][]byte{u.New}}
	response, err := c.askForPack(ctx, q)
	if err == nil {
		defer response.Body.Close()
		if err = refusalIn(response); err == nil {
			err = binary.Read(response.Body, binary.BigEndian, &header)
		}
	}
	if refusal, refused := errors.AsType[*types.Error](err); refused && strings.HasPrefix(refusal.Message, errMoved.Error()) { // Releases differ in its status.
		return false, nil
	} else if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) { // A large pack may never begin in time.
		return false, nil
	}
	return err == nil && header.Objects == 0, err
}

// wentOnFrom reports whether an id is that of the last state that crossed to the primary.
func (c *copying) wentOnFrom(id []byte) bool {
	return len(id) > 0 && bytes.Equal(id, c.source.Summary.Origin.GetId())
}

// hadSinceParting reports whether the primary's history is known to have some references where it parts from this region's, or later.
// Then whatever never crossed has left them as the primary had them. A switch that both histories have proves nothing,
// as the references may have left its digest by pushes that crossed, and come back by one that did not.
func (c *copying) hadSinceParting(digest []byte) bool {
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
func (c *copying) includes(state *pb.State) bool {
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
func (c *copying) includesEarlierCopy(meta *pb.Meta) bool {
	source, copied := c.source.Summary, meta.Origin
	if c.copiedFurther(copied) {
		return true
	}
	// A primary of that release looks for no entry, so the position must be of its own history, and of the same term or generation.
	index, inTimeline := protocol.TimelinesOf(c.source.State).IndexOf(protocol.Position(copied.Shown))
	return inTimeline && copied.Shown <= source.Shown && (index == 0 || protocol.OwnPlace(c.source.State, index) != nil) &&
		(copied.Term == c.standing.Term || source.Generation == meta.Generation && index > 0)
}

// copiedFurther reports whether the primary, as a follower, got at least as far in the same timeline as a copy.
// Another offset means a reset between the two, which may be that of a reopening.
func (c *copying) copiedFurther(copied *pb.Origin) bool {
	source := c.source.Summary
	return copied.Term != c.standing.Term && hasCrossed(source, copied.Term, copied.Shown) &&
		source.Origin.Shown-source.Origin.Position == copied.Shown-copied.Position
}

// lastCrossed returns the last of the repository's entries that the primary's history is known to include, or zero if the list has none.
func (c *copying) lastCrossed() (last uint64, _ error) {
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
