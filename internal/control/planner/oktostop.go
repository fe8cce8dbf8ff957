package planner

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// CheckStop says whether the cluster would go on serving without some machines, zones or processes, and take them back without an operator.
func (a *Admin) CheckStop(ctx context.Context, names []string) (types.StopCheck, error) {
	s := a.Status(ctx)
	return checkStop(s, a.View().Configs(), names, func(host string) []string { return addressesOf(ctx, host) })
}

func checkStop(s *types.Status, configs []*pb.Config, names []string, resolve func(host string) []string) (types.StopCheck, error) {
	if !s.ControlUp { // The names of gateways are not known then.
		return types.StopCheck{Processes: names, Obstacles: []string{"control " + s.ControlFault}}, nil
	}
	stopping, hosts, err := processesOf(s, names, resolve)
	if err != nil {
		return types.StopCheck{}, err
	}
	obstacles := slices.DeleteFunc([]string{
		groupsObstacle(s.Nodes, configs, stopping), controlObstacle(s.Processes, stopping), gatewaysObstacle(s.Processes, stopping, hosts),
	}, func(obstacle string) bool { return obstacle == "" })
	processes := slices.SortedFunc(maps.Keys(stopping), clustermap.CompareNames)
	return types.StopCheck{OK: len(obstacles) == 0, Processes: processes, Obstacles: obstacles}, nil
}

// groupsObstacle requires that each group which loses a running member keeps a majority that is fit.
func groupsObstacle(nodes []types.NodeStatus, configs []*pb.Config, stopping map[string]bool) string {
	byName := map[string]types.NodeStatus{}
	for _, n := range nodes {
		byName[n.Name] = n
	}
	leaves := func(m *pb.Member) bool { return stopping[m.Node] && byName[m.Node].Up }
	remains := func(m *pb.Member) bool { return !stopping[m.Node] && unfitness(byName[m.Node]) == "" }
	groups, causes := 0, map[string]bool{}
	for _, c := range configs {
		if !slices.ContainsFunc(protocol.Voters(c), leaves) || protocol.HasMajority(c, remains) {
			continue
		}
		groups++
		for _, m := range protocol.Voters(c) {
			if !stopping[m.Node] && !remains(m) {
				causes[m.Node+" "+unfitness(byName[m.Node])] = true
			}
		}
	}
	switch {
	case groups == 0:
		return ""
	case len(causes) == 0:
		return fmt.Sprintf("%d groups have most of their copies there", groups)
	}
	return fmt.Sprintf("%d groups would have no majority that is current: %s", groups, report.Few(slices.Sorted(maps.Keys(causes))))
}

// unfitness says why a node could not stand in for another, or nothing if it could.
func unfitness(n types.NodeStatus) string {
	switch {
	case !n.Up:
		return "is down"
	case n.Incompatible:
		return "runs a version that cannot talk to the gateway"
	case n.WrongDisk || n.RefillingGroups > 0:
		return "is being refilled"
	case n.Waiting():
		return "does not count in all its groups yet"
	case n.ReadOnly:
		return "cannot write"
	case n.Stale > 0:
		return "has stale replicas"
	case len(n.Unchecked) > 0:
		return "could not compare itself with its peers"
	}
	return ""
}

// controlObstacle lets a lone control stop, since pushes go on without it and no later moment would be better.
func controlObstacle(processes []types.Presence, stopping map[string]bool) string {
	if all, leaving, left := countRole(processes, auth.Control, stopping); leaving > 0 && 2*left <= all && all > 2 {
		return fmt.Sprintf("only %d of %d controls would be up", left, all)
	}
	return ""
}

// gatewaysObstacle requires a gateway that goes on serving. Each of the hosts that stop may have one that has not said where it runs.
func gatewaysObstacle(processes []types.Presence, stopping map[string]bool, hosts int) string {
	_, leaving, left := countRole(processes, auth.Gateway, stopping)
	if leaving > 0 && left == 0 {
		return "no other gateway serves"
	}
	var unplaced []string
	for _, p := range processes {
		if p.Role == string(auth.Gateway) && serves(p) && !stopping[p.Name] && len(hostsOf(p)) == 0 {
			unplaced = append(unplaced, p.Name)
		}
	}
	if left > 0 && left <= min(hosts, len(unplaced)) {
		return fmt.Sprintf("the last gateways that serve may run there: %s; restart them on this version, which says where they run", report.Few(unplaced))
	}
	return ""
}

func serves(p types.Presence) bool { return p.Up && p.Fault == "" && p.Unready == "" }

// countRole counts a role's processes, and sorts those that work into the ones that stop and the others.
func countRole(processes []types.Presence, role auth.Role, stopping map[string]bool) (all, leaving, left int) {
	for _, p := range processes {
		if p.Role != string(role) {
			continue
		}
		all++
		if p.Up && stopping[p.Name] {
			leaving++
		} else if serves(p) {
			left++
		}
	}
	return all, leaving, left
}
