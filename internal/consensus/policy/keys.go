package policy

import (
	"cmp"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// NeedsSecondClock reports whether the push starts or ends a lifetime: a key's, a deleted
// repository's, or that of a branch's doubts. The coordinator then adds its own time to the gateway's.
// A lifetime runs from the later of the two to the earlier, so one wrong clock cannot shorten it.
func NeedsSecondClock(push *pb.Push) bool {
	return push.Key != "" || push.Op == pb.Op_OP_DELETE || push.ResumesLandings
}

func latestMs(push *pb.Push) int64 { return max(push.TimeMs, push.ReceivedMs) }

func earliestMs(push *pb.Push) int64 { return min(push.TimeMs, push.ReceivedMs) }

// KeptFromMs returns the time from which an entry's age counts: the latest that it has, so one slow
// clock cannot shorten its keeping. History that is trimmed by it still has every key that Repeat would honour.
func KeptFromMs(entry *pb.Entry) int64 {
	from := entry.TimeMs
	for _, v := range entry.Pushes {
		from = max(from, latestMs(v.Push))
	}
	return from
}

// History is the entries that led to a state.
type History interface {
	Entries(after uint64, each func(*pb.Entry) bool) error
}

// Repeat answers a push whose key was last used by first, at position. It
// returns nil if first is nil, or if the key has ended and the push is a new one.
func Repeat(state *pb.State, history History, push *pb.Push, first *pb.Voted, position uint64) (*pb.Outcome, error) {
	if first == nil || position < state.Born && !outlivesUndelete(state, first.Push) ||
		earliestMs(push)-latestMs(first.Push) > protocol.KeyLifetime.Milliseconds() {
		return nil, nil
	}
	if kept, err := outlivesSwitches(state, history, first, position); !kept || err != nil {
		return nil, err
	}
	if !sameRequest(first.Push, push) {
		return reject(pb.Verdict_INVALID, "", "the idempotency key was used for another request"), nil
	}
	repeated := &pb.Outcome{Verdict: pb.Verdict_REPEATED, First: first.Outcome, FirstPosition: position, FirstShown: first.CarriedFrom.GetPosition()}
	if first.CarriedFrom != nil || protocol.TimelinesOf(state).Reach(position) {
		return repeated, nil
	}
	err := history.Entries(position-1, func(e *pb.Entry) bool { // The state has forgotten its timeline.
		repeated.FirstShown = uint64(protocol.ShownEntry(e))
		return false
	})
	if err != nil {
		return nil, err
	}
	return repeated, nil
}

// outlivesSwitches reports false if a switch of regions has taken the first write back, or came before it had crossed.
func outlivesSwitches(state *pb.State, history History, first *pb.Voted, position uint64) (bool, error) {
	switch {
	case protocol.IsInHistory(state, first, position):
		return true, nil
	case first.CarriedFrom != nil || first.Push.Rules.GetVersion() >= protocol.Level9:
		return false, nil
	}
	return crossedWithoutPast(state, history, position)
}

// crossedWithoutPast reports whether one of this cluster's entries outlived a switch that recorded no past, as none did before Level9.
// The first whole copy after the entry shows where the successor went on: by its position or, once that has jumped, by its digest.
func crossedWithoutPast(state *pb.State, history History, position uint64) (bool, error) {
	var from, through uint64
	var copied *pb.Origin
	digests := map[uint64]bool{}
	err := history.Entries(position-1, func(e *pb.Entry) bool {
		if len(e.Pushes) > 0 && e.Pushes[0].Outcome.Meta.GetOrigin().GetFollows() {
			copied = e.Pushes[0].Outcome.Meta.Origin
		} else if copied == nil {
			through = uint64(protocol.ShownAt(state, e.Position))
			from, digests[protocol.ShortID(e.Digest)] = cmp.Or(from, through), true
		}
		return len(copied.GetDigest()) == 0
	})
	if err != nil || len(copied.GetDigest()) == 0 || copied.Shown < from {
		return false, err
	}
	crossed := protocol.ShortID(copied.Digest)
	if copied.Shown > through && len(copied.Earlier) > 0 {
		crossed = copied.Earlier[0]
	}
	now := state.Meta.GetOrigin() // A third region may have gone on without that successor.
	handedDown := protocol.ShortID(now.GetDigest()) == crossed || slices.Contains(now.GetEarlier(), crossed) || len(now.GetEarlier()) == protocol.MaxEarlier
	return digests[crossed] && handedDown, nil
}

// outlivesUndelete reports whether first, which is from an earlier generation, was made to the contents that the repository
// still has. A storage id is the generation that created those, and later generations are higher.
func outlivesUndelete(state *pb.State, first *pb.Push) bool {
	created := state.GetMeta().GetStorageId()
	return created != 0 && first.Generation >= created
}

// sameRequest disregards whether the caller was an admin, which tells about the token and not the request.
func sameRequest(first, push *pb.Push) bool {
	if len(first.ComputedFrom)+len(push.ComputedFrom) > 0 {
		return slices.Equal(first.ComputedFrom, push.ComputedFrom)
	}
	swaps := func(p *pb.Push) bool { return p.Op == pb.Op_OP_PUSH || p.Op == pb.Op_OP_UPDATE }
	sameOp := first.Op == push.Op || swaps(first) && swaps(push)
	return sameOp && slices.EqualFunc(first.Updates, push.Updates, (*pb.Update).EqualVT)
}
