package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

// fourMachines has every role on the first three, and a node on the fourth that shares no group with node1.
func fourMachines() (*types.Status, []*pb.Config) {
	s := &types.Status{ControlUp: true}
	for i, zone := range []string{"east", "west", "north", "east"} {
		host := fmt.Sprint("db", i+1)
		s.Nodes = append(s.Nodes, types.NodeStatus{Name: fmt.Sprint("node", i+1), Address: host + ":1", Machine: host, Zone: zone, Up: true})
		if i < 3 {
			s.Processes = append(s.Processes,
				types.Presence{Process: types.Process{Name: fmt.Sprint("control", i+1), Role: "control", Address: host + ":2"}, Up: true},
				types.Presence{Process: types.Process{Name: fmt.Sprint("gateway", i+1), Role: "gateway", Address: ":3"}, Up: true, Hosts: resolveDB(host)})
		}
	}
	return s, []*pb.Config{
		{Members: []*pb.Member{{Node: "node1"}, {Node: "node2"}, {Node: "node3"}}},
		{Members: []*pb.Member{{Node: "node4"}, {Node: "node2"}, {Node: "node3"}}},
	}
}

func resolveDB(host string) []string { return []string{strings.Replace(host, "db", "10.0.0.", 1)} }

func TestWhatMayBeStopped(t *testing.T) {
	calm := func(*types.Status) {}
	for _, c := range []struct {
		names     string
		trouble   func(*types.Status)
		processes string
		obstacle  string
	}{
		{"db1", calm, "control1 gateway1 node1", ""},
		{"node1", calm, "node1", ""},
		{"east gateway1", calm, "control1 gateway1 node1 node4", ""},
		{"node1 node2", calm, "node1 node2", "1 groups have most of their copies there"},
		{"db1", func(s *types.Status) { s.Nodes[3].Up = false }, "control1 gateway1 node1", ""},
		{"db2", func(s *types.Status) { s.Nodes[3].Up = false }, "control2 gateway2 node2", "node4 is down"},
		{"node4", func(s *types.Status) { s.Nodes[3].Up, s.Nodes[1].Up = false, false }, "node4", ""},
		{"node1", func(s *types.Status) { s.Nodes[1].Stale = 1 }, "node1", "node2 has stale replicas"},
		{"node1", func(s *types.Status) { s.Nodes[0].Stale = 1 }, "node1", ""},
		{"node1", func(s *types.Status) { s.Nodes[2].WaitingGroups = 1 }, "node1", "node3 does not count"},
		{"db2", func(s *types.Status) { s.Processes[0].Up = false }, "control2 gateway2 node2", "only 1 of 3 controls"},
		{"node1 db1", calm, "control1 gateway1 node1", ""},
		{"db1", func(s *types.Status) { s.Processes[0].Address = "10.0.0.1:2" }, "control1 gateway1 node1", ""},
		{"db1", func(s *types.Status) { s.Nodes[0].Address = "10.0.0.1:1" }, "control1 gateway1 node1", ""},
		{"db1", func(s *types.Status) { s.Processes[3].Up, s.Processes[5].Up = false, false }, "control1 gateway1 node1", "no other gateway"},
		{"db4", func(s *types.Status) { s.Processes[3].Up, s.Processes[5].Up = false, false }, "node4", ""},
		{"db1 gateway2", func(s *types.Status) { s.Processes[5].Unready = "stopping" }, "control1 gateway1 gateway2 node1", "no other gateway"},
		{"db1", func(s *types.Status) { s.Processes[1].Hosts, s.Processes[3].Up = nil, false }, "control1 node1", ""},
		{"db1", func(s *types.Status) {
			s.Processes[1].Hosts, s.Processes[3].Up, s.Processes[5].Up = nil, false, false
		}, "control1 node1", "may run there: gateway1"},
		{"gateway2 gateway3", func(s *types.Status) { s.Processes[1].Up = false }, "gateway2 gateway3", "no other gateway"},
		{"db1", func(s *types.Status) { s.ControlUp, s.ControlFault = false, controlHasNoMajority }, "db1", "control has no majority"},
	} {
		s, configs := fourMachines()
		c.trouble(s)
		check, err := checkStop(s, configs, strings.Fields(c.names), resolveDB)
		require.NoError(t, err)
		require.Equal(t, strings.Fields(c.processes), check.Processes)
		require.Equal(t, c.obstacle == "", check.OK, "%s: %v", c.names, check.Obstacles)
		require.Contains(t, strings.Join(check.Obstacles, "\n"), c.obstacle)
	}
}

func TestAStopNeedsBothSidesOfAMoveAndKnownNames(t *testing.T) {
	s, configs := fourMachines()
	_, err := checkStop(s, configs, []string{"db1", "db9"}, resolveDB)
	require.ErrorIs(t, err, clustermap.ErrRefused)
	require.ErrorContains(t, err, "db9")

	joint := &pb.Config{Members: configs[0].Members, Next: configs[1].Members}
	check, err := checkStop(s, []*pb.Config{joint}, []string{"node2", "node4"}, resolveDB)
	require.NoError(t, err)
	require.False(t, check.OK)
}
