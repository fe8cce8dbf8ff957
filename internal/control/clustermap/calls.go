package clustermap

import (
	"context"
	"crypto/rand"
	"errors"

	etcd "go.etcd.io/etcd/client/v3"
)

// An operator's call may be carried out long after its client gave up, sent it again and undid it, as when its gateway was paused.
// Rows cannot show that: the second send may have changed nothing, or been refused. So every call first leaves a mark for its topic,
// and one that names a version writes only while no other has left a mark since.

// callKeys and a topic is the key of that mark. The revision that last wrote it is the topic's version.
const callKeys = "/quorate/call/"

// ErrOvertaken ends a call, as another about the same thing has been made since the version that it names.
var ErrOvertaken = errors.New("another call about the same thing has been made since this one was sent")

// Call is what a change of control is made for.
type Call struct {
	// Topic names what it is about, such as one SSH key.
	Topic string
	// Version, unless nil, is from CallVersion.
	Version *int64
	// Stands says why nothing more may be written for it, or returns nil.
	Stands func() error

	// markedAt is the revision of its own mark.
	markedAt int64
}

type callKey struct{}

// CallVersion returns the version that a call about a topic may name.
func (l *Link) CallVersion(ctx context.Context, topic string) (int64, error) {
	found, _, err := l.Get(ctx, etcd.OpGet(callKeys+topic))
	if err != nil {
		return 0, err
	}
	_, version := First(found[0])
	return version, nil
}

// Begin leaves a call's mark, and returns the context for its writes.
func (l *Link) Begin(ctx context.Context, call Call) (context.Context, error) {
	key, mark := callKeys+call.Topic, rand.Text()
	var unchanged []etcd.Cmp
	if call.Version != nil {
		unchanged = Unchanged(key, *call.Version)
	}
	// A mark is no part of the change, so it does not make the outcome unknown. The transaction may run twice, so the mark is read back.
	untracked := context.WithValue(ctx, writtenKey{}, nil)
	reply, err := l.Txn(untracked, nil, etcd.OpTxn(unchanged, []etcd.Op{etcd.OpPut(key, mark)}, nil), etcd.OpGet(key))
	if err != nil {
		return nil, err
	}
	last, markedAt := First(reply.Responses[1].GetResponseRange())
	if string(last) != mark {
		return nil, ErrOvertaken
	}
	call.markedAt = markedAt
	return context.WithValue(ctx, callKey{}, &call), nil
}

// txnOfCall is Txn for a write that is held to the call in ctx, if there is one.
func (l *Link) txnOfCall(ctx context.Context, conditions []etcd.Cmp, ops ...etcd.Op) (*etcd.TxnResponse, error) {
	call, _ := ctx.Value(callKey{}).(*Call)
	if call != nil {
		if err := call.Stands(); err != nil {
			return nil, err
		}
	}
	if call == nil || call.Version == nil {
		return l.Txn(ctx, conditions, ops...)
	}
	reply, err := l.Txn(ctx, append(Unchanged(callKeys+call.Topic, call.markedAt), conditions...), ops...)
	if err != nil || reply.Succeeded {
		return reply, err
	}
	version, err := l.CallVersion(ctx, call.Topic)
	if err == nil && version != call.markedAt {
		err = ErrOvertaken
	}
	return reply, err
}
