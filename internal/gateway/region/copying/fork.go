package copying

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// A fork starts at a follower with those of its commits that a relative has there, so only the rest cross the link.

// offeredBy returns commits of a fork's history, apart from the values of its references.
func (cp *Copier) offeredBy(ctx context.Context, fork contents) [][]byte {
	offered := fork.landmarks
	if meta := fork.state.Meta; meta.PurgedMs == 0 && meta.Generation == meta.StorageId {
		first, _ := router.Entry(ctx, cp.Cluster, fork.place, fork.state.Born) // Once it has left the history, the landmarks do.
		for _, v := range first.GetPushes() {
			for _, u := range protocol.AppliedUpdates(v) {
				offered = append(offered, u.New)
			}
		}
	}
	return offered
}

// createFromRelative fails with errLacksObjects if no relative can give the fork anything.
func (c *attempt) createFromRelative() (err error) {
	for _, relative := range slices.Compact([]string{c.source.State.Meta.ForkOf, protocol.FamilyOf(c.repo)}) {
		if err = c.createFrom(relative); !errors.Is(err, errLacksObjects) {
			break
		}
	}
	return err
}

func (c *attempt) createFrom(relative string) error {
	if !c.Region.Self().Holds(relative) || !protocol.MayBeForkOf(c.repo, relative) {
		return errLacksObjects
	}
	if err := c.syncOlder(relative); err != nil {
		return err
	}
	state, place, err := router.Current(c.ctx, c.Cluster, relative)
	if meta := state.GetMeta(); err != nil || meta.GetStorageId() == 0 || meta.Format != c.source.State.Meta.Format {
		return cmp.Or(err, errLacksObjects)
	}
	offered := c.source.Offered
	for _, ref := range c.source.Refs {
		offered = append(offered, ref.Id, ref.Peeled)
	}
	_, offered = wantsAndHaves(nil, offered)
	found, err := c.Transfers.Streams.Round(c.ctx, reads.Fetch{
		From: refs.Source(place), Generation: state.Meta.Generation, Subject: pusher,
		Request: &pb.Fetch{Haves: offered, WaitForDone: true, SeeHidden: true, Confined: true},
	})
	if err != nil || len(found.Common) == 0 {
		return cmp.Or(err, errLacksObjects)
	}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: c.unfinished()}
	push.Meta.ForkOf, push.Meta.ForkPosition = relative, state.Position
	push.Updates, _ = gateway.OneEntryOf(&c.config.Limits, holding(c.source.Refs, found.Common))
	// A replica whose relative lags lacks the objects for a moment. Giving up would bring them all over the link.
	for pause := firstLook; ; pause *= 4 {
		if err := c.commit(push.CloneVT(), nil); !errors.Is(err, errLacksObjects) || pause > claimLasts || wake.After(c.ctx, pause) != nil {
			return err
		}
	}
}

// syncOlder brings a relative up to date if it is the family's root or the older of the two. So two forks never wait for each other.
func (c *attempt) syncOlder(relative string) error {
	if relative != protocol.FamilyOf(relative) {
		theirs, err := c.Peek(c.ctx, relative)
		if err != nil || !IsShared(relative) || theirs.StorageId >= c.source.Summary.StorageId {
			return err
		}
	}
	return c.Sync(c.ctx, relative)
}

// holding returns updates that make some commits reachable, under the names that the fork has for them where it has any.
func holding(all []*pb.Ref, commits [][]byte) (updates []*pb.Update) {
	named := map[string]bool{}
	for _, id := range commits {
		named[string(id)] = false
	}
	for _, ref := range all {
		if _, common := named[string(ref.Id)]; common {
			named[string(ref.Id)], updates = true, append(updates, &pb.Update{Ref: ref.Name, New: ref.Id})
		}
	}
	for _, id := range commits {
		if !named[string(id)] {
			named[string(id)], updates = true, append(updates, &pb.Update{Ref: types.SliceRefs + hex.EncodeToString(id), New: id})
		}
	}
	return updates
}
