package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/internal/config"
	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
)

// Reopening says what reopening the closed groups means.
type Reopening struct {
	// Lost lists the nodes whose disks become dead for good.
	Lost []string `json:"lost"`
	// Groups counts the groups, Emptied those of them with no survivor, and Closed lists them.
	Groups  int           `json:"groups"`
	Emptied int           `json:"emptied"`
	Closed  []ClosedGroup `json:"closed"`
	Done    bool          `json:"done"`
}

// Reopened returns the groups that have ever been reopened.
func (v *View) Reopened() (configs []*pb.Config) {
	for _, c := range v.groups {
		if c.GetLineage() > 0 {
			configs = append(configs, c)
		}
	}
	return configs
}

// Reopenings rises whenever a group is reopened.
func (v *View) Reopenings() (n uint64) {
	for _, c := range v.Reopened() {
		n += c.Lineage
	}
	return n
}

// premature reports whether a move adds a node that may still hold the group
// in an earlier lineage. That copy could be ahead of the survivor's, and would be believed.
func (f *fleet) premature(c *pb.Config) bool {
	return c.Lineage > 0 && slices.ContainsFunc(protocol.Additions(c), func(m *pb.Member) bool {
		return f.conditions[f.index[m.Node]].usage.GetReopenings() < f.reopenings
	})
}

func (f *fleet) closedGroups() []*pb.Config {
	return slices.DeleteFunc(slices.Clone(f.view.groups), func(c *pb.Config) bool { return !f.closed(c) })
}

func (f *fleet) survivors(members []*pb.Member) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return !f.sound(m) })
}

func (a *Admin) describeClosed(ctx context.Context, f *fleet, configs []*pb.Config) []ClosedGroup {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	closed := make([]ClosedGroup, len(configs))
	// Each survivor that is asked lists all it has, once, and fills in its own groups.
	asked := map[string]map[uint32]*ClosedGroup{}
	for i, c := range configs {
		closed[i] = ClosedGroup{Group: c.Group, Survivors: protocol.NodesOf((&pb.Config{Members: f.survivors(c.Members)}))}
		if survivors := closed[i].Survivors; len(survivors) > 0 {
			if asked[survivors[0]] == nil {
				asked[survivors[0]] = map[uint32]*ClosedGroup{}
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
	slices.SortStableFunc(closed, func(a, b ClosedGroup) int { return min(len(b.Repos), 1) - min(len(a.Repos), 1) })
	return closed
}

// lose returns the rows that declare lost the disks of the named nodes, and of
// removed nodes in groups that are then closed.
func (v *View) lose(names []string) ([]*Row, error) {
	bury := func(n *Node) {
		if n.Disk != 0 {
			n.Dead, n.Disk, n.Lost = append(n.Dead, n.Disk), 0, true
		}
	}
	rows, err := v.editNodes(names, bury)
	if err != nil {
		return nil, err
	}
	names = slices.Clone(names)
	for _, c := range v.supposing(rows...).closedGroups() {
		names = append(names, slices.DeleteFunc(protocol.NodesOf(c), func(name string) bool { return v.Node(name).State != State_REMOVED })...)
	}
	return v.editNodes(names, bury)
}

// Reopen declares the disks of the lost nodes gone for good, and gives each
// group that has no majority without them to its survivors, in a new lineage.
// Pushes that no survivor has are lost. Unless accept is set, it only describes that.
func (a *Admin) Reopen(ctx context.Context, lost []string, accept bool) (*Reopening, error) {
	if running := a.running(ctx, lost); len(running) > 0 {
		return nil, fmt.Errorf("%w: these nodes are up, so they are not lost: %s", ErrRefused, Few(running))
	}
	view, err := a.fresh(ctx)
	if err != nil {
		return nil, err
	}
	rows, err := view.lose(lost)
	if err != nil {
		return nil, err
	}
	f := view.supposing(rows...)
	closed := f.closedGroups()
	if len(closed) == 0 {
		return nil, fmt.Errorf("%w: every group would still have a majority; name all the nodes that are gone, or use `quorate nodes remove`", ErrRefused)
	}
	r := &Reopening{Groups: len(closed), Closed: a.describeClosed(ctx, f, closed)}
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
	if err := a.amend(ctx, func(v *View) ([]*Row, error) { return v.lose(lost) }); err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, quietFor)
	defer cancel()
	if a.await(wait, func(v *View) bool { return !v.recovery().GetWaiting() }) != nil {
		return nil, fmt.Errorf("%w: the disks are now lost, but control is waiting for other nodes; see `quorate status`, and then run this again", ErrUnavailable)
	}
	err = a.amend(ctx, func(v *View) ([]*Row, error) { return v.supposing().reopen() })
	r.Done = err == nil
	return r, err
}

func (f *fleet) reopen() (rows []*Row, err error) {
	var spare []*pb.Member
	for i, n := range f.nodes {
		if n.State == State_ACTIVE && n.Disk != 0 {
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
			return nil, fmt.Errorf("%w: no node is left; start one, and run this again", ErrRefused)
		} else if len(members) == 0 {
			members = []*pb.Member{spare[int(c.Group)%len(spare)]}
		}
		next := f.view.successor(c, members, nil)
		next.Lineage++
		rows = append(rows, groupRow(next))
	}
	return rows, nil
}

// Snapshot returns all of control's rows, for Restore.
func (a *Admin) Snapshot(ctx context.Context) ([]byte, error) {
	view, err := a.fresh(ctx)
	if err != nil {
		return nil, err
	}
	return view.snapshot(), nil
}

// Restore offers control the rows of a snapshot or of a saved map. Control
// keeps those that are newer than its own, so an old one does no harm.
func Restore(ctx context.Context, cfg *config.Process, snapshot []byte) error {
	view, err := parseSnapshot(snapshot)
	if err != nil {
		return err
	}
	if view.Cluster() == nil {
		return errors.New("the snapshot holds no cluster")
	}
	dialling, err := dialTLS(cfg)
	if err != nil {
		return err
	}
	l, err := newLink(cfg.Controls, dialling)
	if err != nil {
		return err
	}
	defer l.close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = l.reconcile(ctx, view)
	return err
}
