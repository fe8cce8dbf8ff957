package clustermap

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/base/wake"
)

// A change of the tables goes to more than half of the voters, and half of them confirm a gateway's copy, so the two always meet.
// The list of voters is itself a row of the tables, and changes as Raft's members do: the old list and the new one both count until
// a majority of each has the row that says so. A gateway that missed this learns of it from any half of the voters that it knows.

const (
	votersRow = valueRows + "voters/lists"
	// maxVoters bounds the nodes that a change waits for, and that a gateway asks while it cannot rely on control.
	maxVoters = 63
)

// voters has the lists of nodes that count, the newest last.
type voters [][]string

// voters returns the lists of the row or, in a map that was founded without one, the list that it should have.
func (v *View) voters() (lists voters) {
	if json.Unmarshal(v.Row(votersRow).GetValue(), &lists) != nil {
		return voters{v.wantedVoters()}
	}
	return lists
}

// FirstVoters returns the row that must be written with a cluster's first map. A gateway that served without it
// would count by the nodes that it knew then, of which no writer would know.
func (v *View) FirstVoters() *Row {
	row := Revise(votersRow, v.Row(votersRow))
	row.Value, _ = json.Marshal(v.nextVoters()) // Strings always encode.
	return row
}

// wantedVoters chooses among the nodes that hold a group. Nobody misses another that is switched off or dead, so after a
// power cut the gateways must not wait for it.
// The choice is by a hash of the names, so that it spreads over the zones, and a new node seldom changes it.
func (v *View) wantedVoters() (names []string) {
	for name, row := range v.Under(NodeRows) {
		if row.Node.State != State_REMOVED {
			names = append(names, name)
		}
	}
	holders := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !v.holds(name) })
	if len(holders) > 0 {
		names = holders
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(xxhash.Sum64String(a), xxhash.Sum64String(b)), cmp.Compare(a, b))
	})
	return names[:min(len(names), maxVoters)]
}

// nextVoters returns the lists with the wanted one last. A list that has lost half of its nodes for good is left out.
func (v *View) nextVoters() voters {
	wanted := v.wantedVoters()
	remains := func(node string) bool { return v.Node(node).GetState() != State_REMOVED }
	earlier := slices.DeleteFunc(v.voters(), func(list []string) bool { return slices.Equal(list, wanted) || !voters{list}.majority(remains) })
	return append(earlier, wanted)
}

func (v voters) nodes() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(v...))))
}

func (v voters) equal(other voters) bool { return slices.EqualFunc(v, other, slices.Equal) }

// majority reports whether more than half of each list counts.
func (v voters) majority(counts func(node string) bool) bool { return v.margin(counts) > 0 }

// anyMajority reports whether more than half of some list counts. Each list has counted alone, or may have since.
func (v voters) anyMajority(counts func(node string) bool) bool {
	return slices.ContainsFunc(v, func(list []string) bool { return voters{list}.majority(counts) })
}

// half reports whether at least half of each list counts.
func (v voters) half(counts func(node string) bool) bool { return v.margin(counts) >= 0 }

// margin is by how many the nodes that count outnumber the others, in the list where that is least.
func (v voters) margin(counts func(node string) bool) int {
	least := maxVoters
	for _, list := range v {
		margin := -max(1, len(list))
		for _, node := range list {
			if counts(node) {
				margin += 2
			}
		}
		least = min(least, margin)
	}
	return least
}

// keepVoters has the voters follow the nodes, until ctx ends.
func (r *Relay) keepVoters(ctx context.Context) {
	var settled *View
	var logged []string
	for wake.After(ctx, wake.OnBeat(relayEvery)) == nil {
		if view := r.Client.View(); view != settled && r.settleVoters(ctx) {
			settled = view
			if nodes := r.Client.View().voters().nodes(); !slices.Equal(nodes, logged) {
				r.Client.log.Info("rights are kept by", "nodes", strings.Join(nodes, ","))
				logged = nodes
			}
		}
	}
}

// settleVoters reports whether it has left the wanted list as the only one.
func (r *Relay) settleVoters(ctx context.Context) bool {
	c := r.Client
	if !c.confirmed.within(tablesLease) || r.addVoters(ctx) != nil {
		return false
	}
	joint := c.View()
	lists := joint.voters()
	if len(lists) == 1 {
		return true
	}
	if !lists.majority(r.Up) {
		return false
	}
	// The first round ends changes and leases by the old lists alone, and learns of all such changes. The second takes those to the new list.
	leasesEnd, err := r.spread(ctx)
	if err != nil || wake.After(ctx, time.Until(leasesEnd)) != nil {
		return false
	}
	if _, err := r.spread(ctx); err != nil {
		return false
	}
	return c.amendVoters(ctx, func(v *View) voters {
		// Equal lists are not enough. A drain may have been undone and begun again, and the old list have taken a change alone meanwhile.
		if !v.Row(votersRow).EqualVT(joint.Row(votersRow)) {
			return v.voters()
		}
		return lists[len(lists)-1:]
	}) == nil
}

// addVoters has the wanted list count too. Only a confirmed copy is sure to have all the lists that count already.
func (r *Relay) addVoters(ctx context.Context) error {
	c := r.Client
	if v := c.View(); !c.confirmed.within(tablesLease) || v.Row(votersRow) != nil && v.voters().equal(v.nextVoters()) {
		return nil
	}
	return c.amendVoters(ctx, (*View).nextVoters)
}

func (c *Client) amendVoters(ctx context.Context, next func(*View) voters) error {
	return c.Amend(ctx, func(v *View) (_ []*Row, err error) {
		old := v.Row(votersRow)
		row := Revise(votersRow, old)
		if row.Value, err = json.Marshal(next(v)); err != nil || slices.Equal(row.Value, old.GetValue()) {
			return nil, err
		}
		return []*Row{row}, nil
	})
}
