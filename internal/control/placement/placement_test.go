package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const allGroups = 16384

// fleetOf returns nodes of equal weight, each on its own machine, dealt into zones.
func fleetOf(count, zones int) (nodes []Node) {
	for i := range count {
		nodes = append(nodes, Node{Zone: fmt.Sprint("zone", i%zones), Machine: fmt.Sprint("machine", i), Weight: 1})
	}
	return nodes
}

func groupsOf(plan [][]int) []Group {
	groups := make([]Group, len(plan))
	for g, members := range plan {
		groups[g].Members = members
	}
	return groups
}

func placed(nodes []Node, groups, replicas int) []Group {
	return groupsOf(Plan(nodes, make([]Group, groups), replicas))
}

func tally(nodes []Node, groups []Group) (loads, homes []float64) {
	loads, homes = make([]float64, len(nodes)), make([]float64, len(nodes))
	for _, group := range groups {
		homes[group.Members[0]]++
		for _, n := range group.Members {
			loads[n]++
		}
	}
	return loads, homes
}

// copies counts the replicas that must be copied.
func copies(before, after []Group) (count float64) {
	for g := range before {
		for _, n := range after[g].Members {
			if !slices.Contains(before[g].Members, n) {
				count++
			}
		}
	}
	return count
}

func distinct(nodes []Node, members []int, label func(Node) string) int {
	seen := map[string]bool{}
	for _, n := range members {
		seen[label(nodes[n])] = true
	}
	return len(seen)
}

func zoneOf(n Node) string    { return n.Zone }
func machineOf(n Node) string { return n.Machine }

// requireFair checks that within each zone loads follow weights, and that homes follow loads.
func requireFair(t require.TestingT, nodes []Node, groups []Group) {
	loads, homes := tally(nodes, groups)
	zoneLoad, zoneWeight := map[string]float64{}, map[string]float64{}
	for i, n := range nodes {
		if n.State == Open {
			zoneLoad[n.Zone] += loads[i]
			zoneWeight[n.Zone] += n.Weight
		}
	}
	for i, n := range nodes {
		if n.State == Open {
			require.InEpsilon(t, zoneLoad[n.Zone]*n.Weight/zoneWeight[n.Zone], loads[i], 0.1, "load of node %d", i)
			share := loads[i] / float64(len(groups[0].Members))
			require.InDelta(t, share, homes[i], 2+share/10, "homes of node %d", i)
		}
	}
}

func anyFleet(t *rapid.T) []Node {
	machines, zones := rapid.IntRange(1, 12).Draw(t, "machines"), rapid.IntRange(1, 5).Draw(t, "zones")
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Node {
		m := rapid.IntRange(0, machines-1).Draw(t, "machine")
		return Node{Zone: fmt.Sprint(m % zones), Machine: fmt.Sprint(m), Weight: rapid.Float64Range(0.1, 10).Draw(t, "weight")}
	}), 1, 20).Draw(t, "nodes")
}

func TestAnyFleetSpreadsEachGroupAsWidelyAsItCan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, replicas := anyFleet(t), rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		// Half of the time the fleet grows from a part of itself.
		first := nodes[:rapid.IntRange(len(nodes)/2, len(nodes)).Draw(t, "first")]
		all := make([]int, len(nodes))
		for i := range all {
			all[i] = i
		}
		for _, members := range Plan(nodes, placed(first, 100, replicas), replicas) {
			require.Len(t, members, min(replicas, distinct(nodes, all, machineOf)))
			require.Equal(t, len(members), distinct(nodes, members, machineOf))
			require.Equal(t, min(replicas, distinct(nodes, all, zoneOf)), distinct(nodes, members, zoneOf))
		}
	})
}

func TestAnyChangeKeepsEveryCopyUsesOnlyOpenNodesAndComesToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := anyFleet(t)
		before := placed(nodes, 100, 3)
		for i := range nodes {
			nodes[i].State = rapid.SampledFrom([]State{Open, Open, Full, Absent, Leaving}).Draw(t, "state")
			nodes[i].Weight = rapid.Float64Range(0.1, 10).Draw(t, "weight")
		}
		before[0].Fixed = true
		after := groupsOf(Plan(nodes, before, 3))
		require.Equal(t, before[0].Members, after[0].Members)
		for g := range before {
			require.Equal(t, len(before[g].Members), distinct(nodes, after[g].Members, machineOf))
			for _, n := range after[g].Members {
				require.True(t, nodes[n].State == Open || slices.Contains(before[g].Members, n))
			}
			for _, n := range before[g].Members {
				require.True(t, nodes[n].State != Absent || slices.Contains(after[g].Members, n))
			}
		}
		after[0].Fixed = true
		for g, members := range Plan(nodes, after, 3) {
			require.Equal(t, after[g].Members, members)
		}
	})
}

func TestLoadsFollowWeights(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := fleetOf(rapid.IntRange(12, 30).Draw(t, "nodes"), rapid.IntRange(1, 5).Draw(t, "zones"))
		for i := range nodes {
			nodes[i].Weight = rapid.Float64Range(1, 3).Draw(t, "weight")
		}
		requireFair(t, nodes, placed(nodes, 2048, 3))
	})
}

func TestChangesMoveCloseToTheLeast(t *testing.T) {
	for _, size := range []struct{ nodes, zones int }{{4, 1}, {12, 3}, {50, 4}, {1100, 3}} {
		nodes := fleetOf(size.nodes, size.zones)
		before := placed(nodes, allGroups, 3)
		requireFair(t, nodes, before)
		for _, change := range []struct {
			name       string
			add, drain int
		}{{"add", 1, 0}, {"double", size.nodes, 0}, {"drain", 0, 1}, {"replace", 1, 1}} {
			t.Run(fmt.Sprint(change.name, size.nodes), func(t *testing.T) {
				nodes := fleetOf(size.nodes+change.add, size.zones)
				if change.drain > 0 {
					nodes[size.nodes%size.zones].State = Leaving
				}
				after := groupsOf(Plan(nodes, before, 3))
				requireFair(t, nodes, after)
				was, _ := tally(nodes, before)
				is, _ := tally(nodes, after)
				least := 0.0
				for i := range nodes {
					least += max(0, is[i]-was[i])
					require.True(t, nodes[i].State != Leaving || is[i] == 0)
				}
				t.Logf("%v copies; the least is %v", copies(before, after), least)
				require.LessOrEqual(t, copies(before, after), 1.1*least)
			})
		}
	}
}

func TestAFullDiskIsUsedOnlyForLackOfAnother(t *testing.T) {
	nodes := fleetOf(4, 1)
	nodes[0].State = Full
	loads, _ := tally(nodes, placed(nodes, 100, 3))
	require.Equal(t, []float64{0, 100, 100, 100}, loads)
	loads, _ = tally(nodes[:3], placed(nodes[:3], 100, 3))
	require.Equal(t, []float64{100, 100, 100}, loads)
}

func TestAPinnedGroupMovesToItsMachinesAndStays(t *testing.T) {
	nodes := fleetOf(9, 3)
	groups := placed(nodes, 100, 3)
	for g := range 50 {
		groups[g].Pin = []string{"machine0", "machine3", "machine6"}
	}
	for _, members := range Plan(nodes, groups, 3)[:50] {
		require.ElementsMatch(t, []int{0, 3, 6}, members)
	}
}

func TestReplicasGoFromThreeToFiveAndBack(t *testing.T) {
	nodes := fleetOf(12, 3)
	three := placed(nodes, 1024, 3)
	five := groupsOf(Plan(nodes, three, 5))
	requireFair(t, nodes, five)
	require.InEpsilon(t, 2*1024, copies(three, five), 0.05)
	three = groupsOf(Plan(nodes, five, 3))
	requireFair(t, nodes, three)
	require.Less(t, copies(five, three), 50.0)
	for _, group := range three {
		require.Len(t, group.Members, 3)
		require.Equal(t, 3, distinct(nodes, group.Members, zoneOf))
	}
}

func BenchmarkPlan(b *testing.B) {
	nodes := fleetOf(1100, 3)
	groups := placed(nodes, allGroups, 3)
	lopsided := fleetOf(1400, 3)
	for i := 1100; i < len(lopsided); i++ {
		lopsided[i].Zone = "zone0"
	}
	for _, c := range []struct {
		name   string
		nodes  []Node
		groups []Group
	}{
		{"first", nodes, make([]Group, allGroups)},
		{"at rest", nodes, groups},
		{"300 more in one zone", lopsided, groups},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				Plan(c.nodes, c.groups, 3)
			}
		})
	}
}
