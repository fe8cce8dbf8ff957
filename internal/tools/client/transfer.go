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
		"Git-Protocol": {"version=2"}, types.TransferHeader: {cmp.Or(c.TransferAs, types.TransferAsSelf)},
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
