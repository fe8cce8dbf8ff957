package clustermap

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/control/checksum"
)

// Keys in etcd. Every client watches those under sharedKeys, and no others.
const (
	sharedKeys = "/quorate/shared/"
	RowKeys    = sharedKeys + "row/"
	// TermKey changes when a planner takes over.
	TermKey = sharedKeys + "reign"
	// HeadKey gets a random value with every row that is written.
	HeadKey = "/quorate/head"
	// CheckpointKey holds a Snapshot of the rows as they were when it was written.
	CheckpointKey = "/quorate/checkpoint"
	// DigestKey holds the rows' View.Digest. It is written with the checkpoint, and is exact unless HeadKey was written later.
	DigestKey = "/quorate/digest"
	// PlanKey is the planner's heartbeat, and says what it is doing.
	PlanKey     = "/quorate/plan"
	ReportKeys  = "/quorate/report/"
	rollCallKey = "/quorate/roll-call"
	// tablesCallKey is written after a Table has changed. The watch on rollCallKey sees it too.
	tablesCallKey = rollCallKey + "/tables"
	ProcessKeys   = "/quorate/process/"
	// verifiedKey holds the last Raft term in which control's tables were found to lack nothing of the nodes'.
	verifiedKey = "/quorate/verified"
	// unlistedKey gets a random value whenever a gateway that is not on the roll may have a lease from control.
	unlistedKey = "/quorate/unlisted"
)

const (
	// batchRows keeps a transaction within etcd's default limit of 128 operations.
	batchRows = 120
	// batchBytes keeps it within the default limit of 1.5 MiB.
	batchBytes = 1 << 20
)

// Holds is the condition that key has exactly this row, or none if it is nil.
func Holds(key string, row *Row) etcd.Cmp {
	if row == nil {
		return etcd.Compare(etcd.CreateRevision(RowKeys+key), "=", 0)
	}
	return etcd.Compare(etcd.Value(RowKeys+key), "=", encode(row))
}

// Unchanged is the condition that key was last written at a revision, or never if that is zero.
func Unchanged(key string, revision int64) []etcd.Cmp {
	return []etcd.Cmp{etcd.Compare(etcd.ModRevision(key), "=", revision)}
}

// Put is the write of a row. It goes with TouchHead.
func Put(row *Row) etcd.Op { return etcd.OpPut(RowKeys+row.Key, encode(row)) }

// TouchHead is the write by which clients can tell that some row has changed.
func TouchHead() etcd.Op { return etcd.OpPut(HeadKey, strconv.FormatUint(rand.Uint64(), 36)) }

// head names one state of the rows, even in an etcd that has gone back in time and on again.
type head struct {
	value    string
	revision int64
}

func headOf(found Entries) head {
	value, revision := First(found)
	return head{string(value), revision}
}

// Swap writes each row if the conditions hold and control still has what base
// has in its place. It returns how many it wrote.
func (l *Link) Swap(ctx context.Context, base *View, rows []*Row, conditions ...etcd.Cmp) (int, error) {
	var written atomic.Int64
	var batches errgroup.Group
	batches.SetLimit(4)
	for batch := range inBatches(base, rows) {
		batches.Go(func() error {
			ops := make([]etcd.Op, 0, len(batch)+1)
			for _, row := range batch {
				ops = append(ops, etcd.OpTxn([]etcd.Cmp{Holds(row.Key, base.Like(row))}, []etcd.Op{Put(row)}, nil))
			}
			reply, err := l.txnOfCall(ctx, conditions, append(ops, TouchHead())...)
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
				size += rows[n].SizeVT() + base.Like(rows[n]).SizeVT()
			}
			if !yield(rows[:n]) {
				return
			}
			rows = rows[n:]
		}
	}
}

func parseRows(found Entries) ([]*Row, error) {
	rows := make([]*Row, len(found.Kvs))
	for i, kv := range found.Kvs {
		rows[i] = new(Row)
		if err := rows[i].UnmarshalVT(kv.Value); err != nil {
			return nil, fmt.Errorf("reading %q: %w", kv.Key, err)
		}
		if RowKeys+rows[i].Key != string(kv.Key) { // Damage that wipes out a checksum leaves what looks like a value without one.
			return nil, fmt.Errorf("%w at %q", checksum.ErrDamaged, kv.Key)
		}
	}
	return rows, nil
}

// parseRow returns the row of a single key, or nil.
func parseRow(found Entries) (*Row, error) {
	rows, err := parseRows(found)
	if len(rows) == 0 {
		return nil, err
	}
	return rows[0], nil
}
