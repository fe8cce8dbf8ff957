package protocol

import (
	"maps"
	"slices"
	"strings"

	"quorate/internal/protocol/pb"
)

// Sharing lists a node's groups by the peers that it shares them with. It follows the map at the cost of the groups that have changed.
// What it returns is replaced and never changed, so a caller may go through it while the map moves on. It is not safe for concurrent use.
type Sharing[P comparable] struct {
	cluster *Map
	node    string
	peersIn func(*pb.Config) []P
	compare func(a, b P) int

	// seen is the count of the map's changes that the rest is for. Counted has the configuration under which each group is listed.
	seen    uint64
	counted map[uint32]*pb.Config
	groups  map[P][]uint32
	peers   []P
}

// NewSharing returns a list in which peersIn says with whom a node shares a group. That must be nobody if the node is not in it.
func NewSharing[P comparable](cluster *Map, node string, peersIn func(*pb.Config) []P, compare func(a, b P) int) *Sharing[P] {
	return &Sharing[P]{cluster: cluster, node: node, peersIn: peersIn, compare: compare, counted: map[uint32]*pb.Config{}, groups: map[P][]uint32{}}
}

// SharingOf lists a node's groups by the other nodes in them, whatever their disks.
func SharingOf(cluster *Map, node string) *Sharing[string] {
	return NewSharing(cluster, node, func(config *pb.Config) []string { return NodesBeside(config, node) }, strings.Compare)
}

// NodesBeside returns the other nodes of a group, or nil if node is not in it.
func NodesBeside(config *pb.Config, node string) []string {
	nodes := NodesOf(config)
	if i := slices.Index(nodes, node); i >= 0 {
		return slices.Delete(nodes, i, i+1)
	}
	return nil
}

// Groups returns, for each peer, the groups that it shares, in order.
func (s *Sharing[P]) Groups() map[P][]uint32 {
	s.follow()
	return s.groups
}

// Peers returns the keys of Groups, in order.
func (s *Sharing[P]) Peers() []P {
	s.follow()
	return s.peers
}

func (s *Sharing[P]) follow() {
	var changed []uint32
	if changed, s.seen = s.cluster.ChangedSince(s.node, s.seen); len(changed) == 0 {
		return
	}
	shares := map[P]map[uint32]bool{}
	note := func(group uint32, peers, except []P, isIn bool) {
		for _, peer := range peers {
			if slices.Contains(except, peer) {
				continue
			}
			if shares[peer] == nil {
				shares[peer] = map[uint32]bool{}
			}
			shares[peer][group] = isIn
		}
	}
	for _, group := range changed {
		config := s.cluster.Config(group)
		before, now := s.peersIn(s.counted[group]), s.peersIn(config)
		note(group, before, now, false)
		note(group, now, before, true)
		if s.counted[group] = config; len(now) == 0 {
			delete(s.counted, group)
		}
	}
	if len(shares) == 0 {
		return
	}
	s.groups = maps.Clone(s.groups)
	for peer, isIn := range shares {
		if s.groups[peer] = withChanges(s.groups[peer], isIn); len(s.groups[peer]) == 0 {
			delete(s.groups, peer)
		}
	}
	s.peers = slices.SortedFunc(maps.Keys(s.groups), s.compare)
}
