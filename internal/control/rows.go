package control

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Keys in etcd. Every client watches those under sharedKeys, and no others.
const (
	sharedKeys = "/quorate/shared/"
	rowKeys    = sharedKeys + "row/"
	// termKey changes when a planner takes over.
	termKey = sharedKeys + "reign"
	// headKey gets a random value with every row that is written.
	headKey = "/quorate/head"
	// checkpointKey holds a Snapshot, which is exact unless headKey was written later.
	checkpointKey = "/quorate/checkpoint"
	// planKey is the planner's heartbeat, and says what it is doing.
	planKey     = "/quorate/plan"
	reportKeys  = "/quorate/report/"
	rollCallKey = "/quorate/roll-call"
	processKeys = "/quorate/process/"
)

const (
	// batchRows keeps a transaction within etcd's default limit of 128 operations.
	batchRows = 120
	// batchBytes keeps it within the default limit of 1.5 MiB.
	batchBytes = 1 << 20
)

// holds is the condition that key has exactly this row, or none if it is nil.
func holds(key string, row *Row) etcd.Cmp {
	if row == nil {
		return etcd.Compare(etcd.CreateRevision(rowKeys+key), "=", 0)
	}
	return etcd.Compare(etcd.Value(rowKeys+key), "=", encode(row))
}

// unchanged is the condition that key was last written at a revision, or never if that is zero.
func unchanged(key string, revision int64) []etcd.Cmp {
	return []etcd.Cmp{etcd.Compare(etcd.ModRevision(key), "=", revision)}
}

func put(row *Row) etcd.Op { return etcd.OpPut(rowKeys+row.Key, encode(row)) }

func touchHead() etcd.Op { return etcd.OpPut(headKey, strconv.FormatUint(rand.Uint64(), 36)) }

// head names one state of the rows, even in an etcd that has gone back in time and on again.
type head struct {
	value    string
	revision int64
}

func headOf(found entries) head {
	value, revision := first(found)
	return head{string(value), revision}
}

// swap writes each row if the conditions hold and control still has what base
// has in its place. It returns how many it wrote.
func (l *link) swap(ctx context.Context, base *View, rows []*Row, conditions ...etcd.Cmp) (int, error) {
	var written atomic.Int64
	var batches errgroup.Group
	batches.SetLimit(4)
	for batch := range inBatches(base, rows) {
		batches.Go(func() error {
			ops := make([]etcd.Op, 0, len(batch)+1)
			for _, row := range batch {
				ops = append(ops, etcd.OpTxn([]etcd.Cmp{holds(row.Key, base.like(row))}, []etcd.Op{put(row)}, nil))
			}
			reply, err := l.txn(ctx, conditions, append(ops, touchHead())...)
			if err != nil {
				return err
			}
			for _, r := range reply.Responses {
				if r.GetResponseTxn().GetSucceeded() {
					written.Add(1)
				}
			}
			return nil
		})
	}
	err := batches.Wait()
	return int(written.Load()), err
}

// inBatches cuts rows into what one transaction may hold. Each row goes with the one that it replaces.
func inBatches(base *View, rows []*Row) iter.Seq[[]*Row] {
	return func(yield func([]*Row) bool) {
		for len(rows) > 0 {
			n, size := 0, 0
			for ; n < min(len(rows), batchRows) && size < batchBytes; n++ {
				size += rows[n].SizeVT() + base.like(rows[n]).SizeVT()
			}
			if !yield(rows[:n]) {
				return
			}
			rows = rows[n:]
		}
	}
}

func parseRows(found entries) ([]*Row, error) {
	rows := make([]*Row, len(found.Kvs))
	for i, kv := range found.Kvs {
		rows[i] = new(Row)
		if err := rows[i].UnmarshalVT(kv.Value); err != nil {
			return nil, fmt.Errorf("reading %q: %w", kv.Key, err)
		}
	}
	return rows, nil
}

// parseRow returns the row of a single key, or nil.
func parseRow(found entries) (*Row, error) {
	rows, err := parseRows(found)
	if len(rows) == 0 {
		return nil, err
	}
	return rows[0], nil
}

// loaded is control's rows at a revision, and the term at that revision.
type loaded struct {
	view     *View
	revision int64
	term     string
	head     head
}

// current is the condition that no row has changed since.
func (at loaded) current() []etcd.Cmp {
	return []etcd.Cmp{etcd.Compare(etcd.ModRevision(headKey), "<", at.revision+1)}
}

// load reads every row: from the checkpoint, which costs etcd far less, if that is exact.
func (l *link) load(ctx context.Context) (loaded, error) {
	found, revision, err := l.get(ctx, etcd.OpGet(termKey), etcd.OpGet(checkpointKey), etcd.OpGet(headKey))
	if err != nil {
		return loaded{}, err
	}
	var view *View
	checkpoint, written := first(found[1])
	if written > 0 && written >= headOf(found[2]).revision {
		view, err = parseSnapshot(checkpoint)
	} else if found, revision, err = l.get(ctx, etcd.OpGet(termKey), etcd.OpGet(rowKeys, etcd.WithPrefix()), etcd.OpGet(headKey)); err == nil {
		var rows []*Row
		rows, err = parseRows(found[1])
		view = viewOf(rows)
	}
	if err != nil {
		return loaded{}, err
	}
	term, _ := first(found[0])
	return loaded{view, revision, string(term), headOf(found[2])}, checkFormat(view.Cluster().GetFormat())
}
