package protocol

import (
	"cmp"
	"slices"

	"quorate/internal/protocol/pb"
)

// Replicas number a repository's entries 1, 2, 3 and so on. Clients see those numbers plus the offset of
// a timeline, which states and entries store. A reset begins a timeline with a greater offset (rule 17).
//
// Invariants:
//   - An entry keeps the position that it was committed with.
//   - A reset has a position of its own, just before that of the entry that carries it. It names the state before that entry.
//   - The positions between two timelines are of no state. A client that holds one has seen a history that was abandoned.

// MaxTimelines keeps states small. The positions of earlier ones are found in their entries.
const MaxTimelines = 33

// Timelines is the last timelines of a repository, oldest first.
type Timelines []*pb.Timeline

// TimelinesOf returns those of a state that owes no reset, as every state that was located with a quorum. There is at least one.
func TimelinesOf(s *pb.State) Timelines { return TimelinesIn(nil, s) }

// TimelinesIn is TimelinesOf for any state of a group.
func TimelinesIn(c *pb.Config, s *pb.State) Timelines {
	if len(s.GetTimelines()) > 0 {
		return s.Timelines
	}
	return inherited(c, s.GetMeta())
}

// Shown returns the position that clients see for a state. A copy shows that of its origin.
func Shown(s *pb.State) Position {
	if Follows(s) {
		return Position(s.Meta.Origin.Shown)
	}
	return ShownAt(s, s.GetPosition())
}

// ShownIn is Shown for any state of a group.
func ShownIn(c *pb.Config, s *pb.State) Position {
	if s.GetPosition() == 0 || Follows(s) {
		return Shown(s)
	}
	return TimelinesIn(c, s).Shown(s.Position)
}

// ShownAt returns the position that clients see for one of the entries that led to a state.
func ShownAt(s *pb.State, index uint64) Position {
	if len(s.GetTimelines()) == 0 && s.GetMeta().GetPositionOffset() == 0 { // This spares most pushes an allocation.
		return Position(index)
	}
	return TimelinesOf(s).Shown(index)
}

// ShownEntry returns the position that clients see for an entry that was read from a replica.
func ShownEntry(e *pb.Entry) Position { return Position(e.Offset + e.Position) }

// ResultAt returns the answer to a push that one of the entries that led to a state shows.
func ResultAt(s *pb.State, index uint64, outcome *pb.Outcome) *pb.Result {
	return &pb.Result{Outcome: outcome, Position: index, Shown: cmp.Or(outcome.FirstShown, uint64(ShownAt(s, cmp.Or(outcome.FirstPosition, index))))}
}

// WithOffset returns one of the entries that led to a state, with its offset even if an earlier release stored none.
func WithOffset(s *pb.State, e *pb.Entry) *pb.Entry {
	if offset := uint64(ShownAt(s, e.Position)) - e.Position; e.Offset == 0 && offset > 0 {
		e = e.CloneVT()
		e.Offset = offset
	}
	return e
}

// Reach reports whether the timelines go back to an entry's number.
func (ts Timelines) Reach(index uint64) bool { return max(index, 1) >= ts[0].First }

// Shown returns the position of an entry's number. For one that the timelines do not reach, it is only a lower bound.
func (ts Timelines) Shown(index uint64) Position {
	for _, t := range slices.Backward(ts) {
		if index >= t.First {
			return Position(t.Offset + index)
		}
	}
	return Position(index)
}

// IndexOf returns the number of the last entry that a position includes. It reports false for a position between
// two timelines or before the first, and for one that is in doubt. The last timeline has no end.
func (ts Timelines) IndexOf(shown Position) (uint64, bool) {
	for i, t := range slices.Backward(ts) {
		if shown >= StartOf(t) {
			index := uint64(shown) - t.Offset
			return index, i == len(ts)-1 || index < ts[i+1].First && !ts.InDoubt(index)
		}
	}
	return 0, shown == 0
}

// InDoubt reports whether a client may have seen another entry at the position of the one with a number.
// The position of the reset that follows names the same state, and no other.
func (ts Timelines) InDoubt(index uint64) bool {
	return index > 0 && slices.ContainsFunc(ts, func(t *pb.Timeline) bool { return t.AfterDoubt && t.First == index+1 })
}

// After returns the first timeline that began after a position, or nil.
func (ts Timelines) After(shown Position) *pb.Timeline {
	if i := slices.IndexFunc(ts, func(t *pb.Timeline) bool { return StartOf(t) > shown }); i >= 0 {
		return ts[i]
	}
	return nil
}

// StartOf returns the position of the reset that began a timeline.
func StartOf(t *pb.Timeline) Position { return Position(t.Offset + t.First - 1) }

// last returns nil if there is none.
func (ts Timelines) last() *pb.Timeline {
	if len(ts) == 0 {
		return nil
	}
	return ts[len(ts)-1]
}

// beginTimeline makes the entry that leads to s the first of a timeline.
func beginTimeline(s *pb.State, reset *pb.Reset, reopened bool) {
	earlier := TimelinesOf(s)
	if len(reset.Inherited) > 0 {
		earlier = reset.Inherited
	}
	last := s.Position - 1
	begun := &pb.Timeline{Id: reset.Id, First: s.Position, Offset: max(earlier.last().Offset+last+1, reset.Position) - last, Reopened: reopened}
	begun.AfterDoubt = reset.AfterDoubt
	if earlier.last().First == s.Position { // It has no entry yet.
		begun.AfterDoubt = begun.AfterDoubt || earlier.last().AfterDoubt
		begun.Reopened, earlier = cmp.Or(reopened, earlier.last().Reopened), earlier[:len(earlier)-1]
	}
	s.Timelines = append(slices.Clip(earlier[max(len(earlier)+1-MaxTimelines, 0):]), begun)
}
