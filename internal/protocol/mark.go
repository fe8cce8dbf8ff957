package protocol

import "quorate/internal/protocol/pb"

// NewMark returns the mark of the state with a position and an id. It is nil if the id is not known.
func NewMark(shown Position, id []byte) *pb.Mark {
	if len(id) == 0 {
		return nil
	}
	return &pb.Mark{Position: uint64(shown), Id: ShortID(id)}
}

// MarkOf returns the mark of a state. A copy has that of its origin, and none until it is whole.
func MarkOf(s *pb.State) *pb.Mark {
	if Follows(s) {
		return NewMark(Shown(s), s.Meta.Origin.Id)
	}
	return NewMark(Shown(s), s.GetId())
}

// MarkAfter returns the mark of the state that an entry leads to. A follower numbers the entries of its copies itself, so in every
// other region that position is another state's. Their marks say so, or they would pass for those of lost pushes after a switch.
func MarkAfter(e *pb.Entry) *pb.Mark {
	mark := NewMark(ShownEntry(e), e.Id)
	if mark != nil && len(e.Pushes) > 0 {
		mark.Regional = e.Pushes[0].Outcome.GetMeta().GetOrigin().GetFollows()
	}
	return mark
}

// MarkBefore returns the mark of the state that an entry applies to. If the entry has a reset, the position is the reset's own.
func MarkBefore(e *pb.Entry) *pb.Mark { return NewMark(ShownEntry(e)-1, e.Parent) }
