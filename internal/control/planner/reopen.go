package planner

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/report"
)

// premature reports whether a move adds a node that may still hold the group
// in an earlier lineage. That copy could be ahead of the survivor's, and would be believed.
func (f *fleet) premature(c *pb.Config) bool {
	return c.Lineage > 0 && slices.ContainsFunc(protocol.Additions(c), func(m *pb.Member) bool {
		return f.conditions[f.index[m.Node]].usage.GetReopenings() < f.reopenings
	})
}

func (f *fleet) closedGroups() []*pb.Config {
	return slices.DeleteFunc(slices.Clone(f.view.Configs()), func(c *pb.Config) bool { return !f.closed(c) })
}

func (f *fleet) survivors(members []*pb.Member) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return !f.sound(m) })
}

func (a *Admin) describeClosed(ctx context.Context, f *fleet, configs []*pb.Config) []report.ClosedGroup {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	closed := make([]report.ClosedGroup, len(configs))
	// Each survivor that is asked lists all it has, once, and fills in its own groups.
	asked := map[string]map[uint32]*report.ClosedGroup{}
	for i, c := range configs {
		closed[i] = report.ClosedGroup{Group: c.Group, Survivors: protocol.NodesOf((&pb.Config{Members: f.survivors(c.Members)}))}
		if survivors := closed[i].Survivors; len(survivors) > 0 {
			if asked[survivors[0]] == nil {
				asked[survivors[0]] = map[uint32]*report.ClosedGroup{}
			}
			asked[survivors[0]][c.Group] = &closed[i]
		}
	}
	var asking sync.WaitGroup
	for node, groups := range asked {
		asking.Go(func() {
			for _, repo := range a.List(ctx, node) {
				if group := groups[a.Map().Group(repo)]; group != nil {
					group.Repos = append(group.Repos, repo)
				}
			}
		})
	}
	asking.Wait()
	// In a small cluster most groups are empty, and those that are not matter more.
	slices.SortStableFunc(closed, func(a, b report.ClosedGroup) int { return min(len(b.Repos), 1) - min(len(a.Repos), 1) })
	return closed
}

// lose returns the rows that declare lost the disks of the named nodes, and of
// removed nodes in groups that are then closed.
func lose(v *clustermap.View, names []string) ([]*clustermap.Row, error) {
	bury := func(n *clustermap.Node) {
		if n.Disk != 0 {
			n.Dead, n.Disk, n.Lost = append(n.Dead, n.Disk), 0, true
		}
	}
	rows, err := v.EditNodes(names, bury)
	if err != nil {
		return nil, err
	}
	names = slices.Clone(names)
	for _, c := range supposing(v, rows...).closedGroups() {
		names = append(names, slices.DeleteFunc(protocol.NodesOf(c), func(name string) bool { return v.Node(name).State != clustermap.State_REMOVED })...)
	}
	return v.EditNodes(names, bury)
}

// Reopen declares the disks of the lost nodes gone for good, and gives each
// group that has no majority without them to its survivors, in a new lineage.
// Pushes that no survivor has are lost. Unless accept is set, it only describes that.
func (a *Admin) Reopen(ctx context.Context, lost []string, accept bool) (*report.Reopening, error) {
	if running := a.running(ctx, lost); len(running) > 0 {
		return nil, fmt.Errorf("%w: these nodes are up, so they are not lost: %s", clustermap.ErrRefused, report.Few(running))
	}
	view, err := a.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	rows, err := lose(view, lost)
	if err != nil {
		return nil, err
	}
	f := supposing(view, rows...)
	closed := f.closedGroups()
	if len(closed) == 0 {
		return nil, fmt.Errorf("%w: every group would still have a majority; name all the nodes that are gone, or use `quorate nodes remove`", clustermap.ErrRefused)
	}
	r := &report.Reopening{Groups: len(closed), Closed: a.describeClosed(ctx, f, closed)}
	for _, row := range rows {
		r.Lost = append(r.Lost, row.Node.Info.Name)
	}
	for _, group := range r.Closed {
		if len(group.Survivors) == 0 {
			r.Emptied++
		}
	}
	if !accept {
		return r, nil
	}
	// The disks die first, so that none can come back to a group of a later lineage.
	if err := a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) { return lose(v, lost) }); err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, quietFor)
	defer cancel()
	if a.Await(wait, func(v *clustermap.View) bool { return !v.Recovery().GetWaiting() }) != nil {
		return nil, fmt.Errorf("%w: the disks are now lost, but control is waiting for other nodes; see `quorate status`, and then run this again", clustermap.ErrUnavailable)
	}
	err = a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) { return supposing(v).reopen() })
	r.Done = err == nil
	return r, err
}

func (f *fleet) reopen() (rows []*clustermap.Row, err error) {
	var spare []*pb.Member
	for i, n := range f.nodes {
		if n.State == clustermap.State_ACTIVE && n.Disk != 0 {
			spare = append(spare, f.member(i))
		}
	}
	for _, c := range f.closedGroups() {
		members := f.survivors(c.Members)
		if len(members) == 0 {
			// A part of a copy is better than none.
			members = f.survivors(c.Next)
			members = members[:min(len(members), 1)]
		}
		if len(members) == 0 && len(spare) == 0 {
			return nil, fmt.Errorf("%w: no node is left; start one, and run this again", clustermap.ErrRefused)
		} else if len(members) == 0 {
			members = []*pb.Member{spare[int(c.Group)%len(spare)]}
		}
		next := f.view.Successor(c, members, nil)
		next.Lineage++
		rows = append(rows, clustermap.GroupRow(next))
	}
	return rows, nil
}

// Snapshot returns all of control's rows, for Restore.
func (a *Admin) Snapshot(ctx context.Context) ([]byte, error) {
	view, err := a.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	return view.Snapshot(), nil
}
