package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"quorate/internal/api/types"
)

// path escapes even the slashes of a name, so that the server judges it as it was given.
func path(repo, endpoint string) string {
	if endpoint != "" {
		endpoint = "/-/" + endpoint
	}
	return "repos/" + url.PathEscape(repo) + endpoint
}

// Create makes a repository, unless it exists.
func (c *Client) Create(ctx context.Context, repo string, request types.CreateRequest) (types.Summary, error) {
	return fetch[types.Summary](ctx, c, http.MethodPut, path(repo, ""), request)
}

// Show describes a repository and its replicas.
func (c *Client) Show(ctx context.Context, repo string) (types.Repo, error) {
	return fetch[types.Repo](ctx, c, http.MethodGet, path(repo, ""), nil)
}

// Delete deletes a repository, if it is of that generation. Zero is any.
func (c *Client) Delete(ctx context.Context, repo string, generation uint64) error {
	header := http.Header{}
	if generation != 0 {
		header.Set("If-Match", strconv.Quote(strconv.FormatUint(generation, 10)))
	}
	return c.do(ctx, http.MethodDelete, path(repo, ""), header, nil, nil)
}

// Undelete brings a deleted repository back.
func (c *Client) Undelete(ctx context.Context, repo string) error {
	return c.Do(ctx, http.MethodPost, path(repo, "undelete"), nil, nil)
}

// Purge deletes a repository and destroys its contents.
func (c *Client) Purge(ctx context.Context, repo string) error {
	return c.Do(ctx, http.MethodPost, path(repo, "purge"), nil, nil)
}

// Prune destroys a repository's unreachable objects.
func (c *Client) Prune(ctx context.Context, repo string) error {
	return c.Do(ctx, http.MethodPost, path(repo, "prune"), nil, nil)
}

// Remains returns how far each node is with a repository's prunes and purges, and which of objects it holds.
func (c *Client) Remains(ctx context.Context, repo string, objects []string) (types.Remains, error) {
	return fetch[types.Remains](ctx, c, http.MethodGet, path(repo, "remains?"+url.Values{"object": objects}.Encode()), nil)
}

// Settings returns a repository's settings.
func (c *Client) Settings(ctx context.Context, repo string) (types.Settings, error) {
	return fetch[types.Settings](ctx, c, http.MethodGet, path(repo, "settings"), nil)
}

// Configure changes the settings that patch has, and returns them all.
func (c *Client) Configure(ctx context.Context, repo string, patch types.Settings) (types.Settings, error) {
	return fetch[types.Settings](ctx, c, http.MethodPatch, path(repo, "settings"), patch)
}

// Protect adds to the rule with that pattern, or makes one.
func (c *Client) Protect(ctx context.Context, repo string, rule types.Protection) (types.Settings, error) {
	return fetch[types.Settings](ctx, c, http.MethodPatch, path(repo, "protections"), rule)
}

// Unprotect removes the rule with that pattern.
func (c *Client) Unprotect(ctx context.Context, repo, pattern string) (types.Settings, error) {
	return fetch[types.Settings](ctx, c, http.MethodDelete, path(repo, "protections?pattern="+url.QueryEscape(pattern)), nil)
}

// UpdateRefs makes all the updates or none. Key may be empty.
func (c *Client) UpdateRefs(ctx context.Context, repo, key string, updates ...types.Update) (written types.Written, err error) {
	header := http.Header{}
	if key != "" {
		header.Set("Idempotency-Key", key)
	}
	err = c.do(ctx, http.MethodPost, path(repo, "refs"), header, types.UpdateRequest{Updates: updates}, &written)
	return written, err
}

// Events returns the page of a repository's feed that follows after. With all, it has every kind of write.
func (c *Client) Events(ctx context.Context, repo string, after uint64, all bool) (types.EventPage, error) {
	query := url.Values{"after": {strconv.FormatUint(after, 10)}, "all": {strconv.FormatBool(all)}, "limit": {strconv.Itoa(types.MaxPage)}}
	return fetch[types.EventPage](ctx, c, http.MethodGet, path(repo, "events?"+query.Encode()), nil)
}

// Refs yields the references that start with prefix. Each page is of its own position.
func (c *Client) Refs(ctx context.Context, repo, prefix string) iter.Seq2[types.Ref, error] {
	return pages(ctx, c, path(repo, "refs"), url.Values{"prefix": {prefix}},
		func(p types.RefPage) ([]types.Ref, string) { return p.Refs, p.Next })
}

// Repos yields the repositories, or the deleted ones, whose names start with prefix.
func (c *Client) Repos(ctx context.Context, prefix string, deleted bool) iter.Seq2[types.Summary, error] {
	return pages(ctx, c, "repos", url.Values{"prefix": {prefix}, "deleted": {strconv.FormatBool(deleted)}, "limit": {strconv.Itoa(types.MaxRepoPage)}},
		func(p types.RepoPage) ([]types.Summary, string) { return p.Repos, p.Next })
}

// pages yields every item of a listing, or ends with an error.
func pages[P, T any](ctx context.Context, c *Client, path string, query url.Values, open func(P) ([]T, string)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if !query.Has("limit") {
			query.Set("limit", strconv.Itoa(types.MaxPage))
		}
		for query.Del("after"); ; {
			page, err := fetch[P](ctx, c, http.MethodGet, path+"?"+query.Encode(), nil)
			if err != nil {
				yield(*new(T), err)
				return
			}
			items, next := open(page)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if next == "" {
				return
			}
			query.Set("after", next)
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
