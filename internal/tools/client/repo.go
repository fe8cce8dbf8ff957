package client

import (
	"context"
	"iter"

	"quorate/internal/api/types"
)

// UpdateRefs makes all the updates or none. Key is an idempotency key, or empty.
func (c *Client) UpdateRefs(ctx context.Context, repo, key string, updates ...types.Update) (types.Written, error) {
	return c.SwapRefs(ctx, repo, types.UpdateRequest{Updates: updates}, IdempotencyKey(key))
}

// Events returns the largest page of a repository's feed that follows after. With all, it has every kind of write.
func (c *Client) Events(ctx context.Context, repo string, after uint64, all bool) (types.EventPage, error) {
	return c.ListEvents(ctx, repo, types.ListEventsParams{After: after, All: all, Limit: types.MaxPage})
}

// NextEvents returns the page that follows one. It goes on from that very state, or fails with 410.
// A page that names no state, such as the start of the history, is followed by its position.
func (c *Client) NextEvents(ctx context.Context, repo string, last types.EventPage) (types.EventPage, error) {
	params := types.ListEventsParams{Cursor: last.Cursor, Generation: last.Generation, All: true, Limit: types.MaxPage}
	if last.Cursor == "" {
		params.After = last.Next
	}
	return c.ListEvents(ctx, repo, params)
}

// Refs yields the references that start with prefix. Each page is of its own position.
func (c *Client) Refs(ctx context.Context, repo, prefix string) iter.Seq2[types.Ref, error] {
	return pages(func(after string) ([]types.Ref, string, error) {
		page, err := c.ListRefs(ctx, repo, types.ListRefsParams{Prefix: prefix, After: after, Limit: types.MaxPage})
		return page.Refs, page.Next, err
	})
}

// Repos yields the repositories, or the deleted ones, whose names start with prefix.
func (c *Client) Repos(ctx context.Context, prefix string, deleted bool) iter.Seq2[types.Summary, error] {
	return c.ReposBy(ctx, types.ListReposParams{Prefix: prefix, Deleted: deleted})
}

// ReposBy yields the repositories of every page of a listing.
func (c *Client) ReposBy(ctx context.Context, params types.ListReposParams, headers ...Header) iter.Seq2[types.Summary, error] {
	return func(yield func(types.Summary, error) bool) {
		for listed, err := range c.SizedRepos(ctx, params, headers...) {
			if !yield(listed.Summary, err) {
				return
			}
		}
	}
}

// SizedRepos is ReposBy with the sizes.
func (c *Client) SizedRepos(ctx context.Context, params types.ListReposParams, headers ...Header) iter.Seq2[types.ListedRepo, error] {
	return pages(func(after string) ([]types.ListedRepo, string, error) {
		params.After, params.Limit = after, types.MaxRepoPage
		page, err := c.ListRepos(ctx, params, headers...)
		return page.Repos, page.Next, err
	})
}

// SSHKeys yields the registered keys.
func (c *Client) SSHKeys(ctx context.Context) iter.Seq2[types.SSHKey, error] {
	return pages(func(after string) ([]types.SSHKey, string, error) {
		page, err := c.ListSSHKeys(ctx, types.ListSSHKeysParams{After: after, Limit: types.MaxPage})
		return page.Keys, page.Next, err
	})
}

// pages yields every item of a listing, or ends with an error.
func pages[T any](page func(after string) (items []T, next string, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for after := ""; ; {
			items, next, err := page(after)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if next == "" {
				return
			}
			after = next
		}
	}
}

// Collect returns all that a listing yields.
func Collect[T any](listing iter.Seq2[T, error]) ([]T, error) {
	items := []T{}
	for item, err := range listing {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}
