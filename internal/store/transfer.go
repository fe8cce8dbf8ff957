package store

import (
	"context"
	"errors"
	"io"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/transfer"
)

// maxLoggedCopy is the largest repository that a snapshot brings straight to the log.
// It needs no file then, and shares one sync with all the others that are being copied.
var maxLoggedCopy = objects.Size{Objects: foldSize.Objects, Bytes: 1 << 20}

// Offer is all the objects of a repository at one moment, for a peer to copy. It must be closed.
type Offer struct {
	set    objects.Set
	format git.Format
	// Close lets go of the packs, which until then outlast a repack, though not a purge.
	Close func()
}

// Offer returns nil if the files on a storage id may hold what the peer must not keep: objects that a prune up to purgedMs has
// destroyed, or those of a relative. The peer would not know to remove them. The offer outlasts the view.
func (v *View) Offer(storageID uint64, purgedMs int64) *Offer {
	offer := v.offerWithLinks(storageID, purgedMs)
	if offer != nil && offer.set.HasLinks() {
		offer.Close()
		return nil
	}
	return offer
}

// offerWithLinks is Offer for a caller that leaves out the linked packs.
func (v *View) offerWithLinks(storageID uint64, purgedMs int64) *Offer {
	r := v.r
	r.writing.Lock() // A write changes the packs and the purge together.
	now, pruning := r.view(), v.s.purges.Of(r.name).GetPrune()
	r.writing.Unlock()
	defer now.Close()
	on, found := now.OnStorage(storageID)
	if !found || pruning || now.Row().Diverged || on.state.meta().PurgedMs < purgedMs {
		return nil
	}
	set := on.state.published()
	release := r.folder.HoldPacks(set.Packs)
	r.pins.Add(1)
	return &Offer{set, on.state.format(), func() { release(); r.unpin() }}
}

// Size measures the objects.
func (o *Offer) Size() objects.Size { return o.set.Size() }

// Send is transfer.Send.
func (o *Offer) Send(has transfer.Progress, send func(*transfer.Part) error) error {
	return transfer.Send(o.set, o.format, has, send)
}

// AskForCopy starts a peer's Offer.Send, for a replica that holds so many bytes of objects. The parts end at once if the peer declines.
type AskForCopy func(heldBytes uint64, has transfer.Progress) (next func() (*transfer.Part, error), _ error)

// CopyWhole durably adds all of a peer's objects to meta's storage id, which need not be the published one.
// With forSnapshot set, it returns those of a small repository instead, as Snapshot.Objects.
func (s *Store) CopyWhole(ctx context.Context, repo string, meta *pb.Meta, forSnapshot bool, ask AskForCopy) (small []byte, err error) {
	turn, dir, err := s.staged.TakeCopy(ctx, repo)
	if err != nil {
		return nil, err
	}
	defer func() {
		turn.Touch()
		if turn.Release(); err == nil {
			s.staged.DropCopy(repo)
		}
	}()
	v, err := s.Read(repo)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	if own := v.state.meta(); own.GetGeneration() > meta.Generation || own.GetStorageId() == meta.StorageId && own.PurgedMs > meta.PurgedMs {
		return nil, nil // The peer may still have what this replica has destroyed.
	}
	into := &transfer.Receiver{
		Files: s.objects, Space: &s.space, Dir: dir, StorageID: meta.StorageId, Format: git.Format(meta.Format), Held: v.state.objectsOn(meta.StorageId),
		Verify: func(file *pack.File, size objects.Size) error {
			source := &pack.Source{ObjectFormat: git.Format(meta.Format), Files: []*pack.File{file}, Scratch: v.state.objects.Scratch()}
			return verifyCopied(ctx, s.options.Jobs, repo, source, size)
		},
	}
	defer into.Close()
	next, err := ask(into.Held.Size().Bytes, into.Progress())
	if err != nil {
		return nil, err
	}
	first, err := next()
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var unstored objects.Size
	if forSnapshot {
		unstored = maxLoggedCopy
	}
	if small, err = into.Receive(first.Manifest, unstored, next); err != nil || small != nil {
		return small, err
	}
	return nil, v.listCopy(into)
}

// listCopy lists what was copied against the view's objects, unless those have changed.
func (v *View) listCopy(from *transfer.Receiver) error {
	if !v.state.listed {
		if err := v.s.enlist(v.r.name); err != nil {
			return err
		}
	}
	return v.s.update(v.r.name, durably, func(c *change) error {
		if c.era != v.state.era || c.row.State.Position != v.Row().State.Position {
			return replica.ErrRecheck
		}
		c.r.pruning.spoil()
		c.ensureListed()
		err := from.LinkInto(&c.objects, func(p objects.Pack) {
			p.BorrowedMs = time.Now().UnixMilli()
			c.addPack(p)
		})
		if err != nil {
			c.objectChange.Discard()
		}
		return err
	})
}
