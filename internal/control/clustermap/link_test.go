package clustermap

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
)

func TestTheClientsOfAFailedMemberGoToAllTheOthers(t *testing.T) {
	after := map[string]bool{}
	for range 1000 {
		l, err := newLink([]string{"a", "b", "c"}, nil)
		require.NoError(t, err)
		after[l.choices[0]+l.choices[1]] = true
	}
	require.Len(t, after, 6)
}

func TestALinkReturnsToItsFirstChoiceOnlyIfThatAnswers(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	// The member is named twice. Nothing can listen on port 0.
	up, down := c.link.endpoints[0], "127.0.0.1:0"
	l, err := newLink([]string{up, up}, c.options.TLS)
	require.NoError(t, err)
	defer l.Close()
	answers := func() bool {
		_, _, err := l.Get(t.Context(), etcd.OpGet(TermKey))
		return err == nil
	}
	l.choices[0] = down
	eventually(t, "failed over", answers)
	require.Len(t, l.left, 1)
	away := l.conn
	require.False(t, l.returnToFirstChoice(t.Context()))
	require.Same(t, away, l.conn)

	l.choices[0] = up
	eventually(t, "returned", func() bool { return l.returnToFirstChoice(t.Context()) })
	require.Zero(t, l.at)
	require.NotSame(t, away, l.conn)
	eventually(t, "answering", answers)
}

// stalling does not answer its first request.
type stalling struct {
	etcdserverpb.UnimplementedKVServer
	stalled atomic.Bool
}

func (s *stalling) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if !s.stalled.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &etcdserverpb.TxnResponse{}, nil
}

func TestARequestOutlastsAStallOfALoneMember(t *testing.T) {
	t.Parallel()
	dialling, err := DialTLS(&config.Process{Name: "control1", TLS: authtest.NewCA(t).Files("control1", auth.Control)})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(dialling)))
	etcdserverpb.RegisterKVServer(server, &stalling{})
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	defer server.Stop()

	l, err := newLink([]string{listener.Addr().String()}, dialling)
	require.NoError(t, err)
	defer l.Close()
	_, err = l.Txn(t.Context(), nil)
	require.NoError(t, err)
}

func TestOnlyGatewaysAreNoMorePatientInALargerFleet(t *testing.T) {
	for process, patience := range map[types.Process]time.Duration{
		{}: 12 * time.Second, {Name: "control1", Role: "control"}: 12 * time.Second, {Name: "gateway1"}: AttemptTimeout,
	} {
		c, err := newClient(Options{Endpoints: []string{"unused"}, Process: process})
		require.NoError(t, err)
		c.install(placed(10_000, 1), nil)
		require.Equal(t, patience, c.link.patience())
	}
}
