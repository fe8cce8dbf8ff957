package copying

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// A reader may fetch a value for protocol.ReadersGrace after the primary replaced it, in every region and for no longer.
// A delta passes through the states that had such values. This file brings them to a copy that is compared whole.

// mayDrop reports whether one of a push's protocol.Changes may have left its old value unreachable.
func mayDrop(v *pb.Voted, i int, u *pb.Update) bool {
	return v.Outcome.Landed == nil && (len(u.New) == 0 || i >= len(v.Forced) || v.Forced[i] != pb.Forced_FORCED_NO)
}

// justReplaced returns the last of those values that a copy with some past has not seen replaced.
func (cp *Copier) justReplaced(ctx context.Context, now contents, past protocol.Past) (replaced []*pb.Update, _ error) {
	after, err := cp.lastKnown(ctx, now, past, protocol.ReadersGrace)
	for err == nil && after < now.state.Position {
		var reading *pb.Reading
		reading, err = router.Entries(ctx, cp.Cluster, now.place, after, now.state.Position-after)
		for _, entry := range reading.GetEntries() {
			after, replaced = entry.Position, replacedAfter(replaced, entry)
		}
	}
	if err != nil {
		return nil, err
	}
	// A value that is a gap in this region's history must not hold up the copy.
	for len(replaced) > 0 {
		_, wants := wantsAndHaves(replaced, nil)
		found, err := cp.Transfers.Streams.Round(ctx, reads.Fetch{
			From: refs.Source(now.place), Generation: now.state.Meta.Generation, Subject: pusher,
			Request: &pb.Fetch{Wants: wants, WaitForDone: true, SeeHidden: true},
		})
		if errors.Is(err, reads.ErrGeneration) {
			return nil, types.Errorf(http.StatusConflict, "%v", errMoved)
		} else if err != nil || len(found.Unknown) == 0 {
			return replaced, err
		}
		replaced = slices.DeleteFunc(replaced, func(u *pb.Update) bool { return bytes.Equal(u.Old, found.Unknown) })
	}
	return nil, nil
}

func replacedAfter(replaced []*pb.Update, entry *pb.Entry) []*pb.Update {
	for _, v := range entry.Pushes {
		if v.Push.Op == pb.Op_OP_PRUNE || v.Push.Op == pb.Op_OP_CREATE {
			replaced = nil
		}
		for i, u := range protocol.Changes(v) {
			if ms := protocol.ReplacedMs(entry, u); len(u.Old) > 0 && isRecent(ms) && mayDrop(v, i, u) {
				replaced = append(replaced, &pb.Update{Old: u.Old, ReplacedMs: ms})
			}
		}
	}
	return replaced[max(len(replaced)-maxQuickIDs, 0):]
}

// updatesHolding returns the updates from some references to others, which also make one for each replaced value, and the deletions of those.
// A value that the updates themselves replace needs none, unless a prune comes between. No other value that they replace gets a grace.
func updatesHolding(had, goal []*pb.Ref, replaced []*pb.Update, prunes bool) (updates, released []*pb.Update) {
	times := map[string]int64{}
	for _, u := range replaced {
		times[string(u.Old)] = u.ReplacedMs
	}
	unheld := maps.Clone(times)
	for _, ref := range goal {
		delete(unheld, string(ref.Id))
	}
	if updates = protocol.UpdatesBetween(had, goal); !prunes {
		for _, u := range updates {
			delete(unheld, string(u.Old))
		}
	}
	if len(unheld) > 0 {
		goal = slices.Clone(goal)
		for _, id := range slices.Sorted(maps.Keys(unheld)) {
			ref := &pb.Ref{Name: types.SliceRefs + hex.EncodeToString([]byte(id)), Id: []byte(id)}
			goal, released = append(goal, ref), append(released, &pb.Update{Ref: ref.Name, Old: ref.Id, ReplacedMs: times[id]})
		}
		slices.SortFunc(goal, func(a, b *pb.Ref) int { return strings.Compare(a.Name, b.Name) })
		updates = protocol.UpdatesBetween(had, goal)
	}
	for _, u := range updates {
		if len(u.Old) > 0 {
			u.ReplacedMs = max(times[string(u.Old)], protocol.LongAgoMs)
		}
	}
	return updates, released
}
