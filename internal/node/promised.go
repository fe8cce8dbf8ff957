package node

import (
	"cmp"
	"slices"

	"quorate/internal/control/clustermap"
)

// promisedPastTheMap tells the planner of the groups whose present configurations control may have forgotten.
func (n *node) promisedPastTheMap() (promised []*clustermap.Promised) {
	for group, epoch := range n.store.PromisesPast(n.control.Map()) {
		digest := n.store.GroupDigest(group)
		promised = append(promised, &clustermap.Promised{Group: group, Version: epoch.Version, Left: epoch.Round == 0 && digest == 0, Digest: digest})
	}
	if len(promised) == 0 {
		return nil
	}
	recorded := map[uint32]bool{}
	n.replicaLoop.Do(func() {
		for _, repo := range n.roles.Load().Replica.Unfinished() {
			recorded[n.control.Map().Group(repo)] = true
		}
	})
	for _, p := range promised {
		p.Recorded = recorded[p.Group]
	}
	slices.SortFunc(promised, func(a, b *clustermap.Promised) int { return cmp.Compare(a.Group, b.Group) })
	return promised
}
