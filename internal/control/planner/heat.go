package planner

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

// Giving a group room copies thousands of repositories, and so does taking it
// back. So a group turns hot only after a while, and cools much later and at a lower load.
const (
	// A group is hot once it has used hotShare of the processors of most of its nodes in hotAfter more seconds than not.
	hotShare, hotAfter = 0.25, time.Minute
	// It cools once it has used less than warmShare of most of them for coolAfter, which outlasts a weekend.
	warmShare, coolAfter = 0.1, 72 * time.Hour
)

// thermostat decides which groups are hot. It does no I/O, and forgets its times with the planner's term.
type thermostat struct {
	// heated is, for the groups that are not hot yet, how much longer they have been above hotShare than below.
	heated map[uint32]time.Duration
	// cooled is how long each hot group has been below warmShare.
	cooled map[uint32]time.Duration
}

func newThermostat() *thermostat {
	return &thermostat{heated: map[uint32]time.Duration{}, cooled: map[uint32]time.Duration{}}
}

// watchHeat writes a row whenever a group turns hot or cools. The plan follows the rows.
func (p *planner) watchHeat(ctx context.Context) error {
	for t := newThermostat(); wake.After(ctx, beatEvery) == nil; {
		view := p.View()
		if rows := t.step(view, p.condition, beatEvery); len(rows) > 0 {
			if _, err := p.Link().Swap(ctx, view, rows, p.reigning()); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// step takes the nodes' last reports to have held for elapsed, and returns the rows to write.
func (t *thermostat) step(view *clustermap.View, conditionOf func(node string) condition, elapsed time.Duration) (rows []*clustermap.Row) {
	heat := heatOfGroups(view, conditionOf)
	for _, hot := range hotGroups(view) {
		t.cooled[hot.Group] += elapsed
		if heat[hot.Group].GetShare() >= warmShare {
			t.cooled[hot.Group] = 0
		} else if t.cooled[hot.Group] >= coolAfter {
			slog.Info("a repository is no longer hot", "repo", hot.Repo)
			rows = append(rows, hotRow(view, hot.Group, nil))
			delete(t.cooled, hot.Group)
		}
		delete(heat, hot.Group)
	}
	for group := range t.heated {
		if heat[group].GetShare() < hotShare {
			t.heated[group] -= elapsed
		}
		if t.heated[group] <= 0 {
			delete(t.heated, group)
		}
	}
	for group, h := range heat {
		if h.Share >= hotShare {
			t.heated[group] += elapsed
		}
		if t.heated[group] >= hotAfter {
			slog.Info("a repository is hot, and will be given room", "repo", h.Repo, "share_of_processors", h.Share)
			rows = append(rows, hotRow(view, group, &clustermap.Hot{Group: group, Repo: h.Repo, SinceMs: time.Now().UnixMilli()}))
			delete(t.heated, group)
		}
	}
	return rows
}

// heatOfGroups returns the heat that a majority of each group's members reach. One node's word moves nothing.
func heatOfGroups(view *clustermap.View, conditionOf func(node string) condition) map[uint32]*clustermap.Heat {
	reported := map[uint32][]*clustermap.Heat{}
	for name := range view.Under(clustermap.NodeRows) {
		if c := conditionOf(name); c.up {
			for _, h := range c.usage.GetHeat() {
				reported[h.Group] = append(reported[h.Group], h)
			}
		}
	}
	heat, majority := map[uint32]*clustermap.Heat{}, int(view.Cluster().GetReplicas())/2+1
	for group, all := range reported {
		if len(all) >= majority && int(group) < len(view.Configs()) {
			slices.SortFunc(all, func(a, b *clustermap.Heat) int { return cmp.Compare(b.Share, a.Share) })
			heat[group] = all[majority-1]
		}
	}
	return heat
}

func hotRow(view *clustermap.View, group uint32, hot *clustermap.Hot) *clustermap.Row {
	key := clustermap.HotRows + strconv.Itoa(int(group))
	row := clustermap.Revise(key, view.Row(key))
	row.Hot = hot
	return row
}

// hotGroups returns the hot groups, the oldest first. Of one that has been doubled, only the half with its busiest repository is hot.
func hotGroups(view *clustermap.View) (hot []*clustermap.Hot) {
	for _, row := range view.Under(clustermap.HotRows) {
		if row.Hot != nil && view.GroupOf(row.Hot.Repo) == row.Hot.Group {
			hot = append(hot, row.Hot)
		}
	}
	slices.SortFunc(hot, func(a, b *clustermap.Hot) int {
		return cmp.Or(cmp.Compare(a.SinceMs, b.SinceMs), cmp.Compare(a.Group, b.Group))
	})
	return hot
}

func describeHot(view *clustermap.View) (described []types.HotStatus) {
	for _, hot := range hotGroups(view) {
		described = append(described, types.HotStatus{Repo: hot.Repo, Group: hot.Group, Nodes: protocol.NodesOf(view.Configs()[hot.Group])})
	}
	return described
}
