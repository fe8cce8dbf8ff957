package copying

import (
	"context"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file takes a long list of Rewinds across the link in pages. Every branch that was ever deleted may have a record.

// rewindsAfter returns the Rewinds that are asked for. It stops at those that one entry holds,
// and then reports that there may be more.
func (cp *Copier) rewindsAfter(ctx context.Context, q *regionpb.RewindsPage) (all []*pb.Rewinds, more bool, _ error) {
	for size, after := 0, q.After; size < maxCarriedBytes; after = all[len(all)-1].Ref {
		state, page, err := router.ReadRewinds(ctx, cp.Cluster, q.Repo, &pb.ReadRewinds{After: after})
		if err == nil && state.GetMeta().GetStorageId() != q.Meta.GetStorageId() {
			err = types.Errorf(http.StatusConflict, "%v", errMoved)
		}
		if err != nil {
			return nil, false, err
		}
		for _, rewinds := range cp.Catalog.WithUnknownPast(q.Meta, after, page) {
			all, size = append(all, rewinds), size+rewinds.SizeVT()
		}
		if len(page) == 0 {
			return all, false, nil
		}
	}
	return all, true, nil
}

func (cp *Copier) answerRewinds(ctx context.Context, q *regionpb.RewindsPage) (_ *regionpb.RewindsPage, err error) {
	if err = protocol.ValidRepoName(q.Repo); err == nil {
		q.Rewinds, _, err = cp.rewindsAfter(ctx, q)
	}
	return q, err
}

// fetchRewinds spools those that did not come with the changes. The copy is unfinished between its entries, so those must not wait for the link.
func (c *attempt) fetchRewinds() error {
	if !c.source.MoreRewinds {
		return nil
	}
	for page := c.source.Rewinds; len(page) > 0; {
		q, answer := &regionpb.RewindsPage{Repo: c.repo, Meta: c.source.State.Meta, After: page[len(page)-1].Ref}, new(regionpb.RewindsPage)
		if err := c.Peers.Ask(c.ctx, c.own, "rewinds", c.repo, q, answer); err != nil {
			return err
		}
		page = answer.Rewinds
		if err := c.laterRewinds.add(c.config, &regionpb.Changes{Rewinds: page}); err != nil {
			return err
		}
	}
	return nil
}
