package protocol

import (
	"bytes"
	"maps"
	"slices"

	"quorate/internal/protocol/pb"
)

// Branches is the prefix of every branch.
const Branches = "refs/heads/"

// SpanOf returns the span of one name.
func SpanOf(name string) *pb.Span {
	end := []byte(name + "\x00")
	return &pb.Span{Start: end[:len(name):len(name)], End: end}
}

// IsOneName reports whether a span is one that SpanOf returns.
func IsOneName(span *pb.Span) bool {
	rest, found := bytes.CutPrefix(span.End, span.Start)
	return found && string(rest) == "\x00"
}

// ChangesAfter returns those of a reading's changes that came after a position.
func ChangesAfter(changes []*pb.RefChange, position uint64) []*pb.RefChange {
	for len(changes) > 0 && changes[0].Position <= position {
		changes = changes[1:]
	}
	return changes
}

// LeadsTo reports whether changes take the digest of one state to that of another.
func LeadsTo(from, to *pb.State, changes []*pb.RefChange) bool {
	digest := ParseDigest(from.GetDigest())
	for _, change := range changes {
		digest.Change(change.Ref.GetName(), change.Old, change.Ref.GetId())
	}
	return digest == ParseDigest(to.GetDigest())
}

// SpansAgree reports whether two replicas' answers to one read of spans show
// the same references, allowing for what changed between their positions.
// The digest covers all references together, so only a second replica can vouch for a part.
func SpansAgree(a, b *pb.Reading) bool {
	if a.State.GetPosition() > b.State.GetPosition() {
		a, b = b, a
	}
	switch {
	case a.Large != b.Large || !slices.EqualFunc(a.Spans, b.Spans, (*pb.Span).EqualVT):
		return false
	case a.State.GetPosition() == b.State.GetPosition():
		return a.State.EqualVT(b.State) && slices.EqualFunc(a.Refs, b.Refs, (*pb.Ref).EqualVT)
	}
	between := ChangesAfter(b.Changes, a.State.GetPosition())
	if !b.Delta || !LeadsTo(a.State, b.State, between) {
		return false
	}
	expected := byName(a.Refs)
	for _, change := range between {
		name := []byte(change.Ref.GetName())
		if len(change.Ref.GetId()) == 0 {
			delete(expected, string(name))
		} else if slices.ContainsFunc(b.Spans, func(s *pb.Span) bool { return bytes.Compare(s.Start, name) <= 0 && bytes.Compare(name, s.End) < 0 }) {
			expected[string(name)] = change.Ref
		}
	}
	return maps.EqualFunc(expected, byName(b.Refs), (*pb.Ref).EqualVT)
}

func byName(refs []*pb.Ref) map[string]*pb.Ref {
	named := make(map[string]*pb.Ref, len(refs))
	for _, ref := range refs {
		named[ref.Name] = ref
	}
	return named
}

// UpdatesBetween returns the updates that turn some references into others. Both are in order. Deletes come first, as they may free a name.
func UpdatesBetween(from, to []*pb.Ref) []*pb.Update {
	var deletes, sets []*pb.Update
	for len(from) > 0 || len(to) > 0 {
		switch {
		case len(to) == 0 || len(from) > 0 && from[0].Name < to[0].Name:
			deletes, from = append(deletes, &pb.Update{Ref: from[0].Name, Old: from[0].Id}), from[1:]
		case len(from) == 0 || to[0].Name < from[0].Name:
			sets, to = append(sets, &pb.Update{Ref: to[0].Name, New: to[0].Id}), to[1:]
		default:
			if !bytes.Equal(from[0].Id, to[0].Id) {
				sets = append(sets, &pb.Update{Ref: to[0].Name, Old: from[0].Id, New: to[0].Id})
			}
			from, to = from[1:], to[1:]
		}
	}
	return append(deletes, sets...)
}
