package protocol

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// A repository's history may run through several clusters, and each may hold entries that the history has since left behind.
// Its past says which positions it includes.
//
// Invariants:
//   - One cluster writes all of a timeline. So a history that includes a position includes the earlier ones of its timeline.
//   - An entry counts, for its keys and for webhooks, only while the past includes it. So it may be carried before its references cross.
//   - A position may have been used twice. So no entry counts from before a copy that was not known to go on from the state before it.
//     What such a copy carries early counts only once it has voided those entries.

// recentPast is how many timelines a past has however old they are. A follower that has missed more resets may keep pushes that did cross.
const recentPast = 16

// MaxEarlier is how many promotions Origin.Earlier reaches back.
const MaxEarlier = 4

// Past is the last timelines that led to a state, oldest first.
type Past []*pb.Ancestor

// PastOf returns a state's past. A copy has none until it has all of its origin's references.
func PastOf(s *pb.State) (past Past) {
	origin := s.GetMeta().GetOrigin()
	if len(origin.GetDigest()) > 0 {
		past = slices.Clip(origin.Past)
	}
	if s.GetPosition() == 0 || Follows(s) {
		return past
	}
	timelines := TimelinesOf(s)
	for i, t := range timelines {
		last := s.Position
		if i+1 < len(timelines) {
			last = timelines[i+1].First - 1
		}
		if t.First > origin.GetHeldAt() {
			past = append(past, &pb.Ancestor{Timeline: t.Id, Position: t.Offset + last})
		}
	}
	return past
}

// Recent returns the timelines that are kept however old they are.
func (p Past) Recent() Past { return p[max(len(p)-recentPast, 0):] }

// With adds the timelines that only the past of one of its earlier states still has.
func (p Past) With(earlier Past) Past {
	all := slices.Clone(p)
	for _, had := range earlier {
		switch i := slices.IndexFunc(all, func(a *pb.Ancestor) bool { return a.Position >= had.Position }); {
		case i < 0: // An earlier release has recorded no past.
		case !all.Includes(had):
			all = slices.Insert(all, i, had)
		case all[i].EqualVT(&pb.Ancestor{Timeline: had.Timeline, Position: had.Position, Region: had.Region}):
			all[i] = had // It may have a date.
		}
	}
	return all
}

// Trimmed keeps a copy's entries small. It dates each timeline that is no longer recent, and drops it once that date has an age.
func (p Past) Trimmed(now time.Time, age time.Duration) (kept Past) {
	for _, a := range p[:len(p)-len(p.Recent())] {
		if a = a.CloneVT(); a.EndedByMs == 0 {
			a.EndedByMs = now.UnixMilli()
		}
		if now.Sub(time.UnixMilli(a.EndedByMs)) <= age {
			kept = append(kept, a)
		}
	}
	return append(kept, p.Recent()...)
}

// Includes reports whether a position is part of the history.
func (p Past) Includes(at *pb.Ancestor) bool {
	return slices.ContainsFunc(p, func(a *pb.Ancestor) bool { return a.Region == at.Region && reaches(a, at) })
}

// IncludesCarried is Includes for the position of a carried entry, which names no region. A history has at most one region's timeline zero.
func (p Past) IncludesCarried(at *pb.Ancestor) bool {
	return slices.ContainsFunc(p, func(a *pb.Ancestor) bool { return reaches(a, at) })
}

func reaches(a, at *pb.Ancestor) bool { return a.Timeline == at.Timeline && a.Position >= at.Position }

// Through returns the past of one of its own positions.
func (p Past) Through(position uint64) Past {
	i := slices.IndexFunc(p, func(a *pb.Ancestor) bool { return a.Position >= position })
	if i < 0 {
		return p
	}
	return append(p[:i:i], &pb.Ancestor{Timeline: p[i].Timeline, Position: position, Region: p[i].Region})
}

// Moved returns one region's past as another names it.
func (p Past) Moved(from, to string) (moved Past) {
	for _, a := range p {
		if a = a.CloneVT(); a.Region == to {
			a.Region = ""
		} else if a.Timeline == 0 {
			a.Region = cmp.Or(a.Region, from)
		}
		moved = append(moved, a)
	}
	return moved
}

// PlaceOfCarried returns the timeline and the position of a carried entry.
func PlaceOfCarried(e *pb.Entry) *pb.Ancestor {
	return &pb.Ancestor{Timeline: e.Timeline, Position: uint64(ShownEntry(e))}
}

// OwnPlace returns the timeline and the position of one of this cluster's entries, or nil unless a state's history includes it.
// An entry whose timeline the state has forgotten goes by the first that it remembers, which came after it.
func OwnPlace(s *pb.State, index uint64) *pb.Ancestor {
	timelines, marksFrom := TimelinesOf(s), s.GetMeta().GetOrigin().GetMarksFrom()
	at := &pb.Ancestor{Timeline: timelines[0].Id, Position: uint64(ShownAt(s, index))}
	for _, t := range timelines {
		if t.First <= index {
			at.Timeline = t.Id
		}
	}
	ledToIt := marksFrom != 0 && index >= marksFrom
	if isSinceAdoption(s, index) || (timelines.Reach(index) || ledToIt) && PastOf(s).Includes(at) {
		return at
	}
	return nil
}

func isSinceAdoption(s *pb.State, index uint64) bool {
	return !Follows(s) && index > s.GetMeta().GetOrigin().GetHeldAt()
}

func isVoid(s *pb.State, index uint64) bool {
	return index <= s.GetMeta().GetOrigin().GetVoidThrough()
}

// AwaitsCopy reports whether an entry carries others for a copy that has not replaced a state's history, and may never.
// The past may include their positions for other writes. So they neither count, nor hide an earlier entry with the same key.
func AwaitsCopy(s *pb.State, e *pb.Entry) bool {
	return slices.ContainsFunc(e.GetPushes(), func(v *pb.Voted) bool {
		awaited := v.Push.GetReplace().GetAwaitsVoidThrough()
		return awaited != 0 && awaited != s.GetMeta().GetOrigin().GetVoidThrough()
	})
}

// IsInHistory reports whether a state's history includes a push that KeyedIn found in the entry with a number.
func IsInHistory(s *pb.State, keyed *pb.Voted, index uint64) bool {
	switch {
	case isVoid(s, index):
		return false
	case keyed.CarriedFrom != nil:
		return PastOf(s).IncludesCarried(keyed.CarriedFrom)
	}
	return OwnPlace(s, index) != nil
}

// HistoryIn returns what a stored entry has of a state's history: the entries that it carries, or else itself. Each names its timeline.
func HistoryIn(s *pb.State, e *pb.Entry) (entries []*pb.Entry) {
	if isVoid(s, e.Position) || AwaitsCopy(s, e) {
		return nil
	}
	if at := OwnPlace(s, e.Position); at != nil {
		return []*pb.Entry{{
			Position: e.Position, Offset: e.Offset, Id: e.Id, Parent: e.Parent, Timeline: at.Timeline, TimeMs: e.TimeMs, Pushes: e.Pushes, NewTimeline: e.NewTimeline,
		}}
	}
	past := PastOf(s)
	for carried := range carriedBy(e) {
		if past.IncludesCarried(PlaceOfCarried(carried)) {
			entries = append(entries, carried)
		}
	}
	return entries
}

// ReachedBy returns the position of a state's history that this cluster had reached with a stored entry, or nil if the entry does not show that.
// All that the cluster has of later positions comes after that entry.
func ReachedBy(s *pb.State, e *pb.Entry) *pb.Ancestor {
	if at := OwnPlace(s, e.Position); at != nil || len(e.Pushes) == 0 {
		return at
	}
	then := &pb.State{Meta: e.Pushes[0].Outcome.Meta}
	past := PastOf(then)
	if !Follows(then) || len(past) == 0 || !PastOf(s).Includes(past[len(past)-1]) {
		return nil
	}
	for carried := range carriedBy(e) {
		if !past.IncludesCarried(PlaceOfCarried(carried)) {
			return nil
		}
	}
	return past[len(past)-1]
}

func carriedBy(e *pb.Entry) iter.Seq[*pb.Entry] {
	return func(yield func(*pb.Entry) bool) {
		for _, v := range e.GetPushes() {
			for _, carried := range v.Push.GetReplace().GetCarried() {
				if !yield(carried) {
					return
				}
			}
		}
	}
}

// KeysIn returns the idempotency keys of an entry, and of those that it carries.
func KeysIn(e *pb.Entry) (keys []string) {
	for _, v := range e.Pushes {
		if key := v.Push.GetKey(); key != "" {
			keys = append(keys, key)
		}
		for _, carried := range v.Push.GetReplace().GetCarried() {
			keys = append(keys, KeysIn(carried)...)
		}
	}
	return keys
}

// KeyedIn returns the last push with one of those keys, or nil.
func KeyedIn(e *pb.Entry, key string) *pb.Voted {
	for _, v := range slices.Backward(e.GetPushes()) {
		if key != "" && v.Push.Key == key {
			return v
		}
		for _, carried := range slices.Backward(v.Push.Replace.GetCarried()) {
			if first := KeyedIn(carried, key); first != nil {
				return &pb.Voted{Push: first.Push, Outcome: first.Outcome, CarriedFrom: PlaceOfCarried(carried)}
			}
		}
	}
	return nil
}
