package planner

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/report"
)

// writable reports whether a member can take part in a push now.
func (f *fleet) writable(m *pb.Member) bool { return f.view.Sound(m) && f.takes(f.index[m.Node]) }

// countRepositories goes by each group's fullest copy, as a stale one may lack some.
func (f *fleet) countRepositories() *types.Repositories {
	configs := f.view.Configs()
	sizes := make([]int, len(configs))
	for i, c := range f.conditions {
		for at, group := range c.usage.GetGroups() {
			if int(group) < len(configs) && at < len(c.usage.GroupSizes) && slices.Contains(protocol.NodesOf(configs[group]), f.nodes[i].Info.Name) {
				sizes[group] = max(sizes[group], int(c.usage.GroupSizes[at]))
			}
		}
	}
	counts := &types.Repositories{}
	for group, c := range configs {
		counts.Total += sizes[group]
		switch {
		case !f.available(c):
			counts.Unavailable += sizes[group]
		case !protocol.IsMajority(c.Members, f.writable):
			counts.Unwritable += sizes[group]
		case len(c.Members) < int(f.view.Cluster().Replicas) || slices.ContainsFunc(c.Members, func(m *pb.Member) bool { return !f.writable(m) }):
			counts.Short += sizes[group]
		}
	}
	return counts
}

// addStale counts a stale copy as missing. Nodes say only how many they have, and each of one node's is of another repository.
// So the count of those with too few copies is exact if one node is behind and all are up, and otherwise the least that it can be.
func addStale(counts *types.Repositories, nodes []types.NodeStatus) {
	for _, n := range nodes {
		counts.Total = max(counts.Total, n.Stale) // The nodes' reports may be older than their answers.
		counts.Short = max(counts.Short, n.Stale-counts.RefusingPushes())
	}
}

// acquitGateways drops a gateway's complaint that it cannot reach a group, if the survey found no majority of that group either.
func (f *fleet) acquitGateways(processes []types.Presence) {
	configs := f.view.Configs()
	for i, p := range processes {
		repo, unreached := strings.CutPrefix(p.Fault, types.CannotReach)
		if unreached && len(configs) > 0 && !f.available(configs[protocol.GroupOf(repo, uint32(len(configs)))]) {
			processes[i].Fault = ""
		}
	}
}

// busiest adds up what the gateways that are up have said.
func busiest(processes []types.Presence) (all []types.Busy) {
	requests := map[string]int{}
	for _, p := range processes {
		for _, busy := range p.Busiest {
			if p.Up {
				requests[busy.Repo] += busy.Requests
			}
		}
	}
	for repo, count := range requests {
		all = append(all, types.Busy{Repo: repo, Requests: count})
	}
	slices.SortFunc(all, func(a, b types.Busy) int { return cmp.Or(b.Requests-a.Requests, strings.Compare(a.Repo, b.Repo)) })
	return all[:min(len(all), report.ShownNames)]
}
