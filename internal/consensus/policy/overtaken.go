package policy

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rule 26. A submission may arrive minutes after its client was told that the outcome is unknown, sent the write again,
// and later undid it. The repository then holds the very values that the submission expects, so only its history tells the two apart.
//
// Invariants:
//   - Every answer that settles a write leaves an entry that overtakes the write's earlier sends, or finds one there.
//   - Only a push that conflicts with another (protocol.NeedsOf) overtakes it, so votes at different positions stay comparable.
//   - Landings and racers on one branch do not overtake each other.

// CheckOvertaken rejects a push that would otherwise have an accepted outcome, if an entry since Push.seen has overtaken it.
func CheckOvertaken(state *pb.State, history History, push *pb.Push, accepted *pb.Outcome) (*pb.Outcome, error) {
	if push.Seen == nil || *push.Seen >= state.GetPosition() || changesNothing(state.Meta, push, accepted) {
		return nil, nil
	}
	ours, overtaken := newEarlierSend(push), false
	err := history.Entries(*push.Seen, func(e *pb.Entry) bool {
		overtaken = slices.ContainsFunc(e.Pushes, ours.isOvertakenBy)
		return !overtaken
	})
	if !overtaken {
		return nil, err
	}
	return Overtaken(), nil
}

// Overtaken returns the outcome of a push that has been.
func Overtaken() *pb.Outcome {
	return reject(pb.Verdict_OVERTAKEN, "",
		"overtaken: since this was sent, it was sent again or what it depends on has changed; look at the repository before you send it again")
}

// MovesToExpected returns a test for a later push that has moved a reference to the value which push expects of it.
func MovesToExpected(push *pb.Push) func(later *pb.Voted) bool {
	s := newEarlierSend(push)
	return func(later *pb.Voted) bool {
		return slices.ContainsFunc(protocol.AppliedUpdates(later), func(theirs *pb.Update) bool {
			ours := s.change(theirs.Ref)
			return ours != nil && !bytes.Equal(theirs.Old, theirs.New) && bytes.Equal(theirs.New, ours.Old)
		})
	}
}

// changesNothing spares a write that only repeats an answer, as when two clients make the same one at once.
func changesNothing(meta *pb.Meta, push *pb.Push, accepted *pb.Outcome) bool {
	if push.Op == pb.Op_OP_CONFIGURE && push.Replace == nil && !push.ResumesLandings {
		return accepted.Meta.Head == meta.Head && accepted.Meta.Settings.EqualVT(meta.Settings)
	}
	return accepted.LandedBefore != nil
}

// maxSearchedUpdates is how many updates are searched without an index.
const maxSearchedUpdates = 8

// earlierSend is a push that may have been settled since its gateway saw the repository.
type earlierSend struct {
	*pb.Push
	// byRef is nil unless there are over maxSearchedUpdates.
	byRef map[string]*pb.Update
}

func newEarlierSend(push *pb.Push) earlierSend {
	s := earlierSend{Push: push}
	if len(push.Updates) > maxSearchedUpdates {
		s.byRef = make(map[string]*pb.Update, len(push.Updates))
		for _, u := range push.Updates {
			s.byRef[u.Ref] = u
		}
	}
	return s
}

// change returns the push's update of a reference, or nil if it leaves that as it is.
func (s earlierSend) change(ref string) *pb.Update {
	u := s.byRef[ref]
	for i := 0; s.byRef == nil && i < len(s.Updates); i++ {
		if s.Updates[i].Ref == ref {
			u = s.Updates[i]
		}
	}
	if u == nil || bytes.Equal(u.Old, u.New) {
		return nil
	}
	return u
}

func (s earlierSend) isOvertakenBy(later *pb.Voted) bool {
	switch {
	case later.Outcome.Verdict != pb.Verdict_ACCEPTED:
		return s.isFencedBy(later)
	case !protocol.ChangesRefs(s.Push):
		return s.isRedoneBy(later)
	case later.Outcome.Meta != nil && s.isRefusedUnder(later.Outcome.Meta):
		return true
	case s.Op == pb.Op_OP_LAND:
		return later.Push.Op == pb.Op_OP_LAND && s.sharesUpdateWith(later.Push)
	}
	return slices.ContainsFunc(protocol.AppliedUpdates(later), s.isOutdatedBy)
}

// isFencedBy reports whether a stored rejection is that of another send of the push. A lost race is none, as its winner is in the history.
func (s earlierSend) isFencedBy(later *pb.Voted) bool {
	if later.Push.Pusher != s.Pusher || later.Outcome.Verdict == pb.Verdict_STALE {
		return false
	}
	if !protocol.ChangesRefs(s.Push) {
		return later.Push.Op == s.Op
	}
	return protocol.ChangesRefs(later.Push) && s.sharesUpdateWith(later.Push)
}

// sharesUpdateWith needs only one, since Git leaves out of a second send whatever is up to date by then.
func (s earlierSend) sharesUpdateWith(other *pb.Push) bool {
	return slices.ContainsFunc(other.Updates, func(theirs *pb.Update) bool {
		ours := s.change(theirs.Ref)
		return ours != nil && bytes.Equal(ours.New, theirs.New)
	})
}

// isOutdatedBy reports whether an update took a reference off the value that the push expects. One that is to be created may have
// existed even when it was seen, as a gateway does not look up a name that it has not cached. So any update of that one counts.
func (s earlierSend) isOutdatedBy(theirs *pb.Update) bool {
	ours := s.change(theirs.Ref)
	return ours != nil && !bytes.Equal(theirs.Old, theirs.New) && (bytes.Equal(theirs.Old, ours.Old) || len(ours.Old) == 0)
}

// isRefusedUnder reports whether a second send would have been refused while the repository was like that. Such a refusal needs no fence,
// and could have none: Git sends no push to a repository that is blocked or deleted.
func (s earlierSend) isRefusedUnder(meta *pb.Meta) bool {
	gone := meta.DeletedMs != 0 || s.Generation != 0 && s.Generation != meta.Generation
	return gone || checkName(meta, s.Push) != nil || forbidden(meta, s.Push) != nil
}

// isRedoneBy is for a push that is about the repository as a whole. None depends on references, or it would never apply to a busy repository.
func (s earlierSend) isRedoneBy(later *pb.Voted) bool {
	switch theirs := later.Push; {
	case protocol.IsVerbatim(theirs): // A promoted region makes one on the way of its first write.
		return false
	case theirs.Op == pb.Op_OP_CREATE, theirs.Op == pb.Op_OP_DELETE, theirs.Op == pb.Op_OP_UNDELETE, theirs.Op == pb.Op_OP_PURGE:
		return true
	case theirs.Op != s.Op:
		return false
	case s.Op != pb.Op_OP_CONFIGURE, s.Replace != nil && theirs.Replace != nil, s.ResumesLandings && theirs.ResumesLandings:
		return true
	case s.Replace != nil:
		return false
	default:
		sameRequest := len(s.ComputedFrom) > 0 && bytes.Equal(s.ComputedFrom, theirs.ComputedFrom)
		leftSettings := s.OldSettings != nil && s.OldSettings.EqualVT(theirs.OldSettings) &&
			!s.OldSettings.EqualVT(cmp.Or(later.Outcome.Meta.GetSettings(), &pb.Settings{}))
		return sameRequest || leftSettings || s.Meta.GetHead() != "" && theirs.Meta.GetHead() != ""
	}
}

// FenceFor returns a push that changes nothing, and overtakes every earlier send of one that has been refused for a reason.
func FenceFor(refused *pb.Push, reason string) *pb.Push {
	fence := &pb.Push{
		Op: refused.Op, Pusher: refused.Pusher, Issuers: refused.Issuers, TimeMs: refused.TimeMs, Rules: refused.Rules, Name: refused.Name,
		Seen: new(refused.GetSeen()), Rejected: &pb.Outcome{Verdict: pb.Verdict_DENIED, Reason: reason},
	}
	if protocol.ChangesRefs(refused) {
		fence.Updates = refused.Updates
	}
	return fence
}

// IsFence reports whether a push is one that FenceFor returns.
func IsFence(push *pb.Push) bool { return push.Rejected != nil && push.Seen != nil }
