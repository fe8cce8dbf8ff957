// Package streams carries what is too large for a message, over gRPC. It shares
// a node's port with messages, but never their connections.
package streams

import (
	"context"
	"errors"
	"net"
	"path"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/base/panics"
	"quorate/internal/services/streams/streamspb"
)

var errStopping = errors.New("the node is stopping")

var answered = promauto.NewCounterVec(Metric("streams_total", "Streams that this node answered."), []string{"kind", "result"})

// Metric describes a counter of a service on streams.
func Metric(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Namespace: "quorate", Subsystem: "bulk", Name: name, Help: help}
}

// Service is a group of handlers.
type Service interface{ Register(grpc.ServiceRegistrar) }

// Server answers streams on a node.
type Server struct {
	grpc *grpc.Server
	open *admission.Budget
	// serving has a lock for each service, which its streams share and Drain takes for good.
	serving map[string]*sync.RWMutex
}

// NewServer returns a server that has yet to Serve.
func NewServer(services ...Service) *Server {
	s := &Server{open: NewBudget("open", memory.OpenStreams.Bytes()), serving: map[string]*sync.RWMutex{}}
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(int32(Wide)),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 5 * time.Second, Timeout: 10 * time.Second}),
		grpc.WaitForHandlers(true),
		grpc.StreamInterceptor(s.admit),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (answer any, err error) {
			if _, isRead := info.Server.(Reader); isRead {
				defer panics.Recover(&err)
			}
			answer, err = handle(ctx, request)
			return answer, toStatus(err)
		}),
	)
	streamspb.RegisterLivenessServer(s.grpc, liveness{})
	for _, service := range services {
		service.Register(s.grpc)
	}
	for name := range s.grpc.GetServiceInfo() {
		s.serving[name] = new(sync.RWMutex)
	}
	return s
}

// Serve answers the connections that transport.Listen hands over, until either
// closes. It relies on that listener for TLS and to know who is calling.
func (s *Server) Serve(l net.Listener) error {
	if err := s.grpc.Serve(l); !errors.Is(err, net.ErrClosed) && !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Drain refuses a service's new streams, and waits at most some time for its open ones.
func (s *Server) Drain(service string, most time.Duration) {
	drained := make(chan struct{})
	go func() {
		s.serving[service].Lock()
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(most):
	}
}

// Close ends every stream, and waits for the handlers.
func (s *Server) Close() { s.grpc.Stop() }

func (s *Server) admit(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	serving := s.serving[path.Base(path.Dir(info.FullMethod))]
	if !serving.TryRLock() {
		return errStopping
	}
	defer serving.RUnlock()
	err := s.run(srv, stream, handle)
	result := "ok"
	if errors.Is(err, admission.ErrBusy) {
		result = "busy"
	} else if err != nil {
		result = "failed"
	}
	answered.WithLabelValues(path.Base(info.FullMethod), result).Inc()
	return toStatus(err)
}

func (s *Server) run(service any, stream grpc.ServerStream, handle grpc.StreamHandler) (err error) {
	charged := &chargedStream{ServerStream: stream, budget: s.open}
	defer charged.release()
	if _, charged.isRead = service.(Reader); charged.isRead {
		defer panics.Recover(&err)
	}
	return handle(service, charged)
}

type liveness struct {
	streamspb.UnimplementedLivenessServer
}

func (liveness) Ping(context.Context, *streamspb.Empty) (*streamspb.Empty, error) {
	return &streamspb.Empty{}, nil
}
