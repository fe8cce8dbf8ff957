package clustermap

import (
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

type writtenKey struct{}

// TrackWrites returns a context that remembers whether control may have stored anything on its behalf.
// No one error can say so: a write may apply after its timeout, and a change may fail at its second write, or at a read after its first.
func TrackWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, writtenKey{}, new(atomic.Bool))
}

// MayHaveWritten reports whether a write has been sent to control under a context from TrackWrites.
func MayHaveWritten(ctx context.Context) bool {
	written, ok := ctx.Value(writtenKey{}).(*atomic.Bool)
	return ok && written.Load()
}

// noteWrites sees every call of a Link.
func noteWrites(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	written, tracked := ctx.Value(writtenKey{}).(*atomic.Bool)
	txn, _ := request.(*etcdserverpb.TxnRequest)
	if !tracked || !slices.ContainsFunc(txn.GetSuccess(), func(op *etcdserverpb.RequestOp) bool { return op.GetRequestRange() == nil }) {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	var member peer.Peer // gRPC fills it in once the call has a stream, and sends nothing before.
	err := invoke(ctx, method, request, reply, conn, append(options, grpc.Peer(&member))...)
	if member.Addr != nil {
		written.Store(true)
	}
	return err
}
