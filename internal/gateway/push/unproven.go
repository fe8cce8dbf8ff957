package push

// Until protocol.ProofsLevel is finalized, replicas must vote as the previous release does, which may leave out a commit that the branch lacks.

import (
	"bytes"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// mayLackProof reports whether such a landing has changed nothing, so that it can still be refused, and its commit is not itself on the branch.
func mayLackProof(push *pb.Push, o *pb.Outcome) bool {
	landed := o.GetLanded()
	return push.Rules.GetVersion() < protocol.ProofsLevel && landed != nil &&
		bytes.Equal(landed.Old, landed.New) && !bytes.Equal(o.LandedBefore.GetNew(), push.Updates[0].New)
}

// confirmLanded gives its answer only if the branch remembers that a landing put the commit there.
func (w *write) confirmLanded(answer router.Answer) progress {
	asked := &pb.ReadConsumed{Which: &pb.ReadConsumed_AnswerTo{AnswerTo: w.push.Updates[0]}}
	state, rows, err := router.ReadConsumed(w.ctx, w.Repos.Cluster, w.repo, asked)
	switch {
	case err != nil:
		return w.fail(err)
	case len(rows) > 0 && !rows[0].LeftOut:
		return w.end(answer)
	}
	const reason = "the branch seems to have this change, which cannot be proved until the cluster's upgrade is finalized: " +
		"git pull --rebase, check the result, and land again"
	return w.end(decided(reject(pb.Verdict_CONFLICT, w.push.Updates[0].Ref, reason), state.GetPosition()))
}
