package push

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// rejectForRoom ends a push whose pack has no room, unless it is a landing that has a first answer.
// A commit that was replayed is not advertised, so Git sends all of its pack again. A key gives its own first answer.
func (w *write) rejectForRoom(reason string, at *pb.State) progress {
	rejection := reject(pb.Verdict_DENIED, "", reason)
	if w.cached || w.push.Op != pb.Op_OP_LAND || w.push.Key != "" {
		return w.refuse(rejection, at)
	}
	asked := &pb.ReadConsumed{Which: &pb.ReadConsumed_AnswerTo{AnswerTo: w.push.Updates[0]}}
	state, rows, err := router.ReadConsumed(w.ctx, w.Repos.Cluster, w.repo, asked)
	if err != nil {
		return w.fail(err)
	}
	outcome := &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}
	if len(rows) > 0 {
		outcome.Landed = &pb.Update{Ref: rows[0].Ref, Old: rows[0].Old, New: rows[0].New}
		if rows[0].LeftOut {
			outcome.Reason = protocol.Skipped(rows[0])
		}
	} else if outcome.Landed, err = w.landedWithoutRow(); err != nil {
		return w.fail(err)
	} else if outcome.Landed == nil {
		return w.refuse(rejection, at)
	}
	outcome.LandedBefore = outcome.Landed
	repeat := decided(outcome, state.Position)
	repeat.Shown = protocol.Shown(state)
	return w.end(repeat)
}

// landedWithoutRow returns the first answer that the history has for w, if the branch still reaches it. Rules before version 6 wrote no rows.
func (w *write) landedWithoutRow() (first *pb.Update, _ error) {
	ours := w.push.Updates[0]
	err := w.searchBack(func(entry *pb.Entry) bool {
		for _, voted := range entry.Pushes {
			applied := protocol.AppliedUpdates(voted)
			if voted.Push.Op == pb.Op_OP_LAND && len(applied) == 1 && applied[0].Ref == ours.Ref && bytes.Equal(voted.Push.Updates[0].New, ours.New) {
				first = cmp.Or(voted.Outcome.LandedBefore, applied[0])
			}
		}
		return first != nil
	})
	if errors.Is(err, errSearchCut) {
		err = nil
	}
	if first == nil {
		return nil, err
	}
	// The log is empty if the branch reaches that result.
	reading, err := w.Browse(w.ctx, w.repo, &pb.Browse{
		Revs: [][]byte{hex.AppendEncode(nil, first.New), []byte(first.Ref)}, Limit: 1, SeeHidden: true, What: &pb.Browse_Log_{Log: &pb.Browse_Log{}},
	})
	if log := reading.GetBrowsed(); log == nil || log.Failure != pb.Browsed_NONE || len(log.Objects) > 0 {
		return nil, err
	}
	return first, nil
}
