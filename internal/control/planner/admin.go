package planner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	pb "quorate/internal/protocol/pb"
)

// Admin does what an operator asks. Its client is Ready.
type Admin struct {
	*clustermap.Client
	// Survey has a node compare itself with its peers now.
	Survey func(ctx context.Context, node string, survey *pb.Survey) (router.Survey, error)
	// List returns the repositories that a node holds or, with an error, as many as it can.
	List func(ctx context.Context, node string) ([]string, error)
	// Rows returns, by repository, what a member has durably published and recorded in some groups.
	Rows func(ctx context.Context, member *pb.Member, groups []uint32) (map[string]*pb.Row, error)
}

// supposing returns the fleet as it would be with rows written and every node up.
func supposing(v *clustermap.View, rows ...*clustermap.Row) *fleet {
	next, _ := v.With(rows)
	return newFleet(next, func(string) condition { return condition{up: true} })
}

// room refuses a fleet whose active nodes are on too few machines for its replicas, or for a pin.
func (f *fleet) room() error {
	machines := map[string]bool{}
	for _, place := range f.places() {
		if place.State != placement.Leaving {
			machines[place.Machine] = true
		}
	}
	replicas := int(f.view.Cluster().Replicas)
	if len(machines) < replicas {
		return fmt.Errorf("%w: %d replicas need %d machines, and there would be %d; add a node first", clustermap.ErrRefused, replicas, replicas, len(machines))
	}
	for _, pin := range pins(f.view) {
		if n := len(slices.DeleteFunc(slices.Clone(pin.Machines), func(m string) bool { return !machines[m] })); n < replicas {
			return fmt.Errorf("%w: %d replicas need %d machines, and %s would be pinned to %d", clustermap.ErrRefused, replicas, replicas, pin.Repo, n)
		}
	}
	return nil
}

// drain counts what a node has said that it keeps, as well as what the map gives it. Either may be the only copy of a push.
func (f *fleet) drain(i int, survey router.Survey) *types.Drain {
	n := f.nodes[i]
	if n.State != clustermap.State_DRAINING {
		return nil
	}
	left := f.held[i] + survey.LeftoverGroups
	d := &types.Drain{Node: n.Info.Name, GroupsLeft: left, GroupsAtStart: max(int(n.DrainGroups), left), OverruledCount: survey.OverruledCount}
	d.Obstacle = f.obstacleTo(d.Node)
	if done := d.GroupsAtStart - d.GroupsLeft; done > 0 && f.held[i] > 0 && d.Obstacle == nil {
		d.SecondsLeft = 1 + int(time.Since(time.UnixMilli(n.DrainBeganMs)).Seconds()*float64(d.GroupsLeft)/float64(done))
	}
	return d
}

// Drains returns the progress of each draining node.
func (a *Admin) Drains(ctx context.Context) ([]types.Drain, error) {
	view, err := a.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	reports, _ := a.ReportsOf(ctx, learnersOfDrains(view)) // They only explain a drain that is stuck.
	f := newFleet(view, func(node string) condition { return condition{up: true, usage: reports[node].GetUsage()} })
	drains := []types.Drain{}
	emptied := slices.DeleteFunc(view.Nodes(), func(n *clustermap.Node) bool {
		return n.State != clustermap.State_DRAINING || f.held[f.index[n.Info.Name]] > 0
	})
	surveys, err := a.remains(ctx, emptied)
	if err != nil {
		return nil, err
	}
	for i, n := range f.nodes {
		if d := f.drain(i, surveys[n.Info.Name]); d != nil {
			drains = append(drains, *d)
		}
	}
	return drains, nil
}

// remains surveys nodes to which the map gives no group. One whose own map lags, or that this gateway cannot reach,
// shows no leftovers. So while control hears a node, the groups in its report count as such.
func (a *Admin) remains(ctx context.Context, nodes []*clustermap.Node) (map[string]router.Survey, error) {
	if len(nodes) == 0 {
		return nil, nil
	}
	var known knowledge
	if err := known.readReports(ctx, a.Client); err != nil {
		return nil, err
	}
	surveys := a.survey(ctx, nodes)
	for _, n := range nodes {
		name := n.Info.Name
		if _, silent := known.plan.Silent[name]; !silent {
			survey := surveys[name]
			survey.LeftoverGroups = max(survey.LeftoverGroups, len(known.reports[name].GetUsage().GetGroups()))
			surveys[name] = survey
		}
	}
	return surveys, nil
}

// Drain starts to move every group off nodes. For one that is down, that is replacing it now.
func (a *Admin) Drain(ctx context.Context, names []string) error {
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		before := supposing(v)
		rows, err := v.EditNodes(names, func(n *clustermap.Node) {
			if n.State == clustermap.State_ACTIVE {
				n.State, n.DrainBeganMs, n.DrainGroups = clustermap.State_DRAINING, time.Now().UnixMilli(), uint32(before.held[before.index[n.Info.Name]])
			}
		})
		if err != nil {
			return nil, err
		}
		return rows, supposing(v, rows...).room()
	})
}

// Undrain lets nodes that were drained or removed take groups again.
func (a *Admin) Undrain(ctx context.Context, names []string) error {
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		return v.EditNodes(names, func(n *clustermap.Node) {
			n.State, n.DrainBeganMs, n.DrainGroups, n.Wiped = clustermap.State_ACTIVE, 0, 0, false
		})
	})
}

// Remove takes out nodes that are empty or down, unless that would close a group.
func (a *Admin) Remove(ctx context.Context, names []string) error {
	running, err := a.runningOrSilent(ctx, names)
	if err != nil {
		return err
	}
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		rows, err := v.EditNodes(names, func(n *clustermap.Node) { n.State = clustermap.State_REMOVED })
		if err != nil {
			return nil, err
		}
		after := supposing(v, rows...)
		for _, name := range names {
			switch survey, up := running[name]; {
			case up && after.held[after.index[name]] > 0:
				return nil, fmt.Errorf("%w: %s is up and holds %d groups; run `quorate nodes drain %s` first", clustermap.ErrRefused, name, after.held[after.index[name]], name)
			case survey.LeftoverGroups > 0:
				return nil, fmt.Errorf("%w: %s keeps %d groups whose members have not shown that they hold as much; `quorate status` says what to do",
					clustermap.ErrRefused, name, survey.LeftoverGroups)
			case survey.OverruledCount > 0:
				return nil, fmt.Errorf("%w: %s keeps %d copies of pushes that the cluster went on without; `quorate status` says what to do",
					clustermap.ErrRefused, name, survey.OverruledCount)
			}
		}
		if n := len(after.closedGroups()) - len(supposing(v).closedGroups()); n > 0 {
			return nil, fmt.Errorf("%w: %d groups would lose their majority; if the nodes are gone for good, run `quorate control reopen NODE...` first", clustermap.ErrRefused, n)
		}
		return rows, nil
	})
}

// RemoveWiped is Remove, with the operator's word that the nodes' disks hold nothing any more. Until that, every erasure names them.
func (a *Admin) RemoveWiped(ctx context.Context, names []string) error {
	if _, err := a.Fresh(ctx); err != nil {
		return err
	}
	if up := slices.Sorted(maps.Keys(a.running(ctx, names))); len(up) > 0 {
		return fmt.Errorf("%w: these nodes are up, so their disks have not been wiped: %s", clustermap.ErrRefused, report.Few(up))
	}
	if err := a.Remove(ctx, names); err != nil {
		return err
	}
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		if slices.ContainsFunc(names, func(name string) bool { return v.Node(name).GetState() != clustermap.State_REMOVED }) {
			return nil, fmt.Errorf("%w: one of these nodes has been undrained meanwhile", clustermap.ErrRefused)
		}
		return v.EditNodes(names, func(n *clustermap.Node) { n.Wiped = true })
	})
}

// Trust ends the wait of restarted nodes for peers that are away, on the operator's word that their disks have lost nothing.
// It also lets them have the groups whose members control has forgotten.
// The word covers only the start that each node has last reported.
func (a *Admin) Trust(ctx context.Context, request types.TrustRequest) error {
	names := request.Nodes
	if !request.AcceptLoss {
		return fmt.Errorf("%w: nothing can prove that the data of %s was not put back from a snapshot or a backup. If it was, the pushes "+
			"that were acknowledged since, and that only the awaited nodes have, are lost, and other pushes take their place. "+
			"A right that was revoked since works again until one of those nodes returns. "+
			"The same goes for groups that have moved since control's map of them: these nodes get them, and what only a missing node has is lost. "+
			"Start the awaited nodes on their own volumes if you can, or else repeat this with --accept-loss", clustermap.ErrRefused, report.Few(names))
	}
	reports, err := a.ReportsOf(ctx, names)
	if err != nil {
		return err
	}
	a.running(ctx, names) // A node that this process had not dialled learns only now what it remembers.
	running := a.running(ctx, names)
	if old := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !running[name].OldDisk }); len(old) > 0 {
		return fmt.Errorf("%w: the data of %s is an old copy: another process remembers a later write, and the node's log names it. "+
			"Start the awaited nodes. If those are lost for good, empty the old data folder, and reopen the groups that close", clustermap.ErrRefused, report.Few(old))
	}
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		rows, err := v.EditNodes(names, func(n *clustermap.Node) {
			n.Trusted, n.TrustedMs = reports[n.Info.Name].Watermark, time.Now().UnixMilli()
		})
		for _, name := range names {
			if _, up := running[name]; err == nil && !up {
				err = fmt.Errorf("%w: %s is down; name the nodes that wait, and not those that they wait for", clustermap.ErrRefused, name)
			}
			if err == nil && reports[name].GetWatermark() == nil { // The word is for one start, which only a report names.
				err = fmt.Errorf("%w: %s has not reported to control yet; run this again in a moment", clustermap.ErrRefused, name)
			}
		}
		return rows, err
	})
}

// running returns the surveys of those of names that answer now.
func (a *Admin) running(ctx context.Context, names []string) map[string]router.Survey {
	return a.survey(ctx, slices.DeleteFunc(a.View().Nodes(), func(n *clustermap.Node) bool { return !slices.Contains(names, n.Info.Name) }))
}

// Pin keeps a repository's whole group on some of these machines. With none, it lifts the pin.
func (a *Admin) Pin(ctx context.Context, repo string, machines []string) error {
	return a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		group := v.GroupOf(repo)
		key := clustermap.PinRows + strconv.Itoa(int(group))
		row := clustermap.Revise(key, v.Row(key))
		row.Pin = &clustermap.Pin{Group: group, Repo: repo, Machines: slices.Compact(slices.Sorted(slices.Values(machines)))}
		if old := v.Row(key).GetPin(); len(old.GetMachines()) > 0 && old.Repo != repo && v.GroupOf(old.Repo) == group {
			return nil, fmt.Errorf("%w: %s shares its group with %s, which is pinned; unpin that first", clustermap.ErrRefused, repo, old.Repo)
		}
		if len(machines) == 0 {
			return []*clustermap.Row{row}, nil
		}
		f := supposing(v, row)
		places := f.places()
		for _, machine := range machines {
			if !slices.ContainsFunc(places, func(p placement.Node) bool { return p.Machine == machine }) {
				return nil, fmt.Errorf("%w: no node is on a machine named %q", clustermap.ErrRefused, machine)
			}
		}
		return []*clustermap.Row{row}, f.room()
	})
}

func settingsOf(v *clustermap.View) types.ControlSettings {
	c := v.Cluster()
	return types.ControlSettings{
		Groups: v.Groups(), Replicas: c.Replicas, GraceSeconds: c.GraceSeconds, MovesPerNode: c.MovesPerNode, TrustDisks: new(c.TrustDisks),
	}
}

// Configure changes those settings that are not zero, and returns them all.
func (a *Admin) Configure(ctx context.Context, s types.ControlSettings) (types.ControlSettings, error) {
	if s.Replicas != 0 && s.Replicas != 3 && s.Replicas != 5 {
		return s, fmt.Errorf("%w: replicas must be 3 or 5", clustermap.ErrRefused)
	}
	if s.GraceSeconds != 0 && s.GraceSeconds < uint32(quietFor.Seconds()) {
		return s, fmt.Errorf("%w: the grace period must be at least %v", clustermap.ErrRefused, quietFor)
	}
	if s.Groups != 0 {
		if err := a.setGroups(ctx, s.Groups); err != nil {
			return s, err
		}
	}
	err := a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		row := v.EditCluster(func(c *clustermap.Cluster) {
			c.Replicas, c.GraceSeconds = cmp.Or(s.Replicas, c.Replicas), cmp.Or(s.GraceSeconds, c.GraceSeconds)
			c.MovesPerNode, c.TrustDisks = cmp.Or(s.MovesPerNode, c.MovesPerNode), *cmp.Or(s.TrustDisks, &c.TrustDisks)
		})
		if row.Cluster.Replicas > v.Cluster().Replicas {
			return []*clustermap.Row{row}, supposing(v, row).room()
		}
		return []*clustermap.Row{row}, nil
	})
	return settingsOf(a.View()), err
}

// Forget stops status from expecting a gateway or a control, until it runs again.
func (a *Admin) Forget(ctx context.Context, name string) error {
	// The delete may run twice, so its own count does not say whether there was one.
	found, _, err := a.Link().Get(ctx, etcd.OpGet(clustermap.ProcessKeys+name))
	if err != nil {
		return err
	}
	if len(found[0].Kvs) == 0 {
		return fmt.Errorf("%w: there is no gateway or control %q", clustermap.ErrRefused, name)
	}
	_, err = a.Link().Txn(ctx, nil, etcd.OpDelete(clustermap.ProcessKeys+name), clustermap.NoteUnlisted())
	return err
}
