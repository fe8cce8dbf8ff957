package clustermap

// The tables may have hundreds of thousands of rows, and one changes at a time. So a view keeps what is needed to compare two copies
// without a walk: a digest of all rows, one for each of many buckets, and an index by bucket. Two processes then exchange only the buckets that differ.
//
// A floor is the one row that makes others go: see auth.IsUnder. A view has none of the rows under its floor, and answers for
// them as if it had. So no copy offers them to another, and control is not taken to have lost them.

import (
	"cmp"
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
)

const (
	// RevokedTable is the one that has floors.
	RevokedTable = "revoked"
	revokedRows  = valueRows + RevokedTable + "/"
	// LFSTable has the mark of the store of Git LFS.
	LFSTable = "lfs"
	// With 100,000 rows, a bucket has a hundred and the sums take 8 KiB.
	valueBuckets = 1024
	// sumsRow goes with a question about the tables and with its answer, and is never stored. Earlier releases ignore it, and send every row.
	sumsRow = "sums"
	// Control deletes the rows under a floor only after discardAfter. A process that is loading reads the keys and then their
	// values at an earlier revision, and must not miss both those rows and the floor.
	discardAfter = time.Minute
)

// values is what a view knows of the tables' rows.
type values struct {
	digest   uint64
	sums     *[valueBuckets]uint64
	byBucket tree[bucketKey, *Row]
	// floor is a key of RevokedTable, or empty.
	floor string
}

type bucketKey struct {
	bucket uint64
	key    string
}

func (k bucketKey) less(other bucketKey) bool {
	return k.bucket < other.bucket || k.bucket == other.bucket && k.key < other.key
}

func isValue(row *Row) bool { return strings.HasPrefix(row.Key, valueRows) }

// copy returns values that may be changed.
func (v values) copy() values {
	v.sums, v.byBucket = new(*cmp.Or(v.sums, &[valueBuckets]uint64{})), v.byBucket.copy()
	return v
}

// replace takes one row out and puts another with the same key in. Either may be nil.
func (v *values) replace(old, row *Row) {
	key := cmp.Or(row, old).Key
	hash := xxhash.Sum64String(key)
	at, change := bucketKey{hash >> 1 % valueBuckets, key}, (hash|1)*(row.GetVersion()-old.GetVersion())
	v.digest += change
	v.sums[at.bucket] += change
	if row == nil {
		v.byBucket.delete(at)
	} else {
		v.byBucket.set(at, row)
	}
}

// isDropped reports whether the view's floor has taken the place of the row with a key.
func (v *View) isDropped(key string) bool {
	name, revoked := strings.CutPrefix(key, revokedRows)
	return revoked && auth.IsUnder(v.values.floor, name)
}

// setValue follows setRow for a table's row.
func (v *View) setValue(old, row *Row) {
	v.values.replace(old, row)
	if name, revoked := strings.CutPrefix(row.Key, revokedRows); revoked && auth.IsFloor(name) {
		v.values.floor = name
		for _, dropped := range v.rowsUnder(name) {
			v.othersDigest -= hashOf(dropped)
			v.rows.delete(keyOf(dropped.Key))
			v.values.replace(dropped, nil)
		}
	}
}

// rowsUnder returns the view's rows that a floor takes the place of.
func (v *View) rowsUnder(floor string) (rows []*Row) {
	for _, keys := range auth.RangesUnder(floor) {
		for _, row := range v.rows.from(keyOf(revokedRows + keys[0])) {
			if row.Key >= revokedRows+keys[1] {
				break
			} else if auth.IsUnder(floor, row.Key[len(revokedRows):]) {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// sumsOfValues returns the row that tells another process which buckets differ.
func (v *View) sumsOfValues() *Row {
	sums := make([]byte, 0, 8*valueBuckets)
	for _, sum := range cmp.Or(v.values.sums, &[valueBuckets]uint64{}) {
		sums = binary.LittleEndian.AppendUint64(sums, sum)
	}
	return &Row{Key: sumsRow, Value: sums}
}

// valuesUnlike returns the tables' rows in the buckets whose sums are not those of another's row. With no such row it returns all.
func (v *View) valuesUnlike(theirs *Row) (rows []*Row) {
	if v.values.sums == nil {
		return nil
	}
	sums := theirs.GetValue()
	for bucket, sum := range v.values.sums {
		if len(sums) == 8*valueBuckets && binary.LittleEndian.Uint64(sums[8*bucket:]) == sum {
			continue
		}
		for at, row := range v.values.byBucket.from(bucketKey{bucket: uint64(bucket)}) {
			if at.bucket != uint64(bucket) {
				break
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// KeepDiscarding frees the room that dropped rows take in control, until ctx ends.
func (c *Client) KeepDiscarding(ctx context.Context) {
	for done := ""; c.Await(ctx, func(v *View) bool { return v.values.floor != done }) == nil; {
		floor := c.View().values.floor
		if wake.After(ctx, discardAfter) == nil && c.discard(ctx, floor) == nil {
			done = floor
		}
	}
}

// discard deletes the rows under a floor, if control has that. If it has not, it has lost it or has a higher one.
func (c *Client) discard(ctx context.Context, floor string) error {
	const start = RowKeys + revokedRows
	var deletes []etcd.Op
	for _, keys := range auth.RangesUnder(floor) {
		deletes = append(deletes, etcd.OpDelete(start+keys[0], etcd.WithRange(start+keys[1])))
	}
	_, err := c.link.Txn(ctx, []etcd.Cmp{etcd.Compare(etcd.CreateRevision(start+floor), ">", 0)}, deletes...)
	return err
}
