package policy

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func appliesToTombstone(meta *pb.Meta, op pb.Op) bool {
	return op == pb.Op_OP_CREATE || op == pb.Op_OP_UNDELETE || op == pb.Op_OP_PURGE || op == pb.Op_OP_EXPIRE || op == pb.Op_OP_NAME ||
		op == pb.Op_OP_DELIVERED && meta.GetOwed()
}

// Administer decides a push that is about the repository as a whole, and that Permit has passed.
func Administer(state *pb.State, push *pb.Push) *pb.Outcome {
	if protocol.IsVerbatim(push) {
		return copyVerbatim(state, push)
	}
	meta, asked := state.GetMeta().CloneVT(), push.Meta
	// Taken from the time, so that a repository restored into another cluster does not repeat one.
	nextGeneration := max(meta.GetGeneration()+1, uint64(max(push.TimeMs, 0)))
	now := max(push.TimeMs, 1)
	if push.Replace != nil {
		if o := checkReplacement(state, push); o != nil {
			return o
		}
	}
	if push.Op == pb.Op_OP_NAME {
		return setNaming(state, push, nextGeneration)
	}
	if asked.GetOwed() && meta.GetSettings().GetPostReceive() != nil {
		meta.Owed = true // The entry takes that back if no event is waiting.
	}
	switch op := push.Op; {
	case protocol.Exists(state) && (op == pb.Op_OP_CREATE || op == pb.Op_OP_UNDELETE || op == pb.Op_OP_EXPIRE && meta.Stage == ""):
		return reject(pb.Verdict_EXISTS, "", "the repository exists")
	case op == pb.Op_OP_CREATE && meta.GetStorageId() != 0:
		return reject(pb.Verdict_EXISTS, "", "the repository is deleted, but not purged")
	case len(push.Updates) > 0 && push.Replace == nil && !startsFork(push):
		return reject(pb.Verdict_INVALID, "", "only a fork starts with references, each of which is new and named once")
	case !bringsSoundRewinds(push):
		return reject(pb.Verdict_INVALID, "", "rewinds must be of branches, each named once and in order, with a date for each commit")
	case !bringsSoundRows(push, meta):
		return reject(pb.Verdict_INVALID, "", "a row of a landing must name a branch, and three commits in the repository's format")
	case op == pb.Op_OP_CREATE:
		// A fork that fails leaves links on its storage id. Forks' ids are odd, so no other repository inherits those.
		if odd := nextGeneration%2 == 1; odd != protocol.IsFork(asked) {
			nextGeneration++
		}
		meta = &pb.Meta{
			Generation: nextGeneration, StorageId: nextGeneration,
			Format: asked.GetFormat(), Head: asked.GetHead(), Settings: asked.GetSettings(),
			ForkOf: asked.GetForkOf(), ForkPosition: asked.GetForkPosition(), Stage: asked.GetStage(), Naming: namingAtCreate(meta, push),
			PositionOffset: meta.GetPositionOffset(), EarlierOffsets: meta.GetEarlierOffsets(), Origin: meta.GetOrigin(),
			Erased: withErased(erasedInRow(meta), asked.GetErased()),
		}
		if meta.Origin == nil && push.Term != 0 {
			meta.Origin = &pb.Origin{Term: push.Term}
		}
	case meta.GetStorageId() == 0:
		return reject(pb.Verdict_NO_REPOSITORY, "", "repository not found")
	case op == pb.Op_OP_DELETE:
		meta.DeletedMs = max(now, latestMs(push))
	case op == pb.Op_OP_UNDELETE:
		meta.Generation, meta.DeletedMs, meta.ExpiredBy = nextGeneration, 0, nil
	case op == pb.Op_OP_EXPIRE && protocol.ExpiresFromMs(meta) > asked.GetDeletedMs():
		return reject(pb.Verdict_DENIED, "", "the repository was deleted too recently")
	case op == pb.Op_OP_EXPIRE && len(expiredBy(meta, push)) < int(push.ExpiryQuorum):
		meta.ExpiredBy = expiredBy(meta, push)
	case op == pb.Op_OP_PURGE || op == pb.Op_OP_EXPIRE:
		meta = &pb.Meta{
			Generation: meta.Generation, DeletedMs: now, Naming: namingAtPurge(meta), Erased: meta.Erased,
			PositionOffset: meta.PositionOffset, EarlierOffsets: meta.EarlierOffsets, Origin: meta.Origin,
		}
	case op == pb.Op_OP_PRUNE:
		meta.PurgedMs, meta.Erased = max(meta.PurgedMs+1, now), withErased(meta.Erased, asked.GetErased())
	case op == pb.Op_OP_CONFIGURE:
		if asked.GetHead() != "" {
			meta.Head = asked.Head
		}
		if asked.GetSettings() != nil {
			meta.Settings = asked.Settings
		}
	case op == pb.Op_OP_DELIVERED:
		meta.Delivered = max(meta.Delivered, asked.GetDelivered())
	default:
		return reject(pb.Verdict_INVALID, "", "unknown operation %d", op)
	}
	if push.Replace != nil {
		replaceSettings(meta, state.GetMeta(), push)
	}
	if push.Replace != nil && asked.GetForkDonor() != "" {
		meta.ForkDonor, meta.ForkPosition = asked.ForkDonor, asked.ForkPosition
	}
	return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: meta}
}

func startsFork(push *pb.Push) bool {
	notNew := func(u *pb.Update) bool { return len(u.Old) > 0 || len(u.New) == 0 }
	return protocol.MakesFork(push) && malformed(push) == nil && !slices.ContainsFunc(push.Updates, notNew)
}

// expiredBy returns the nodes that have asked for a tombstone's end, this push's included.
// It takes a majority of them, so that one wrong clock destroys nothing.
func expiredBy(meta *pb.Meta, push *pb.Push) []string {
	if slices.Contains(meta.ExpiredBy, push.Pusher) {
		return meta.ExpiredBy
	}
	return append(slices.Clip(meta.ExpiredBy), push.Pusher)
}
