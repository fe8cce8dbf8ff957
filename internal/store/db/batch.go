package db

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Batch is a set of changes on its way to the log. Pebble's methods for
// building one fail only for an indexed batch.
type Batch struct{ pebble *pebble.Batch }

// NewBatch returns an empty batch, which the caller closes.
func (d *DB) NewBatch() Batch { return Batch{d.pebble.NewBatch()} }

// Set sets a key's value.
func (b Batch) Set(key, value []byte) { _ = b.pebble.Set(key, value, nil) }

// SetRef sets a reference of a repository, or deletes one that has no id.
func (b Batch) SetRef(keys Contents, name string, id, peeled []byte) {
	var op *pebble.DeferredBatchOp
	if keyBytes := len(keys) + 1 + len(name); len(id) == 0 {
		op = b.pebble.DeleteDeferred(keyBytes)
	} else {
		op = b.pebble.SetDeferred(keyBytes, len(id)+len(peeled))
		copy(op.Value[copy(op.Value, id):], peeled)
	}
	op.Key[copy(op.Key, keys)] = RefPart
	copy(op.Key[len(keys)+1:], name)
	_ = op.Finish()
}

// Grow makes room for that many more bytes.
func (b Batch) Grow(bytes int) { _ = b.pebble.SetRepr(slices.Grow(b.pebble.Repr(), bytes)) }

// Delete deletes one key.
func (b Batch) Delete(key []byte) { _ = b.pebble.Delete(key, nil) }

// DeleteRange deletes the keys from lower to before upper. It slows every read until it is flushed.
func (b Batch) DeleteRange(lower, upper []byte) { _ = b.pebble.DeleteRange(lower, upper, nil) }

// DeletePrefix is DeleteRange for the keys with a prefix.
func (b Batch) DeletePrefix(prefix []byte) { b.DeleteRange(prefix, PrefixEnd(prefix)) }

// Add adds to a sum, which ParseSum reads.
func (b Batch) Add(key []byte, n int64) {
	_ = b.pebble.Merge(key, binary.AppendVarint(make([]byte, 0, binary.MaxVarintLen64), n), nil)
}

// Bytes returns the changes as the log takes them.
func (b Batch) Bytes() []byte { return b.pebble.Repr() }

// Close ends the use of the batch and its bytes.
func (b Batch) Close() { _ = b.pebble.Close() }

// Put is Set for a record.
func (b Batch) Put(key []byte, value Record) {
	op := b.pebble.SetDeferred(len(key), value.SizeVT())
	copy(op.Key, key)
	_, _ = value.MarshalToSizedBufferVT(op.Value) // Generated code fails only for foreign message types.
	_ = op.Finish()
}

// SumMerger adds up what Batch.Add wrote.
var SumMerger = &pebble.Merger{
	Name: "quorate.sum",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		total := sum(ParseSum(value))
		return &total, nil
	},
}

type sum int64

// ParseSum reads the value of a key that Batch.Add wrote.
func ParseSum(value []byte) int64 {
	n, _ := binary.Varint(value)
	return n
}

func (s *sum) MergeNewer(value []byte) error { return s.MergeOlder(value) }

func (s *sum) MergeOlder(value []byte) error {
	*s += sum(ParseSum(value))
	return nil
}

func (s *sum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendVarint(nil, int64(*s)), nil, nil
}
