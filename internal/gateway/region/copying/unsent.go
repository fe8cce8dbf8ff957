package copying

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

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

// unsentFork returns the first such fork, from the repository's position up, that is free or was begun for these very references.
func (c *attempt) unsentFork() (*attempt, error) {
	at, err := c.shownBeforeCopying()
	if err != nil {
		return nil, err
	}
	for ; ; at++ {
		fork := &attempt{Copier: c.Copier, ctx: c.ctx, repo: protocol.UnsentOf(c.repo, at)}
		fork.local, fork.place, err = router.Current(c.ctx, c.Cluster, fork.repo)
		if meta := fork.local.GetMeta(); err != nil || meta.GetStorageId() == 0 ||
			protocol.Exists(fork.local) && protocol.SameDigest(meta.Origin.GetDigest(), c.local.Digest) {
			return fork, err
		}
	}
}

// shownBeforeCopying leaves out the entries in which another attempt has added rows or keys. They raise a former primary's position.
func (c *attempt) shownBeforeCopying() (protocol.Position, error) {
	if protocol.Follows(c.local) {
		return protocol.Shown(c.local), nil
	}
	last := c.local.Position
	for ; last > c.local.Meta.Origin.GetHeldAt()+1; last-- {
		entry, err := router.Entry(c.ctx, c.Cluster, c.place, last)
		if err != nil && !errors.Is(err, router.ErrTrimmed) {
			return 0, err
		} else if len(entry.GetPushes()) == 0 || !protocol.IsVerbatim(entry.Pushes[0].Push) {
			break
		}
	}
	return protocol.ShownAt(c.local, last), nil
}

// keepUnsent makes a read-only fork with the references that are about to be overwritten. Only this region has it.
func (c *attempt) keepUnsent() error {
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
	crossed, err := c.lastCrossed()
	if err != nil {
		return err
	}
	if _, err := c.control.Board(c.ctx, board, map[string][]byte{unsentKey: []byte("true")}); err != nil {
		return err
	}
	updates := protocol.UpdatesBetween(slices.Collect(kept.refs), slices.Collect(have.refs))
	for len(updates) > 0 || !protocol.Exists(fork.local) {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: fork.local.GetMeta()}
		if push.Meta.GetStorageId() == 0 {
			push.Op, push.Meta = pb.Op_OP_CREATE, c.unsentMeta(push.Meta.GetGeneration(), crossed)
			push.Meta.Naming = &pb.Naming{KeptFor: protocol.PresentName(c.repo, c.local.Meta)}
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
func (c *attempt) unsentMeta(lastGeneration, crossed uint64) *pb.Meta {
	parent, own := c.local.Meta, protocol.OwnSettings(c.local.Meta)
	generation := max(lastGeneration+1, uint64(time.Now().UnixMilli())) | 1 // A fork's is odd.
	head := parent.Head
	if protocol.IsUnfinished(parent) {
		head = protocol.Branches + "main"
	}
	return &pb.Meta{
		Generation: generation, StorageId: generation, Format: parent.Format, Head: head, ForkOf: c.repo, ForkPosition: c.local.Position,
		Settings: &pb.Settings{ReadOnly: true, Blocked: own.Blocked, Hidden: own.Hidden, HiddenFromFetch: own.HiddenFromFetch},
		Origin:   &pb.Origin{Term: c.own.Term, CrossedIn: parent.Origin.GetTerm(), HeldAt: crossed, Digest: c.local.Digest},
	}
}

// KeepsUnsent reports whether the region may have such forks.
func (cp *Copier) KeepsUnsent(ctx context.Context) bool {
	posted, _ := cp.control.Board(ctx, board, nil) // Without it there is only a hint less.
	return len(posted[unsentKey].Value) > 0
}

// Unsent lists those forks, each with the writes that never crossed, as far as the history still has them.
func (cp *Copier) Unsent(ctx context.Context) (all []types.Unsent, err error) {
	all = []types.Unsent{}
	var metas []*pb.Meta
	for listing, more := (inspect.Listing{Limit: types.MaxRepoPage}), cp.Region.Own() != nil; more; more = listing.After != "" {
		listing.After, err = cp.Catalog.ListStates(ctx, listing, func(name string, state *pb.State) {
			if repo, isUnsent := protocol.CutUnsent(name); isUnsent {
				all, metas = append(all, types.Unsent{Repository: repo, KeptIn: name}), append(metas, state.Meta)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for i := 0; i < len(all) && err == nil; i++ {
		all[i].Events, err = cp.unsentEvents(ctx, all[i].Repository, metas[i])
	}
	if len(all) == 0 && cp.Region.Own() != nil {
		_, _ = cp.control.Board(ctx, board, map[string][]byte{unsentKey: nil}) // The status only goes on pointing here.
	}
	return all, err
}

// unsentEvents returns the events of a repository that one of its forks keeps. Pushes that another region took show as copies.
func (cp *Copier) unsentEvents(ctx context.Context, repo string, fork *pb.Meta) ([]types.Event, error) {
	_, place, err := router.Current(ctx, cp.Cluster, repo)
	if err != nil {
		return nil, err
	}
	events := []types.Event{}
	err = cp.eachNamedEntry(ctx, place, fork.Origin.GetHeldAt(), min(fork.ForkPosition, place.Position), func(entry *pb.Entry) {
		events = append(events, types.EventsOf(entry, true)...)
	})
	withCopies := fork.Origin.GetCrossedIn() != 0 // Earlier releases did not record which of those had crossed.
	return slices.DeleteFunc(events, func(e types.Event) bool {
		return e.IsReset() || e.Op == types.Copy && (!withCopies || len(e.Updates) == 0)
	}), err
}

// eachNamedEntry calls each, in order, for those of the last maxNamedEntries in a range that the history still has.
func (cp *Copier) eachNamedEntry(ctx context.Context, place router.Place, after, through uint64, each func(*pb.Entry)) (err error) {
	for after = max(after, through-min(through, maxNamedEntries)); err == nil && after < through; {
		var entries []*pb.Entry
		if entries, err = router.StoredEntries(ctx, cp.Cluster, place, after, through-after); errors.Is(err, router.ErrTrimmed) {
			after, err = router.LastTrimmed(ctx, cp.Cluster, place, after)
		}
		for _, entry := range entries {
			each(entry)
			after = entry.Position
		}
	}
	return err
}
