package protocol

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"quorate/internal/protocol/pb"
)

// Map is a process's cache of every group's configuration. It is safe for concurrent use.
type Map struct {
	table atomic.Pointer[table]
	// reads is nil except in tests.
	reads *atomic.Uint64

	// mu is held while a configuration is replaced.
	mu sync.Mutex
	// indexes has an entry for each node that was ever asked about, which is usually only the process itself.
	indexes map[string]*nodeIndex
}

// table has a place for each group.
type table struct {
	configs   []atomic.Pointer[known]
	doublings uint32
}

func newTable(groups, doublings uint32) *table {
	return &table{make([]atomic.Pointer[known], groups), doublings}
}

// known is a configuration, with its NodesOf.
type known struct {
	config *pb.Config
	nodes  []string
}

func knownOf(c *pb.Config) *known {
	nodes := NodesOf(c)
	for i, node := range nodes {
		nodes[i] = unique.Make(node).Value() // One copy of each name stays in the processor's cache.
	}
	return &known{c, slices.Clip(nodes)}
}

// nodeIndex lets a node find its own groups without a walk over those of the whole fleet.
type nodeIndex struct {
	groups map[uint32]struct{}
	// sorted lists the same groups, or is nil since the node joined or left one.
	sorted  []uint32
	changes uint64
}

// NewMap returns a map that knows no configuration yet.
func NewMap(groups uint32) *Map {
	m := &Map{indexes: map[string]*nodeIndex{}}
	m.table.Store(newTable(groups, 0))
	return m
}

// Groups returns the number of groups in the cluster.
func (m *Map) Groups() uint32 { return uint32(len(m.table.Load().configs)) }

// Group returns the group of a repository.
func (m *Map) Group(repo string) uint32 { return GroupOf(repo, m.Groups()) }

// Config returns the newest known configuration of a group, or nil.
func (m *Map) Config(group uint32) *pb.Config {
	config, _ := m.ConfigAndNodes(group)
	return config
}

// ConfigAndNodes returns Config and its NodesOf, which is shared and must not be changed.
func (m *Map) ConfigAndNodes(group uint32) (*pb.Config, []string) {
	if m.reads != nil {
		m.reads.Add(1)
	}
	if configs := m.table.Load().configs; int(group) < len(configs) {
		if k := configs[group].Load(); k != nil {
			return k.config, k.nodes
		}
	}
	return nil, nil
}

// CountReads lets a test count the configurations that are looked at, as a walk over the fleet shows in nothing else but time.
// No other call may be in progress.
func (m *Map) CountReads() *atomic.Uint64 {
	m.reads = new(atomic.Uint64)
	return m.reads
}

// Learn keeps c if it is newer than what the map has, and reports whether it was.
func (m *Map) Learn(c *pb.Config) bool {
	if c == nil || c.Group >= m.Groups() || m.Config(c.Group).GetVersion() >= c.Version || c.Version >= LeastVersionAfter(m.Doublings()+1) {
		return false
	}
	k := knownOf(c)
	m.mu.Lock()
	defer m.mu.Unlock()
	old, oldNodes := m.ConfigAndNodes(c.Group)
	if old.GetVersion() >= c.Version {
		return false
	}
	m.table.Load().configs[c.Group].Store(k)
	for node, index := range m.indexes {
		index.update(c.Group, slices.Contains(oldNodes, node), slices.Contains(k.nodes, node))
	}
	return true
}

func (x *nodeIndex) update(group uint32, wasIn, isIn bool) {
	if isIn {
		x.groups[group] = struct{}{}
	} else {
		delete(x.groups, group)
	}
	if wasIn != isIn {
		x.sorted = nil
	}
	if wasIn || isIn {
		x.changes++
	}
}

// index needs mu.
func (m *Map) index(node string) *nodeIndex {
	if m.indexes[node] == nil {
		m.indexes[node] = &nodeIndex{groups: map[uint32]struct{}{}}
		m.fill(m.indexes[node], node)
	}
	return m.indexes[node]
}

func (m *Map) fill(index *nodeIndex, node string) {
	for group := range m.Groups() {
		if _, nodes := m.ConfigAndNodes(group); slices.Contains(nodes, node) {
			index.update(group, false, true)
		}
	}
}

// GroupsOf returns, in order, the groups in which some disk of a node is an old or a new member. The caller must not change the result.
func (m *Map) GroupsOf(node string) []uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	index := m.index(node)
	if index.sorted == nil {
		index.sorted = slices.Sorted(maps.Keys(index.groups))
	}
	return index.sorted
}

// ChangesOf rises whenever the map learns a configuration of a group that a node is in, or was in until then.
func (m *Map) ChangesOf(node string) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index(node).changes
}

// Shared returns, for each of node's peers, the groups that both are in, in order.
func (m *Map) Shared(node string) map[string][]uint32 {
	shared := map[string][]uint32{}
	for _, group := range m.GroupsOf(node) {
		_, nodes := m.ConfigAndNodes(group)
		for _, peer := range nodes {
			shared[peer] = append(shared[peer], group)
		}
	}
	delete(shared, node)
	return shared
}
