package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/silence"
)

// Transfer sends a request to a service of Git's protocol 2, as an admin, and returns the answer. Repo must be a valid name.
func (c *Client) Transfer(ctx context.Context, repo, service string, body io.Reader, size int64, headers ...Header) (io.ReadCloser, error) {
	forGit := func(h http.Header) {
		h.Set("Content-Type", "application/x-"+service+"-request")
		h.Set("Git-Protocol", "version=2")
	}
	return c.transfer(ctx, http.MethodPost, repo+".git/"+service, body, size, append([]Header{forGit}, headers...)...)
}

// LFS is Transfer for a call under a repository's info/lfs/.
func (c *Client) LFS(ctx context.Context, method, repo, call string, body io.Reader, size int64, headers ...Header) (io.ReadCloser, error) {
	if size == 0 {
		body = nil
	}
	return c.transfer(ctx, method, repo+".git/info/lfs/"+call, body, size, headers...)
}

func (c *Client) transfer(ctx context.Context, method, path string, body io.Reader, size int64, headers ...Header) (io.ReadCloser, error) {
	url, err := c.URL(ctx)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, url+"/"+path, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength, request.Header = size, http.Header{
		"Authorization": {"Bearer " + c.Token}, types.TransferHeader: {cmp.Or(c.TransferAs, types.TransferAsSelf)},
	}
	for _, header := range headers {
		header(request.Header)
	}
	return c.open(request)
}

// LimitSilence makes a call fail once no byte has moved for that long. Call it before any other method.
func (c *Client) LimitSilence(limit time.Duration) {
	silence.Limit(c.HTTP.Transport.(*http.Transport), limit)
}
