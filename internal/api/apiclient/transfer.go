package apiclient

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"quorate/internal/api"
)

// Describe returns all of a repository but its references.
func (c *Client) Describe(ctx context.Context, repo string, secrets bool) (api.Description, error) {
	return fetch[api.Description](ctx, c, http.MethodGet, path(repo, "description?secrets="+strconv.FormatBool(secrets)), nil)
}

// Transfer sends a request to a service of Git's protocol 2, as an admin, and returns the answer. Repo must be a valid name.
func (c *Client) Transfer(ctx context.Context, repo, service string, body io.Reader, size int64) (io.ReadCloser, error) {
	url, err := c.URL(ctx)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/"+repo+".git/"+service, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength, request.Header = size, http.Header{
		"Authorization": {"Bearer " + c.Token}, "Content-Type": {"application/x-" + service + "-request"},
		"Git-Protocol": {"version=2"}, api.TransferHeader: {"true"},
	}
	answer, err := c.open(request)
	if err != nil && Status(err) == 0 {
		c.chosen.Store(nil)
	}
	return answer, err
}
