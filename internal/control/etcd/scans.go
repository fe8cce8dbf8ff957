package etcd

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// scans lets equal reads of a range of keys share their work. Each costs as much as the fleet
// is large, and every node makes the same one when a zone or control itself has restarted.
type scans struct {
	running singleflight.Group
	begun   atomic.Uint64
}

type scan struct {
	number uint64
	answer any
}

// intercept gives a request only the answer of a scan that began after it came, so reads stay linearizable.
func (s *scans) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	txn, _ := request.(*etcdserverpb.TxnRequest)
	if !isScan(txn) {
		return handler(ctx, request)
	}
	key, err := proto.Marshal(txn)
	for earlier := s.begun.Load(); err == nil; {
		select {
		case result := <-s.running.DoChan(string(key), func() (any, error) {
			number := s.begun.Add(1)
			answer, err := handler(context.WithoutCancel(ctx), request) // etcd bounds its wait for a quorum.
			return scan{number, answer}, err
		}):
			if shared := result.Val.(scan); shared.number > earlier {
				return shared.answer, result.Err
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return nil, err
}

func isScan(txn *etcdserverpb.TxnRequest) bool {
	return len(txn.GetCompare()) == 0 && len(txn.GetSuccess()) == 1 && len(txn.Success[0].GetRequestRange().GetRangeEnd()) > 0
}
