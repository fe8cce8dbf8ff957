package protocol

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Joint reports whether the group is moving.
func (c *Config) Joint() bool { return len(c.GetNext()) > 0 }

// Majority reports whether the members for which yes holds are a majority:
// in a joint configuration, of the old members and of the new.
func (c *Config) Majority(yes func(*Member) bool) bool {
	return IsMajority(c.GetMembers(), yes) && (!c.Joint() || IsMajority(c.Next, yes))
}

// IsMajority reports whether yes holds for more than half of members.
func IsMajority(members []*Member, yes func(*Member) bool) bool {
	n := 0
	for _, m := range members {
		if yes(m) {
			n++
		}
	}
	return 2*n > len(members)
}

// Quorum reports whether peers include a majority.
func (c *Config) Quorum(peers []Peer) bool {
	return c.Majority(func(m *Member) bool { return m.Among(peers) })
}

// Reachable reports whether a majority seems to be up. A disk that is being replaced is not, though its node is.
func (c *Config) Reachable(env Env) bool {
	return c.Majority(func(m *Member) bool {
		replaced := slices.ContainsFunc(c.Next, func(next *Member) bool { return next.Node == m.Node && next.Disk != m.Disk })
		return !replaced && env.UpFor(m.Node) > 0
	})
}

// Has reports whether p is an old or a new member.
func (c *Config) Has(p Peer) bool {
	return slices.ContainsFunc(c.GetMembers(), p.Is) || slices.ContainsFunc(c.GetNext(), p.Is)
}

// Additions returns the members that a joint configuration adds.
func (c *Config) Additions() []*Member {
	return slices.DeleteFunc(slices.Clone(c.Next), func(m *Member) bool { return slices.ContainsFunc(c.Members, m.EqualVT) })
}

// Believes reports whether a peer's word on what is committed is about this lineage.
// A disk from before a reopening has the name of a member, but another id and an older epoch.
func (c *Config) Believes(p Peer, epoch *Epoch) bool {
	return c.GetLineage() == 0 || c.Has(p) || epoch.GetVersion() >= c.Version
}

// Nodes returns each member's node once, the group's home first.
func (c *Config) Nodes() []string {
	nodes := make([]string, 0, len(c.GetMembers())+1)
	for _, members := range [][]*Member{c.GetMembers(), c.GetNext()} {
		for _, m := range members {
			if !slices.Contains(nodes, m.Node) {
				nodes = append(nodes, m.Node)
			}
		}
	}
	return nodes
}

// GroupOf returns the group of a repository in a cluster of that many groups.
// A fork, named parent~anything, lives beside its parent.
func GroupOf(repo string, groups uint32) uint32 {
	parent, _, _ := strings.Cut(repo, "~")
	return uint32(xxhash.Sum64String(parent) % uint64(groups))
}

// Map is a process's cache of every group's configuration. It is safe for concurrent use.
type Map struct {
	configs []atomic.Pointer[Config]
}

// NewMap returns a map that knows no configuration yet.
func NewMap(groups uint32) *Map { return &Map{configs: make([]atomic.Pointer[Config], groups)} }

// Groups returns the number of groups in the cluster.
func (m *Map) Groups() uint32 { return uint32(len(m.configs)) }

// Group returns the group of a repository.
func (m *Map) Group(repo string) uint32 { return GroupOf(repo, m.Groups()) }

// Config returns the newest known configuration of a group, or nil.
func (m *Map) Config(group uint32) *Config {
	if group >= m.Groups() {
		return nil
	}
	return m.configs[group].Load()
}

// Learn keeps c if it is newer than what the map has, and reports whether it was.
func (m *Map) Learn(c *Config) bool {
	if c == nil || c.Group >= m.Groups() {
		return false
	}
	for slot := &m.configs[c.Group]; ; {
		old := slot.Load()
		if old.GetVersion() >= c.Version {
			return false
		}
		if slot.CompareAndSwap(old, c) {
			return true
		}
	}
}

// Among reports whether one of peers is the member.
func (m *Member) Among(peers []Peer) bool { return slices.Contains(peers, Peer{m.Node, m.Disk}) }

// Shared returns, for each of node's peers, the groups that both are in, in order.
func (m *Map) Shared(node string) map[string][]uint32 {
	shared := map[string][]uint32{}
	is := func(member *Member) bool { return member.Node == node }
	for group := range m.Groups() {
		if c := m.Config(group); slices.ContainsFunc(c.GetMembers(), is) || slices.ContainsFunc(c.GetNext(), is) {
			for _, peer := range c.Nodes() {
				shared[peer] = append(shared[peer], group)
			}
		}
	}
	delete(shared, node)
	return shared
}
