package planner

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

const (
	// A process that has not answered in this time counts as down.
	surveyTimeout = 3 * time.Second
	// longestPause is how long this process may stand still before a survey is void.
	longestPause = time.Second
	// warmUp is how long round trips to a node that has returned say nothing of its network. It is busy catching up,
	// and an estimate of delay keeps its samples for ten seconds.
	warmUp = 15 * time.Second
	// shownGroups bounds the closed groups that a document lists.
	shownGroups = 20
)

// Status says how the cluster is now. It takes a few seconds, or longer if thousands of nodes are slow to answer.
// If this process stood still meanwhile, the answers are old and the silences false, so it asks once more.
func (a *Admin) Status(ctx context.Context) *types.Status {
	var s *types.Status
	if stoodStill(func() { s = a.status(ctx) }) {
		s = a.status(ctx)
	}
	return s
}

// stoodStill reports whether the process was paused while work ran.
func stoodStill(work func()) bool {
	done, paused := make(chan struct{}), make(chan bool)
	go func() {
		var longest time.Duration
		for last, ended := time.Now(), false; !ended; {
			select {
			case <-done:
				ended = true
			case <-time.After(longestPause / 10):
			}
			now := time.Now()
			longest, last = max(longest, now.Sub(last)), now
		}
		paused <- longest > longestPause
	}()
	work()
	close(done)
	return <-paused
}

func (a *Admin) status(ctx context.Context) *types.Status {
	s := &types.Status{Problems: []types.Problem{}}
	var asking sync.WaitGroup
	var failure error
	asking.Go(func() { s.Processes, failure = a.processes(ctx) })
	surveys := a.survey(ctx, a.View().Nodes())
	asking.Wait()

	// Read after the surveys, since a node reports a new disk before it answers any.
	known := knowledge{view: a.View()}
	if failure == nil {
		failure = a.learn(ctx, &known)
	}
	s.ControlUp, s.ControlFault = failure == nil, controlFault(failure, s.Processes)
	f := known.fleet(func(node string) (bool, []uint32) {
		survey, answers := surveys[node]
		return answers && !survey.Incompatible, survey.HeldGroups
	})
	served := f.availability()
	s.Planner, s.Settings, s.Level = known.plan.Planner, settingsOf(known.view), known.view.Cluster().Level
	s.Nodes, s.Groups, s.Pins = f.describe(surveys), served.groups, pins(known.view)
	s.Hot = describeHot(known.view)
	f.countSteps(&s.Groups)
	for _, n := range f.nodes {
		if n.State == clustermap.State_REMOVED {
			s.Removed = append(s.Removed, n.Info.Name)
		}
	}
	s.Closed, _ = a.describeClosed(ctx, f, f.closedGroups(), surveyTimeout)
	if s.ControlUp {
		s.Repositories = &served.repositories
		s.Busiest, s.BusiestTenants = busiest(s.Processes)
		addStale(s.Repositories, s.Nodes)
		s.Storage = f.storage(known.plan.History, time.Now())
	}
	served.acquitGateways(s.Processes)
	diagnosis{Status: s}.diagnose(f, known, served)
	s.Closed = s.Closed[:min(len(s.Closed), shownGroups)]
	s.Healthy = len(s.Problems) == 0
	return s
}

// countSteps adds the groups that wait to move, and sets apart those that are only being gathered.
func (f *fleet) countSteps(groups *types.Groups) {
	groups.Waiting = len(slices.DeleteFunc(f.steps(), func(s step) bool { return s.urgency >= gather && isGathering(f.view) }))
	groups.Gathering = len(f.gathering)
	for group := range f.gathering {
		if protocol.IsMoving(f.view.Config(group)) {
			groups.Moving--
		}
	}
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
	return k.readReports(ctx, a.Client)
}

// fleet adds what each node says now: whether it is up, and in which groups it waits.
func (k *knowledge) fleet(says func(node string) (up bool, heldGroups []uint32)) *fleet {
	return newFleet(k.view, func(node string) condition {
		up, heldGroups := says(node)
		return condition{up, time.Duration(k.plan.Silent[node]) * time.Second, k.reports[node].GetUsage(), heldGroups, k.reports[node].GetWatermark()}
	})
}

func (k *knowledge) readReports(ctx context.Context, c *clustermap.Client) error {
	found, _, err := c.Link().Get(ctx, etcd.OpGet(clustermap.PlanKey), etcd.OpGet(clustermap.TermKey), etcd.OpGet(clustermap.ReportKeys, etcd.WithPrefix()))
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

func (f *fleet) describe(surveys map[string]router.Survey) (nodes []types.NodeStatus) {
	homes, refilling, lost := map[string]int{}, map[string]int{}, map[string]int{}
	for _, c := range f.view.Configs() {
		homes[c.Members[0].Node]++
		for _, m := range c.Members {
			if f.renewed(m) && f.view.Closed(c) {
				lost[m.Node]++
			} else if f.renewed(m) {
				refilling[m.Node]++
			}
		}
	}
	for i, n := range f.nodes {
		if n.State == clustermap.State_REMOVED {
			continue
		}
		c, info := f.conditions[i], n.Info
		survey, up := surveys[info.Name]
		if (!up || survey.Incompatible) && c.silence == 0 && n.State == clustermap.State_DRAINING && f.held[i] == 0 { // Control hears it, so its drain waits: see remains.
			survey.LeftoverGroups = len(c.usage.GetGroups())
		}
		unchecked := slices.DeleteFunc(slices.Clone(survey.Unchecked), func(peer string) bool {
			theirs, up := surveys[peer]
			return !up || theirs.Incompatible || theirs.Stale > 0 // One with much to repair puts comparisons off, which is no fault of this node's.
		})
		slowPeers := slices.DeleteFunc(slices.Clone(survey.SlowPeers), func(peer string) bool { return min(survey.UpFor, surveys[peer].UpFor) < warmUp })
		nodes = append(nodes, types.NodeStatus{
			Name: info.Name, Address: info.Address, Zone: info.Zone, Machine: info.Machine, Weight: cmp.Or(info.Weight, 1),
			Up: up, SilentSeconds: int(c.silence.Seconds()), WrongDisk: up && !survey.Incompatible && survey.Disk != n.Disk,
			Version: info.Version, Level: info.Level, Incompatible: survey.Incompatible, RefillingGroups: refilling[info.Name], Repaired: survey.Repaired,
			Drain: f.drain(i, survey), Groups: f.held[i], Homes: homes[info.Name], LostGroups: lost[info.Name],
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

func pins(v *clustermap.View) (pins []types.PinStatus) {
	for pin := range v.Pins() {
		pins = append(pins, types.PinStatus{Repo: pin.Repo, Group: pin.Group, Machines: pin.Machines})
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
