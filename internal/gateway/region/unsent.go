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

// hasUnsent reports whether the repository has references that the primary may never have had, or may have lost.
// It says no only with proof that the primary's history includes them.
func (c *copying) hasUnsent() bool {
	local, source := c.local, c.source.Summary
	switch {
	case local.GetMeta().GetStorageId() == 0 || protocol.SameDigest(local.Digest, nil):
		return false
	case protocol.SameDigest(local.Digest, source.Digest) || protocol.SameDigest(local.Digest, source.Origin.GetDigest()),
		slices.Contains(source.Origin.GetEarlier(), protocol.ShortID(local.Digest)): // Any entries that never crossed left them alone.
		return false
	case c.source.Found, c.source.Delta && local.Meta.StorageId == source.StorageId: // The primary has found the very entry.
		return false
	case source.Generation == 0 || c.source.Disowned:
		return true
	}
	past := protocol.PastOf(local)
	if protocol.Follows(local) {
		past = local.Meta.Origin.Past // An unfinished copy may have any of the references that it was to get.
	}
	if len(past) == 0 {
		return !c.includesEarlierCopy(local.Meta.Origin)
	}
	return !c.past.Includes(past[len(past)-1])
}

// includesEarlierCopy is the proof for a copy that an earlier release made. It has no past, but names the term whose primary showed it.
func (c *copying) includesEarlierCopy(copied *pb.Origin) bool {
	source := c.source.Summary
	if hasCrossed(source, copied.Term, copied.Shown) && copied.Term != c.standing.Term {
		return true
	}
	// A primary of that release looks for no entry, so the position must be of its own history, and of the same term or generation.
	index, inTimeline := protocol.TimelinesOf(c.source.State).IndexOf(protocol.Position(copied.Shown))
	return inTimeline && copied.Shown <= source.Shown && (index == 0 || protocol.OwnPlace(c.source.State, index) != nil) &&
		(copied.Term == c.standing.Term || source.Generation == c.local.Meta.Generation && index > 0)
}

// unsentFork returns the first such fork, from the repository's position up, that is free or was begun for these very references.
func (c *copying) unsentFork() (_ *copying, err error) {
	for at := protocol.Shown(c.local); ; at++ {
		fork := &copying{Region: c.Region, ctx: c.ctx, repo: protocol.UnsentOf(c.repo, at)}
		fork.local, fork.place, err = router.Current(c.ctx, c.Cluster, fork.repo)
		if meta := fork.local.GetMeta(); err != nil || meta.GetStorageId() == 0 ||
			protocol.Exists(fork.local) && protocol.SameDigest(meta.Origin.GetDigest(), c.local.Digest) {
			return fork, err
		}
	}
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
	fork, err := c.unsentFork()
	if err != nil {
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

// unsentMeta returns the Meta of such a fork. Its Origin has the digest that it keeps and, as HeldAt, the parent's last entry that is known to have crossed.
func (c *copying) unsentMeta(lastGeneration uint64) *pb.Meta {
	parent, own := c.local.Meta, protocol.OwnSettings(c.local.Meta)
	generation := nextTerm(lastGeneration) | 1 // A fork's is odd.
	crossed := parent.Origin.GetHeldAt()
	if o := c.source.Summary.Origin; o.GetPosition() > 0 && o.Position < c.local.Position {
		if next, err := router.Entry(c.ctx, c.Cluster, c.place, o.Position+1); err == nil && bytes.Equal(next.Parent, o.Id) {
			crossed = o.Position
		}
	}
	head := parent.Head
	if protocol.IsUnfinished(parent) {
		head = protocol.Branches + "main"
	}
	return &pb.Meta{
		Generation: generation, StorageId: generation, Format: parent.Format, Head: head, ForkOf: c.repo, ForkPosition: c.local.Position,
		Settings: &pb.Settings{ReadOnly: true, Blocked: own.Blocked, Hidden: own.Hidden, HiddenFromFetch: own.HiddenFromFetch},
		Origin:   &pb.Origin{Term: c.standing.Term, HeldAt: crossed, Digest: c.local.Digest},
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
