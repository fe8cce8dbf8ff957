//go:build ignore

// Carries the same batches of messages on a gRPC stream and on the shipped transport.
//
//	go test -cpu 4 -bench . journal/experiments/grpc-transport/compare_test.go
package compare

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/protocol"
	"quorate/internal/transport"
)

type send func(*protocol.Message)

// A carrier connects to a node that answers each message, and gives the answers to receive.
type carrier func(b *testing.B, ca *authtest.CA, l net.Listener, receive send) send

func frames(b *testing.B, ca *authtest.CA, l net.Listener, receive send) send {
	start := func(name string, receive send) *transport.Transport {
		t := transport.New(transport.Options{
			Name: name, TLS: ca.TLS(name, auth.Node), Log: slog.New(slog.DiscardHandler),
			Address: func(string) string { return l.Addr().String() },
			Mark:    func() *protocol.Mark { return nil },
			Receive: func(_ protocol.Peer, m *protocol.Message) { receive(m) },
		})
		b.Cleanup(t.Close)
		return t
	}
	var server *transport.Transport
	server = start("b", func(m *protocol.Message) { server.Send("a", m.Answer(protocol.Yes)) })
	server.Listen(l)
	client := start("a", receive)
	return func(m *protocol.Message) { client.Send("b", m) }
}

// batchCodec encodes into gRPC's pooled buffers, which is the fastest way to use it.
type batchCodec struct{}

func (batchCodec) Name() string { return "batch" }

func (batchCodec) Marshal(v any) (mem.BufferSlice, error) {
	size := 0
	for _, m := range v.([]*protocol.Message) {
		size += 4 + m.SizeVT()
	}
	out := make([]byte, 0, min(size, 1<<10))
	var pooled *[]byte
	if !mem.IsBelowBufferPoolingThreshold(size) {
		pooled = mem.DefaultBufferPool().Get(size)
		out = (*pooled)[:0]
	}
	for _, m := range v.([]*protocol.Message) {
		n := m.SizeVT()
		out = binary.LittleEndian.AppendUint32(out, uint32(n))[:len(out)+4+n]
		if _, err := m.MarshalToSizedBufferVT(out); err != nil {
			return nil, err
		}
	}
	if pooled == nil {
		return mem.BufferSlice{mem.SliceBuffer(out)}, nil
	}
	return mem.BufferSlice{mem.NewBuffer(pooled, mem.DefaultBufferPool())}, nil
}

func (batchCodec) Unmarshal(data mem.BufferSlice, v any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	for in := buffer.ReadOnlyData(); len(in) > 0; {
		end, m := 4+binary.LittleEndian.Uint32(in), new(protocol.Message)
		if err := m.UnmarshalVT(in[4:end]); err != nil {
			return err
		}
		v.(send)(m)
		in = in[end:]
	}
	return nil
}

type stream interface {
	Context() context.Context
	SendMsg(any) error
	RecvMsg(any) error
}

// queueFor batches for a stream. SendMsg can block, so it needs a goroutine of its own.
func queueFor(s stream) send {
	var mu sync.Mutex
	var queue, batch []*protocol.Message
	wake := make(chan struct{}, 1)
	go func() {
		for {
			select {
			case <-wake:
			case <-s.Context().Done():
				return
			}
			mu.Lock()
			queue, batch = batch[:0], queue
			mu.Unlock()
			if len(batch) > 0 && s.SendMsg(batch) != nil {
				return
			}
		}
	}()
	return func(m *protocol.Message) {
		mu.Lock()
		queue = append(queue, m)
		mu.Unlock()
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func receiveAll(s stream, receive send) {
	for s.RecvMsg(receive) == nil {
	}
}

func grpcStream(b *testing.B, ca *authtest.CA, l net.Listener, receive send) send {
	const window = 16 << 20
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(ca.TLS("b", auth.Node))), grpc.ForceServerCodecV2(batchCodec{}),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
			answer := queueFor(s)
			receiveAll(s, func(m *protocol.Message) { answer(m.Answer(protocol.Yes)) })
			return nil
		}))
	go server.Serve(l)
	b.Cleanup(server.Stop)
	conn, err := grpc.NewClient(l.Addr().String(), grpc.WithAuthority("b"),
		grpc.WithTransportCredentials(credentials.NewTLS(ca.TLS("a", auth.Node))),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	require.NoError(b, err)
	b.Cleanup(func() { conn.Close() })
	s, err := conn.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Messages", grpc.ForceCodecV2(batchCodec{}))
	require.NoError(b, err)
	go receiveAll(s, receive)
	return queueFor(s)
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func Benchmark(b *testing.B) {
	for _, load := range []struct {
		name     string
		inFlight int
		pause    time.Duration
	}{{"idle", 1, time.Millisecond}, {"1", 1, 0}, {"16", 16, 0}, {"256", 256, 0}} {
		for i, carry := range []carrier{frames, grpcStream} {
			b.Run(fmt.Sprint(load.name, "/", []string{"frames", "grpc"}[i]), func(b *testing.B) {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(b, err)
				room, epoch := make(chan struct{}, load.inFlight), time.Now()
				var waits []time.Duration
				send := carry(b, authtest.NewCA(b), l, func(m *protocol.Message) {
					waits = append(waits, time.Since(epoch)-time.Duration(m.Id))
					<-room
				})
				body := &protocol.Message_Submit{Submit: &protocol.Submit{Pack: make([]byte, 1500)}}
				before := cpu()
				for b.Loop() {
					time.Sleep(load.pause)
					room <- struct{}{}
					send(&protocol.Message{Id: uint64(time.Since(epoch)), Repo: "p17", Body: body})
				}
				for range load.inFlight {
					room <- struct{}{}
				}
				b.ReportMetric(float64(cpu()-before)/1e3/float64(b.N), "cpu-µs/op")
				slices.Sort(waits)
				b.ReportMetric(float64(waits[len(waits)/2])/1e3, "p50-µs")
			})
		}
	}
}
