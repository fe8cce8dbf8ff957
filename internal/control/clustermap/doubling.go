package clustermap

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// DoublingsRow has no contents. Its version counts how often the groups have been doubled, so no clock and no old snapshot can lower that.
const DoublingsRow = "doublings"

// doublingGap spaces the attempts of a request that waits out a doubling.
const doublingGap = 500 * time.Millisecond

// Doublings returns how often the groups have been doubled.
func (v *View) Doublings() uint32 { return v.doublings }

// Groups returns the number of groups. A row of a higher group is one that a doubling has prepared, and means nothing yet.
func (v *View) Groups() uint32 { return v.Cluster().GetGroups() << v.doublings }

// isPrepared is false for every group of a control that is being rebuilt, and does not know their number yet.
func (v *View) isPrepared(group uint32) bool { return v.cluster != nil && group >= v.Groups() }

// GroupOf returns the group of a repository.
func (v *View) GroupOf(repo string) uint32 { return protocol.GroupOf(repo, v.Groups()) }

// AllowsSuccessors is the condition for writing what Successor has made of this view.
func (v *View) AllowsSuccessors() []etcd.Cmp {
	return []etcd.Cmp{Holds(RecoveryRow, v.Row(RecoveryRow)), Holds(DoublingsRow, v.Row(DoublingsRow))}
}

// Pins yields the pins that keep a group somewhere. A doubling gives a pin to both halves, and it holds for the one that has its repository.
func (v *View) Pins() iter.Seq[*Pin] {
	return func(yield func(*Pin) bool) {
		for _, row := range v.Under(PinRows) {
			if pin := row.Pin; len(pin.Machines) > 0 && v.GroupOf(pin.Repo) == pin.Group && !yield(pin) {
				return
			}
		}
	}
}

// unprepared returns the rows that the upper halves lack to be like the groups that they come from.
func (v *View) unprepared() (rows []*Row) {
	for _, c := range v.Configs() {
		half := c.CloneVT()
		if half.Group += v.Groups(); !half.EqualVT(v.Config(half.Group)) {
			rows = append(rows, GroupRow(half))
		}
		for _, kind := range []string{PinRows, HotRows} {
			if row := v.Row(kind + strconv.Itoa(int(c.Group))); row != nil {
				if row = copyFor(row, kind, half.Group); !row.EqualVT(v.Row(row.Key)) {
					rows = append(rows, row)
				}
			}
		}
	}
	return rows
}

func copyFor(row *Row, kind string, group uint32) *Row {
	row = row.CloneVT()
	row.Key = kind + strconv.Itoa(int(group))
	if row.Pin != nil {
		row.Pin.Group = group
	}
	if row.Hot != nil {
		row.Hot.Group = group
	}
	return row
}

// DoubleGroups doubles the groups, unless there are no longer as few as from.
// It takes effect by one row, which is written only if no other has changed since both halves of every group were found alike.
func (c *Client) DoubleGroups(ctx context.Context, from uint32) error {
	for {
		at, err := c.link.reconcile(ctx, c.View())
		if err != nil {
			return err
		}
		if at.View.Groups() != from {
			c.publishView(at.View)
			return nil
		}
		if rows := at.View.unprepared(); len(rows) > 0 {
			_, err = c.link.Swap(ctx, at.View, rows)
		} else {
			_, err = c.link.Swap(ctx, at.View, []*Row{{Key: DoublingsRow, Version: uint64(at.View.doublings) + 1}}, at.Current()...)
		}
		if err != nil {
			return err
		}
	}
}

// HearOfDoubling takes a node's word that the groups have been doubled so often, as control may be down. It does not block.
func (c *Client) HearOfDoubling(doublings uint32) {
	if c.View().doublings >= doublings || c.doubling.Swap(true) {
		return
	}
	go func() {
		defer c.doubling.Store(false)
		c.replaceView(func(v *View) (*View, []*Row) {
			if v.doublings >= doublings {
				return v, nil
			}
			return v.With(v.nextDoubling())
		})
	}()
}

// nextDoubling returns the rows that follow from word of the next doubling. A configuration from before it is true of both halves,
// however old. A later one is not, and a control that is being restored shows those first. So there are then no rows.
// Nor are there any for pins and heat, whose versions do not show which they are.
func (v *View) nextDoubling() []*Row {
	if slices.ContainsFunc(v.Configs(), func(c *pb.Config) bool { return c.Version >= protocol.LeastVersionAfter(v.doublings+1) }) {
		return nil
	}
	halves := slices.DeleteFunc(v.unprepared(), func(row *Row) bool { return row.Config == nil })
	return append(halves, &Row{Key: DoublingsRow, Version: uint64(v.doublings) + 1})
}

// AwaitsDoubling is for a request that too few nodes have answered. If they may only be restarting for a doubling, it pauses and reports true.
func (c *Client) AwaitsDoubling(ctx context.Context) bool {
	if c == nil {
		return false
	}
	asking, cancel := context.WithTimeout(ctx, doublingGap)
	defer cancel()
	found, _, err := c.link.Get(asking, etcd.OpGet(RowKeys+DoublingsRow)) // The nodes may have heard of it first.
	coming := false
	if err == nil {
		rows, _ := parseRows(found[0]) // A damaged row shows nothing.
		coming = viewOf(rows).doublings > c.View().doublings
	}
	at := c.doubledAt.Load()
	return (coming || at != nil && time.Since(*at) < protocol.DoublingGrace) && wake.After(ctx, doublingGap) == nil
}

// DoubleMap gives Map all the groups that the view has. A node calls it while its roles are stopped. Other processes need not call it.
func (c *Client) DoubleMap() {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.View().double(c.Map())
}

func (v *View) double(groups *protocol.Map) {
	if v.doublings > groups.Doublings() {
		groups.Double(v.doublings, v.Configs())
	}
}
