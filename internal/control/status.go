package control

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/router"
)

const (
	// A process that has not answered in this time counts as down.
	surveyTimeout   = 3 * time.Second
	rollCallTimeout = 2 * time.Second
	// shownGroups bounds the closed groups, and shownNames the names, that a document lists.
	shownGroups = 20
	shownNames  = 10
)

// Status says whether the cluster is healthy and, if not, what to do.
type Status struct {
	// Healthy is set if there are no problems: every process is up, and no replica is stale or moving.
	Healthy  bool      `json:"healthy"`
	Problems []Problem `json:"problems"`
	// ControlUp is false if control has no majority. Then Processes lists only
	// control's addresses, and the rest comes from the gateway's saved map.
	ControlUp bool         `json:"control_up"`
	Planner   string       `json:"planner,omitempty"`
	Processes []Presence   `json:"processes"`
	Nodes     []NodeStatus `json:"nodes"`
	Groups    Groups       `json:"groups"`
	// Closed lists the first few closed groups.
	Closed   []ClosedGroup `json:"closed,omitempty"`
	Pins     []PinStatus   `json:"pins,omitempty"`
	Settings Settings      `json:"settings"`
}

// Problem is one thing that is diverged.
type Problem struct {
	What string `json:"what"`
	Do   string `json:"do"`
}

// NodeStatus describes a node that has not been removed.
type NodeStatus struct {
	Name    string  `json:"name"`
	Address string  `json:"address"`
	Zone    string  `json:"zone"`
	Machine string  `json:"machine"`
	Weight  float64 `json:"weight"`
	Up      bool    `json:"up"`
	// SilentSeconds is how long the planner has missed its reports.
	SilentSeconds int `json:"silent_seconds,omitempty"`
	// WrongDisk is set if it answers from another disk than the map's.
	WrongDisk bool   `json:"wrong_disk,omitempty"`
	Drain     *Drain `json:"drain,omitempty"`
	Groups    int    `json:"groups"`
	Homes     int    `json:"homes"`
	// These are from its last report.
	Repositories uint64 `json:"repositories"`
	FreeBytes    uint64 `json:"free_bytes"`
	TotalBytes   uint64 `json:"total_bytes"`
	NearlyFull   bool   `json:"nearly_full,omitempty"`
	ReadOnly     bool   `json:"read_only,omitempty"`
	// Stale counts its stale replicas, and StaleNames has a few.
	Stale      int      `json:"stale"`
	StaleNames []string `json:"stale_names,omitempty"`
	// Unchecked has a few of the peers that are up, but that it could not compare itself with.
	Unchecked []string `json:"unchecked,omitempty"`
}

// Groups counts the groups that are not at rest.
type Groups struct {
	Total   int `json:"total"`
	Moving  int `json:"moving"`
	Waiting int `json:"waiting"`
	// Short groups have fewer sound members than the cluster's replicas.
	Short int `json:"short"`
	// Unavailable groups have no majority up. Closed ones have lost it for good.
	Unavailable int `json:"unavailable"`
	Closed      int `json:"closed"`
}

// ClosedGroup is a group that has lost a majority of its members for good.
type ClosedGroup struct {
	Group     uint32   `json:"group"`
	Survivors []string `json:"survivors"`
	// Repos has the repositories that a survivor holds, if one could be asked.
	Repos []string `json:"repos"`
}

// PinStatus is a Pin.
type PinStatus struct {
	Repo     string   `json:"repo"`
	Group    uint32   `json:"group"`
	Machines []string `json:"machines"`
}

// Status asks every process now. It takes a few seconds at most.
func (a *Admin) Status(ctx context.Context) *Status {
	s := &Status{Problems: []Problem{}}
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
		_, up := surveys[node]
		return condition{up, time.Duration(known.plan.Silent[node]) * time.Second, known.reports[node].GetUsage()}
	})
	s.Planner, s.Settings = known.plan.Planner, settingsOf(known.view.Cluster())
	s.Nodes, s.Groups, s.Pins = f.describe(surveys), f.count(f.steps()), known.view.pins()
	s.Closed = a.describeClosed(ctx, f, f.closedGroups())
	s.diagnose(f, known)
	s.Closed = s.Closed[:min(len(s.Closed), shownGroups)]
	s.Healthy = len(s.Problems) == 0
	return s
}

// knowledge is what control knows now.
type knowledge struct {
	view    *View
	reports map[string]*Report
	plan    heartbeat
	term    string
}

func (a *Admin) learn(ctx context.Context, k *knowledge) error {
	view, err := a.fresh(ctx)
	if err != nil {
		return err
	}
	found, _, err := a.link.get(ctx, etcd.OpGet(planKey), etcd.OpGet(termKey), etcd.OpGet(reportKeys, etcd.WithPrefix()))
	if err != nil {
		return err
	}
	term, _ := first(found[1])
	k.view, k.term = view, string(term)
	if k.reports, err = parseReports(found[2]); err != nil {
		return err
	}
	plan, _ := first(found[0])
	return json.Unmarshal(plan, &k.plan)
}

func (a *Admin) processes(ctx context.Context) (all []Presence, controlUp bool) {
	// These are for when the roll call fails, which takes long enough already.
	members := make([]Presence, len(a.link.endpoints))
	var asking sync.WaitGroup
	probing, stop := context.WithTimeout(ctx, rollCallTimeout)
	defer stop()
	for i, address := range a.link.endpoints {
		asking.Go(func() { members[i] = Presence{Process{address, "control", address}, a.link.answers(probing, address)} })
	}
	calling, cancel := context.WithTimeout(ctx, attemptTimeout+rollCallTimeout+time.Second)
	defer cancel()
	roll, err := a.rollCall(calling, rollCallTimeout)
	if err != nil {
		asking.Wait()
		return members, false
	}
	for _, name := range slices.SortedFunc(maps.Keys(roll), compareNames) {
		all = append(all, *roll[name])
	}
	return all, true
}

// answers reports whether one member of etcd is running, with or without a majority.
func (l *link) answers(ctx context.Context, endpoint string) bool {
	conn, err := l.dial(endpoint)
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
	return err == nil
}

func (f *fleet) describe(surveys map[string]router.Survey) (nodes []NodeStatus) {
	homes := map[string]int{}
	for _, c := range f.view.groups {
		homes[c.Members[0].Node]++
	}
	for i, n := range f.nodes {
		if n.State == State_REMOVED {
			continue
		}
		c, info := f.conditions[i], n.Info
		survey, up := surveys[info.Name]
		unchecked := slices.DeleteFunc(slices.Clone(survey.Unchecked), func(peer string) bool { _, up := surveys[peer]; return !up })
		nodes = append(nodes, NodeStatus{
			Name: info.Name, Address: info.Address, Zone: info.Zone, Machine: info.Machine, Weight: cmp.Or(info.Weight, 1),
			Up: up, SilentSeconds: int(c.silence.Seconds()), WrongDisk: up && survey.Disk != n.Disk,
			Drain: f.drain(i), Groups: f.held[i], Homes: homes[info.Name],
			Repositories: c.usage.GetRepositories(), FreeBytes: c.usage.GetFreeBytes(), TotalBytes: c.usage.GetTotalBytes(),
			NearlyFull: c.full(), ReadOnly: c.usage.GetReadOnly(),
			Stale: survey.Stale, StaleNames: survey.Names[:min(len(survey.Names), shownNames)], Unchecked: unchecked[:min(len(unchecked), shownNames)],
		})
	}
	return nodes
}

func (f *fleet) count(steps []step) Groups {
	counts := Groups{Total: len(f.view.groups), Waiting: len(steps)}
	for _, c := range f.view.groups {
		if protocol.IsJoint(c) {
			counts.Moving++
		}
		if len(f.survivors(c.Members)) < int(f.view.Cluster().Replicas) {
			counts.Short++
		}
		if f.closed(c) {
			counts.Closed++
		} else if !protocol.IsMajority(c.Members, f.up) {
			counts.Unavailable++
		}
	}
	return counts
}

func (v *View) pins() (pins []PinStatus) {
	for _, row := range v.under(pinRows) {
		if len(row.Pin.Machines) > 0 {
			pins = append(pins, PinStatus{row.Pin.Repo, row.Pin.Group, row.Pin.Machines})
		}
	}
	slices.SortFunc(pins, func(a, b PinStatus) int { return strings.Compare(a.Repo, b.Repo) })
	return pins
}
