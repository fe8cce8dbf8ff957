package planner

import (
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// service is the worst that is true of a group. Those before unwritable refuse reads too.
type service int

const (
	// closed groups have lost a majority of their disks.
	closed service = iota
	// down groups have no majority up.
	down
	// held groups have one, but its members wait for a peer, or have promised a configuration that control has forgotten.
	held
	unwritable
	// short groups serve, with too few copies that are up and can write.
	short
	whole
)

// availability is the one account of what is served, for status, the page and the metrics.
type availability struct {
	ofGroup      []service
	groups       types.Groups
	repositories types.Repositories
	// refusesUncounted says that more repositories may be unavailable than are counted.
	refusesUncounted bool
}

func (f *fleet) availability() availability {
	configs, forgotten := f.view.Configs(), f.forgotten()
	sizes, counted := f.groupSizes()
	a := availability{groups: types.Groups{Total: len(configs)}}
	for group, c := range configs {
		s := f.service(c, forgotten[c.Group])
		a.ofGroup = append(a.ofGroup, s)
		a.repositories.Total += sizes[group]
		if !counted[group] {
			a.repositories.UncountedGroups++
			a.refusesUncounted = a.refusesUncounted || s < unwritable
		}
		switch s {
		case closed:
			a.groups.Closed++
			a.repositories.Unavailable += sizes[group]
		case down, held:
			a.groups.Unavailable++
			a.repositories.Unavailable += sizes[group]
		case unwritable:
			a.groups.Unwritable++
			a.repositories.Unwritable += sizes[group]
		case short:
			a.repositories.Short += sizes[group]
		}
		if protocol.IsMoving(c) {
			a.groups.Moving++
		}
		if len(f.survivors(c.Members)) < int(f.view.Cluster().Replicas) {
			a.groups.Short++
		}
	}
	return a
}

func (f *fleet) service(c *pb.Config, promisers []promiser) service {
	counts := func(m *pb.Member) bool {
		n := f.index[m.Node]
		_, waits := slices.BinarySearch(f.conditions[n].heldGroups, c.Group)
		return f.up(m) && !waits && !slices.ContainsFunc(promisers, func(p promiser) bool { return p.node == n })
	}
	writes := func(m *pb.Member) bool { return counts(m) && f.takes(f.index[m.Node]) }
	switch {
	case f.view.Closed(c):
		return closed
	case !protocol.IsMajority(c.Members, f.up):
		return down
	case !protocol.IsMajority(c.Members, counts):
		return held
	case !protocol.IsMajority(c.Members, writes):
		return unwritable
	case len(c.Members) < int(f.view.Cluster().Replicas) || slices.ContainsFunc(c.Members, func(m *pb.Member) bool { return !writes(m) }):
		return short
	}
	return whole
}

// groupSizes goes by each group's fullest copy, as a stale one may lack some repositories.
// A report that leaves a group out shows it to be empty only if the node still has the disk that held it.
func (f *fleet) groupSizes() (sizes []int, counted []bool) {
	configs := f.view.Configs()
	sizes, counted = make([]int, len(configs)), make([]bool, len(configs))
	for group, c := range configs {
		counted[group] = slices.ContainsFunc(c.Members, func(m *pb.Member) bool {
			return f.view.Sound(m) && f.conditions[f.index[m.Node]].usage != nil
		})
	}
	for i, c := range f.conditions {
		for at, group := range c.usage.GetGroups() {
			if int(group) < len(configs) && at < len(c.usage.GroupSizes) && slices.Contains(protocol.NodesOf(configs[group]), f.nodes[i].Info.Name) {
				sizes[group], counted[group] = max(sizes[group], int(c.usage.GroupSizes[at])), true
			}
		}
	}
	return sizes, counted
}

// addStale counts a stale copy as missing. Nodes say only how many they have, and each of one node's is of another repository.
// So the count of those with too few copies is exact if one node is behind and all are up, and otherwise the least that it can be.
func addStale(counts *types.Repositories, nodes []types.NodeStatus) {
	for _, n := range nodes {
		counts.Total = max(counts.Total, n.Stale) // The nodes' reports may be older than their answers.
		counts.Short = max(counts.Short, n.Stale-counts.RefusingPushes())
	}
}
