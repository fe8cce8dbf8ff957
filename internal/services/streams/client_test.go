package streams

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/wake"
	"quorate/internal/services/streams/streamspb"
)

func TestTheFirstCallToANodeThatIsBackSucceeds(t *testing.T) {
	ca := authtest.NewCA(t)
	config := ca.TLS("node1", auth.Node).Clone()
	config.NextProtos = []string{"h2"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer()
	go func() { _ = server.Serve(tls.NewListener(listener, config)) }()
	defer server.Close()

	var up atomic.Bool
	client := NewClient(ClientOptions{TLS: ca.TLS("gateway1", auth.Gateway), Up: func(string) bool { return up.Load() }, Address: func(string) string {
		if !up.Load() {
			return ""
		}
		return listener.Addr().String()
	}})
	defer client.Close()
	ping := func() error {
		return Call(t.Context(), client, "node1", Narrow, streamspb.NewLivenessClient, func(ctx context.Context, stub streamspb.LivenessClient) error {
			_, err := stub.Ping(ctx, &streamspb.Empty{})
			return err
		})
	}
	require.Error(t, ping())
	up.Store(true)
	require.NoError(t, ping())
}

// flood sends for as long as its stream lasts.
type flood struct{}

var floodStream = grpc.StreamDesc{StreamName: "Send", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) (err error) {
	for err == nil {
		err = stream.SendMsg(&streamspb.Chunk{Data: make([]byte, ChunkBytes)})
	}
	return err
}}

func (flood) Register(r grpc.ServiceRegistrar) {
	r.RegisterService(&grpc.ServiceDesc{ServiceName: "Flood", Streams: []grpc.StreamDesc{floodStream}}, nil)
}

func TestASoundNodeAnswersPingsBesideAStreamThatNobodyReads(t *testing.T) {
	t.Parallel()
	ca := authtest.NewCA(t)
	config := ca.TLS("node1", auth.Node).Clone()
	config.NextProtos = []string{"h2"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(flood{})
	go func() { _ = server.Serve(tls.NewListener(listener, config)) }()
	defer server.Close()
	client := NewClient(ClientOptions{TLS: ca.TLS("gateway1", auth.Gateway), Address: func(string) string { return listener.Addr().String() }})
	defer client.Close()

	// A starved process may miss its pings too, so one session that lasts is enough.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		session, err := client.Open(t.Context(), "node1", Narrow)
		require.NoError(attempt, err)
		defer session.Cancel(nil)
		_, err = session.Conn.NewStream(session.Ctx, &floodStream, "/Flood/Send")
		require.NoError(attempt, err)
		require.NoError(attempt, session.Explain(wake.After(session.Ctx, (missedPings+1)*PingTimeout)))
	}, 2*time.Minute, 10*time.Millisecond)
}
