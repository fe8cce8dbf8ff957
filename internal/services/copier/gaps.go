package copier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier/copierpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

// gapsPerRequest keeps a request well within a message.
const gapsPerRequest = 1 << 14

// MendGaps has a store fill the gaps in its repositories' history from the nodes that others names. Closing c ends its copies.
func MendGaps(c *streams.Client, into *store.Store, others func(repo string) []string) {
	p := newPeers(c, into)
	extend := func(repo string) error { return p.extendHistory(repo, others(repo)) }
	into.MendGapsWith(extend, func(repo string, meta *pb.Meta, gaps [][]byte) (failures error) {
		importPack := func(ctx context.Context, data io.Reader) error { return into.ImportHistory(ctx, repo, meta, data) }
		for _, node := range others(repo) { // All of them, as one that has none of the values does not say so.
			err := streams.Call(p.ctx, c, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
				from := p.copying(stub, repo, meta.StorageId, meta.Format)
				from.importPack = importPack
				return from.copyGaps(ctx, gaps, nil)
			})
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("from %s: %w", node, err))
			}
		}
		return failures
	})
}

// extendHistory fails unless the history is whole, or every node has given what it has.
func (p *peers) extendHistory(repo string, nodes []string) (failures error) {
	for _, node := range nodes {
		whole, err := p.store.ExtendHistory(repo, func(last uint64) (page *pb.Snapshot, err error) {
			err = streams.Call(p.ctx, p.streams, node, streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
				page, err = stub.Earlier(ctx, &streamspb.At{Repo: repo, Min: last})
				return err
			})
			return page, err
		})
		if whole {
			return nil
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("from %s: %w", node, err))
		}
	}
	return failures
}

// copyOwnHistory copies what was replaced by the entries that the replica has published itself. It lacks that once its objects were set aside.
func (c *copying) copyOwnHistory(ctx context.Context, tips [][]byte) error {
	view, err := c.store.Read(c.repo)
	if err != nil {
		return err
	}
	gaps, err := view.Gaps()
	view.Close()
	if err != nil {
		return err
	}
	return c.copyGaps(ctx, gaps, tips)
}

// copyGaps copies those of gaps that the node has. The tips are here, and keep the packs small.
func (c *copying) copyGaps(ctx context.Context, gaps, tips [][]byte) error {
	for some := range slices.Chunk(gaps, gapsPerRequest) {
		if err := c.copyObjects(ctx, slices.Concat(some, tips)); err != nil {
			return err
		}
	}
	return nil
}
