package db

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// maxMergedWrites bounds the memory of a merger.
const maxMergedWrites = 1 << 13

// merger makes one batch with the effect of many. It leaves out each write that a later one replaces,
// and sorts the rest, as Pebble's search for a key's place begins where the last one ended.
type merger struct{ writes []write }

type write struct {
	key, value []byte
	kind       pebble.InternalKeyKind
	number     int32
}

func (m *merger) merge(batches [][]byte, into Batch) error {
	defer m.flush(into)
	size := 0
	for _, changes := range batches {
		size += len(changes)
	}
	into.Grow(size)
	for _, changes := range batches {
		if len(changes) < batchrepr.HeaderLen {
			return pebble.ErrInvalidBatch
		}
		for reader := batchrepr.Read(changes); len(reader) > 0; {
			kind, key, value, _, err := reader.Next()
			switch {
			case err != nil:
				return err
			case kind == pebble.InternalKeyKindRangeDelete: // No write may pass it.
				m.flush(into)
				into.DeleteRange(key, value)
			case kind == pebble.InternalKeyKindSet, kind == pebble.InternalKeyKindDelete, kind == pebble.InternalKeyKindMerge:
				if m.writes = append(m.writes, write{key, value, kind, int32(len(m.writes))}); len(m.writes) == maxMergedWrites {
					m.flush(into)
				}
			default:
				return fmt.Errorf("a batch has a write of the kind %s", kind)
			}
		}
	}
	return nil
}

func (m *merger) flush(into Batch) {
	slices.SortFunc(m.writes, func(a, b write) int { return cmp.Or(bytes.Compare(a.key, b.key), int(a.number-b.number)) })
	var added int64
	for i, w := range m.writes {
		last := i+1 == len(m.writes) || !bytes.Equal(m.writes[i+1].key, w.key)
		switch {
		case !last && m.writes[i+1].kind != pebble.InternalKeyKindMerge:
			added = 0
		case w.kind == pebble.InternalKeyKindSet:
			into.Set(w.key, w.value)
		case w.kind == pebble.InternalKeyKindDelete:
			into.Delete(w.key)
		case last:
			into.Add(w.key, added+ParseSum(w.value))
			added = 0
		default:
			added += ParseSum(w.value)
		}
	}
	clear(m.writes)
	m.writes = m.writes[:0]
}
