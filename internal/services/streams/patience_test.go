package streams

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/services/streams/streamspb"
)

func TestASessionWaitsForItsNodeAsLongAsThatHadServed(t *testing.T) {
	for name, c := range map[string]struct{ served, away, waits time.Duration }{
		"it never served":         {0, time.Hour, 2 * servesGap},
		"a short copy":            {time.Second, time.Hour, time.Second},
		"a long copy":             {time.Hour, time.Hour, missedPings * PingTimeout},
		"a long copy and a pause": {time.Hour, 3 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			limited, cancel := context.WithTimeout(t.Context(), c.served+c.away+time.Minute)
			defer cancel()
			ctx, leave := context.WithCancelCause(limited)
			serves := func() bool { return time.Since(began) <= c.served || time.Since(began) > c.served+c.away }
			leaveIfNotServing(ctx, serves, leave)
			if c.waits == 0 {
				require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded, name)
				return
			}
			require.ErrorIs(t, context.Cause(ctx), ErrNotServing, name)
			require.InDelta(t, c.waits, time.Since(began)-c.served, float64(servesGap), name)
		})
	}
}

// hanging answers pings, and its stream sends one chunk and then nothing.
type hanging struct{}

var hangingStream = grpc.StreamDesc{StreamName: "Send", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
	err := stream.SendMsg(&streamspb.Chunk{})
	<-stream.Context().Done()
	return err
}}

func (hanging) Register(r grpc.ServiceRegistrar) {
	r.RegisterService(&grpc.ServiceDesc{ServiceName: "Hanging", Streams: []grpc.StreamDesc{hangingStream}}, nil)
}

func TestASessionLeavesANodeWhoseDiskHangsOnlyWhileItWaitsForIt(t *testing.T) {
	t.Parallel()
	ca := authtest.NewCA(t)
	config := ca.TLS("node1", auth.Node).Clone()
	config.NextProtos = []string{"h2"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(hanging{})
	go func() { _ = server.Serve(tls.NewListener(listener, config)) }()
	defer server.Close()

	hung, hang := context.WithCancel(t.Context())
	defer hang()
	client := NewClient(ClientOptions{
		TLS: ca.TLS("node2", auth.Node), Address: func(string) string { return listener.Addr().String() },
		Serves: func(string) bool { return hung.Err() == nil }, Reachable: func(string) bool { return true },
	})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := client.Open(ctx, "node1", Narrow)
	require.NoError(t, err)
	defer s.Cancel(nil)
	stream, err := s.Conn.NewStream(s.Ctx, &hangingStream, "/Hanging/Send")
	require.NoError(t, err)
	require.NoError(t, stream.RecvMsg(&streamspb.Chunk{}))

	hang()
	time.Sleep(5 * servesGap)
	require.NoError(t, s.Ctx.Err(), "the session works on what has come")
	require.ErrorIs(t, s.Explain(stream.RecvMsg(&streamspb.Chunk{})), ErrNotServing)
}
