package protocol

import (
	"maps"
	"slices"
)

// A refill or a drain changes a few of a node's thousands of groups, many times a second. So the map tells a node which of its groups
// have changed, and whatever the node derives from them is brought up to date from those alone.

// keptChanges is how many changes an index remembers beyond two for each of the node's groups. Whoever is further behind
// looks at every group, which then costs about as much as the changes would have.
const keptChanges = 4096

// nodeIndex lets a node find its own groups without a walk over those of the whole fleet.
type nodeIndex struct {
	// groups is in order, and is replaced, never changed. It has yet to take in the groups of joinedOrLeft.
	groups       []uint32
	joinedOrLeft map[uint32]bool
	// count and moving count the node's groups, and those of them that are moving.
	count, moving int
	// changed has the group of each change, apart from the first few that have been forgotten.
	changed   []uint32
	forgotten uint64
}

// update takes note of a group's new configuration. Old may be nil.
func (x *nodeIndex) update(node string, old, now *known) {
	wasIn, isIn := old.has(node), now.has(node)
	if !wasIn && !isIn {
		return
	}
	if wasIn {
		x.tally(old, -1)
	}
	if isIn {
		x.tally(now, 1)
	}
	if wasIn != isIn {
		if x.joinedOrLeft == nil {
			x.joinedOrLeft = map[uint32]bool{}
		}
		x.joinedOrLeft[now.config.Group] = isIn
	}
	if x.changed = append(x.changed, now.config.Group); len(x.changed) > keptChanges+2*x.count {
		half := len(x.changed) / 2
		x.changed, x.forgotten = slices.Clone(x.changed[half:]), x.forgotten+uint64(half)
	}
}

func (x *nodeIndex) tally(k *known, by int) {
	if x.count += by; IsMoving(k.config) {
		x.moving += by
	}
}

func (x *nodeIndex) changes() uint64 { return x.forgotten + uint64(len(x.changed)) }

// index needs mu.
func (m *Map) index(node string) *nodeIndex {
	if m.indexes[node] == nil {
		m.fill(node, 0)
	}
	return m.indexes[node]
}

// fill makes a node's index afresh. Its count of changes goes on from forgotten.
func (m *Map) fill(node string, forgotten uint64) {
	index, configs := &nodeIndex{forgotten: forgotten}, m.table.Load().configs
	for group := range configs {
		index.update(node, nil, configs[group].Load())
	}
	m.indexes[node] = index
}

// GroupsOf returns, in order, the groups in which some disk of a node is an old or a new member. The caller must not change the result.
func (m *Map) GroupsOf(node string) []uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	index := m.index(node)
	if index.joinedOrLeft != nil {
		index.groups, index.joinedOrLeft = withChanges(index.groups, index.joinedOrLeft), nil
	}
	return index.groups
}

// HelpsToMove reports whether one of a node's groups is moving.
func (m *Map) HelpsToMove(node string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index(node).moving > 0
}

// ChangesOf rises whenever the map learns a configuration of a group that a node is in, or was in until then.
func (m *Map) ChangesOf(node string) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index(node).changes()
}

// ChangedSince returns, in order, the groups for which ChangesOf has risen since it was seen, and what it is now.
// It may return more. With zero it returns at least all of the node's groups.
func (m *Map) ChangedSince(node string, seen uint64) (groups []uint32, now uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	index := m.index(node)
	if seen < index.forgotten {
		groups = make([]uint32, m.Groups())
		for i := range groups {
			groups[i] = uint32(i)
		}
	} else if seen < index.changes() {
		groups = slices.Clone(index.changed[seen-index.forgotten:])
		slices.Sort(groups)
	}
	return slices.Compact(groups), index.changes()
}

// withChanges returns a copy of a sorted list, with each group of isIn added or left out.
func withChanges(sorted []uint32, isIn map[uint32]bool) []uint32 {
	merged := make([]uint32, 0, len(sorted)+len(isIn))
	for _, group := range slices.Sorted(maps.Keys(isIn)) {
		at, found := slices.BinarySearch(sorted, group)
		if merged = append(merged, sorted[:at]...); isIn[group] {
			merged = append(merged, group)
		}
		if found {
			at++
		}
		sorted = sorted[at:]
	}
	return append(merged, sorted...)
}
