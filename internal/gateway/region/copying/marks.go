package copying

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A primary that was put back to a snapshot uses positions again, so only an id shows that a history has a state.
// Each copy therefore records a mark for the states that it passes over, and any successor can look a follower's up.
//
// Invariant: every mark in a region's entries from marksFrom on is of a state that led to its present one. Some may be missing.

const (
	// maxMarks is how many a copy gets when it is compared whole.
	maxMarks = 4096
	// nearEntries is how many entries are read at first. Those that change nothing may come between two copies.
	nearEntries = 8
)

func newMark(shown uint64, id []byte) *pb.Mark {
	return &pb.Mark{Position: shown, Id: protocol.ShortID(id)}
}

// markOf returns that of a state, or of the one that an unfinished copy is on its way to. It is nil if that is unknown.
func markOf(s *regionpb.Summary) *pb.Mark {
	if len(s.GetId()) == 0 || s.Origin.GetFollows() && !isWholeCopy(s) {
		return s.GetOrigin().GetGoal()
	}
	return newMark(s.Shown, s.Id)
}

// marksFrom returns the first of this region's entries whose marks count.
func marksFrom(state *pb.State) uint64 {
	switch origin := state.GetMeta().GetOrigin(); {
	case origin.GetMarksFrom() != 0 && (origin.Follows || len(origin.Digest) > 0):
		return origin.MarksFrom
	case origin.GetFollows(): // An earlier release has made the copy.
		return state.Position + 1
	default:
		return origin.GetHeldAt() + 1
	}
}

// originIn returns the Origin that a verbatim write has set, or nil for any other entry.
func originIn(entry *pb.Entry) *pb.Origin {
	if len(entry.GetPushes()) == 0 || !protocol.IsVerbatim(entry.Pushes[0].Push) {
		return nil
	}
	return entry.Pushes[0].Outcome.Meta.GetOrigin()
}

// marksIn returns what one of the entries that led to a state shows of its history.
func marksIn(state *pb.State, entry *pb.Entry) (marks []*pb.Mark) {
	from, origin := marksFrom(state), originIn(entry)
	if entry.Position > from { // The parent's own entry may have left the history.
		if at := protocol.OwnPlace(state, entry.Position-1); at != nil {
			marks = append(marks, newMark(at.Position, entry.Parent))
		}
	}
	copies, adopts := origin.GetFollows() && origin.MarksFrom == from, origin.GetHeldAt()+1 == entry.Position
	if origin != nil && entry.Position >= from && (copies || adopts) {
		if marks = append(marks, entry.Pushes[0].Push.Replace.Marks...); len(origin.Id) > 0 {
			marks = append(marks, newMark(origin.Shown, origin.Id))
		}
	}
	return marks
}

// findCopy says whether this region's history has a follower's state, or another at that position of that timeline. It may be unable to tell.
func (cp *Copier) findCopy(ctx context.Context, answer *regionpb.Changes, now contents, q *regionpb.ChangesRequest) error {
	wanted := markOf(q.Have)
	marks, err := cp.marksBeside(ctx, now, wanted)
	answer.Found = slices.ContainsFunc(marks, wanted.EqualVT)
	answer.Disowned = !answer.Found && len(marks) > 0 && (len(q.Past) == 0 || protocol.PastOf(now.state).Includes(q.Past[len(q.Past)-1]))
	return err
}

// findCarried says whether this region's history has the state that a follower's entries lead to, if they are ahead of its references.
func (cp *Copier) findCarried(ctx context.Context, answer *regionpb.Changes, now contents, wanted *pb.Mark) error {
	marks, err := cp.marksBeside(ctx, now, wanted)
	answer.FoundCarried = slices.ContainsFunc(marks, wanted.EqualVT)
	return err
}

// marksBeside returns the marks that this region's history has at the position of another region's, which may be nil.
func (cp *Copier) marksBeside(ctx context.Context, now contents, theirs *pb.Mark) ([]*pb.Mark, error) {
	if theirs == nil || theirs.Position > uint64(protocol.Shown(now.state)) || protocol.IsPartlyCopied(now.state) {
		return nil, nil
	}
	marks, _, err := cp.marksAt(ctx, now, theirs.Position)
	return marks, err
}

// FindCopied looks for a state from before this region took a repository over, which a client's cursor names. It is found only if
// this region has had that very state, so that the entries past after have every later change. A copy that passed over it lacks some:
// a branch that was made before the cursor and deleted after it is in no update. The state of the last event counts as the copy's own.
// Disowned says that the history has another state at that position.
func (cp *Copier) FindCopied(ctx context.Context, place router.Place, state *pb.State, wanted *pb.Mark) (after uint64, found, disowned bool, _ error) {
	origin := state.Meta.Origin
	if wanted.EqualVT(protocol.NewMark(protocol.Position(origin.Shown), origin.Id)) || slices.ContainsFunc(origin.LastEvents, wanted.EqualVT) {
		return origin.HeldAt, true, false, nil
	}
	marks, after, err := cp.marksAt(ctx, contents{state: state, place: place}, wanted.Position)
	if err != nil || !slices.ContainsFunc(marks, wanted.EqualVT) {
		return 0, false, len(marks) > 0, err
	}
	// The first entries of a copy that takes several still show the position before it.
	for ; after > 0; after-- {
		entry, err := router.Entry(ctx, cp.Cluster, place, after)
		switch origin := originIn(entry); {
		case errors.Is(err, router.ErrTrimmed):
			return 0, false, false, nil
		case err != nil:
			return 0, false, false, err
		case !origin.GetFollows():
			return after, protocol.ShortID(entry.Id) == wanted.Id, false, nil
		case len(origin.Digest) > 0:
			return after, protocol.ShortID(origin.Id) == wanted.Id, false, nil
		}
	}
	return 0, false, false, nil
}

// lastEvents returns the cursors that readers who have caught up may hold: that of the last change of references, and those of any
// other events since. They are behind the state if a write without an event has followed, such as the note of a webhook's progress.
func (cp *Copier) lastEvents(ctx context.Context, now contents) (marks []*pb.Mark, _ error) {
	origin, last := now.state.Meta.Origin, now.state.Position
	if origin.GetFollows() {
		return origin.LastEvents, nil
	}
	after := max(origin.GetHeldAt(), now.state.Born-1, last-min(last, nearEntries))
	err := cp.eachNamedEntry(ctx, now.place, after, last, func(entry *pb.Entry) {
		if len(types.EventsOf(entry, false)) > 0 {
			marks = nil
		}
		if len(types.EventsOf(entry, true)) > 0 && entry.Position < last {
			marks = append(marks, protocol.NewMark(protocol.ShownAt(now.state, entry.Position), entry.Id))
		}
	})
	return marks, err
}

// marksAt returns the marks that the history has for a position, and the last entry that is not past it.
func (cp *Copier) marksAt(ctx context.Context, now contents, position uint64) (marks []*pb.Mark, last uint64, _ error) {
	if present := markOf(summarize("", now.state)); present.GetPosition() == position {
		return []*pb.Mark{present}, now.state.Position, nil
	}
	from := marksFrom(now.state)
	last, err := router.SearchEntries(ctx, cp.Cluster, now.place, now.state.Position, func(entry *pb.Entry) bool {
		if origin := originIn(entry); origin.GetFollows() {
			return origin.MarksFrom != from || origin.Shown <= position
		}
		return entry.Position < from || uint64(protocol.ShownEntry(entry)) <= position
	})
	if err == nil {
		err = cp.eachNamedEntry(ctx, now.place, max(last, 1)-1, min(last+nearEntries, now.state.Position), func(entry *pb.Entry) {
			marks = append(marks, marksIn(now.state, entry)...)
		})
	}
	return slices.DeleteFunc(marks, func(m *pb.Mark) bool { return m.Position != position }), last, err
}

// lastMarks returns the last that the entries up to a number have, back to a position.
func (cp *Copier) lastMarks(ctx context.Context, now contents, through, since uint64) (marks []*pb.Mark, err error) {
	first, size, seen := marksFrom(now.state), 0, map[uint64]bool{}
	for count, more := uint64(nearEntries), true; more && through >= first && err == nil; count = min(2*count, maxNamedEntries) {
		after, read, reached := through-min(through, count), uint64(0), false
		err = cp.eachNamedEntry(ctx, now.place, after, through, func(entry *pb.Entry) {
			read, size = read+1, size+entry.SizeVT()
			for _, m := range marksIn(now.state, entry) {
				if reached = reached || m.Position <= since; m.Position >= since && !seen[m.Position] {
					marks, seen[m.Position] = append(marks, m), true
				}
			}
		})
		through, more = after, read == through-after && !reached && len(marks) < maxMarks && size < maxDeltaBytes
	}
	slices.SortFunc(marks, func(a, b *pb.Mark) int { return cmp.Compare(a.Position, b.Position) })
	return marks[max(len(marks)-maxMarks, 0):], err
}

// takeMarks returns those for a write of a Meta. They go with the one that reaches the primary's references, as none may come early.
func (c *attempt) takeMarks(meta *pb.Meta) (marks []*pb.Mark) {
	if len(c.source.GetMarks()) > 0 && len(meta.Origin.GetDigest()) > 0 {
		marks, c.source.Marks = c.source.Marks, nil
	}
	return marks
}
