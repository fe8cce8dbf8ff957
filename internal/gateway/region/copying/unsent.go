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

// unsentKey is on the board, so that the status need not list every repository. It is "true" while the region may have such forks,
// and empty if it has none. It is missing until somebody has looked, as after control has been rebuilt.
const unsentKey = "unsent"

// unsentPatience is how long the status waits for that look.
const unsentPatience = 2 * time.Second

// maxNamedEntries is how many of a fork's last entries the list has.
const maxNamedEntries = 1000

// unsentFork returns the first such fork, from the repository's position up, that was begun for these very references or is unused.
// A name is never used twice, or a purge that an operator repeats would destroy a later fork.
func (c *attempt) unsentFork() (*attempt, error) {
	at, err := c.shownBeforeCopying()
	if err != nil {
		return nil, err
	}
	for ; ; at++ {
		fork := &attempt{Copier: c.Copier, ctx: c.ctx, repo: protocol.UnsentOf(c.repo, at)}
		fork.local, fork.place, err = router.Current(c.ctx, c.Cluster, fork.repo)
		if meta := fork.local.GetMeta(); err != nil || meta.GetGeneration() == 0 ||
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
	updates := protocol.UpdatesBetween(slices.Collect(kept.refs), slices.Collect(have.refs))
	for len(updates) > 0 || !protocol.Exists(fork.local) {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: fork.local.GetMeta()}
		if push.Meta.GetStorageId() == 0 {
			push.Op, push.Meta = pb.Op_OP_CREATE, c.unsentMeta(crossed)
		}
		push.Updates, _ = gateway.OneEntryOf(&c.config.Limits, updates)
		if err := fork.commit(push, nil); err != nil {
			return fmt.Errorf("keeping the pushes that never crossed: %w", err)
		}
		updates = updates[len(push.Updates):]
	}
	slog.Warn("kept pushes that never reached the primary region", "repo", c.repo, "in", fork.repo)
	return c.postUnsent(c.ctx, true)
}

// unsentMeta returns the Meta of such a fork. Its Origin has the digest that it keeps and, as HeldAt, the parent's last entry that is known to have crossed.
// It hides no reference, as only admins read it, and a fetch must bring all that a purge will then destroy.
func (c *attempt) unsentMeta(crossed uint64) *pb.Meta {
	parent, own := c.local.Meta, protocol.OwnSettings(c.local.Meta)
	generation := uint64(time.Now().UnixMilli()) | 1 // A fork's is odd.
	head := parent.Head
	if protocol.IsUnfinished(parent) {
		head = protocol.Branches + "main"
	}
	return &pb.Meta{
		Generation: generation, StorageId: generation, Format: parent.Format, Head: head, ForkOf: c.repo, ForkPosition: c.local.Position,
		Settings: &pb.Settings{ReadOnly: true, Blocked: own.Blocked},
		Naming:   &pb.Naming{KeptFor: protocol.PresentName(c.repo, parent)},
		Origin:   &pb.Origin{Term: c.own.Term, CrossedIn: parent.Origin.GetTerm(), HeldAt: crossed, Digest: c.local.Digest},
	}
}

func (cp *Copier) postUnsent(ctx context.Context, some bool) error {
	var value []byte
	if some {
		value = []byte("true")
	}
	return cp.control.Post(ctx, board, unsentKey, value)
}

// KeepsUnsent reports whether the region may have such forks.
func (cp *Copier) KeepsUnsent(ctx context.Context) bool {
	posted, err := cp.control.Board(ctx, board, nil)
	if post, found := posted[unsentKey]; found || err != nil { // Without control there is only a hint less.
		return len(post.Value) > 0
	}
	ctx, cancel := context.WithTimeout(ctx, unsentPatience)
	defer cancel()
	forks, _ := cp.searches.Do(ctx, "", func() ([]string, error) { return cp.findUnsent(cp.life) }) // A later status has its result.
	return len(forks) > 0
}

// findUnsent returns the names of those forks, and posts whether there are any.
func (cp *Copier) findUnsent(ctx context.Context) (forks []string, err error) {
	before, _ := cp.control.Board(ctx, board, nil) // Without it, nothing is posted below either.
	for listing, more := (inspect.Listing{Limit: types.MaxRepoPage}), true; more; more = listing.After != "" {
		listing.After, err = cp.Catalog.ListStates(ctx, listing, func(name string, _ *pb.State) {
			if _, isUnsent := protocol.CutUnsent(name); isUnsent {
				forks = append(forks, name)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	// The listing may have missed a fork that was made meanwhile, and whose post must stand.
	if now, err := cp.control.Board(ctx, board, nil); err == nil && now[unsentKey].Revision == before[unsentKey].Revision {
		_ = cp.postUnsent(ctx, len(forks) > 0) // The status then looks again, or goes on pointing here.
	}
	return forks, nil
}

// Unsent lists those forks, each with the writes that never crossed, as far as the history still has them.
func (cp *Copier) Unsent(ctx context.Context) ([]types.Unsent, error) {
	all := []types.Unsent{}
	if cp.Region.Own() == nil {
		return all, nil
	}
	forks, err := cp.findUnsent(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range forks {
		meta, err := cp.unhide(ctx, name)
		if err != nil {
			return nil, err
		} else if meta.GetStorageId() == 0 { // It has just been purged.
			continue
		}
		repo, _ := protocol.CutUnsent(name)
		events, err := cp.unsentEvents(ctx, repo, meta)
		if err != nil {
			return nil, err
		}
		all = append(all, types.Unsent{Repository: repo, KeptIn: name, Events: events})
	}
	return all, nil
}

// unhide returns a fork's Meta, once that hides no reference. Release 0.8.0 gave a fork its parent's hidden_from_fetch.
// The list is where an operator learns a fork's name, so this comes before any rescue.
func (cp *Copier) unhide(ctx context.Context, name string) (_ *pb.Meta, err error) {
	fork := &attempt{Copier: cp, ctx: ctx, repo: name}
	fork.local, fork.place, err = router.Current(ctx, cp.Cluster, name)
	meta := fork.local.GetMeta().CloneVT()
	if err != nil || len(meta.GetSettings().GetHiddenFromFetch()) == 0 {
		return meta, err
	}
	meta.Settings.Hidden, meta.Settings.HiddenFromFetch = nil, nil
	return meta, fork.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: meta}, nil)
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
