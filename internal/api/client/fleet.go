package client

import (
	"context"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/wake"
)

const (
	// statusTimeout is more than a gateway needs, so one that takes longer has itself stopped.
	statusTimeout = 15 * time.Second
	statusGap     = 200 * time.Millisecond
)

// Status asks every process how it is. It asks again until the cluster is
// healthy or wait has passed, and returns the last answer.
func (c *Client) Status(ctx context.Context, wait time.Duration) (types.Status, error) {
	for end := time.Now().Add(wait); ; {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := c.GetStatus(attempt)
		cancel()
		ourFault := Status(err) > 0 && Status(err) < http.StatusInternalServerError
		if err == nil && status.Healthy || ourFault || !time.Now().Before(end) {
			return status, err
		}
		// Each answer makes every node compare itself with its peers, so let them rest in proportion.
		if err := wake.After(ctx, min(max(statusGap, time.Since(began)/2), time.Until(end))); err != nil {
			return status, err
		}
	}
}
