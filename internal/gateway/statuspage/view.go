package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
)

const (
	shownHot     = 8
	shownRepairs = 8
	// fewNodes is the most that are listed without being asked for.
	fewNodes = 18
)

// view is what page.html draws.
type view struct {
	*survey
	// Host is the name by which the browser reached the Gateway.
	Host, Gateway string
	// Level is the Verdict's colour: "good", "warn", or "bad" if some repositories refuse pushes.
	Verdict, Level string
	Problems       []problem
	Silences       []silence
	Traffic        traffic
	// Controls has their addresses, which tell one cluster from another.
	Controls                   []string
	NodesUp, Gateways, Members tally
	Replicas, Stale            int
	Zones                      []*zone
	Few                        bool
	// Repairs has the nodes with the most stale replicas, and OtherRepairs counts the rest.
	Repairs       []repair
	OtherRepairs  int
	Rate, Latency chart
	Hot           []activity.Hot
	// Slow has the nodes that the cluster is working round.
	Slow []types.NodeStatus
}

// tally counts processes.
type tally struct{ Up, All int }

func (t *tally) add(up bool) {
	t.All++
	if up {
		t.Up++
	}
}

type zone struct {
	tally
	Name  string
	Nodes []node
}

type node struct {
	types.NodeStatus
	// State is in words, and Level is its colour.
	State, Level string
}

// repair is what a node has repaired while the page watched. All grows while the node finds more that is stale.
type repair struct {
	types.NodeStatus
	All, Done int
	// Left is zero until there is progress to judge by.
	Left time.Duration
}

func newView(gateway string, s *survey, pushes *activity.Tally, now time.Time) *view {
	samples := pushes.Samples(now)
	v := &view{
		survey: s, Gateway: gateway, Few: len(s.Nodes) <= fewNodes,
		Rate: rateChart(samples), Latency: latencyChart(samples), Hot: pushes.Hottest(now, shownHot),
		Problems: s.problems(), Silences: s.silences(), Traffic: s.traffic(pushes, now),
	}
	v.Verdict, v.Level = s.verdict()
	for _, p := range s.Processes {
		if p.Role == "control" {
			v.Members.add(p.Up)
			v.Controls = append(v.Controls, cmp.Or(p.Address, p.Name))
		} else {
			v.Gateways.add(p.Up)
		}
	}
	zones := map[string]*zone{}
	for _, n := range s.Nodes {
		z := cmp.Or(zones[n.Zone], &zone{Name: n.Zone})
		zones[n.Zone], z.Nodes = z, append(z.Nodes, describe(n))
		z.add(n.Up)
		v.NodesUp.add(n.Up)
		v.Replicas, v.Stale = v.Replicas+int(n.Repositories), v.Stale+n.Stale
		if n.Slow != "" {
			v.Slow = append(v.Slow, n)
		}
		if n.Stale > 0 {
			v.Repairs = append(v.Repairs, s.repairOf(n))
		}
	}
	v.Zones = slices.SortedFunc(maps.Values(zones), func(a, b *zone) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortStableFunc(v.Repairs, func(a, b repair) int { return b.Stale - a.Stale })
	v.OtherRepairs = max(0, len(v.Repairs)-shownRepairs)
	v.Repairs = v.Repairs[:len(v.Repairs)-v.OtherRepairs]
	return v
}

func describe(n types.NodeStatus) node {
	switch {
	case !n.Up:
		return node{n, "down", "bad"}
	case n.Incompatible:
		return node{n, "other version", "bad"}
	case n.Waiting():
		return node{n, "waiting", "bad"}
	case n.LostGroups > 0:
		return node{n, "lost its data", "bad"}
	case n.ReadOnly:
		return node{n, "cannot write", "bad"}
	case n.WrongDisk:
		return node{n, "wrong disk", "warn"}
	case n.RefillingGroups > 0:
		return node{n, "refilling", "warn"}
	case n.Slow != "":
		return node{n, n.Slow, "warn"}
	case n.Stale > 0:
		return node{n, "repairing", "warn"}
	case len(n.Unchecked) > 0:
		return node{n, "not compared", "warn"}
	case n.Drained():
		return node{n, "drained", "info"}
	case n.Drain != nil:
		return node{n, "draining", "info"}
	case n.NearlyFull:
		return node{n, "nearly full", "warn"}
	}
	return node{n, "up", "good"}
}

// Notable returns the nodes that are more than just up.
func (z *zone) Notable() []node {
	return slices.DeleteFunc(slices.Clone(z.Nodes), func(n node) bool { return n.Level == "good" })
}

func (s *survey) repairOf(n types.NodeStatus) repair {
	first := s.began[n.Name]
	done := n.Repaired - first.repaired
	r := repair{NodeStatus: n, All: done + n.Stale, Done: done}
	if r.Done > 0 {
		r.Left = max(time.Second, (s.Time.Sub(first.time) / time.Duration(r.Done) * time.Duration(n.Stale)).Round(time.Second))
	}
	return r
}

// Replicas is how many the node held at its last report.
func (n node) Replicas() int { return int(n.Repositories) }
