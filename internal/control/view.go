// Package control keeps what the whole cluster must agree on: which nodes
// exist, where each group lives, and a few settings. It is stored in etcd as
// versioned rows, which every process caches through a Client, so control is
// never on the path of a push or a read.
//
// The caches are also control's backup. A client that knows a newer row than
// control does writes it back, and the planner then waits until it has heard
// from every node.
package control

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
)

// format is the version of everything that this package stores.
const format = 1

// Keys of rows.
const (
	clusterRow  = "cluster"
	recoveryRow = "recovery"
	groupRows   = "group/"
	nodeRows    = "node/"
	pinRows     = "pin/"
	valueRows   = "value/"
)

// View is every row at one moment. It never changes.
type View struct {
	// groups holds the configurations, which are most rows; rows holds the others.
	groups []*pb.Config
	rows   map[string]*Row
}

// Cluster returns the cluster's settings, or nil before the first placement.
func (v *View) Cluster() *Cluster { return v.rows[clusterRow].GetCluster() }

// Node returns a node, or nil.
func (v *View) Node(name string) *Node { return v.rows[nodeRows+name].GetNode() }

// Nodes returns the nodes that have not been removed, in order of name.
func (v *View) Nodes() []*Node {
	return slices.DeleteFunc(v.allNodes(), func(n *Node) bool { return n.State == State_REMOVED })
}

func (v *View) allNodes() (nodes []*Node) {
	for _, row := range v.under(nodeRows) {
		nodes = append(nodes, row.Node)
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return compareNames(a.Info.Name, b.Info.Name) })
	return nodes
}

// compareNames puts node2 before node10.
func compareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	return cmp.Or(strings.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

func (v *View) recovery() *Recovery { return v.rows[recoveryRow].GetRecovery() }

// under yields the rows whose keys start with prefix, by the rest of the key.
func (v *View) under(prefix string) iter.Seq2[string, *Row] {
	return func(yield func(string, *Row) bool) {
		for key, row := range v.rows {
			if rest, ok := strings.CutPrefix(key, prefix); ok && !yield(rest, row) {
				return
			}
		}
	}
}

func (v *View) all() []*Row {
	rows := slices.AppendSeq(make([]*Row, 0, len(v.rows)+len(v.groups)), maps.Values(v.rows))
	for _, c := range v.groups {
		if c != nil {
			rows = append(rows, groupRow(c))
		}
	}
	return rows
}

// like returns the view's row with the same key as row, or nil.
func (v *View) like(row *Row) *Row {
	if row.Config == nil {
		return v.rows[row.Key]
	}
	if g := int(row.Config.Group); g < len(v.groups) && v.groups[g] != nil {
		return groupRow(v.groups[g])
	}
	return nil
}

// with returns v with those of rows that it lacks and that are no older than its own, and those rows.
func (v *View) with(rows []*Row) (*View, []*Row) {
	next := &View{groups: slices.Clone(v.groups), rows: make(map[string]*Row, len(v.rows))}
	maps.Copy(next.rows, v.rows)
	var taken []*Row
	for _, row := range rows {
		if old := next.like(row); old.GetVersion() > row.Version || old.EqualVT(row) {
			continue
		}
		taken = append(taken, row)
		if row.Config == nil {
			next.rows[row.Key] = row
			continue
		}
		for int(row.Config.Group) >= len(next.groups) {
			next.groups = append(next.groups, nil)
		}
		next.groups[row.Config.Group] = row.Config
	}
	return next, taken
}

func viewOf(rows []*Row) *View {
	v, _ := new(View).with(rows)
	return v
}

// successor returns the configuration that follows c.
func (v *View) successor(c *pb.Config, members, next []*pb.Member) *pb.Config {
	version := max(c.Version+1, v.recovery().GetLeastVersion())
	return &pb.Config{Group: c.Group, Version: version, Members: members, Next: next, Lineage: c.Lineage}
}

func groupRow(c *pb.Config) *Row {
	return &Row{Key: groupRows + strconv.Itoa(int(c.Group)), Version: c.Version, Config: c}
}

// revise returns an empty row to follow old, which may be nil. Its version
// follows the clock, so that it also outranks what control may have forgotten.
func revise(key string, old *Row) *Row {
	return &Row{Key: key, Version: max(old.GetVersion()+1, uint64(time.Now().UnixMilli()))}
}

func encode(m interface{ MarshalVT() ([]byte, error) }) string {
	data, _ := m.MarshalVT() // Generated code fails only for foreign message types.
	return string(data)
}
