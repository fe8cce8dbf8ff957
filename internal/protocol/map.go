package protocol

import (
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

func (k *known) has(node string) bool { return k != nil && slices.Contains(k.nodes, node) }

func knownOf(c *pb.Config) *known {
	nodes := NodesOf(c)
	for i, node := range nodes {
		nodes[i] = unique.Make(node).Value() // One copy of each name stays in the processor's cache.
	}
	return &known{c, slices.Clip(nodes)}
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
	if m.Config(c.Group).GetVersion() >= c.Version {
		return false
	}
	old := m.table.Load().configs[c.Group].Swap(k)
	for node, index := range m.indexes {
		index.update(node, old, k)
	}
	return true
}
