package reads

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/admission"
	"quorate/internal/consensus/protocol"
	"quorate/internal/reads/readspb"
	"quorate/internal/reads/spool"
	"quorate/internal/reads/views"
	"quorate/internal/store"
	"quorate/internal/transport/streams"
	"quorate/internal/transport/streams/streamspb"
)

const (
	// CacheBytes is how much of a node's disk may hold packs that were made, for equal requests.
	CacheBytes   = 16 << 30
	keepPacksFor = 5 * time.Minute
)

var (
	packings  = promauto.NewCounter(streams.Metric("upload_packs_total", "Packs begun for clones and large fetches."))
	cacheHits = promauto.NewCounter(streams.Metric("cache_hits_total", "Clones and fetches that shared another's pack."))
)

// Service is a node's side of a read.
type Service struct {
	readspb.UnimplementedReadsServer
	Views *views.Opener
	Queue *admission.Queue
	// Answer writes the answer to a question of Client.Compute.
	Answer func(ctx context.Context, view *store.View, question []byte, w io.Writer) error

	packs   *spool.Spool
	touches singleflight.Group
	// background is work that outlives a stream.
	background sync.WaitGroup
}

// NewService returns a service, which must be closed.
func NewService(v *views.Opener, q *admission.Queue, cacheBytes int64) *Service {
	packs := spool.InDir(v.Store.TempDir(), keepPacksFor, cacheBytes)
	packs.Take = v.Store.TakeSpare
	return &Service{Views: v, Queue: q, packs: packs}
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { readspb.RegisterReadsServer(r, s) }

// Forget drops the cached packs of a repository.
func (s *Service) Forget(repo string) {
	s.packs.Forget(func(cached string) bool { return cached == repo })
}

// Close returns once the store is no longer in use. The streams must have ended.
func (s *Service) Close() {
	s.background.Wait()
	s.packs.Forget(func(string) bool { return true })
}

// PingDisk answers once the disk has.
func (s *Service) PingDisk(ctx context.Context, _ *streamspb.Empty) (*streamspb.Empty, error) {
	// The pings share one touch, as a stalled disk holds a thread for each.
	touched := s.touches.DoChan("", func() (any, error) {
		s.Views.Store.Touch()
		return nil, nil
	})
	select {
	case <-touched:
		return &streamspb.Empty{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeUp is Views.With for a gateway's read, which needs a current replica and is told once it has one.
func (s *Service) takeUp(stream grpc.ServerStream, at *streamspb.At, use func(*store.View) error) error {
	if err := s.Views.Await(stream.Context(), at, views.AwaitFor); err != nil {
		return err
	}
	return s.Views.With(at, func(view *store.View) error {
		if err := stream.SendHeader(metadata.MD{}); err != nil {
			return err
		}
		return use(view)
	})
}

// request is what the requests for long answers have in common.
type request interface {
	GetAt() *streamspb.At
	GetGeneration() uint64
	GetSubject() string
}

func packing(r request) admission.Work {
	return admission.Work{Class: admission.Pack, Repo: r.GetAt().GetRepo(), Subject: r.GetSubject()}
}

func suits(r request, view *store.View) error {
	if state := view.Row().GetState(); !protocol.Exists(state) || state.Meta.Generation != r.GetGeneration() {
		return ErrGeneration
	}
	return nil
}

// turnToWrite waits for a turn, which ends early if the writer has to wait for its readers.
func (s *Service) turnToWrite(r request, w *spool.Writer) (*admission.Turn, error) {
	turn, err := s.Queue.Acquire(w.Context(), packing(r))
	if err == nil {
		w.OnOverflow = turn.Release
	}
	return turn, err
}

func send(ctx context.Context, r *spool.Reader, to func(*streamspb.Chunk) error) error {
	return r.Each(ctx, make([]byte, streams.ChunkBytes), func(data []byte) error { return to(&streamspb.Chunk{Data: data}) })
}
