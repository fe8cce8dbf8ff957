package etcd

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestThoseWhoAskDuringAScanShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s scans
		var begun atomic.Int64
		end, answers := make(chan struct{}), make(chan any)
		read := &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}}
		ask := func() {
			answer, _ := s.intercept(t.Context(), &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: read}}}, nil,
				func(context.Context, any) (any, error) {
					defer func() { <-end }()
					return begun.Add(1), nil
				})
			answers <- answer
		}
		for range 4 {
			go ask()
			synctest.Wait()
		}
		end <- struct{}{}
		require.EqualValues(t, 1, <-answers)
		synctest.Wait()
		end <- struct{}{}
		for range 3 {
			require.EqualValues(t, 2, <-answers)
		}
	})
}
