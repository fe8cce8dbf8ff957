package region

import (
	"cmp"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file copies what landing remembers.

// copyRows brings the rows, unless a delta has them. A row may come early, as it counts only once its branch reaches its result.
func (c *copying) copyRows() error {
	if c.source.Delta {
		return nil
	}
	return c.matchRows()
}

// mendRows follows a delta, as the copy may have kept rows of lost landings from before LineageLevel.
func (c *copying) mendRows() error {
	if !c.source.Delta || c.hasRows() || c.control.Level() < protocol.LineageLevel {
		return nil
	}
	if err := c.matchRows(); err != nil {
		return err
	}
	return c.setRefs(nil, nil, c.meta())
}

func (c *copying) hasRows() bool { return c.source.State.Consumed.EqualVT(c.local.GetConsumed()) }

func (c *copying) matchRows() error {
	// Most often the copy has the first of the rows, in their order.
	if err := c.addRows(c.local.GetConsumed().GetCount()); err != nil || c.hasRows() {
		return err
	}
	if c.control.Level() >= protocol.LineageLevel {
		if err := c.dropRows(); err != nil {
			return err
		}
	}
	return c.addRows(0)
}

// dropRows is for a copy with rows of landings that the primary lacks. It stays unfinished until it has the primary's.
func (c *copying) dropRows() error {
	now, _, err := router.Current(c.ctx, c.Cluster, c.repo)
	if err != nil {
		return err
	}
	if !now.GetConsumed().EqualVT(c.local.Consumed) { // Another gateway has added some.
		c.local = c.local.CloneVT()
		if c.local.Consumed = now.GetConsumed(); c.hasRows() {
			return nil
		}
		return errMoved
	}
	c.marksFrom = c.local.Position + 1 // The Origin must change, to end every attempt that counts on the rows.
	push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: c.beforePrune(c.unfinished()), Replace: &pb.Replace{DropsRows: true}}
	return c.commit(push, nil)
}

// addRows adds the primary's rows from a number on.
func (c *copying) addRows(from uint64) error {
	for count := c.source.State.Consumed.GetCount(); from < count && !c.hasRows(); {
		page := new(regionpb.Rows)
		if err := c.ask(c.ctx, c.standing, "rows", c.repo, &regionpb.Rows{Repo: c.repo, From: from}, page); err != nil || len(page.Rows) == 0 {
			return cmp.Or(err, errMoved)
		}
		rows := page.Rows[:min(uint64(len(page.Rows)), count-from)]
		if err := c.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: c.local.Meta, Consumed: rows}, nil); err != nil {
			return err
		}
		from += uint64(len(rows))
	}
	return nil
}
