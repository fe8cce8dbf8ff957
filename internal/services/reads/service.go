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

	"quorate/internal/base/admission"
	"quorate/internal/base/jobs"
	"quorate/internal/base/memory"
	"quorate/internal/base/panics"
	"quorate/internal/protocol"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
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
	Jobs  *jobs.Scheduler
	// Answer writes the answer to a question of Client.Compute.
	Answer func(ctx context.Context, view *store.View, question []byte, w io.Writer) error

	packs *spool.Spool
	pools *pools
	// sending is the memory of the streams whose answers have begun.
	sending *admission.Budget
	// slowClients is that of the jobs which wait for their clients.
	slowClients *admission.Budget
	touches     singleflight.Group
	// touched is when the last touch ended. Only the one in progress uses it.
	touched time.Time
	// background is work that outlives a stream.
	background sync.WaitGroup
}

// NewService returns a service, which must be closed.
func NewService(v *views.Opener, scheduler *jobs.Scheduler, cacheBytes int64) *Service {
	packs := spool.InDir(v.Store.TempDir(), keepPacksFor, cacheBytes)
	packs.Take, packs.Created = v.Store.TakeSpare, v.Store.WatchScratch
	pools := &pools{disk: v.Store, maxMemoryBytes: memory.Checkouts.Bytes(), ofFamily: map[string]*pool{}}
	return &Service{
		Views: v, Jobs: scheduler, packs: packs, pools: pools,
		sending: streams.NewBudget("sending", memory.Transfers.Bytes()), slowClients: streams.NewBudget("slow_clients", memory.SlowClients.Bytes()),
	}
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { readspb.RegisterReadsServer(r, s) }

// OnlyReads implements streams.Reader.
func (*Service) OnlyReads() {}

// Forget drops the cached packs of a repository, and what its checkouts have added to a pool.
func (s *Service) Forget(repo string) {
	s.pools.forget(repo)
	s.packs.Forget(func(cached string) bool { return cached == repo })
}

// Close returns once the store is no longer in use. The streams must have ended.
func (s *Service) Close() {
	s.background.Wait()
	s.pools.close()
	s.packs.Forget(func(string) bool { return true })
}

// touchGap keeps the touches of many reads, each of which is a synced write, from crowding out the log.
const touchGap = 250 * time.Millisecond

// PingDisk answers once the disk has.
func (s *Service) PingDisk(ctx context.Context, _ *streamspb.Empty) (*streamspb.Empty, error) {
	// The pings share one touch, as a stalled disk holds a thread for each.
	touched := s.touches.DoChan("", func() (any, error) {
		if time.Since(s.touched) > touchGap {
			s.Views.Store.Touch()
			s.touched = time.Now()
		}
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

// answerBytes is about the most that an answer takes to make, unless it walks a whole history.
const answerBytes = 32 << 20

func jobFor(r request) jobs.Spec {
	return jobs.Spec{
		Class: jobs.Request, Repo: r.GetAt().GetRepo(), Subject: r.GetSubject(), Kind: kindOf(r), MemoryBytes: answerBytes, MayRefuse: true,
	}
}

const fetchKind = "fetch"

// kindOf keeps a subject's fetches from waiting out its clones and archives. A busy branch would leave them ever further behind.
func kindOf(r request) string {
	switch f, isFetch := r.(*readspb.FetchRequest); {
	case !isFetch:
		return "api"
	case isWholeHistory(f.Fetch):
		return "clone"
	}
	return fetchKind
}

func suits(r request, view *store.View) error {
	state := view.Row().GetState()
	f, isFetch := r.(*readspb.FetchRequest)
	c, _ := r.(*readspb.ComputeRequest)
	copiesTombstone := isFetch && f.Fetch.GetSeeHidden() // A follower must be able to undelete it.
	if !protocol.IsBrowsable(state, copiesTombstone || c.GetDeleted()) || state.Meta.Generation != r.GetGeneration() {
		return ErrGeneration
	}
	return nil
}

// produce writes an answer in a job, which outlives the stream that asked for it and ends when the last reader leaves.
//
// If the spool has no room, the job goes at its client's speed, and keeps its memory all that time. It lets another job start
// in its place only if the budget for slow clients can take over that memory.
func (s *Service) produce(spec jobs.Spec, w *spool.Writer, write func(context.Context) error) {
	s.background.Go(func() {
		w.End(s.Jobs.Run(w.Context(), spec, func(ctx context.Context) (err error) {
			defer panics.Recover(&err)
			held := s.slowClients.ForHolder(spec.Repo, spec.Subject)
			defer held.Release()
			w.OnOverflow = func() {
				if held.Take(spec.MemoryBytes) == nil {
					jobs.Unreserve(ctx)
				}
			}
			return write(ctx)
		}))
	})
}

// send takes its memory only once there is something to send, as thousands of reads may be waiting for their jobs.
func (s *Service) send(ctx context.Context, asked request, r *spool.Reader, to func(*streamspb.Chunk) error) error {
	if err := r.AwaitStart(ctx); err != nil {
		return err
	}
	held := s.sending.ForHolder(asked.GetAt().GetRepo(), asked.GetSubject())
	defer held.Release()
	if err := held.Await(ctx, streams.SendingBytes); err != nil {
		return err
	}
	return r.Each(ctx, make([]byte, streams.ChunkBytes), func(data []byte) error { return to(&streamspb.Chunk{Data: data}) })
}
