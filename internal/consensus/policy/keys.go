package policy

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// NeedsSecondClock reports whether the push starts or ends a lifetime: a key's,
// or a deleted repository's. The coordinator then adds its own time to the gateway's.
// A lifetime runs from the later of the two to the earlier, so one wrong clock cannot shorten it.
func NeedsSecondClock(push *pb.Push) bool {
	return !Version1(push) && (push.Key != "" || push.Op == pb.Op_OP_DELETE)
}

func latestMs(push *pb.Push) int64 { return max(push.TimeMs, push.ReceivedMs) }

func earliestMs(push *pb.Push) int64 {
	if Version1(push) {
		return push.TimeMs
	}
	return min(push.TimeMs, push.ReceivedMs)
}

// KeptFromMs returns the time from which an entry's age counts: the latest that it has, so one slow
// clock cannot shorten its keeping. History that is trimmed by it still has every key that Repeat would honour.
func KeptFromMs(entry *pb.Entry) int64 {
	from := entry.TimeMs
	for _, v := range entry.Pushes {
		from = max(from, latestMs(v.Push))
	}
	return from
}

// Repeat answers a push whose key was last used by first, at position. It
// returns nil if first is nil, or if the key has ended and the push is a new one.
func Repeat(state *pb.State, push *pb.Push, first *pb.Voted, position uint64) *pb.Outcome {
	switch {
	case first == nil || position < state.Born && !outlivesUndelete(state, push, first.Push) ||
		earliestMs(push)-latestMs(first.Push) > protocol.KeyLifetime.Milliseconds():
		return nil
	case push.Rules.GetVersion() >= protocol.ProofsLevel && !protocol.IsInHistory(state, first, position):
		return nil // A switch of regions has taken the write back, or came before it had crossed.
	case !sameRequest(first.Push, push):
		return reject(pb.Verdict_INVALID, "", "the idempotency key was used for another request")
	default:
		return &pb.Outcome{Verdict: pb.Verdict_REPEATED, First: first.Outcome, FirstPosition: position, FirstShown: first.CarriedFrom.GetPosition()}
	}
}

// outlivesUndelete reports whether first, which is from an earlier generation, was made to the contents that the repository
// still has. A storage id is the generation that created those, and later generations are higher.
func outlivesUndelete(state *pb.State, push, first *pb.Push) bool {
	created := state.GetMeta().GetStorageId()
	return push.Rules.GetVersion() >= 4 && created != 0 && first.Generation >= created
}

// sameRequest disregards whether the caller was an admin, which tells about the token and not the request.
func sameRequest(first, push *pb.Push) bool {
	if !Version1(push) && len(first.ComputedFrom)+len(push.ComputedFrom) > 0 {
		return slices.Equal(first.ComputedFrom, push.ComputedFrom)
	}
	swaps := func(p *pb.Push) bool { return p.Op == pb.Op_OP_PUSH || p.Op == pb.Op_OP_UPDATE }
	sameOp := first.Op == push.Op || !Version1(push) && swaps(first) && swaps(push)
	return sameOp && slices.EqualFunc(first.Updates, push.Updates, (*pb.Update).EqualVT)
}
