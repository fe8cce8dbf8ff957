package backup

import (
	"context"
	"fmt"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// listing is a cluster's repositories and tombstones, by name.
type listing struct {
	live, deleted map[string]types.Summary
	// incomplete, unless nil, is why those without a quorum are left out.
	incomplete error
}

// listAvailable lists all that starts with prefix or, if a group stays without a quorum, what the others have.
func (t *Transfer) listAvailable(ctx context.Context, prefix string) (listing, error) {
	var l listing
	both := func() (err error) {
		params := types.ListReposParams{Prefix: prefix, Partial: l.incomplete != nil}
		for _, into := range []*map[string]types.Summary{&l.live, &l.deleted} {
			if *into, err = t.listBy(ctx, params); err == nil {
				err = t.addRenamed(ctx, params, *into)
			}
			if params.Deleted = true; err != nil {
				break
			}
		}
		return err
	}
	err := retry(ctx, both)
	if client.Status(err) == http.StatusServiceUnavailable {
		l.incomplete = err
		if err = retry(ctx, both); err != nil {
			err = fmt.Errorf("%w, and the rest could not be listed: %w", l.incomplete, err)
		}
	}
	return l, err
}

func (l listing) has(name string) bool { return l.live[name].Name != "" || l.deleted[name].Name != "" }

func (t *Transfer) list(ctx context.Context, prefix string, deleted bool) (map[string]types.Summary, error) {
	return t.listBy(ctx, types.ListReposParams{Prefix: prefix, Deleted: deleted})
}

// listBy lists the primary's repositories, as a follower may lag or hold only some. It adds those that are only in this region.
func (t *Transfer) listBy(ctx context.Context, params types.ListReposParams) (map[string]types.Summary, error) {
	found := map[string]types.Summary{}
	for _, primary := range []bool{true, false} {
		for repo, err := range t.Client.ReposBy(ctx, params, atPrimary(primary)) {
			if err != nil {
				return nil, err
			} else if primary || isUnsent(repo.Name) {
				found[repo.Name] = repo
			}
		}
	}
	return found, nil
}

func atPrimary(wanted bool) client.Header {
	return func(h http.Header) { h.Set(types.PrimaryHeader, fmt.Sprint(wanted)) }
}

// isEmpty reports whether the cluster has no repository but those whose restore is unfinished.
// Any group can show that it is not, but it takes all to show that it is.
func (t *Transfer) isEmpty(ctx context.Context) (bool, error) {
	empty := func(partial bool) (bool, error) {
		for repo, err := range t.Client.ReposBy(ctx, types.ListReposParams{Partial: partial}, atPrimary(true)) {
			if err != nil || repo.Head != protocol.RestoringHead {
				return false, err
			}
		}
		return true, nil
	}
	whole, err := empty(false)
	if client.Status(err) == http.StatusServiceUnavailable {
		if rest, restErr := empty(true); !rest && restErr == nil {
			return false, nil
		}
	}
	return whole, err
}
