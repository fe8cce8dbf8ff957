package copying

import (
	"cmp"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// meta returns the primary's Meta as this region stores it once the copy is whole.
func (c *attempt) meta() *pb.Meta {
	local, from := c.local.GetMeta(), c.source.Summary
	meta := c.source.State.Meta.CloneVT()
	origin := &pb.Origin{
		Follows: true, Term: c.own.Term, Id: from.Id, Position: from.Position, Shown: from.Shown, Digest: from.Digest,
		Earlier: handedDown(meta.GetOrigin()), Past: c.past.Through(from.Shown), PurgedMs: protocol.PrunedMs(meta), VoidThrough: c.voidThrough,
		MarksFrom: c.marksFrom,
	}
	if c.carriedTo.GetPosition() > from.Shown {
		origin.CarriedTo = c.carriedTo
	}
	if len(c.source.LastEvents) > 0 && c.level() >= protocol.Level14 {
		origin.LastEvents = c.source.LastEvents
	}
	if c.owedFrom <= from.Shown {
		origin.OwedFrom = c.owedFrom
	}
	if protocol.IsUncrossed(c.source.State) && !meta.Uncrossed {
		origin.Position = 0 // Nothing else tells the copy from a purge.
	}
	if from.Generation == 0 { // The primary has never had the name.
		meta = uncrossed(local.GetGeneration(), cmp.Or(local.GetDeletedMs(), time.Now().UnixMilli()))
		origin = &pb.Origin{Follows: true, Term: origin.Term}
		meta.Naming = local.GetNaming() // A tombstone holds no name, but its unsent fork is its last owner's.
	}
	meta.Origin, meta.Delivered, meta.Owed, meta.ExpiredBy, meta.ForkPosition, meta.ForkDonor = origin, 0, false, nil, 0, ""
	meta.PositionOffset, meta.EarlierOffsets = local.GetPositionOffset(), local.GetEarlierOffsets()
	if meta.ForkOf == local.GetForkOf() {
		meta.ForkPosition = local.GetForkPosition()
	}
	// Replicas go by this time to know what they have destroyed, so it never falls, even if this region's last prune never crossed.
	if c.owesPrune() {
		meta.PurgedMs = max(meta.PurgedMs, local.PurgedMs+1)
	} else if meta.StorageId == local.GetStorageId() {
		meta.PurgedMs = local.GetPurgedMs()
	}
	return meta
}

// uncrossed returns the tombstone of a repository that the primary has never had.
func uncrossed(generation uint64, deletedMs int64) *pb.Meta {
	return &pb.Meta{Generation: generation, DeletedMs: deletedMs, Uncrossed: true}
}

// unfinished returns the Meta for references that the primary never had. If the region is promoted meanwhile, the repository stays blocked.
// It shows the position that it showed before, and has the past of the state that it is on its way to.
func (c *attempt) unfinished() *pb.Meta {
	meta := c.meta()
	origin := meta.Origin
	origin.Id, origin.Position, origin.Digest, origin.OwedFrom, origin.LastEvents = nil, 0, nil, 0, nil
	origin.Goal = markOf(c.source.Summary)
	origin.Shown = min(origin.Shown, uint64(protocol.Shown(c.local)))
	policy.Suspend(meta, protocol.OwnSettings(meta))
	return meta
}

// owesPrune reports whether the primary has destroyed unreachable objects since the copy did.
func (c *attempt) owesPrune() bool {
	theirs := protocol.PrunedMs(c.source.State.Meta)
	return theirs != 0 && c.source.State.Meta.StorageId == c.local.GetMeta().GetStorageId() && theirs != protocol.PrunedMs(c.local.Meta)
}

// beforePrune keeps a write from beginning the prune, which must come after the references have moved. With no id, the copy is still due.
func (c *attempt) beforePrune(meta *pb.Meta) *pb.Meta {
	if c.owesPrune() {
		meta.PurgedMs, meta.Origin.PurgedMs, meta.Origin.Id = c.local.Meta.PurgedMs, protocol.PrunedMs(c.local.Meta), nil
		meta.Origin.Goal = markOf(c.source.Summary)
	}
	return meta
}

// handedDown returns the Origin.Earlier of a copy whose source has an origin.
func handedDown(source *pb.Origin) []uint64 {
	earlier := source.GetEarlier()
	if !source.GetFollows() && len(source.GetDigest()) > 0 {
		earlier = append([]uint64{protocol.ShortID(source.Digest)}, earlier...)
	}
	return earlier[:min(len(earlier), protocol.MaxEarlier)]
}
