package bulk

import (
	"context"
	"errors"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/store"
)

// sliceBytes is about the most that is lost when a copy is cut off.
const sliceBytes = 64 << 20

// peers copies from other nodes into this one's store.
type peers struct {
	*Client
	store       *store.Store
	sliceBytes  uint64
	windowBytes int
}

// Peers returns the means to copy into a node's store. Close ends its copies.
func (c *Client) Peers(into *store.Store) replica.Peers {
	return &peers{c, into, sliceBytes, windowBytes}
}

// CopyPack goes on from where an earlier copy was cut off. Every node has the pack as the client sent it.
func (p *peers) CopyPack(node, repo string, push *pb.Push) error {
	received, err := p.store.Received(p.ctx, repo, push.Pack)
	if err != nil {
		return err
	}
	return p.call(p.ctx, route{node, wide}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := stub.CopyPack(ctx, &bulkpb.CopyRequest{Repo: repo, Pack: push.Pack, Offset: received})
		if err != nil {
			return err
		}
		// The source may be waiting for a Stage, and ours would hold up the gateway's.
		first, err := stream.Recv()
		if err != nil {
			return err
		}
		pack := readChunks(stream)
		pack.data = first.Data
		return stagedBy(pack, p.store.Resume(ctx, repo, push, first.Offset, pack))
	})
}

func (p *peers) CopyObjects(node, repo string, storageId uint64, ids [][]byte) error {
	if len(ids) == 0 {
		return nil
	}
	format := pb.ObjectFormat_SHA1
	if len(ids[0]) == git.SHA256.Size() {
		format = pb.ObjectFormat_SHA256
	}
	return p.call(p.ctx, route{node, wide}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		c := copying{p, stub, repo, storageId, format}
		return c.copyObjects(ctx, ids)
	})
}

func (p *peers) Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error) {
	var snapshot *pb.Snapshot
	err := p.call(p.ctx, route{node, wide}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := stub.Snapshot(ctx, &bulkpb.ReadRequest{Repo: repo, Min: mine.GetState().GetPosition()})
		if err != nil {
			return err
		}
		add := func(entries []*pb.Entry) error { return p.store.AddHistory(repo, entries) }
		if snapshot, err = receiveSnapshot(stream.Recv, &history{overflow: add, limit: p.windowBytes}); err != nil {
			return err
		}
		if !whole(snapshot) {
			return errors.New("its snapshot does not add up")
		}
		// Only now that a sound copy is at hand.
		if mine.GetDiverged() {
			if err := p.store.QuarantineDamaged(ctx, repo); err != nil {
				return err
			}
		}
		meta := snapshot.State.GetMeta()
		c := copying{p, stub, repo, meta.GetStorageId(), meta.GetFormat()}
		return c.copySnapshot(ctx, snapshot)
	})
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}
