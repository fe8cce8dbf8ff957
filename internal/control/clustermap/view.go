// Package clustermap keeps what the whole cluster must agree on: which nodes
// exist, where each group lives, and a few settings. It is stored in etcd as
// versioned rows, which every process caches through a Client, so control is
// never on the path of a push or a read.
//
// The caches are also control's backup. A client that knows a newer row than
// control does writes it back, and the planner then waits until it has heard
// from every node.
package clustermap

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// Format is the version of the rows, and of a snapshot that only lists them.
const Format = 1

// Keys of rows.
const (
	ClusterRow  = "cluster"
	RecoveryRow = "recovery"
	groupRows   = "group/"
	NodeRows    = "node/"
	PinRows     = "pin/"
	HotRows     = "hot/"
	valueRows   = "value/"
)

// View is every row at one moment. It never changes.
type View struct {
	// groups holds the configurations, which are most rows; rows holds the others.
	groups    tree[groupKey, *pb.Config]
	rows      tree[rowKey, *Row]
	values    values
	cluster   *Cluster
	doublings uint32
	// reopenings is the sum of the groups' lineages.
	reopenings uint64
	// reopeningRanks is the sum of their protocol.ReopeningRank.
	reopeningRanks uint64
	// nodes counts the nodes' rows, and nodesVersion is the sum of their versions.
	nodes        int
	nodesVersion uint64
	// The digests are the sums of the hashes of the groups' rows, and of the others.
	groupsDigest, othersDigest uint64
	// These are worked out when they are first asked for, and later views share them until they no longer hold.
	configs     func() []*pb.Config
	sortedNodes func() []*Node
	nodesByName func() map[string]*Node
	// snapshot is the view's own, since a node saves each in two files. It is nil in the empty view.
	snapshot func() []byte
	// records keeps each node's witness.Record for GivesUp. It is nil in the empty view.
	records *sync.Map
	// holdings is nil in the empty view.
	holdings *holdings
}

type groupKey uint32

func (k groupKey) less(other groupKey) bool { return k < other }

// rowKey is a row's key, cut after its first slash. A node can then be found without making a string.
type rowKey struct{ kind, name string }

func keyOf(key string) rowKey {
	cut := strings.IndexByte(key, '/') + 1
	return rowKey{key[:cut], key[cut:]}
}

func (k rowKey) less(other rowKey) bool {
	if k.kind != other.kind {
		return k.kind < other.kind
	}
	return k.name < other.name
}

// Cluster returns the cluster's settings, or nil before the first placement.
func (v *View) Cluster() *Cluster { return v.cluster }

// TrustDisks reports whether the operator has said that no node's disk is ever put back to an older copy.
func (v *View) TrustDisks() bool { return v.Cluster().GetTrustDisks() }

// Node returns a node, or nil.
func (v *View) Node(name string) *Node { return v.rows.get(rowKey{NodeRows, name}).GetNode() }

// Nodes returns the nodes that have not been removed, in order of name.
func (v *View) Nodes() []*Node {
	return slices.DeleteFunc(v.AllNodes(), func(n *Node) bool { return n.State == State_REMOVED })
}

// Disks returns the present disk of each node that has one and has not been removed.
func (v *View) Disks() (disks []protocol.Peer) {
	for _, row := range v.Under(NodeRows) {
		if n := row.Node; n.State != State_REMOVED && n.Disk != 0 && !n.Lost {
			disks = append(disks, protocol.Peer{Node: n.Info.Name, Disk: n.Disk})
		}
	}
	return disks
}

// AllNodes is Nodes with the removed ones too.
func (v *View) AllNodes() []*Node {
	if v.nodes == 0 {
		return nil
	}
	return slices.Clone(v.sortedNodes())
}

func (v *View) sortNodes() (nodes []*Node) {
	for _, row := range v.Under(NodeRows) {
		nodes = append(nodes, row.Node)
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return CompareNames(a.Info.Name, b.Info.Name) })
	return nodes
}

func (v *View) indexNodes() map[string]*Node {
	nodes := make(map[string]*Node, v.nodes)
	for name, row := range v.Under(NodeRows) {
		nodes[name] = row.Node
	}
	return nodes
}

// NodesVersion rises with every change to a node's row.
func (v *View) NodesVersion() uint64 { return v.nodesVersion }

// CompareNames puts node2 before node10.
func CompareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	return cmp.Or(strings.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// Rush is about how long control needs to answer every node once, as after a restart. A node adds that to its timeouts.
// If it gave up sooner and asked again, a large fleet would keep control busy with requests that nobody waits for.
func (v *View) Rush() time.Duration { return time.Duration(v.nodes) * time.Millisecond }

// Recovery returns nil unless control has ever lost data.
func (v *View) Recovery() *Recovery { return v.Row(RecoveryRow).GetRecovery() }

// Under yields the rows whose keys start with prefix, by the rest of the key. The prefix has a slash.
func (v *View) Under(prefix string) iter.Seq2[string, *Row] {
	return func(yield func(string, *Row) bool) {
		for _, row := range v.rows.from(keyOf(prefix)) {
			if rest, ok := strings.CutPrefix(row.Key, prefix); !ok || !yield(rest, row) {
				return
			}
		}
	}
}

func (v *View) len() int { return v.rows.len() + v.groups.len() }

// others returns the rows that are not groups'.
func (v *View) others() (rows []*Row) {
	for _, row := range v.rows.from(rowKey{}) {
		rows = append(rows, row)
	}
	return rows
}

func (v *View) all() []*Row {
	rows := slices.Grow(v.others(), v.groups.len())
	for _, c := range v.groups.from(0) {
		rows = append(rows, GroupRow(c))
	}
	return rows
}

// newerThan returns the rows that other lacks, or has in an older version.
func (v *View) newerThan(other *View) []*Row {
	return slices.DeleteFunc(v.all(), func(row *Row) bool { return other.Like(row).GetVersion() >= row.Version })
}

// Like returns the view's row with the same key as row, or nil. For one under its floor it returns row itself.
func (v *View) Like(row *Row) *Row {
	if v.isDropped(row.Key) {
		return row
	}
	if row.Config == nil {
		return v.Row(row.Key)
	}
	if c := v.Config(row.Config.Group); c != nil {
		return &Row{Key: row.Key, Version: c.Version, Config: c}
	}
	return nil
}

// With returns v with those of rows that it lacks and that are no older than its own, and those rows.
func (v *View) With(rows []*Row) (*View, []*Row) {
	next := new(*v)
	next.groups, next.rows = v.groups.copy(), v.rows.copy()
	next.records, next.configs = new(sync.Map), sync.OnceValue(next.listConfigs)
	next.snapshot = sync.OnceValue(next.encode)
	if slices.ContainsFunc(rows, isValue) {
		next.values = v.values.copy()
	}
	taken := make([]*Row, 0, len(rows))
	for _, row := range rows {
		old := next.Like(row)
		if old.GetVersion() > row.Version || old.EqualVT(row) {
			continue
		}
		taken = append(taken, row)
		if row.Config == nil {
			next.othersDigest += hashOf(row) - hashOf(old)
			next.setRow(old, row)
		} else {
			next.groupsDigest += hashOf(row) - hashOf(old)
			next.setConfig(old.GetConfig(), row.Config)
		}
	}
	if next.Groups() != v.Groups() {
		next.reopenings, next.reopeningRanks = 0, 0
		for _, c := range next.groups.from(0) {
			next.countReopenings(nil, c)
		}
	}
	next.holdings = v.holdingsAfter(next, taken)
	return next, taken
}

func hashOf(row *Row) uint64 {
	if row == nil {
		return 0
	}
	size := row.SizeVT()
	data := slices.Grow(make([]byte, 0, 256), size)[:size] // Most rows then stay on the stack.
	_, _ = row.MarshalToSizedBufferVT(data)                // See encode.
	return xxhash.Sum64(data)
}

// Digest is the same for views with the same rows.
func (v *View) Digest() string { return strconv.FormatUint(v.groupsDigest+v.othersDigest, 36) }

// DigestWithoutGroups is the same for views that differ only in the groups' configurations.
func (v *View) DigestWithoutGroups() uint64 { return v.othersDigest }

func (v *View) setRow(old, row *Row) {
	v.rows.set(keyOf(row.Key), row)
	if isValue(row) {
		v.setValue(old, row)
	}
	switch row.Key {
	case ClusterRow:
		v.cluster = row.Cluster
	case DoublingsRow:
		v.doublings = uint32(row.Version)
	}
	if row.Node == nil {
		return
	}
	if old == nil {
		v.nodes++
	}
	v.nodesVersion += row.Version - old.GetVersion()
	v.sortedNodes = sync.OnceValue(v.sortNodes)
	v.nodesByName = sync.OnceValue(v.indexNodes)
}

func (v *View) setConfig(old, c *pb.Config) {
	v.groups.set(groupKey(c.Group), c)
	v.countReopenings(old, c)
}

func (v *View) countReopenings(old, c *pb.Config) {
	if v.isPrepared(c.Group) {
		return
	}
	v.reopenings += c.Lineage - old.GetLineage()
	v.reopeningRanks += protocol.ReopeningRank(c) - protocol.ReopeningRank(old)
}

func viewOf(rows []*Row) *View {
	v, _ := new(View).With(rows)
	return v
}

// Successor returns the configuration that follows c.
func (v *View) Successor(c *pb.Config, members, next []*pb.Member) *pb.Config {
	version := max(c.Version+1, v.Recovery().GetLeastVersion(), protocol.LeastVersionAfter(v.doublings))
	return &pb.Config{Group: c.Group, Version: version, Members: members, Next: next, Lineage: c.Lineage, Reopening: c.Reopening}
}

// GroupRow returns the row that holds a configuration.
func GroupRow(c *pb.Config) *Row {
	return &Row{Key: groupRows + strconv.Itoa(int(c.Group)), Version: c.Version, Config: c}
}

// Revise returns an empty row to follow old, which may be nil. Its version
// follows the clock, so that it also outranks what control may have forgotten.
func Revise(key string, old *Row) *Row {
	return &Row{Key: key, Version: max(old.GetVersion()+1, uint64(time.Now().UnixMilli()))}
}

func encode(m interface{ MarshalVT() ([]byte, error) }) string {
	data, _ := m.MarshalVT() // Generated code fails only for foreign message types.
	return string(data)
}

// Sound reports whether a member's disk can still come back. It is for walks over all groups, and its first call walks all nodes.
func (v *View) Sound(m *pb.Member) bool {
	if v.nodes == 0 {
		return false
	}
	n := v.nodesByName()[m.Node]
	return n.GetDisk() == m.Disk && n.GetState() != State_REMOVED
}

// Closed reports whether a group has lost a majority of its members' disks.
func (v *View) Closed(c *pb.Config) bool { return !protocol.IsMajority(c.GetMembers(), v.Sound) }

// Reopened returns the groups that have ever been reopened.
func (v *View) Reopened() (configs []*pb.Config) {
	if v.reopenings == 0 {
		return nil
	}
	for _, c := range v.groups.from(0) {
		if c.GetLineage() > 0 && !v.isPrepared(c.Group) {
			configs = append(configs, c)
		}
	}
	return configs
}

// Reopenings rises whenever a group is reopened.
func (v *View) Reopenings() uint64 { return v.reopenings }

// ReopeningRanks rises whenever a group is reopened or handed over.
func (v *View) ReopeningRanks() uint64 { return v.reopeningRanks }

// EditNodes returns the rows that result from changing each named node.
func (v *View) EditNodes(names []string, change func(*Node)) (rows []*Row, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		old := v.Row(NodeRows + name)
		if old == nil {
			return nil, fmt.Errorf("%w: there is no node %q", ErrRefused, name)
		}
		row := Revise(old.Key, old)
		row.Node = old.Node.CloneVT()
		change(row.Node)
		if !row.Node.EqualVT(old.Node) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// EditCluster returns the row that results from changing the cluster's settings.
func (v *View) EditCluster(change func(*Cluster)) *Row {
	row := Revise(ClusterRow, v.Row(ClusterRow))
	row.Cluster = v.Cluster().CloneVT()
	change(row.Cluster)
	return row
}

// Config returns a group's configuration, or nil.
func (v *View) Config(group uint32) *pb.Config { return v.groups.get(groupKey(group)) }

// Configs returns every group's configuration, by group. The first call walks them all. The caller must not change the result.
func (v *View) Configs() []*pb.Config {
	if v.groups.len() == 0 {
		return nil
	}
	return v.configs()
}

func (v *View) listConfigs() []*pb.Config {
	configs := make([]*pb.Config, 0, v.groups.len())
	for group, c := range v.groups.from(0) {
		if v.isPrepared(c.Group) {
			break
		}
		missing := make([]*pb.Config, int(group)-len(configs)) // A control that is being rebuilt lacks some.
		configs = append(append(configs, missing...), c)
	}
	return configs
}

// Row returns the row with a key that is not a group's, or nil.
func (v *View) Row(key string) *Row { return v.rows.get(keyOf(key)) }
