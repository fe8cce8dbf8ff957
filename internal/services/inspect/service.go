package inspect

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"quorate/internal/base/jobs"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect/inspectpb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

const (
	verifyWorkers = 4
	// maxCatchUp ends the wait for a replica that neither catches up nor fails to, and catchUpGap spaces the questions to it.
	maxCatchUp, catchUpGap = 30 * time.Minute, 100 * time.Millisecond
)

// Service answers a Client.
type Service struct {
	inspectpb.UnimplementedInspectServer
	Views *views.Opener
	Jobs  *jobs.Scheduler
	// Groups returns, in order, the groups that the node's disk is a member of and can list in full, and the version that it has promised to each.
	Groups func() (groups []uint32, versions []uint64)
	// Doublings is how often the node has doubled its groups.
	Doublings uint32
	// NodesVersion is that of the node's view of control.
	NodesVersion func() uint64
	// ControlTables answers Client.Tables.
	ControlTables func(digest uint64, offered []byte) []byte
	// HeldGroups returns Condition.HeldGroups.
	HeldGroups func() []uint32
	// IsCatchingUp, unless nil, reports whether the replica is at work on what it lacks of a repository.
	IsCatchingUp func(repo string) bool
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { inspectpb.RegisterInspectServer(r, s) }

// Verify is a stream so that it counts against the limit on streams.
func (s *Service) Verify(request *inspectpb.VerifyRequest, stream grpc.ServerStreamingServer[inspectpb.Repos]) error {
	ctx, page, began := stream.Context(), &inspectpb.Repos{}, time.Now()
	var group errgroup.Group
	workers := semaphore.NewWeighted(verifyWorkers)
	for _, at := range request.Repos {
		repo := at.Repo
		r := &inspectpb.Repo{Name: repo}
		page.Items = append(page.Items, r)
		group.Go(func() error {
			if err := cmp.Or(ctx.Err(), protocol.ValidRepoName(repo)); err != nil {
				return err
			}
			s.awaitCatchUp(ctx, repo, at.Min)
			if err := workers.Acquire(ctx, 1); err != nil {
				return err
			}
			defer workers.Release(1)
			return s.Jobs.Run(ctx, s.Views.Store.WalkJob(jobs.Maintenance, repo), func(ctx context.Context) error {
				state, err := s.Views.VerifySince(ctx, repo, began)
				r.State = state
				if err != nil {
					r.Fault, r.Unchecked, r.Gap = err.Error(), !views.IsFinding(err), errors.Is(err, store.ErrGap)
					s.Views.Log.Warn("verification failed", "repo", repo, "error", err)
				}
				return ctx.Err()
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return stream.Send(page)
}

// awaitCatchUp waits while the replica is on its way to a position. A write is answered once a majority has it, so after an
// import or a restore a sound replica may be minutes behind. The caller sees the position of one that stays behind.
func (s *Service) awaitCatchUp(ctx context.Context, repo string, position uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxCatchUp)
	defer cancel()
	reached := func() bool {
		ctx, cancel := context.WithTimeout(ctx, views.AwaitFor)
		defer cancel()
		return s.Views.Replica.Await(ctx, repo, position) == nil
	}
	for !reached() && s.IsCatchingUp != nil && s.IsCatchingUp(repo) {
		if wake.After(ctx, catchUpGap) != nil {
			return
		}
	}
}

// List returns a page of the node's repositories.
func (s *Service) List(ctx context.Context, request *inspectpb.ListRequest) (*inspectpb.Repos, error) {
	page, limit := &inspectpb.Repos{Disk: s.Views.Store.Watermark().GetDisk(), Doublings: s.Doublings}, int(min(request.Limit, MaxListed))
	// A group must be whole before the scan, as an old disk may catch up behind it, and after, as a node may leave the group and drop it.
	before, _ := s.groups()
	var failure error
	err := s.Views.Store.LatestRepos(request.Prefix, request.After, func(name string, row *pb.Row) bool {
		if protocol.IsStage(name) != request.Stages {
			return ctx.Err() == nil
		}
		changing := slices.ContainsFunc(row.GetRecorded().GetEntry().GetPushes(), func(v *pb.Voted) bool { return v.Outcome.GetMeta() != nil })
		meta := row.State.GetMeta()
		wanted := request.Deleted && meta.GetDeletedMs() != 0 || !request.Deleted && protocol.Exists(row.State)
		// A renamed repository is listed too, as the node with its alias may have answered before that was written.
		if changing || wanted || request.PresentNames && protocol.IsAlias(meta) {
			item := &inspectpb.Repo{Name: name, Changing: changing}
			if item.State, failure = s.summarize(name, row); failure == nil && request.Sizes {
				var size store.Size
				size, failure = s.Views.Store.SizeOf(name)
				item.Size = &Size{Bytes: size.Bytes, Secret: protocol.StoresUnreadable(row.State.GetMeta())}
			}
			page.Items = append(page.Items, item)
		}
		return len(page.Items) < limit && ctx.Err() == nil && failure == nil
	})
	after, versions := s.groups()
	for i, group := range after {
		if _, found := slices.BinarySearch(before, group); found {
			page.Groups, page.Versions = append(page.Groups, group), append(page.Versions, versions[i])
		}
	}
	return page, errors.Join(err, failure, ctx.Err())
}

func (s *Service) groups() (groups []uint32, versions []uint64) {
	if s.Groups == nil {
		return nil, nil
	}
	return s.Groups()
}

// summarize returns a row's state for a listing. Its Head is the branch that HEAD points to, which need not be the default.
// Its settings say only whether that is hidden from readers.
func (s *Service) summarize(name string, row *pb.Row) (state *pb.State, err error) {
	state = row.State.CloneVT()
	if protocol.Exists(state) {
		state.Meta.Head, err = s.Views.Store.Head(name, row)
	}
	if meta := state.Meta; meta != nil {
		hidden := protocol.HidesFromReaders(meta.Settings, meta.Head)
		meta.Settings = nil // At 64 KB each, a page of them would be over gRPC's limit.
		if hidden {
			meta.Settings = &pb.Settings{HiddenFromFetch: []string{meta.Head}}
		}
	}
	return state, err
}

// Tables sends the node's copy of control's tables.
func (s *Service) Tables(request *inspectpb.TablesRequest, stream grpc.ServerStreamingServer[streamspb.Chunk]) error {
	for data := range slices.Chunk(s.ControlTables(request.Digest, request.Offered), streams.ChunkBytes) {
		if err := stream.Send(&streamspb.Chunk{Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// Remains says what is left of objects that were ordered destroyed.
func (s *Service) Remains(_ context.Context, request *inspectpb.RemainsRequest) (*inspectpb.Remnants, error) {
	if err := protocol.ValidStoredName(request.Repo); err != nil {
		return nil, err
	}
	r, err := s.Views.Store.Remains(request.Repo, request.Now, request.Objects)
	return &inspectpb.Remnants{
		State: r.State, Purging: r.Purging, Objects: r.Objects, PlainPointers: r.PlainPointers, Quarantined: r.Quarantined, NodesVersion: s.NodesVersion(),
	}, err
}
