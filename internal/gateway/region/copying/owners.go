package copying

import (
	"cmp"
	"fmt"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A repository's present name says whose it is. This file keeps a copy from holding what belongs to another owner.

// ErrOutside says that a repository has left this follower's prefixes, so that only the primary can answer for it.
var ErrOutside = fmt.Errorf("%w, or has left this follower's prefixes", gateway.ErrRenamed)

// nameIn returns a repository's present name.
func nameIn(s *regionpb.Summary) string {
	return protocol.PresentName(s.GetRepo(), &pb.Meta{StorageId: s.GetStorageId(), Naming: s.GetNaming()})
}

// isOutside reports whether a follower with some prefixes may not have a repository, as after a transfer or for another owner's fork.
func isOutside(prefixes []string, s *regionpb.Summary) bool {
	return s.GetStorageId() != 0 && !types.Member{Prefixes: prefixes}.Holds(nameIn(s))
}

// letGo ends this follower's copy of a repository that is outside its prefixes.
func (c *attempt) letGo() error {
	if c.local.GetMeta().GetStorageId() == 0 {
		return nil
	}
	if c.source.State != nil && c.hasUnsent() {
		if err := c.keepUnsent(); err != nil {
			return err
		}
	}
	return c.discard()
}

// setAside keeps what the primary lacks in an unsent fork, before the copy overwrites it.
//
// Say that acme/app was transferred to newco/app, newco pushed, and a forced promotion lost both. Overwriting the references would leave
// newco's pushes in the history of acme/app, where any writer of acme's could list them and fetch them by id. So a copy whose lost pushes
// were made under another name is purged, and copied again from nothing. Only the fork then has those pushes.
func (c *attempt) setAside() error {
	have := summarize(c.repo, c.local)
	renames := have.StorageId != 0 && have.StorageId == c.source.Summary.StorageId && nameIn(have) != nameIn(c.source.Summary)
	lost := c.hasUnsent()
	if renames && !lost && !c.isFound() { // A branch that was made and deleted again is in the history too.
		var err error
		if lost, err = c.hasUncrossedUpdates(); err != nil {
			return err
		}
	}
	if !lost {
		return nil
	}
	if err := c.keepUnsent(); err != nil || !renames {
		return err
	}
	return cmp.Or(c.startAfresh(), errMoved) // The primary's answer was for a copy that had references.
}

// startAfresh replaces the copy by an empty, unfinished one. Replicas destroy contents when their storage id changes, so that takes
// two writes. If this region were promoted with a tombstone between them, the repository would pass for purged, and every other region
// would purge it too. So it passes through another storage id instead. Release 0.8.0 knows only the way through a tombstone.
func (c *attempt) startAfresh() error {
	own, leave := c.local.Meta.StorageId, c.discard
	if c.level() >= protocol.Level14 {
		leave = func() error { return c.empty(own - 2) } // A storage id is no later than its generation, and a fork's is odd.
	}
	if err := leave(); err != nil {
		return err
	}
	return c.empty(own)
}

// empty makes the repository an unfinished copy with no contents, under a storage id that it does not have now.
func (c *attempt) empty(storageID uint64) error {
	c.inherit()
	meta := c.unfinished()
	meta.StorageId = storageID
	return c.destroy(pb.Op_OP_CREATE, meta)
}

func isEmptied(state *pb.State) bool {
	return protocol.IsPartlyCopied(state) && protocol.SameDigest(state.Digest, nil)
}

// hasUncrossedUpdates reports whether a reference has moved since the last entry that the primary's history is known to include.
func (c *attempt) hasUncrossedUpdates() (moved bool, _ error) {
	crossed, err := c.lastCrossed()
	if err != nil {
		return false, err
	}
	err = c.eachNamedEntry(c.ctx, c.place, crossed, c.local.Position, func(entry *pb.Entry) {
		for _, v := range entry.Pushes {
			moved = moved || len(protocol.AppliedUpdates(v)) > 0
		}
	})
	return moved, err
}

// discard purges the copy of a repository that the primary still has.
func (c *attempt) discard() error {
	had := c.local.Meta
	return c.destroy(pb.Op_OP_PURGE, &pb.Meta{
		Generation: had.Generation, DeletedMs: time.Now().UnixMilli(), Naming: had.Naming,
		PositionOffset: had.PositionOffset, EarlierOffsets: had.EarlierOffsets, Origin: &pb.Origin{Follows: true, Term: c.own.Term},
	})
}
