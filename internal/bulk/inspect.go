package bulk

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/protocol"
	"quorate/internal/replica"
)

const (
	// MaxListed is the largest page of a listing.
	MaxListed = 100_000

	verifyPage    = 256
	verifyWorkers = 4
)

// Verify has node check repo, or all it holds if that is empty, and calls fn
// with every result, in order of name.
func (c *Client) Verify(ctx context.Context, node, repo string, fn func(Verified) error) error {
	return c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := stub.Verify(ctx, &bulkpb.VerifyRequest{Repo: repo})
		if err != nil {
			return err
		}
		return each(stream.Recv, func(page *bulkpb.Repos) error {
			for _, r := range page.Items {
				if err := fn(Verified{r.Name, r.State, r.Fault}); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (s *service) Verify(request *bulkpb.VerifyRequest, stream grpc.ServerStreamingServer[bulkpb.Repos]) error {
	if request.Repo != "" {
		if err := protocol.ValidRepoName(request.Repo); err != nil {
			return err
		}
		return s.verifyPage(stream, []*bulkpb.Repo{{Name: request.Repo}})
	}
	for after := ""; ; {
		page, err := s.page(stream.Context(), "", after, verifyPage, func(*protocol.State) bool { return true })
		if err != nil || len(page) == 0 {
			return err
		}
		if err := s.verifyPage(stream, page); err != nil {
			return err
		}
		after = page[len(page)-1].Name
	}
}

func (s *service) verifyPage(stream grpc.ServerStreamingServer[bulkpb.Repos], page []*bulkpb.Repo) error {
	var group errgroup.Group
	group.SetLimit(verifyWorkers)
	for _, r := range page {
		group.Go(func() error {
			var err error
			if r.State, err = s.verify(stream.Context(), r.Name); err != nil {
				r.Fault = err.Error()
			}
			return stream.Context().Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return stream.Send(&bulkpb.Repos{Items: page})
}

// verify checks one repository, and reports it if it is damaged.
func (s *service) verify(ctx context.Context, repo string) (state *protocol.State, err error) {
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
func trusted(row *protocol.Row) error {
	if row.GetWrong() {
		return errors.New("the replica is wrong, and awaits repair")
	}
	if !row.GetState().Sealed() {
		return fmt.Errorf("%w: its state does not match its id", replica.ErrDamaged)
	}
	return nil
}

// ListRepos returns a page of node's repositories, in order of name. A short page is the last.
func (c *Client) ListRepos(ctx context.Context, node string, listing Listing) (listed []Listed, err error) {
	if listing.Limit < 1 || listing.Limit > MaxListed {
		return nil, fmt.Errorf("a listing's limit must be from 1 to %d", MaxListed)
	}
	request := &bulkpb.ListRequest{Prefix: listing.Prefix, After: listing.After, Limit: uint32(listing.Limit), Deleted: listing.Deleted}
	err = c.call(ctx, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) error {
		page, err := stub.List(ctx, request)
		for _, r := range page.GetItems() {
			listed = append(listed, Listed{r.Name, r.State})
		}
		return err
	})
	return listed, err
}

func (s *service) List(ctx context.Context, request *bulkpb.ListRequest) (*bulkpb.Repos, error) {
	page, err := s.page(ctx, request.Prefix, request.After, int(min(request.Limit, MaxListed)), func(state *protocol.State) bool {
		if request.Deleted {
			return state.GetMeta().GetDeletedMs() != 0
		}
		return state.Exists()
	})
	return &bulkpb.Repos{Items: page}, err
}

func (s *service) page(ctx context.Context, prefix, after string, limit int, include func(*protocol.State) bool) (page []*bulkpb.Repo, err error) {
	err = s.Store.Repos(prefix, after, func(name string, row *protocol.Row) bool {
		if include(row.State) {
			page = append(page, &bulkpb.Repo{Name: name, State: row.State})
		}
		return len(page) < limit && ctx.Err() == nil
	})
	return page, errors.Join(err, ctx.Err())
}
