package coordinator

import (
	"cmp"
	"slices"

	"quorate/internal/protocol/pb"
)

// Replicas pack differently, so they cannot vote on a repository's size. A gateway measures one
// replica, and sends with the push the room that was left at that position. The coordinator
// sees every push, and lets none into an entry unless it fits together with all accepted since.
//
// Invariants:
//   - Only accepted pushes count, so the losers of a race take no room.
//   - An accepted push commits or the term ends, and its count with it.
//   - A push that was measured before the count reaches back is sent back to be measured again.

// maxMarks is how many entries back the count reaches.
const maxMarks = 1024

// usage adds up the packs that count against a quota. A repository without one has none.
type usage struct {
	// accepted includes the pushes that have yet to commit.
	accepted uint64
	// marks is in order of position, and never empty.
	marks []mark
}

// mark is the sum of the packs that had committed by a position.
type mark struct{ position, bytes uint64 }

// since returns what has been accepted that a replica at position does not have.
func (u *usage) since(position uint64) (bytes uint64, known bool) {
	i, exact := slices.BinarySearchFunc(u.marks, position, func(m mark, position uint64) int { return cmp.Compare(m.position, position) })
	if !exact {
		i--
	}
	if i < 0 {
		return 0, false
	}
	return u.accepted - u.marks[i].bytes, true
}

// committed notes that accepted packs are in the entry at a position.
func (u *usage) committed(position, bytes uint64) {
	last := &u.marks[len(u.marks)-1]
	if last.position == position {
		last.bytes += bytes
	} else {
		u.marks = append(u.marks[max(0, len(u.marks)-maxMarks):], mark{position, last.bytes + bytes})
	}
}

// charge returns what a push with that outcome counts for.
func charge(push *pb.Push, outcome *pb.Outcome) uint64 {
	if push.Allowance == nil || outcome.Verdict != pb.Verdict_ACCEPTED {
		return 0
	}
	return storedBytes(push)
}

func storedBytes(push *pb.Push) uint64 { return max(push.Pack.GetSize(), push.Allowance.StoredBytes) }

// measureAgain has the gateway submit a push anew, as it does when the settings have changed.
var measureAgain = &pb.Outcome{Verdict: pb.Verdict_STALE, Reason: "the repository's size has changed"}

// usageOrNew does not keep a new count. The state may be presumed, and settling it may yet commit an earlier term's packs.
func (r *repo) usageOrNew() *usage {
	if r.usage != nil {
		return r.usage
	}
	return &usage{marks: []mark{{position: r.state.Position}}}
}

// quotaRefusal returns why a push cannot be accepted on top of more bytes that are not counted yet, or nil.
func (r *repo) quotaRefusal(push *pb.Push, more uint64) *pb.Outcome {
	since, known := r.usageOrNew().since(push.Allowance.Position)
	switch {
	case !known || push.Allowance.Position > r.state.Position:
		return measureAgain
	case since+more+storedBytes(push) > push.Allowance.Bytes:
		return &pb.Outcome{Verdict: pb.Verdict_OVER_QUOTA}
	}
	return nil
}

// fit returns how many of the ballot's pushes may have the vote's outcomes, and what those count for.
func (b *ballot) fit(vote *pb.Vote) (pushes int, bytes uint64) {
	for i, p := range b.pushes {
		more := charge(p.Push, vote.Votes[i].Outcome)
		if more > 0 && b.repo.quotaRefusal(p.Push, bytes) != nil {
			return i, bytes
		}
		bytes += more
	}
	return len(b.pushes), bytes
}

// accept makes a vote the ballot's winner, and counts its packs. Each landing of a chain was
// run on the result of those before it, so all that follow one which does not fit are run again.
func (b *ballot) accept(vote *pb.Vote) {
	fitting, bytes := b.fit(vote)
	if bytes > 0 || fitting < len(b.pushes) {
		b.repo.usage = b.repo.usageOrNew()
		b.repo.usage.accepted += bytes
	}
	b.winner, b.outcomes, b.charged = vote, vote.Votes, bytes
	if fitting == len(b.pushes) {
		return
	}
	b.outcomes = slices.Clone(vote.Votes)
	for i := fitting; i < len(b.pushes); i++ {
		outcome := measureAgain
		if push := b.pushes[i].Push; charge(push, vote.Votes[i].Outcome) > 0 {
			outcome = cmp.Or(b.repo.quotaRefusal(push, 0), outcome)
		}
		b.outcomes[i] = &pb.Voted{Outcome: outcome}
	}
}
