package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// partnersOf returns the mean and the greatest number of partners among the nodes that hold anything.
func partnersOf(nodes []Node, groups []Group) (mean float64, most int) {
	holders, pairs := 0, 0
	for _, n := range newLayout(nodes, groups, len(groups[0].Members)).nodes {
		holders, pairs, most = holders+min(len(n.held), 1), pairs+len(n.partners), max(most, len(n.partners))
	}
	return float64(pairs) / float64(holders), most
}

// scattered places groups as releases before 0.8.0 did, each on a set of its own.
func scattered(nodes []Node, count, replicas int) []Group {
	l := newLayout(nodes, make([]Group, count), replicas)
	l.large = false
	l.settle(replicas)
	return groupsOf(Plan(nodes, l.groups, replicas))
}

// converge plans and gathers as the planner does, until nothing moves. It returns the copies that gathering took.
func converge(t require.TestingT, nodes []Node, groups []Group, replicas int) (_ []Group, gathered float64) {
	const mostRounds = 1000
	for range mostRounds {
		groups = slices.Clone(groups)
		for g, members := range Plan(nodes, groups, replicas) {
			groups[g].Members = members
		}
		moves := Gather(nodes, groups, replicas)
		if len(moves) == 0 {
			return groups, gathered
		}
		for g, members := range moves {
			gathered += float64(len(without(members, groups[g].Members)))
			groups[g].Members = members
		}
	}
	require.Fail(t, "the groups never came to rest")
	return nil, 0
}

func TestANewFleetGivesEachNodeFewPartners(t *testing.T) {
	for _, c := range []struct {
		name                   string
		nodes, zones, replicas int
		change                 func(i int, n *Node)
	}{
		{"three zones", 1100, 3, 3, nil},
		{"no zones", 200, 1, 3, nil},
		{"many zones", 200, 7, 3, nil},
		{"five replicas", 200, 3, 5, nil},
		{"shared machines", 378, 3, 3, func(i int, n *Node) { n.Machine = fmt.Sprint(i % 27) }},
		{"unequal disks", 200, 3, 3, func(i int, n *Node) { n.Weight = float64(2 + i%4) }},
		{"unequal zones", 200, 4, 3, func(i int, n *Node) { n.Zone = fmt.Sprint(i % 4 % 3) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			nodes := fleetOf(c.nodes, c.zones)
			for i := range nodes {
				if c.change != nil {
					c.change(i, &nodes[i])
				}
			}
			groups := placed(nodes, allGroups, c.replicas)
			requireFair(t, nodes, groups)
			mean, most := partnersOf(nodes, groups)
			require.InEpsilon(t, firstSets*(c.replicas-1), mean, 0.15)
			require.LessOrEqual(t, most, 2*firstSets*(c.replicas-1))
			require.Equal(t, groups, groupsOf(Plan(nodes, groups, c.replicas)))
			require.Empty(t, Gather(nodes, groups, c.replicas))
		})
	}
}

func TestAScatteredFleetIsGathered(t *testing.T) {
	for _, c := range []struct{ nodes, zones, replicas int }{{90, 3, 3}, {60, 1, 3}, {90, 5, 3}, {90, 3, 5}} {
		nodes := fleetOf(c.nodes, c.zones)
		before := scattered(nodes, 2048, c.replicas)
		mean, _ := partnersOf(nodes, before)
		require.Greater(t, mean, 2.0*float64(mostPartners(c.replicas)))
		after, gathered := converge(t, nodes, before, c.replicas)
		loads, _ := tally(nodes, after)
		for _, load := range loads {
			require.InEpsilon(t, meanOf(loads), load, mostUneven)
		}
		_, most := partnersOf(nodes, after)
		require.LessOrEqual(t, most, mostPartners(c.replicas)*5/4, "%v", c)
		require.Less(t, gathered, float64(2048*c.replicas), "less than all the data is copied")
	}
}

// churn has nodes leave, ten at a time, and as many join. It returns the copies of each change, in shares of a node.
func churn(t require.TestingT, nodes []Node, groups []Group, replaced int) ([]Node, []Group, []float64) {
	random, share := rand.New(rand.NewPCG(1, uint64(len(nodes)))), float64(3*len(groups))
	share /= float64(len(slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State == Leaving })))
	var costs []float64
	follow := func() {
		planned := groupsOf(Plan(nodes, groups, 3))
		settled, gathered := converge(t, nodes, planned, 3)
		costs, groups = append(costs, (copies(groups, planned)+gathered)/share), settled
	}
	for range replaced / 10 {
		var zones []string
		for len(zones) < 10 {
			if n := &nodes[random.IntN(len(nodes))]; n.State == Open {
				n.State, zones = Leaving, append(zones, n.Zone)
				follow()
			}
		}
		for _, zone := range zones {
			nodes = append(nodes, Node{Zone: zone, Machine: fmt.Sprint("machine", len(nodes)), Weight: 1})
			follow()
		}
	}
	return nodes, groups, costs
}

func meanOf(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func TestPartnersStayFewAsNodesAreReplaced(t *testing.T) {
	nodes := fleetOf(120, 3)
	nodes, groups, costs := churn(t, nodes, placed(nodes, 2048, 3), 120)
	requireFair(t, nodes, groups)
	_, most := partnersOf(nodes, groups)
	require.LessOrEqual(t, most, mostPartners(3))
	require.Less(t, meanOf(costs), 1.2)
}

// BenchmarkYearsOfChange replaces a fifth of 1,100 nodes in each of ten years. Run it with -benchtime 1x.
func BenchmarkYearsOfChange(b *testing.B) {
	for b.Loop() {
		nodes := fleetOf(1100, 3)
		groups := placed(nodes, allGroups, 3)
		for year := range 10 {
			var costs []float64
			nodes, groups, costs = churn(b, nodes, groups, 220)
			requireFair(b, nodes, groups)
			mean, most := partnersOf(nodes, groups)
			b.Logf("year %d: %.1f partners, and at most %d. A change copies %.2f shares, and at most %.2f", year+1, mean, most, meanOf(costs), slices.Max(costs))
		}
	}
}

func TestAnyLargeFleetKeepsTheRulesAndComesToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		replicas := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		count, zones := mostPartners(replicas)+rapid.IntRange(2, 40).Draw(t, "more nodes"), rapid.IntRange(1, 6).Draw(t, "zones")
		machines, nodes := count/rapid.IntRange(1, 2).Draw(t, "nodes on a machine"), make([]Node, count)
		for i := range nodes {
			nodes[i] = Node{Zone: fmt.Sprint(i % machines % zones), Machine: fmt.Sprint(i % machines), Weight: 1 + 3*random.Float64()}
		}
		first := rapid.SampledFrom([]func([]Node, int, int) []Group{placed, scattered}).Draw(t, "first placement")
		s := &stored{nodes, first(nodes, 200, replicas)}
		for g := range s.groups {
			s.groups[g].Bytes = random.Int64N(diskBytes * int64(count) / int64(200*replicas))
		}
		s.groups[0].Hot, s.groups[1].Fixed = rapid.IntRange(0, 1).Draw(t, "hot"), true
		for _, n := range s.groups[3].Members {
			s.groups[2].Pin = append(s.groups[2].Pin, nodes[n].Machine)
		}
		for range rapid.IntRange(0, 3).Draw(t, "changes") {
			if n := random.IntN(count); !slices.Contains(s.groups[2].Pin, nodes[n].Machine) {
				nodes[n].State = rapid.SampledFrom([]State{Full, Leaving}).Draw(t, "state")
			}
		}
		before := slices.Clone(s.groups)
		for rounds := 0; ; rounds++ {
			require.Less(t, rounds, 300, "the groups never came to rest")
			if copied, _ := s.follow(replicas); copied > 0 {
				continue
			}
			moves := Gather(nodes, s.groups, replicas)
			if len(moves) == 0 {
				break
			}
			for g, members := range moves {
				require.GreaterOrEqual(t, distinct(nodes, members, zoneOf), distinct(nodes, s.groups[g].Members, zoneOf))
				s.groups[g].Members = members
			}
		}
		require.Equal(t, before[1].Members, s.groups[1].Members)
		for g, group := range s.groups {
			require.Equal(t, replicas, distinct(nodes, group.Members, machineOf))
			for _, n := range group.Members {
				require.True(t, nodes[n].State == Open || slices.Contains(before[g].Members, n))
				require.True(t, nodes[n].State != Leaving || group.Fixed)
				require.True(t, group.Pin == nil || slices.Contains(group.Pin, nodes[n].Machine))
			}
		}
	})
}
