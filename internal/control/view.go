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
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/protocol"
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
	groups []*protocol.Config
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
func (v *View) successor(c *protocol.Config, members, next []*protocol.Member) *protocol.Config {
	version := max(c.Version+1, v.recovery().GetLeastVersion())
	return &protocol.Config{Group: c.Group, Version: version, Members: members, Next: next, Lineage: c.Lineage}
}

func groupRow(c *protocol.Config) *Row {
	return &Row{Key: groupRows + strconv.Itoa(int(c.Group)), Version: c.Version, Config: c}
}

// revise returns an empty row to follow old, which may be nil. Its version
// follows the clock, so that it also outranks what control may have forgotten.
func revise(key string, old *Row) *Row {
	return &Row{Key: key, Version: max(old.GetVersion()+1, uint64(time.Now().UnixMilli()))}
}

// These options are valid, so there is no error.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<18))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(256<<20))
)

func (v *View) snapshot() []byte {
	return compressor.EncodeAll([]byte(encode(&Snapshot{Format: format, Rows: v.all()})), nil)
}

func parseSnapshot(data []byte) (*View, error) {
	var snapshot Snapshot
	plain, err := decompressor.DecodeAll(data, nil)
	if err == nil {
		err = snapshot.UnmarshalVT(plain)
	}
	if err != nil || snapshot.Format == 0 {
		return nil, errors.New("not a snapshot of control, or a damaged one")
	}
	return viewOf(snapshot.Rows), checkFormat(snapshot.Format)
}

func checkFormat(found uint32) error {
	if found > format {
		return fmt.Errorf("control's data has format %d and this build reads up to %d: upgrade it", found, format)
	}
	return nil
}

// save replaces the file durably and at once.
func (v *View) save(path string) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(v.snapshot())
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func encode(m interface{ MarshalVT() ([]byte, error) }) string {
	data, _ := m.MarshalVT() // Generated code fails only for foreign message types.
	return string(data)
}
