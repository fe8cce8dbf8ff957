package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// replan is Plan, and keeps what is known of each group.
func replan(nodes []Node, groups []Group) []Group {
	next := slices.Clone(groups)
	for g, members := range Plan(nodes, groups, 3) {
		next[g].Members = members
	}
	return next
}

func TestAHotGroupGetsItsNodesToItselfUntilItCools(t *testing.T) {
	nodes := fleetOf(120, 3)
	before := placed(nodes, 1800, 3)
	before[7].Hot = 1
	after := replan(nodes, before)
	require.ElementsMatch(t, before[7].Members, after[7].Members)
	loads, _ := tally(nodes, after)
	for _, n := range after[7].Members {
		require.InDelta(t, 1, loads[n], 0)
	}
	require.InDelta(t, 3*44, copies(before, after), 0, "only its neighbours move")

	after[7].Hot = 0
	requireFair(t, nodes, replan(nodes, after))
}

func TestTheLaterOfTwoHotGroupsLeavesTheirMachine(t *testing.T) {
	nodes := fleetOf(6, 3)
	before := placed(nodes, 600, 3)
	before[0].Members, before[1].Members = []int{0, 1, 2}, []int{0, 1, 2}
	before[0].Hot, before[1].Hot = 2, 1
	after := replan(nodes, before)
	require.ElementsMatch(t, []int{3, 4, 5}, after[0].Members)
	require.ElementsMatch(t, []int{0, 1, 2}, after[1].Members)
	requireFair(t, nodes, after) // So small a cluster has no node to spare.
}

func TestHotGroupsReserveATenthOfAZoneAtMost(t *testing.T) {
	nodes := fleetOf(60, 3)
	groups := placed(nodes, 1800, 3)
	for g := range 15 {
		groups[g].Hot = g + 1
	}
	loads, _ := tally(nodes, replan(nodes, groups))
	require.Len(t, slices.DeleteFunc(loads, func(load float64) bool { return load > 1 }), 6)
}

func TestHotGroupsBreakNoRuleAndComeToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := anyFleet(t)
		before := placed(nodes, 100, 3)
		for g := range rapid.IntRange(1, 8).Draw(t, "hot") {
			before[g].Hot = g + 1
		}
		after := replan(nodes, before)
		for g, group := range after {
			require.Equal(t, len(before[g].Members), distinct(nodes, group.Members, machineOf))
			require.Equal(t, distinct(nodes, before[g].Members, zoneOf), distinct(nodes, group.Members, zoneOf))
		}
		require.Zero(t, copies(after, replan(nodes, after)))
	})
}
