package etcd

import (
	"context"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
)

func TestAFullQuotaIsFreedAndItsAlarmCleared(t *testing.T) {
	e := embed.NewConfig()
	e.Dir, e.LogLevel, e.QuotaBackendBytes = t.TempDir(), "fatal", 4<<20
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	e.ListenClientUrls, e.ListenPeerUrls = anyPort, anyPort
	server, err := embed.StartEtcd(e)
	require.NoError(t, err)
	defer server.Close()
	<-server.Server.ReadyNotify()
	client := v3client.New(server.Server)
	defer client.Close()

	report := strings.Repeat("x", 100<<10)
	for err == nil {
		_, err = client.Put(t.Context(), "report", report)
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Eventually(t, func() bool { return len(server.Server.Alarms()) > 0 }, time.Minute, 10*time.Millisecond)

	ctx, stop := context.WithCancel(t.Context())
	var keeping sync.WaitGroup
	keeping.Go(func() { keepSpace(ctx, server.Server) })
	defer keeping.Wait()
	defer stop()
	require.Eventually(t, func() bool {
		_, err := client.Put(ctx, "revocation", "1")
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	kept, err := client.Get(ctx, "report")
	require.NoError(t, err)
	require.Equal(t, report, string(kept.Kvs[0].Value))
}
