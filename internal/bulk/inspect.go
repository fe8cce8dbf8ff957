package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/store"
)

const (
	// MaxListed is the largest page of a listing.
	MaxListed = 100_000

	verifyWorkers = 4
)

// Verify has node check some repositories, and returns a result for each, in their order.
// It gives the node a moment to publish each one's least position.
func (c *Client) Verify(ctx context.Context, node string, repos []Source) (found []Verified, err error) {
	request := &bulkpb.VerifyRequest{}
	for _, source := range repos {
		request.Repos = append(request.Repos, &bulkpb.ReadRequest{Repo: source.Repo, Min: source.Min})
	}
	err = c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := stub.Verify(ctx, request)
		if err != nil {
			return err
		}
		return each(stream.Recv, func(page *bulkpb.Repos) error {
			for _, r := range page.Items {
				found = append(found, Verified{r.Name, r.State, r.Fault})
			}
			return nil
		})
	})
	if err == nil && len(found) != len(repos) {
		return nil, fmt.Errorf("%s checked %d of %d repositories", node, len(found), len(repos))
	}
	return found, err
}

// Verify is a stream so that it counts against maxStreams.
func (s *service) Verify(request *bulkpb.VerifyRequest, stream grpc.ServerStreamingServer[bulkpb.Repos]) error {
	ctx, page := stream.Context(), &bulkpb.Repos{}
	var group errgroup.Group
	group.SetLimit(verifyWorkers)
	lag, cancel := context.WithTimeout(ctx, awaitFor)
	defer cancel()
	for _, at := range request.Repos {
		repo := at.Repo
		r := &bulkpb.Repo{Name: repo}
		page.Items = append(page.Items, r)
		group.Go(func() error {
			err := cmp.Or(ctx.Err(), protocol.ValidRepoName(repo))
			if err == nil {
				_ = s.Replica.Await(lag, repo, at.Min) // The caller sees the position of one that stays behind.
				err = s.verifications.Acquire(ctx, 1)
			}
			if err != nil {
				return err
			}
			defer s.verifications.Release(1)
			if r.State, err = s.verify(ctx, repo); err != nil {
				r.Fault = err.Error()
				s.Log.Warn("verification failed", "repo", repo, "error", err)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return stream.Send(page)
}

// verify checks one repository, and reports it if it is damaged.
func (s *service) verify(ctx context.Context, repo string) (state *pb.State, err error) {
	defer func() { s.report(repo, err) }()
	view, err := s.Store.Read(repo)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	state = view.Row().GetState()
	if err := trusted(view.Row()); err != nil {
		return state, err
	}
	return state, view.Verify(ctx)
}

// trusted returns an error if a row shows that its repository cannot be served.
func trusted(row *pb.Row) error {
	if row.GetDiverged() {
		return errors.New("the replica has diverged, and awaits repair")
	}
	if !protocol.IsSealed(row.GetState()) {
		return fmt.Errorf("%w: its state does not match its id", git.ErrDamaged)
	}
	return nil
}

// ListRepos returns a page of node's repositories, in order of name.
func (c *Client) ListRepos(ctx context.Context, node string, listing Listing) (page Page, err error) {
	if listing.Limit < 1 || listing.Limit > MaxListed {
		return page, fmt.Errorf("a listing's limit must be from 1 to %d", MaxListed)
	}
	request := &bulkpb.ListRequest{Prefix: listing.Prefix, After: listing.After, Limit: uint32(listing.Limit), Deleted: listing.Deleted}
	err = c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		answer, err := stub.List(ctx, request)
		page.Disk, page.Groups = answer.GetDisk(), answer.GetGroups()
		for _, r := range answer.GetItems() {
			page.Repos = append(page.Repos, Listed{Repo: r.Name, State: r.State, Changing: r.Changing})
		}
		return err
	})
	return page, err
}

func (s *service) List(ctx context.Context, request *bulkpb.ListRequest) (*bulkpb.Repos, error) {
	page, limit := &bulkpb.Repos{Disk: s.Store.Watermark().GetDisk()}, int(min(request.Limit, MaxListed))
	err := s.Store.Repos(request.Prefix, request.After, func(name string, row *pb.Row) bool {
		changing := slices.ContainsFunc(row.GetRecorded().GetEntry().GetPushes(), func(v *pb.Voted) bool { return v.Outcome.GetMeta() != nil })
		if changing || request.Deleted && row.State.GetMeta().GetDeletedMs() != 0 || !request.Deleted && protocol.Exists(row.State) {
			state := row.State.CloneVT()
			if state.Meta != nil {
				state.Meta.Settings = nil // At 64 KB each, a page of them would be over gRPC's limit.
			}
			page.Items = append(page.Items, &bulkpb.Repo{Name: name, State: state, Changing: changing})
		}
		return len(page.Items) < limit && ctx.Err() == nil
	})
	// Asked last, since a node drops a group's repositories only after it has left the group.
	if s.Groups != nil {
		page.Groups = s.Groups()
	}
	return page, errors.Join(err, ctx.Err())
}

// Tables returns a node's copy of control's tables, or nothing if it has that digest.
func (c *Client) Tables(ctx context.Context, node string, digest uint64) (tables []byte, err error) {
	err = c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := stub.Tables(ctx, &bulkpb.TablesRequest{Digest: digest})
		if err != nil {
			return err
		}
		return each(stream.Recv, func(chunk *bulkpb.Chunk) error {
			tables = append(tables, chunk.Data...)
			return nil
		})
	})
	return tables, err
}

func (s *service) Tables(request *bulkpb.TablesRequest, stream grpc.ServerStreamingServer[bulkpb.Chunk]) error {
	for data := range slices.Chunk(s.ControlTables(request.Digest), chunkBytes) {
		if err := stream.Send(&bulkpb.Chunk{Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// Remains asks a node what it has left of a repository's pruned or purged objects. Now is the repository's present state.
func (c *Client) Remains(ctx context.Context, node, repo string, now *pb.State, objects [][]byte) (remains store.Remains, err error) {
	err = c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		r, err := stub.Remains(ctx, &bulkpb.RemainsRequest{Repo: repo, Now: now, Objects: objects})
		remains = store.Remains{State: r.GetState(), Purging: r.GetPurging(), Objects: r.GetObjects(), Quarantined: r.GetQuarantined()}
		return err
	})
	return remains, err
}

func (s *service) Remains(_ context.Context, request *bulkpb.RemainsRequest) (*bulkpb.Remnants, error) {
	if err := protocol.ValidRepoName(request.Repo); err != nil {
		return nil, err
	}
	r, err := s.Store.Remains(request.Repo, request.Now, request.Objects)
	return &bulkpb.Remnants{State: r.State, Purging: r.Purging, Objects: r.Objects, Quarantined: r.Quarantined}, err
}
