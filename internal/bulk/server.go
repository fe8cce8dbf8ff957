package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path"
	"runtime"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	vtcodec "github.com/planetscale/vtprotobuf/codec/grpc"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"quorate/internal/admission"
	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/reads/spool"
	"quorate/internal/store"
)

const (
	maxStreams = 4096
	// A pack that has been made is kept for equal requests.
	defaultCacheBytes, keepPacksFor = 16 << 30, 5 * time.Minute
	// awaitFor is how long a read waits for the replica to reach its position.
	awaitFor = 3 * time.Second
	// A repository that Git stumbles on is verified at most once in suspectEvery.
	suspectEvery = time.Minute
	maxSuspects  = 1024
)

// ServerOptions configures a Server. Only Store, Replica and Queue are required.
type ServerOptions struct {
	Store   *store.Store
	Replica Replica
	// Groups returns, in order, the groups of which the node's disk is a member.
	Groups func() []uint32
	// ControlTables answers Client.Tables.
	ControlTables func(digest uint64) []byte
	// Queue gives turns to packing, and to the copies that peers take.
	Queue *admission.Queue
	// CacheBytes bounds the disk that identical clones share. The default is 16 GiB.
	CacheBytes int64
	Log        *slog.Logger
}

// Server answers streams on a node.
type Server struct {
	grpc    *grpc.Server
	service *service
}

// service is the handlers of a Server.
type service struct {
	bulkpb.UnimplementedBulkServer
	ServerOptions

	streams *semaphore.Weighted
	// verifications keeps any number of requests from taking every core.
	verifications *semaphore.Weighted
	stages        *gate
	packs         *spool.Spool
	touches       singleflight.Group

	// ctx and background are for work that outlives a stream.
	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	mu sync.Mutex
	// suspects holds when each was last verified, and verifying allows one at a time.
	suspects  *simplelru.LRU[string, time.Time]
	verifying bool
}

// NewServer returns a server that has yet to Serve.
func NewServer(opts ServerOptions) (*Server, error) {
	cores := max(4, runtime.GOMAXPROCS(0))
	opts.Log = cmp.Or(opts.Log, slog.Default())
	suspects, err := simplelru.NewLRU[string, time.Time](maxSuspects, nil)
	if err != nil {
		return nil, err
	}
	s := &service{
		ServerOptions: opts,
		streams:       semaphore.NewWeighted(maxStreams),
		verifications: semaphore.NewWeighted(int64(max(verifyWorkers, cores/2))),
		stages:        newGate(cores, stageWait),
		packs:         spool.InDir(opts.Store.TempDir(), keepPacksFor, cmp.Or(opts.CacheBytes, defaultCacheBytes)),
		suspects:      suspects,
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	server := grpc.NewServer(
		grpc.ForceServerCodec(vtcodec.Codec{}),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(int32(wide)),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 5 * time.Second, Timeout: 10 * time.Second}),
		grpc.WaitForHandlers(true),
		grpc.StreamInterceptor(s.admit),
	)
	bulkpb.RegisterBulkServer(server, s)
	return &Server{server, s}, nil
}

// Serve answers the connections that transport.Listen hands over, until either
// closes. It relies on that listener for TLS and to know who is calling.
func (s *Server) Serve(l net.Listener) error {
	if err := s.grpc.Serve(l); !errors.Is(err, net.ErrClosed) && !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Forget drops the cached answers of a repository.
func (s *Server) Forget(repo string) { s.service.forget(repo) }

func (s *service) forget(repo string) {
	s.packs.Forget(func(cached string) bool { return cached == repo })
}

// Close ends every stream, and returns once the store is no longer in use.
func (s *Server) Close() {
	s.service.stop()
	s.grpc.Stop()
	s.service.background.Wait()
	s.service.packs.Forget(func(string) bool { return true })
}

func (s *service) admit(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	err := ErrBusy
	if s.streams.TryAcquire(1) {
		defer s.streams.Release(1)
		err = handle(srv, stream)
	}
	countStream(path.Base(info.FullMethod), err)
	return toStatus(err)
}

func (s *service) Ping(context.Context, *bulkpb.Empty) (*bulkpb.Empty, error) {
	return &bulkpb.Empty{}, nil
}

func (s *service) PingDisk(ctx context.Context, _ *bulkpb.Empty) (*bulkpb.Empty, error) {
	// The pings share one touch, as a stalled disk holds a thread for each.
	touched := s.touches.DoChan("", func() (any, error) {
		s.Store.Touch()
		return nil, nil
	})
	select {
	case <-touched:
		return &bulkpb.Empty{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// await waits a while for the replica to be current at the least position.
func (s *service) await(ctx context.Context, at *bulkpb.ReadRequest, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.Replica.Await(ctx, at.GetRepo(), at.GetMin())
}

// with calls use with a view that is at the least position and is not known
// to be wrong. It reports any damage that comes to light.
func (s *service) with(at *bulkpb.ReadRequest, use func(*store.View) error) (err error) {
	repo := at.GetRepo()
	if err := protocol.ValidRepoName(repo); err != nil {
		return err
	}
	defer func() { s.report(repo, err) }()
	view, err := s.Store.Read(repo)
	if err != nil {
		return err
	}
	defer view.Close()
	if err := trusted(view.Row()); err != nil {
		return err
	}
	if position := view.Row().GetState().GetPosition(); position < at.GetMin() {
		return fmt.Errorf("the replica is at position %d, not yet at %d", position, at.GetMin())
	}
	return use(view)
}

// report tells the replica if err shows that repo is damaged.
func (s *service) report(repo string, err error) {
	if errors.Is(err, git.ErrDamaged) {
		s.Log.Error("found damage", "repo", repo, "error", err)
		s.forget(repo)
		s.Replica.Damaged(repo)
	}
}

// suspect verifies repo in the background. Git's failure alone may be for lack
// of memory or space, and is no reason to set a replica aside.
func (s *service) suspect(repo string, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, _ := s.suspects.Peek(repo); s.verifying || time.Since(last) < suspectEvery {
		return
	}
	s.Log.Warn("verifying a repository that Git could not read", "repo", repo, "error", why)
	s.suspects.Add(repo, time.Now())
	s.verifying = true
	s.background.Go(func() {
		_, _ = s.verify(s.ctx, repo) // It reports what it finds.
		s.mu.Lock()
		defer s.mu.Unlock()
		s.verifying = false
	})
}

// holdsTips tells a want that is no object from a reference whose object is lost.
func (s *service) holdsTips(repo string, view *store.View, wants [][]byte) error {
	meta := view.Row().GetState().GetMeta()
	lacking, err := s.Store.Lacks(repo, meta.GetStorageId(), meta.GetFormat(), wants)
	if err != nil || len(lacking) == 0 {
		return err
	}
	var lost error
	missing := setOf(lacking)
	err = view.Refs("", func(ref *pb.Ref) bool {
		if missing.has(ref.Id) {
			lost = fmt.Errorf("git cannot find %q", ref.Name)
		}
		return lost == nil
	})
	if lost != nil {
		s.suspect(repo, lost)
	}
	return errors.Join(err, lost)
}
