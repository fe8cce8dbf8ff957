package planner

import (
	"slices"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/clustermap"
)

// A node's promise to a version above the map's shows that a configuration has been forgotten, with every copy of it. The
// map's members may have left the group since. A move from them would outrank the promises, and have them serve their empty disks.
// So such a group takes no step but one: to members that the nodes' promises and holdings show to have all that was committed.

// promiser is a node that has promised a group more than the map knows.
type promiser struct {
	node int
	*clustermap.Promised
}

// forgotten returns the promisers of each group that has any.
func (f *fleet) forgotten() map[uint32][]promiser {
	groups := map[uint32][]promiser{}
	for n, c := range f.conditions {
		for _, promised := range c.usage.GetPromised() {
			if f.nodes[n].State != clustermap.State_REMOVED && promised.Version > f.view.Configs()[promised.Group].Version {
				groups[promised.Group] = append(groups[promised.Group], promiser{n, promised})
			}
		}
	}
	return groups
}

// recalled returns the configuration that takes the place of a forgotten one, or nil if the reports do not show a safe one.
func (f *fleet) recalled(c *pb.Config, promisers []promiser) *pb.Config {
	unaware := func(m *pb.Member) bool {
		return f.up(m) && !slices.ContainsFunc(promisers, func(p promiser) bool { return p.node == f.index[m.Node] })
	}
	members := c.Members
	// No later configuration takes effect without the promises of a majority of these, or of the members that a joint one adds.
	if !protocol.HasMajority(c, unaware) {
		members = f.holders(promisers)
	}
	if members == nil {
		return nil
	}
	next := f.view.Successor(c, members, nil)
	for _, p := range promisers {
		next.Version = max(next.Version, p.Version+versionGap)
	}
	return next
}

// holders returns the promisers that have a group, if every majority of them has all that was committed.
func (f *fleet) holders(promisers []promiser) (members []*pb.Member) {
	if len(unheard(f.view, func(node string) bool { return f.conditions[f.index[node]].up })) > 0 {
		return nil
	}
	kept := slices.DeleteFunc(slices.Clone(promisers), func(p promiser) bool { return p.Left })
	// Any two that have an entry recorded may be all that have it, and a majority of five could miss both.
	unlike := func(p promiser) bool { return p.Digest != kept[0].Digest || p.Recorded && len(kept) > 4 }
	// One alone was no majority, so the others are nodes that the map does not name, and that have yet to start.
	if len(kept) < 2 || slices.ContainsFunc(kept, unlike) {
		return nil
	}
	for _, p := range kept {
		members = append(members, f.member(p.node))
	}
	return members
}
