// Package copier copies packs, objects and snapshots from one replica to another.
package copier

import (
	"context"
	"errors"
	"io"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier/copierpb"
	"quorate/internal/services/staging"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

var errAnotherHistory = errors.New("its snapshot is of another history")

// peers copies from other nodes into this one's store.
type peers struct {
	streams     *streams.Client
	ctx         context.Context
	store       *store.Store
	windowBytes int
	families    *families
}

// Peers returns the means to copy into a node's store. Closing c ends its copies.
func Peers(c *streams.Client, into *store.Store) replica.Peers { return newPeers(c, into) }

func newPeers(c *streams.Client, into *store.Store) *peers {
	return &peers{c, c.Context(), into, windowBytes, newFamilies()}
}

// CopyPack goes on from where an earlier copy was cut off. Every node has the pack as the client sent it.
func (p *peers) CopyPack(node, repo string, push *pb.Push) error {
	loop.Detach()
	received, err := p.store.Received(p.ctx, repo, push.Pack)
	if err != nil {
		return err
	}
	return streams.Call(p.ctx, p.streams, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
		stream, err := stub.CopyPack(ctx, &copierpb.CopyRequest{Repo: repo, Pack: push.Pack, Offset: received})
		if err != nil {
			return err
		}
		// The source may be waiting for a Stage, and ours would hold up the gateway's.
		first, err := stream.Recv()
		if err != nil {
			return err
		}
		pack := streams.ReadChunks(first.Data, stream.Recv)
		return staging.Outcome(pack, p.store.Resume(ctx, repo, push, first.Offset, pack))
	})
}

func (p *peers) CopyObjects(node, repo string, storageID uint64, ids [][]byte) error {
	loop.Detach()
	if len(ids) == 0 {
		return nil
	}
	format := pb.ObjectFormat_SHA1
	if len(ids[0]) == git.SHA256.Size() {
		format = pb.ObjectFormat_SHA256
	}
	return streams.Call(p.ctx, p.streams, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
		return p.copying(stub, repo, storageID, format).copyObjects(ctx, ids)
	})
}

func (p *peers) Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error) {
	loop.Detach()
	var snapshot *pb.Snapshot
	lacksRoom := false
	err := streams.Call(p.ctx, p.streams, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
		stream, err := stub.Snapshot(ctx, &streamspb.At{Repo: repo, Min: mine.GetState().GetPosition()})
		if err != nil {
			return err
		}
		missed := &missed{store: p.store, repo: repo, from: mine.GetState()}
		addRewinds := func(soFar *pb.Snapshot) error { return p.store.AddRewinds(repo, soFar) }
		snapshot, err = receiveSnapshot(stream.Recv, &history{overflow: missed.add, limit: p.windowBytes}, addRewinds)
		if err != nil {
			return err
		}
		if !whole(snapshot) {
			return errors.New("its snapshot does not add up")
		}
		if err := missed.fitLatest(snapshot); err != nil {
			return err
		}
		// Only now that a sound copy is at hand.
		if mine.GetDiverged() {
			done := p.families.work(repo)
			err := p.store.QuarantineDamaged(ctx, repo)
			done()
			if err != nil {
				return err
			}
		}
		err = p.copyContents(ctx, stub, repo, mine, snapshot)
		lacksRoom = errors.Is(err, store.ErrFull)
		return err
	})
	if lacksRoom {
		return nil, errors.Join(err, p.store.DropPurged(repo, snapshot)) // The next attempt may then fit.
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// copyContents stores the rows of landings and the objects that a snapshot needs.
func (p *peers) copyContents(ctx context.Context, stub copierpb.SourceClient, repo string, mine *pb.Row, snapshot *pb.Snapshot) error {
	meta := snapshot.State.GetMeta()
	c, purging := p.copying(stub, repo, meta.GetStorageId(), meta.GetFormat()), bringsPurge(mine.GetState().GetMeta(), meta)
	c.after, c.whole = mine.GetState().GetPosition(), !purging || p.store.Writable()
	if purging {
		c.importPack = func(ctx context.Context, data io.Reader) error {
			return p.store.ImportForPurge(ctx, repo, c.storageID, c.format, data)
		}
	} else if !mine.GetDiverged() && len(snapshot.Refs) > 0 && !p.store.Writable() {
		return store.ErrFull // This spares the source the packing.
	}
	if err := p.copyObjects(ctx, c, mine, snapshot, purging); err != nil { // With them here, a prune can make room for the rows.
		return err
	}
	return p.copyConsumed(ctx, stub, repo, mine, snapshot)
}

func (p *peers) copyObjects(ctx context.Context, c *copying, mine *pb.Row, snapshot *pb.Snapshot, purging bool) error {
	repo, meta := c.repo, snapshot.State.GetMeta()
	ownHistory := mine.GetDiverged() && mine.GetState().GetMeta().GetStorageId() != 0 && !purging // A purge ends what earlier entries keep.
	fresh := mine.GetDiverged() || mine.GetState().GetMeta().GetStorageId() != c.storageID
	if !protocol.IsFork(meta) || !fresh || len(snapshot.Refs) == 0 {
		if mine.GetDiverged() {
			c.linked, _ = p.store.CommitsOfForks(repo) // They only save bytes, and a fork's fault must not hold up this repair.
		}
		return c.copySnapshot(ctx, snapshot, ownHistory)
	}
	return p.afterLinking(repo, meta, mine.GetDiverged(), func(known [][]byte) error {
		c.linked = known
		return c.copySnapshot(ctx, snapshot, ownHistory)
	})
}

// bringsPurge reports whether a replica must destroy objects on its way from one state to another.
func bringsPurge(from, to *pb.Meta) bool {
	return from.GetStorageId() != 0 && (to.GetStorageId() != from.StorageId || to.GetPurgedMs() > from.PurgedMs)
}
