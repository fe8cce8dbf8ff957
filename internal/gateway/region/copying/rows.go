package copying

import (
	"cmp"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file copies what landing remembers.
//
// Invariant: a whole copy has the rows of every landing that its references reach, as it may be promoted at any time.

// copyRows brings the rows that a delta lacks. A row may come early, as it counts only once its branch reaches its result.
// A copy that has rows of lost landings gets all of the primary's in their place, starting with the entry that moves its references.
func (c *attempt) copyRows() error {
	if c.source.Delta && c.source.State.Consumed.EqualVT(protocol.AddToTally(c.local.GetConsumed(), c.source.Rows)) {
		return nil
	}
	c.source.Rows = nil // The tally does not vouch for them, so they may be of lost landings.
	// Most often the copy has the first of the rows, in their order.
	if err := c.addRows(c.local.GetConsumed().GetCount()); err != nil || c.hasRows() {
		return err
	}
	switch now, _, err := router.Current(c.ctx, c.Cluster, c.repo); {
	case err != nil || c.source.State.Consumed.EqualVT(now.GetConsumed()): // Another gateway has added the rest.
		return err
	case !now.GetConsumed().EqualVT(c.local.GetConsumed()): // It may have added those of a later state, which are not lost.
		return errMoved
	}
	return c.fetchAllRows()
}

func (c *attempt) hasRows() bool { return c.source.State.Consumed.EqualVT(c.local.GetConsumed()) }

// fetchAllRows readies the primary's rows to replace the copy's. Once those are dropped, the rest must not depend on the link.
func (c *attempt) fetchAllRows() error {
	var tally *pb.Tally
	for tally.GetCount() < c.source.State.Consumed.GetCount() {
		rows, err := c.askRows(tally.GetCount())
		if err == nil {
			err = c.laterRows.add(c.config, &regionpb.Changes{Rows: rows})
		}
		if err != nil {
			return err
		}
		tally = protocol.AddToTally(tally, rows)
	}
	if !tally.EqualVT(c.source.State.Consumed) {
		return errMoved
	}
	first, err := c.laterRows.take()
	c.source.Rows, c.dropsRows = first.GetRows(), true
	return err
}

// addRows adds the primary's rows from a number on.
func (c *attempt) addRows(from uint64) error {
	for from < c.source.State.Consumed.GetCount() && !c.hasRows() {
		rows, err := c.askRows(from)
		if err != nil {
			return err
		}
		if err := c.write(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: c.local.Meta, Consumed: rows}, nil); err != nil {
			return err
		}
		from += uint64(len(rows))
	}
	return nil
}

// askRows returns a page of the rows of the state that is being copied.
func (c *attempt) askRows(from uint64) ([]*pb.Consumed, error) {
	page := new(regionpb.Rows)
	if err := c.Peers.Ask(c.ctx, c.own, "rows", c.repo, &regionpb.Rows{Repo: c.repo, From: from}, page); err != nil || len(page.Rows) == 0 {
		return nil, cmp.Or(err, errMoved)
	}
	return page.Rows[:min(uint64(len(page.Rows)), c.source.State.Consumed.Count-from)], nil
}
