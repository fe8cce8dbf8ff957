package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

// maxOvertaken is how often a call lets others about the same thing get ahead of it.
const maxOvertaken = 16

// stream makes a call and returns the body of its answer. A purge, a prune and a call to control first ask for the version that they
// then name. So one that a gateway carries out after this client has given up does not undo what was done since.
func (c *Client) stream(ctx context.Context, r call) (io.ReadCloser, error) {
	if !types.Destroys(r.method, r.path) && types.ControlTopic(r.method, r.path) == "" {
		return c.request(ctx, r)
	}
	for overtaken := 0; ; overtaken++ {
		// A gateway of 0.8.0 knows no versions, and carries out the first request.
		answer, err := c.request(ctx, r.withVersion(types.AskVersion))
		asked, ok := errors.AsType[*types.Error](err)
		if !ok || asked.Status != http.StatusPreconditionRequired {
			return answer, err
		}
		answer, err = c.request(ctx, r.withVersion(asked.Version))
		refusal, ok := errors.AsType[*types.Error](err)
		// What has overtaken a purge may be the creation of another repository.
		if !ok || refusal.Version != types.AskVersion || overtaken == maxOvertaken || strings.HasSuffix(r.path, "/-/purge") {
			return answer, err
		}
		if err := wake.After(ctx, rand.N(10*time.Millisecond<<min(overtaken, 7))); err != nil {
			return nil, err
		}
	}
}

func (r call) withVersion(version string) call {
	r.headers = append(slices.Clip(r.headers), func(h http.Header) { h.Set(types.VersionHeader, version) })
	return r
}
