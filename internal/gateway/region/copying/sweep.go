package copying

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// listPage lists some of this region's repositories, for itself or for a follower.
func (cp *Copier) listPage(ctx context.Context, q *regionpb.ListRequest) (page *regionpb.ListPage, err error) {
	page = new(regionpb.ListPage)
	listing := inspect.Listing{Prefix: strings.Join(q.Scope.GetPrefixes(), ""), After: q.After, Limit: types.MaxRepoPage, Deleted: q.Deleted}
	page.Next, err = cp.Catalog.ListStates(ctx, listing, func(repo string, state *pb.State) {
		if inScope(q.Scope, repo) {
			page.Repos = append(page.Repos, summarize(repo, state))
		}
	})
	return page, err
}

// pager reads a listing in order.
type pager struct {
	ask   func(*regionpb.ListRequest) (*regionpb.ListPage, error)
	query *regionpb.ListRequest
	left  []*regionpb.Summary
	err   error
}

// first returns nil at the end, and after a failure.
func (p *pager) first() *regionpb.Summary {
	for len(p.left) == 0 {
		if p.query == nil || p.err != nil {
			return nil
		}
		var page *regionpb.ListPage
		page, p.err = p.ask(p.query)
		if p.left, p.query.After = page.GetRepos(), page.GetNext(); p.query.After == "" {
			p.query = nil
		}
	}
	return p.left[0]
}

// sweep names the repositories of a scope whose states or digests differ from the primary's.
func (cp *Copier) sweep(ctx context.Context, s *terms.Record, scope *regionpb.Scope, differs func(repo string)) error {
	ours := func(q *regionpb.ListRequest) (*regionpb.ListPage, error) { return cp.listPage(ctx, q) }
	theirs := func(q *regionpb.ListRequest) (*regionpb.ListPage, error) {
		page := new(regionpb.ListPage)
		err := cp.Peers.Ask(ctx, s, "list", q.After, q, page)
		page.Repos = slices.DeleteFunc(page.Repos, func(source *regionpb.Summary) bool { return isOutside(scope.Prefixes, source) })
		return page, err
	}
	prefixes := scope.Prefixes
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	for _, prefix := range prefixes {
		for _, deleted := range []bool{false, true} {
			q := &regionpb.ListRequest{Scope: &regionpb.Scope{Shard: scope.Shard, Shards: scope.Shards, Prefixes: []string{prefix}}, Deleted: deleted}
			if err := compare(&pager{ask: ours, query: q}, &pager{ask: theirs, query: q.CloneVT()}, differs); err != nil {
				return err
			}
		}
	}
	return nil
}

func compare(copies, sources *pager, differs func(repo string)) error {
	for {
		copied, source := copies.first(), sources.first()
		if err := cmp.Or(copies.err, sources.err); err != nil || copied == nil && source == nil {
			return err
		}
		if copied != nil && source != nil && copied.Repo < source.Repo {
			source = nil
		} else if source != nil && copied.GetRepo() != source.Repo {
			copied = nil
		}
		if copied != nil {
			copies.left = copies.left[1:]
		}
		if source != nil {
			sources.left = sources.left[1:]
		}
		if !isSame(copied, source) {
			differs(cmp.Or(copied, source).Repo)
		}
	}
}
