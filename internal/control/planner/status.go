package planner

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/report"
)

const (
	// A process that has not answered in this time counts as down.
	surveyTimeout   = 3 * time.Second
	rollCallTimeout = 2 * time.Second
	// warmUp is how long round trips to a node that has returned say nothing of its network. It is busy catching up,
	// and an estimate of delay keeps its samples for ten seconds.
	warmUp = 15 * time.Second
	// shownGroups bounds the closed groups that a document lists.
	shownGroups = 20
)

// Status says how the cluster is now. It takes a few seconds, or longer if thousands of nodes are slow to answer.
func (a *Admin) Status(ctx context.Context) *types.Status {
	s := &types.Status{Problems: []types.Problem{}}
	var asking sync.WaitGroup
	asking.Go(func() { s.Processes, s.ControlUp = a.processes(ctx) })
	surveys := a.survey(ctx, a.View().Nodes())
	asking.Wait()

	// Read after the surveys, since a node reports a new disk before it answers any.
	known := knowledge{view: a.View()}
	if s.ControlUp {
		s.ControlUp = a.learn(ctx, &known) == nil
	}
	f := newFleet(known.view, func(node string) condition {
		survey, up := surveys[node]
		return condition{up, time.Duration(known.plan.Silent[node]) * time.Second, known.reports[node].GetUsage(), survey.Awaited, known.reports[node].GetWatermark()}
	})
	s.Planner, s.Settings = known.plan.Planner, settingsOf(known.view.Cluster())
	s.Nodes, s.Groups, s.Pins = f.describe(surveys), f.count(f.steps()), pins(known.view)
	s.Hot = describeHot(known.view)
	for _, n := range f.nodes {
		if n.State == clustermap.State_REMOVED {
			s.Removed = append(s.Removed, n.Info.Name)
		}
	}
	s.Closed, _ = a.describeClosed(ctx, f, f.closedGroups(), surveyTimeout)
	if s.ControlUp {
		s.Repositories, s.Busiest = f.countRepositories(), busiest(s.Processes)
		addStale(s.Repositories, s.Nodes)
	}
	f.acquitGateways(s.Processes)
	diagnosis{s}.diagnose(f, known)
	s.Closed = s.Closed[:min(len(s.Closed), shownGroups)]
	s.Healthy = len(s.Problems) == 0
	return s
}

// knowledge is what control knows now.
type knowledge struct {
	view    *clustermap.View
	reports map[string]*clustermap.Report
	plan    heartbeat
	term    string
}

func (a *Admin) learn(ctx context.Context, k *knowledge) error {
	view, err := a.Fresh(ctx)
	if err != nil {
		return err
	}
	k.view = view
	return a.readReports(ctx, k)
}

func (a *Admin) readReports(ctx context.Context, k *knowledge) error {
	found, _, err := a.Link().Get(ctx, etcd.OpGet(clustermap.PlanKey), etcd.OpGet(clustermap.TermKey), etcd.OpGet(clustermap.ReportKeys, etcd.WithPrefix()))
	if err != nil {
		return err
	}
	term, _ := clustermap.First(found[1])
	k.term = string(term)
	k.reports, err = clustermap.ParseReports(found[2])
	if err != nil {
		return err
	}
	plan, _ := clustermap.First(found[0])
	return json.Unmarshal(plan, &k.plan)
}

func (a *Admin) processes(ctx context.Context) (all []types.Presence, controlUp bool) {
	// These are for when the roll call fails, which takes long enough already.
	members := make([]types.Presence, len(a.Link().Endpoints()))
	var asking sync.WaitGroup
	probing, stop := context.WithTimeout(ctx, rollCallTimeout)
	defer stop()
	for i, address := range a.Link().Endpoints() {
		asking.Go(func() {
			members[i] = types.Presence{Process: types.Process{Name: address, Role: "control", Address: address}, Up: a.Link().Answers(probing, address)}
		})
	}
	calling, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout+rollCallTimeout+time.Second)
	defer cancel()
	roll, err := a.RollCall(calling, rollCallTimeout)
	if err != nil {
		asking.Wait()
		return members, false
	}
	for _, name := range slices.SortedFunc(maps.Keys(roll), clustermap.CompareNames) {
		all = append(all, *roll[name])
	}
	return all, true
}

func (f *fleet) describe(surveys map[string]router.Survey) (nodes []types.NodeStatus) {
	homes := map[string]int{}
	for _, c := range f.view.Configs() {
		homes[c.Members[0].Node]++
	}
	for i, n := range f.nodes {
		if n.State == clustermap.State_REMOVED {
			continue
		}
		c, info := f.conditions[i], n.Info
		survey, up := surveys[info.Name]
		if !up && c.silence == 0 && n.State == clustermap.State_DRAINING && f.held[i] == 0 { // Control hears it, so its drain waits: see remains.
			survey.LeftoverGroups = len(c.usage.GetGroups())
		}
		unchecked := slices.DeleteFunc(slices.Clone(survey.Unchecked), func(peer string) bool {
			theirs, up := surveys[peer]
			return !up || theirs.Stale > 0 // One with much to repair puts comparisons off, which is no fault of this node's.
		})
		slowPeers := slices.DeleteFunc(slices.Clone(survey.SlowPeers), func(peer string) bool { return min(survey.UpFor, surveys[peer].UpFor) < warmUp })
		nodes = append(nodes, types.NodeStatus{
			Name: info.Name, Address: info.Address, Zone: info.Zone, Machine: info.Machine, Weight: cmp.Or(info.Weight, 1),
			Up: up, SilentSeconds: int(c.silence.Seconds()), WrongDisk: up && survey.Disk != n.Disk,
			Drain: f.drain(i, survey), Groups: f.held[i], Homes: homes[info.Name],
			Repositories: c.usage.GetRepositories(), FreeBytes: c.usage.GetFreeBytes(), TotalBytes: c.usage.GetTotalBytes(),
			NearlyFull: c.full(), ReadOnly: c.usage.GetReadOnly(),
			Stale: survey.Stale, StaleNames: survey.Names[:min(len(survey.Names), report.ShownNames)], Unchecked: unchecked[:min(len(unchecked), report.ShownNames)],
			WaitingGroups: survey.WaitingGroups, Awaited: survey.Awaited[:min(len(survey.Awaited), report.ShownNames)],
			LeftoverGroups: survey.LeftoverGroups, LeftoverNames: survey.LeftoverNames[:min(len(survey.LeftoverNames), report.ShownNames)],
			Slow: slowness(survey), SlowPeers: slowPeers[:min(len(slowPeers), report.ShownNames)],
			Overruled: asideCopies(survey.Overruled), OverruledCount: survey.OverruledCount,
		})
	}
	return nodes
}

func (f *fleet) count(steps []step) types.Groups {
	counts := types.Groups{Total: len(f.view.Configs()), Waiting: len(steps)}
	for _, c := range f.view.Configs() {
		if protocol.IsMoving(c) {
			counts.Moving++
		}
		if len(f.survivors(c.Members)) < int(f.view.Cluster().Replicas) {
			counts.Short++
		}
		switch {
		case f.view.Closed(c):
			counts.Closed++
		case !f.available(c):
			counts.Unavailable++
		case !protocol.IsMajority(c.Members, f.writable):
			counts.Unwritable++
		}
	}
	return counts
}

func pins(v *clustermap.View) (pins []types.PinStatus) {
	for _, row := range v.Under(clustermap.PinRows) {
		if len(row.Pin.Machines) > 0 {
			pins = append(pins, types.PinStatus{Repo: row.Pin.Repo, Group: row.Pin.Group, Machines: row.Pin.Machines})
		}
	}
	slices.SortFunc(pins, func(a, b types.PinStatus) int { return strings.Compare(a.Repo, b.Repo) })
	return pins
}

func slowness(s router.Survey) string {
	if s.Health == protocol.SlowDisk || s.Health == protocol.SlowNetwork && s.UpFor >= warmUp {
		return s.Health.String()
	}
	return ""
}
