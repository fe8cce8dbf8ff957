package push

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

// unlessLanded returns w's answer, unless that refuses for its quota a landing that needs no pack. A commit that was replayed
// is not advertised, so Git sends all of its pack again. A landing with a key has had its first answer by now.
func (svc *Service) unlessLanded(ctx context.Context, w *write, answer router.Answer) router.Answer {
	if w.push.Op != pb.Op_OP_LAND || w.push.Key != "" || !strings.HasPrefix(answer.Outcome.GetReason(), overQuotaPrefix) {
		return answer
	}
	bare := &write{repo: w.repo, push: w.push, prefixes: w.prefixes, options: w.options, approved: w.approved, submitting: w.submitting}
	again := svc.update(ctx, bare)
	if again.Outcome.GetVerdict() == pb.Verdict_MISSING_OBJECT { // A prune removes a commit that was replayed.
		return svc.unlessInHistory(ctx, w, answer)
	}
	if again.Status == router.Decided && again.Outcome.Verdict != pb.Verdict_ACCEPTED {
		return answer
	}
	w.message = joinLines(w.message, bare.message)
	return again
}

// unlessInHistory returns answer, unless the history has an earlier landing of w's commit whose result is still on the branch.
func (svc *Service) unlessInHistory(ctx context.Context, w *write, answer router.Answer) router.Answer {
	first, err := svc.earlierLanding(ctx, w)
	if first == nil && err != nil && !errors.Is(err, errSearchCut) {
		return failed(err)
	} else if first == nil {
		return answer
	}
	// The log is empty if the branch reaches that result.
	reading, err := svc.Browse(ctx, w.repo, &pb.Browse{
		Revs: [][]byte{hex.AppendEncode(nil, first.New), []byte(first.Ref)}, Limit: 1, SeeHidden: true, What: &pb.Browse_Log_{Log: &pb.Browse_Log{}},
	})
	if err != nil {
		return failed(err)
	}
	log := reading.GetBrowsed()
	if log == nil || log.Failure != pb.Browsed_NONE || len(log.Objects) > 0 {
		return answer
	}
	tip := log.Resolved[1]
	outcome := &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Landed: &pb.Update{Ref: first.Ref, Old: tip, New: tip}, LandedBefore: first}
	return decided(outcome, reading.State.GetPosition())
}

// earlierLanding returns what the last landing of w's commit did to its branch, or nil if the search finds none.
func (svc *Service) earlierLanding(ctx context.Context, w *write) (landed *pb.Update, _ error) {
	ours := w.push.Updates[0]
	err := svc.searchBack(ctx, w.repo, func(entry *pb.Entry) bool {
		for _, voted := range entry.Pushes {
			applied := protocol.AppliedUpdates(voted)
			if voted.Push.Op == pb.Op_OP_LAND && len(applied) == 1 && applied[0].Ref == ours.Ref && bytes.Equal(voted.Push.Updates[0].New, ours.New) {
				landed = cmp.Or(voted.Outcome.LandedBefore, applied[0])
			}
		}
		return landed != nil
	})
	return landed, err
}
