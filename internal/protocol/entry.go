package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"log/slog"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// Exists reports whether the repository has been created and not deleted.
func Exists(s *pb.State) bool {
	return s.GetMeta().GetGeneration() != 0 && s.Meta.DeletedMs == 0
}

// IsBrowsable reports whether a question has contents to look at. Only one that asks for them gets those of a deleted repository.
func IsBrowsable(s *pb.State, deleted bool) bool {
	return Exists(s) || deleted && s.GetMeta().GetStorageId() != 0
}

// IsSealed reports whether the id vouches for everything else in s.
func IsSealed(s *pb.State) bool {
	return s.GetPosition() == 0 || bytes.Equal(s.Id, new(seal(s))[:])
}

func seal(s *pb.State) [sha256.Size]byte {
	h := newHasher().number(s.Position).number(s.Born).bytes(s.Body).bytes(s.Digest).message(s.Meta)
	if len(s.RewindsDigest) > 0 { // States of version 1 have none, and keep their ids.
		h = h.bytes(s.RewindsDigest)
	}
	if len(s.Timelines) > 0 { // Likewise those from before version 6.
		h = h.message(&pb.State{Timelines: s.Timelines, Reopening: s.Reopening})
	}
	if s.Consumed != nil {
		h = h.message(&pb.State{Consumed: s.Consumed})
	}
	return h.sum()
}

// NextEntry returns the entry that applies pushes to s, and the state that it leads to.
func NextEntry(s *pb.State, pushes []*pb.Voted, timeMs int64) (*pb.Entry, *pb.State) {
	return NextEntryWith(s, nil, pushes, timeMs)
}

// NextEntryWith is NextEntry for an entry that begins with a coordinator's reset, unless that is nil.
func NextEntryWith(s *pb.State, reset *pb.Reset, pushes []*pb.Voted, timeMs int64) (*pb.Entry, *pb.State) {
	next := nextState(s, reset, pushes, timeMs)
	return &pb.Entry{
		Position: next.Position, Parent: s.GetId(), Id: next.Id, Digest: next.Digest,
		TimeMs: timeMs, Pushes: pushes, NewTimeline: reset, Offset: Timelines(next.Timelines).last().GetOffset(),
	}, next
}

func nextState(s *pb.State, reset *pb.Reset, pushes []*pb.Voted, timeMs int64) *pb.State {
	next := &pb.State{
		Position: s.GetPosition() + 1, Meta: s.GetMeta(), Born: s.GetBorn(), RewindsDigest: s.GetRewindsDigest(),
		Timelines: s.GetTimelines(), Reopening: s.GetReopening(), Consumed: s.GetConsumed(),
	}
	digest := ParseDigest(s.GetDigest())
	body := newHasher().bytes(s.GetId()).number(uint64(timeMs))
	if reset != nil {
		body, next.Reopening = body.message(reset), reset.Id
		beginTimeline(next, reset, true)
	}
	for _, v := range pushes {
		body = body.bytes(v.Vote)
		if Resets(v) {
			beginTimeline(next, v.Push.NewTimeline, false)
		}
		if meta := v.Outcome.Meta; meta != nil {
			if meta.StorageId != next.Meta.GetStorageId() {
				digest, next.RewindsDigest, next.Consumed = Digest{}, nil, nil
			}
			if meta.Generation != next.Meta.GetGeneration() {
				next.Born = next.Position
			}
			next.Meta = meta
		}
		for _, u := range AppliedUpdates(v) {
			digest.Change(u.Ref, u.Old, u.New)
		}
		next.RewindsDigest = nextRewindsDigest(next.RewindsDigest, v.Outcome)
		if DropsRows(v) {
			next.Consumed = nil
		}
		next.Consumed = AddToTally(next.Consumed, v.Outcome.Consumed)
	}
	// The webhook is told of a reset through any delete or undelete, as it may have heard of pushes that are undone.
	timeline := Timelines(next.Timelines).last()
	owed := timeline.GetFirst() == next.Position && s.GetMeta().GetSettings().GetPostReceive() != nil && next.Meta.StorageId == s.Meta.StorageId
	if next.Meta != s.GetMeta() || owed {
		next.Meta = next.Meta.CloneVT()
		next.Meta.Owed = next.Meta.Owed || owed
		moveCursor(next, s, pushes)
	}
	sums := &[...][sha256.Size]byte{digest.stored(), body.sum(), {}}
	next.Digest, next.Body, next.Id = sums[0][:], sums[1][:], sums[2][:]
	sums[2] = seal(next)
	return next
}

// HasUndelivered reports whether a post-receive webhook may have events to hear.
func HasUndelivered(s *pb.State) bool {
	return s.GetMeta().GetSettings().GetPostReceive() != nil && (Exists(s) || s.Meta.Owed) && s.Meta.Delivered < s.Position && !Follows(s)
}

// moveCursor moves the webhook's cursor past the entry from parent to s, if no event is waiting. A new webhook or generation
// starts there; and otherwise each entry that raised the cursor would call for another.
func moveCursor(s, parent *pb.State, pushes []*pb.Voted) {
	meta := s.Meta
	changesRefs := slices.ContainsFunc(pushes, func(v *pb.Voted) bool { return len(AppliedUpdates(v)) > 0 })
	caughtUp := meta.Delivered == parent.GetPosition() && !changesRefs && Timelines(s.Timelines).last().GetFirst() != s.Position
	meta.Owed = meta.Owed && !caughtUp
	starts := s.Born == s.Position || parent.GetMeta().GetSettings().GetPostReceive() == nil
	if HasUndelivered(s) && (caughtUp || starts && !meta.Owed) {
		meta.Delivered = s.Position
	}
}

// ApplyEntry returns the state that e leads to, or false if e does not follow from s.
func ApplyEntry(s *pb.State, e *pb.Entry) (*pb.State, bool) {
	next := nextState(s, e.NewTimeline, e.Pushes, e.TimeMs)
	return next, bytes.Equal(next.Id, e.Id) && Timelines(next.Timelines).last().GetOffset() == e.Offset
}

// AppliedUpdates returns what the push did to references.
func AppliedUpdates(v *pb.Voted) []*pb.Update {
	switch {
	case v.Outcome.Verdict != pb.Verdict_ACCEPTED:
		return nil
	case v.Outcome.Landed != nil:
		return []*pb.Update{v.Outcome.Landed}
	default:
		return v.Push.Updates
	}
}

// Changes is AppliedUpdates without those that had nothing to do: the delete of
// a reference that did not exist, and a landing of what had landed before.
func Changes(v *pb.Voted) []*pb.Update {
	return slices.DeleteFunc(slices.Clone(AppliedUpdates(v)), func(u *pb.Update) bool {
		return bytes.Equal(u.Old, u.New) && (len(u.New) == 0 || v.Outcome.Landed != nil)
	})
}

// JoinsEntry reports whether the push belongs in an entry: it was accepted, its key obliges the repository
// to remember the rejection, or the rejection is a fence against an earlier send (rule 26).
func JoinsEntry(v *pb.Voted) bool {
	switch v.Outcome.Verdict {
	case pb.Verdict_ACCEPTED:
		return true
	case pb.Verdict_REPEATED, pb.Verdict_NO_REPOSITORY, pb.Verdict_WRONG_GENERATION, pb.Verdict_INVALID, pb.Verdict_MISSING_OBJECT,
		pb.Verdict_OVER_QUOTA, pb.Verdict_FOLLOWS, pb.Verdict_RENAMED, pb.Verdict_OVERTAKEN:
		return false
	case pb.Verdict_DENIED, pb.Verdict_CONFLICT, pb.Verdict_NAME_CLASH:
		return v.Push.Key != "" || v.Push.Seen != nil
	case pb.Verdict_STALE:
		return v.Push.Key != "" && len(v.Outcome.Seen) > 0
	default:
		return v.Push.Key != ""
	}
}

// RefsSetBy yields the references that e sets, in order. A deleted one has no id.
func RefsSetBy(e *pb.Entry) iter.Seq[*pb.Ref] {
	return func(yield func(*pb.Ref) bool) {
		RefsChangedBy(e)(func(_ []byte, ref *pb.Ref) bool { return yield(ref) })
	}
}

// RefsChangedBy is RefsSetBy, with the value that each reference had before.
func RefsChangedBy(e *pb.Entry) iter.Seq2[[]byte, *pb.Ref] {
	return func(yield func([]byte, *pb.Ref) bool) {
		for _, v := range e.Pushes {
			tags := v.Outcome.Tags // In the order of the updates.
			for _, u := range AppliedUpdates(v) {
				ref := &pb.Ref{Name: u.Ref, Id: u.New}
				if len(tags) > 0 && tags[0].Name == u.Ref {
					ref, tags = tags[0], tags[1:]
				}
				if !yield(u.Old, ref) {
					return
				}
			}
		}
	}
}

// VoteOn hashes what a replica was asked, what it saw and what it decided. A
// reference that the outcome does not list as seen held its expected value.
func VoteOn(repo string, generation uint64, p *pb.Push, o *pb.Outcome) []byte {
	h := newHasher().text(repo).number(generation).message(p).number(uint64(o.Verdict)).text(o.Ref)
	for _, refs := range [][]*pb.Ref{o.Seen, o.Tags} {
		h = h.number(uint64(len(refs)))
		for _, r := range refs {
			h = h.message(r)
		}
	}
	h = h.message(o.Landed).message(o.Meta).number(o.FirstPosition)
	if o.LandedBefore != nil || len(o.Rewound) > 0 || len(o.Consumed) > 0 { // Votes of version 1 have none of these, and stay the same.
		h = h.message(&pb.Outcome{LandedBefore: o.LandedBefore, Rewound: o.Rewound, Consumed: o.Consumed})
	}
	return new(h.sum())[:]
}

// VoteOnAll folds the votes on a run's pushes into one.
func VoteOnAll(votes []*pb.Voted) []byte {
	if len(votes) == 1 {
		return votes[0].Vote
	}
	h := newHasher()
	for _, v := range votes {
		h = h.bytes(v.Vote)
	}
	return new(h.sum())[:]
}

// PushID shows a push's id in logs.
type PushID []byte

// LogValue implements slog.LogValuer.
func (id PushID) LogValue() slog.Value { return slog.StringValue(hex.EncodeToString(id)) }

// WithID returns a copy of p for one submission, made at the given time unless p has its own. It has no credentials.
func WithID(p *pb.Push, id []byte, at time.Time) *pb.Push {
	return &pb.Push{
		Id: id, Op: p.Op, Pusher: p.Pusher, Issuers: p.Issuers, TimeMs: cmp.Or(p.TimeMs, at.UnixMilli()), Generation: p.Generation,
		Updates: p.Updates, Pack: p.Pack, Rules: p.Rules, Key: p.Key, Meta: p.Meta, OldSettings: p.OldSettings,
		ReceivedMs: p.ReceivedMs, Rejected: p.Rejected, ExpiryQuorum: p.ExpiryQuorum, ComputedFrom: p.ComputedFrom, Trace: p.Trace,
		Options: p.Options, Allowance: p.Allowance, OnBehalfOf: p.OnBehalfOf, SigningKey: p.SigningKey, Rewinds: p.Rewinds, Lineage: p.Lineage,
		NewTimeline: p.NewTimeline, Staging: p.Staging, Replace: p.Replace, Consumed: p.Consumed, Term: p.Term, ResumesLandings: p.ResumesLandings,
		Seen: p.Seen, IfLastEntry: p.IfLastEntry, Restores: p.Restores, Name: p.Name,
	}
}
