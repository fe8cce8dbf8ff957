package policy

import (
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is the verbatim form of rule 21, by which a follower copies a repository of its primary.

// CheckCopy keeps every write from a repository that follows, apart from the copying and the end of a tombstone's time.
// In a cluster that has taken over from another, it also keeps them from any name that has had no reset since, as the other may have used
// its next positions. Only replicas ask. A gateway takes the verdict as its cue to make that reset.
func CheckCopy(state *pb.State, push *pb.Push) *pb.Outcome {
	if protocol.Follows(state) && !protocol.IsVerbatim(push) && push.Op != pb.Op_OP_EXPIRE {
		return reject(pb.Verdict_FOLLOWS, "", "the repository is a copy of another cluster's")
	}
	meta := state.GetMeta()
	makesRow := push.Op == pb.Op_OP_CREATE || push.Op == pb.Op_OP_NAME
	if push.Term > meta.GetOrigin().GetTerm() && (meta.GetGeneration() != 0 || makesRow && push.NewTimeline == nil) {
		return reject(pb.Verdict_FOLLOWS, "", "the name has had no reset since another cluster was the primary")
	}
	return nil
}

// copyVerbatim decides a replacement that takes its Meta as it is. Its operation only names the change in the history.
func copyVerbatim(state *pb.State, push *pb.Push) *pb.Outcome {
	before, after := state.GetMeta(), push.Meta
	sameStorage := before.GetStorageId() == after.GetStorageId()
	// From level 14 a create may take the place of other contents, if it leaves an unfinished copy with none.
	empties := after.GetStorageId() != 0 && protocol.IsUnfinished(after) && len(push.Updates) == 0
	creates := !sameStorage && (before.GetStorageId() == 0 || empties)
	edits := push.Op == pb.Op_OP_CONFIGURE && after.GetStorageId() != 0
	switch o := checkReplacement(state, push); {
	case o != nil:
		return o
	case after.GetOrigin().GetTerm() < before.GetOrigin().GetTerm():
		return reject(pb.Verdict_DENIED, "", "the repository has been written under a later primary")
	case after.GetGeneration() == 0, creates != (push.Op == pb.Op_OP_CREATE), !sameStorage && !creates && after.StorageId != 0:
		return reject(pb.Verdict_INVALID, "", "a copy needs a generation, and gets other contents only after it has been purged or emptied")
	case !edits && push.Pack != nil, !edits && !creates && len(push.Updates)+len(push.Rewinds)+len(push.Consumed) > 0:
		return reject(pb.Verdict_INVALID, "", "only a create or a configure copies contents, and only a configure has a pack")
	case !bringsSoundRewinds(push) || !bringsSoundRows(push, after):
		return reject(pb.Verdict_INVALID, "", "the rewinds or the rows of landings are malformed")
	}
	return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: after.CloneVT()}
}
