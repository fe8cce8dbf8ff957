package clustermap

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
)

// Loaded is control's rows at a revision, and the term at that revision.
type Loaded struct {
	View     *View
	revision int64
	Term     string
	head     head
	raftTerm uint64
}

// Current is the condition that no row has changed since.
func (at Loaded) Current() []etcd.Cmp {
	conditions := Unchanged(HeadKey, at.head.revision)
	if at.head.revision > 0 { // A revision alone may be of a history that control has since lost.
		conditions = append(conditions, etcd.Compare(etcd.Value(HeadKey), "=", at.head.value))
	}
	return conditions
}

// Load returns every row. It reads the checkpoint and the rows that have changed since.
// Reading them all costs etcd so much that a few hundred nodes would keep it from answering anybody.
func (l *Link) Load(ctx context.Context) (Loaded, error) {
	for {
		if at, err := l.tryToLoad(ctx); !errors.Is(err, errReload) {
			return at, err
		}
	}
}

func (l *Link) tryToLoad(ctx context.Context) (Loaded, error) {
	found, header, err := l.read(ctx, etcd.OpGet(TermKey), etcd.OpGet(CheckpointKey), etcd.OpGet(HeadKey))
	if err != nil {
		return Loaded{}, err
	}
	term, _ := First(found[0])
	at := Loaded{new(View), header.Revision, string(term), headOf(found[2]), header.RaftTerm}
	var rows []*Row
	checkpoint, written := First(found[1])
	if written == 0 {
		rows, err = l.rowsAt(ctx, at, etcd.OpGet(RowKeys, etcd.WithPrefix(), etcd.WithRev(at.revision)))
	} else if written < at.head.revision {
		rows, err = l.rowsSince(ctx, at, written)
	}
	if err == nil && written > 0 {
		at.View, err = parseSnapshot(checkpoint)
	}
	if err != nil {
		return Loaded{}, err
	}
	if at.View, _ = at.View.With(rows); written > 0 && len(rows) == 0 {
		at.View.snapshot = func() []byte { return checkpoint }
	}
	return at, checkFormat(at.View.Cluster().GetFormat())
}

// rowsSince returns the rows of at that were written after a revision. It asks for their keys first, which etcd finds in memory.
// Those of later writes do no harm, so all clients ask the same question, and control answers them together.
func (l *Link) rowsSince(ctx context.Context, at Loaded, after int64) ([]*Row, error) {
	changed, err := l.readAt(ctx, at, etcd.OpGet(RowKeys, etcd.WithPrefix(), etcd.WithKeysOnly(), etcd.WithMinModRev(after+1)))
	if err != nil {
		return nil, err
	}
	reads := make([]etcd.Op, len(changed.Kvs))
	for i, kv := range changed.Kvs {
		reads[i] = etcd.OpGet(string(kv.Key), etcd.WithRev(at.revision))
	}
	return l.rowsAt(ctx, at, reads...)
}

func (l *Link) rowsAt(ctx context.Context, at Loaded, reads ...etcd.Op) ([]*Row, error) {
	found, err := l.readAt(ctx, at, reads...)
	if err != nil {
		return nil, err
	}
	return parseRows(found)
}

// readAt runs any number of reads of at's revision. In another Raft term that revision could be of another history.
func (l *Link) readAt(ctx context.Context, at Loaded, reads ...etcd.Op) (Entries, error) {
	all := &etcdserverpb.RangeResponse{}
	for batch := range slices.Chunk(reads, batchRows) {
		found, header, err := l.read(ctx, batch...)
		if err != nil {
			return nil, err
		}
		if header.RaftTerm != at.raftTerm {
			return nil, errReload
		}
		for _, entries := range found {
			all.Kvs = append(all.Kvs, entries.Kvs...)
		}
	}
	return all, nil
}
