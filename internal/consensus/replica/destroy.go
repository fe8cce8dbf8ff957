package replica

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/consensus/protocol/pb"
)

// A repository can be deleted or purged even if every replica has diverged (rule 13). The doubt is about
// references and objects, and such a push is decided by the state alone, which proves itself. So a diverged
// replica votes on it, records it and publishes it. It does the same for what may have to be committed
// first: an entry with no accepted push, and the entry that it has recorded already.

func isDestructive(push *pb.Push) bool {
	return push.Op == pb.Op_OP_DELETE || push.Op == pb.Op_OP_PURGE
}

// needsNoData reports whether pushes can be run without references or objects.
func needsNoData(pushes []*pb.Push) bool {
	return !slices.ContainsFunc(pushes, func(push *pb.Push) bool { return !isDestructive(push) })
}

// takesWhileDiverged reports whether the replica should try an entry though it has diverged. It tries
// once each time that it is asked, so that an entry which it cannot run leaves time for its repair.
func (p *repo) takesWhileDiverged(o *offer) bool {
	needsData := func(v *pb.Voted) bool { return v.Outcome.Verdict == pb.Verdict_ACCEPTED && !isDestructive(v.Push) }
	return !o.failedDiverged && (!slices.ContainsFunc(o.Entry.Pushes, needsData) || bytes.Equal(o.Entry.Id, p.row.Recorded.GetEntry().GetId()))
}

// hurry keeps an entry that a diverged replica takes from waiting out the pause after a failed repair.
func (p *repo) hurry(o *offer) {
	if p.row.Diverged && p.takesWhileDiverged(o) {
		p.pausedUntil = time.Time{}
	}
}

// checkIfPurged ends the suspicion as soon as nothing is left to suspect.
func (p *repo) checkIfPurged() {
	if p.row.Diverged && p.row.State.GetMeta().GetStorageId() == 0 {
		p.checkSelf(func() {})
	}
}
