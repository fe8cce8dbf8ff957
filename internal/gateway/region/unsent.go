package region

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// unsentKey is on the board while the region may have such forks, so that the status need not list every repository.
const unsentKey = "unsent"

// maxNamedEntries is how many of a fork's last entries the list has.
const maxNamedEntries = 1000

// hasUnsent reports whether the repository has references that the primary has never had, or has lost.
func (c *copying) hasUnsent() bool {
	local, source := c.local, c.source.Summary
	switch {
	case local.GetMeta().GetStorageId() == 0 || protocol.SameDigest(local.Digest, nil):
		return false
	case slices.Contains(source.Origin.GetEarlier(), protocol.ShortID(local.Digest)): // This region has missed a whole term.
		return false
	case protocol.Follows(local) && source.Generation != 0 && !c.isAhead(local.Meta.Origin):
		return false
	}
	return !protocol.SameDigest(local.Digest, source.Digest) && !protocol.SameDigest(local.Digest, source.Origin.GetDigest())
}

// handedDown returns the Origin.Earlier of a copy whose source has an origin.
func handedDown(source *pb.Origin) []uint64 {
	const most = 4
	earlier := source.GetEarlier()
	if !source.GetFollows() && len(source.GetDigest()) > 0 {
		earlier = append([]uint64{protocol.ShortID(source.Digest)}, earlier...)
	}
	return earlier[:min(len(earlier), most)]
}

// isAhead reports whether a copy had more from the last primary than this one did, or has a state that a reopening has taken from this one.
func (c *copying) isAhead(copied *pb.Origin) bool {
	source := c.source.Summary
	if copied.Term != c.standing.Term {
		return hasCrossed(source, copied.Term, 0) && !hasCrossed(source, copied.Term, copied.Shown)
	}
	timelines, shown := protocol.TimelinesOf(c.source.State), protocol.Position(copied.Shown)
	_, inHistory := timelines.IndexOf(shown)
	return !c.source.Delta && !inHistory && timelines.After(shown).GetReopened()
}

// keepUnsent makes a read-only fork with the references that are about to be overwritten. Only this region has it.
func (c *copying) keepUnsent() error {
	if !c.hasUnsent() {
		return nil
	}
	have, err := c.contents()
	if err != nil {
		return err
	}
	fork := &copying{Region: c.Region, ctx: c.ctx, repo: protocol.UnsentOf(c.repo, protocol.Shown(c.local))}
	if fork.local, fork.place, err = router.Current(c.ctx, c.Cluster, fork.repo); err != nil {
		return err
	}
	kept, err := fork.contents()
	if err != nil {
		return err
	}
	if _, err := c.control.Board(c.ctx, board, map[string][]byte{unsentKey: []byte("true")}); err != nil {
		return err
	}
	for updates := protocol.UpdatesBetween(slices.Collect(kept.refs), slices.Collect(have.refs)); len(updates) > 0; {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: fork.local.GetMeta()}
		if push.Meta.GetStorageId() == 0 {
			push.Op, push.Meta = pb.Op_OP_CREATE, c.unsentMeta(push.Meta.GetGeneration())
		}
		push.Updates, _ = gateway.OneEntryOf(&c.config.Limits, updates)
		if err := fork.commit(push, nil); err != nil {
			return fmt.Errorf("keeping the pushes that never crossed: %w", err)
		}
		updates = updates[len(push.Updates):]
	}
	slog.Warn("kept pushes that never reached the primary region", "repo", c.repo, "in", fork.repo)
	return nil
}

// unsentMeta returns the Meta of such a fork. Its Origin's HeldAt is the parent's last entry that crossed, if that is known.
func (c *copying) unsentMeta(lastGeneration uint64) *pb.Meta {
	parent, own := c.local.Meta, protocol.OwnSettings(c.local.Meta)
	generation := nextTerm(lastGeneration) | 1 // A fork's is odd.
	crossed := parent.Origin.GetHeldAt()
	if o := c.source.Summary.Origin; o.GetPosition() > 0 && o.Position < c.local.Position {
		if next, err := router.Entry(c.ctx, c.Cluster, c.place, o.Position+1); err == nil && bytes.Equal(next.Parent, o.Id) {
			crossed = o.Position
		}
	}
	return &pb.Meta{
		Generation: generation, StorageId: generation, Format: parent.Format, Head: parent.Head, ForkOf: c.repo, ForkPosition: c.local.Position,
		Settings: &pb.Settings{ReadOnly: true, Blocked: own.Blocked || parent.DeletedMs != 0, Hidden: own.Hidden, HiddenFromFetch: own.HiddenFromFetch},
		Origin:   &pb.Origin{Term: c.standing.Term, HeldAt: crossed},
	}
}

// Unsent lists those forks, each with the writes that never crossed, as far as the history still has them.
func (r *Region) Unsent(ctx context.Context) (all []types.Unsent, err error) {
	all = []types.Unsent{}
	var metas []*pb.Meta
	for listing, more := (inspect.Listing{Limit: types.MaxRepoPage}), r.HasOthers(); more; more = listing.After != "" {
		listing.After, err = r.Catalog.ListStates(ctx, listing, func(name string, state *pb.State) {
			if repo, isUnsent := protocol.CutUnsent(name); isUnsent {
				all, metas = append(all, types.Unsent{Repository: repo, KeptIn: name}), append(metas, state.Meta)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for i := 0; i < len(all) && err == nil; i++ {
		all[i].Events, err = r.eventsBetween(ctx, all[i].Repository, metas[i].Origin.GetHeldAt(), metas[i].ForkPosition)
	}
	if len(all) == 0 && r.HasOthers() {
		_, _ = r.control.Board(ctx, board, map[string][]byte{unsentKey: nil}) // The status only goes on pointing here.
	}
	return all, err
}

func (r *Region) eventsBetween(ctx context.Context, repo string, after, through uint64) ([]types.Event, error) {
	events := []types.Event{}
	_, place, err := router.Current(ctx, r.Cluster, repo)
	through = min(through, place.Position)
	for after = max(after, through-min(through, maxNamedEntries)); err == nil && after < through; {
		var entries []*pb.Entry
		if entries, err = router.StoredEntries(ctx, r.Cluster, place, after, through-after); errors.Is(err, router.ErrTrimmed) {
			after, err = router.LastTrimmed(ctx, r.Cluster, place, after)
		}
		for _, entry := range entries {
			events, after = append(events, types.EventsOf(entry, true)...), entry.Position
		}
	}
	return slices.DeleteFunc(events, func(e types.Event) bool { return e.Op == types.Copy || e.IsReset() }), err
}
