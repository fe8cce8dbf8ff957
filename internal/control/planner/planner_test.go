package planner

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/control/clustermap"
)

func TestSilenceCountsFromTheEndOfARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &planner{heard: map[string]heard{}}
		hear := func(restSeconds uint32) {
			value, err := (&clustermap.Report{RestSeconds: restSeconds}).MarshalVT()
			require.NoError(t, err)
			require.NoError(t, p.hear(&etcdserverpb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte(clustermap.ReportKeys + "node1"), Value: value}}}))
		}
		hear(60)
		time.Sleep(30 * time.Second)
		require.Equal(t, condition{up: true}, p.condition("node1"))
		time.Sleep(30*time.Second + quietFor)
		require.Equal(t, condition{silence: quietFor}, p.condition("node1"))

		hear(60)
		hear(0)
		time.Sleep(quietFor)
		require.Equal(t, condition{silence: quietFor}, p.condition("node1"), "a later report ends the rest")
	})
}
