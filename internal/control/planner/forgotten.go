package planner

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// A node's promise to a version above the map's shows that a configuration has been forgotten, with every copy of it. The
// map's members may have left the group since. A move from them would outrank the promises, and have them serve their empty disks.
// So such a group takes no step but one: back to its members if no move took effect, or to its holders on an operator's word.
// Promises do not say who the last members were, so no set of holders proves to be a majority of them.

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
			if f.nodes[n].State != clustermap.State_REMOVED && promised.Group < f.view.Groups() && promised.Version > f.view.Config(promised.Group).Version {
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
	handover := !protocol.HasMajority(c, unaware)
	if handover {
		members = f.holders(c, promisers)
	}
	if members == nil {
		return nil
	}
	next := f.view.Successor(c, members, nil)
	for _, p := range promisers {
		next.Version = max(next.Version, p.Version+versionGap)
	}
	if handover {
		recorded := slices.ContainsFunc(promisers, promiser.GetRecorded)
		next.Reopening = protocol.HandedOver(c, recorded, rand.Uint64(), time.Now())
	}
	return next
}

// holders returns the promisers that have a group, if an operator has vouched for each, and every majority of them has all that any has.
func (f *fleet) holders(c *pb.Config, promisers []promiser) (members []*pb.Member) {
	if len(unheard(f.view, func(node string) bool { return f.conditions[f.index[node]].up })) > 0 {
		return nil
	}
	kept := slices.DeleteFunc(slices.Clone(promisers), func(p promiser) bool { return p.Left })
	// Any two that have an entry recorded may be all that have it, and a majority of five could miss both.
	unlike := func(p promiser) bool { return p.Digest != kept[0].Digest || p.Recorded && len(kept) > 4 }
	unvouched := func(p promiser) bool { return !f.trusted(p.node) }
	// A member of an empty group may look like one that has left. If all vouched-for promisers are empty, any members will do.
	if len(kept) < 2 && !slices.ContainsFunc(promisers, func(p promiser) bool { return p.Digest != 0 || p.Recorded || unvouched(p) }) {
		return c.Members
	}
	// One alone was no majority, so the others are nodes that the map does not name, and that have yet to start.
	if len(kept) < 2 || slices.ContainsFunc(kept, unlike) || slices.ContainsFunc(kept, unvouched) {
		return nil
	}
	for _, p := range kept {
		members = append(members, f.member(p.node))
	}
	return members
}

// trusted reports whether an operator has vouched for a node's present start.
func (f *fleet) trusted(node int) bool {
	word, now := f.nodes[node].Trusted, f.conditions[node].watermark
	return word != nil && word.Disk == now.GetDisk() && word.Starts == now.GetStarts()
}
