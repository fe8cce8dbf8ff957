package planner

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	"quorate/internal/protocol"
)

// Gathering brings a node that has too many partners down to few, in rounds. Most of a round's groups need two members replaced,
// which takes two moves, and half way a group looks no better placed than before. So the round's goals are kept in a row of the map.
// There status finds them too, and does not call the cluster unhealthy for the days that an older fleet may need.

const (
	gatheringRow = "gathering"
	// mostGoals bounds that row, which every process receives.
	mostGoals = 512
	// After a round the planner rests for as long as it took, and at least leastRest.
	leastRest = 2 * time.Second
)

// goals has the nodes that some groups are to end up on, the home first.
type goals map[uint32][]string

// goalsIn returns nil between rounds. A row that cannot be read ends its round, which only wastes some copies.
func goalsIn(view *clustermap.View) (found goals) {
	if json.Unmarshal(view.Row(gatheringRow).GetValue(), &found) != nil {
		return nil
	}
	return found
}

func isGathering(view *clustermap.View) bool { return len(view.Row(gatheringRow).GetValue()) > 0 }

// row returns what begins a round, or ends it if there are no goals.
func (g goals) row(view *clustermap.View) *clustermap.Row {
	row := clustermap.Revise(gatheringRow, view.Row(gatheringRow))
	if len(g) > 0 {
		row.Value, _ = json.Marshal(g) // Strings and numbers always encode.
	}
	return row
}

// pursueGoals has the plan take each group to be at its goal, and notes the groups that are still on their way. Any other need
// comes first: a goal counts only while all the nodes that it involves are well, and nothing else is asked of its group.
func (f *fleet) pursueGoals(places []placement.Node, groups []placement.Group) (steps []step) {
	f.gathering = map[uint32]bool{}
	wanted, targets := goalsIn(f.view), map[uint32][]int{}
	for _, g := range slices.Sorted(maps.Keys(wanted)) {
		if int(g) >= len(groups) {
			continue
		}
		c, group := f.view.Config(g), &groups[g]
		var target []int
		for _, name := range wanted[g] {
			if n, known := f.index[name]; known && places[n].State == placement.Open && !group.Bars(n) {
				target = append(target, n)
			}
		}
		unwell := func(name string) bool { return places[f.index[name]].State != placement.Open }
		if len(target) != int(f.view.Cluster().Replicas) || len(c.Members) != len(target) || len(group.Pin) > 0 || group.Hot > 0 ||
			group.Fixed && !protocol.IsMoving(c) || slices.ContainsFunc(protocol.NodesOf(c), unwell) || slices.ContainsFunc(c.Members, f.renewed) {
			continue
		}
		if protocol.IsMoving(c) {
			f.gathering[g] = true
		} else if slices.ContainsFunc(target, func(n int) bool { return !slices.Contains(group.Members, n) }) {
			f.gathering[g], steps = true, append(steps, step{f.toward(c, target).to, gather})
		}
		targets[g] = target
	}
	if len(f.gathering) > 0 {
		for g, target := range targets {
			groups[g].Members, groups[g].Fixed = target, true
		}
	}
	return steps
}

// nextGoals returns those of a new round, for a fleet in which nothing else has to move.
func (f *fleet) nextGoals() goals {
	places, groups, _ := f.layOut()
	moves, next := placement.Gather(places, groups, int(f.view.Cluster().Replicas)), goals{}
	for _, g := range slices.Sorted(maps.Keys(moves))[:min(len(moves), mostGoals)] {
		for _, n := range moves[g] {
			next[uint32(g)] = append(next[uint32(g)], f.nodes[n].Info.Name)
		}
	}
	return next
}

// rounds paces the gathering within one term.
type rounds struct {
	began, restsUntil time.Time
	// last is the schedule that was last looked at. Nothing follows from looking at it again.
	last *schedule
}

// next returns the row that ends or begins a round, if it is time for that.
func (r *rounds) next(s *schedule, now time.Time) *clustermap.Row {
	view := s.fleet.view
	switch underWay := isGathering(view); {
	case s == r.last:
	case s.isDone() && len(s.steps) > 0: // The homes are spread as part of the round.
	case underWay && len(s.fleet.gathering) == 0:
		r.last, r.restsUntil = s, now.Add(max(now.Sub(r.began), leastRest))
		return goals{}.row(view)
	case !underWay && s.isEmpty && !now.Before(r.restsUntil):
		r.last, r.began, r.restsUntil = s, now, now.Add(leastRest)
		if next := s.fleet.nextGoals(); len(next) > 0 {
			slog.Info("gathering groups, so that nodes have fewer partners", "groups", len(next))
			return next.row(view)
		}
	}
	return nil
}

func (p *planner) gather(ctx context.Context, r *rounds, s *schedule) (err error) {
	if row := r.next(s, time.Now()); row != nil {
		_, err = p.Link().Swap(ctx, s.fleet.view, []*clustermap.Row{row}, p.reigning())
	}
	return err
}
