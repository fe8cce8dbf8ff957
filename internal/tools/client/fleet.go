package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/base/wake"
)

const (
	// statusTimeout is more than a gateway needs, so one that takes longer has itself stopped.
	statusTimeout = 15 * time.Second
	statusGap     = 200 * time.Millisecond
)

// Status asks how the cluster is. It asks again until the cluster is
// healthy or wait has passed, and returns the last answer. The expected nodes must have joined.
func (c *Client) Status(ctx context.Context, wait time.Duration, expected ...string) (types.Status, error) {
	return askUntil(ctx, wait, func(ctx context.Context) (types.Status, bool, error) {
		status, err := c.GetStatus(ctx)
		expectNodes(&status, expected)
		return status, status.Healthy, err
	})
}

// OKToStop asks whether some machines, zones or processes can be stopped. It asks again until they can or wait has passed.
func (c *Client) OKToStop(ctx context.Context, wait time.Duration, names []string) (types.StopCheck, error) {
	return askUntil(ctx, wait, func(ctx context.Context) (types.StopCheck, bool, error) {
		check, err := c.CheckStop(ctx, names)
		return check, check.OK, err
	})
}

// askUntil repeats a question that has the nodes surveyed, until its answer is good or wait has passed.
func askUntil[T any](ctx context.Context, wait time.Duration, ask func(context.Context) (answer T, good bool, _ error)) (T, error) {
	for end := time.Now().Add(wait); ; {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, statusTimeout)
		answer, good, err := ask(attempt)
		cancel()
		ourFault := Status(err) > 0 && Status(err) < http.StatusInternalServerError
		if err == nil && good || ourFault || !time.Now().Before(end) {
			return answer, err
		}
		// Each answer makes nodes compare themselves with their peers, so let them rest in proportion.
		if err := wake.After(ctx, min(max(statusGap, time.Since(began)/2), time.Until(end))); err != nil {
			return answer, err
		}
	}
}

// expectNodes adds a problem if any of the nodes has never joined. Control learns of a node only when it reports.
func expectNodes(s *types.Status, nodes []string) {
	known := map[string]bool{}
	for _, n := range s.Nodes {
		known[n.Name] = true
	}
	missing := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return known[name] || slices.Contains(s.Removed, name) })
	if len(missing) > 0 {
		s.Healthy = false
		s.Problems = append(s.Problems, types.Problem{
			What:    "nodes that have never joined: " + report.Few(missing),
			Do:      "Start them. If they run, their logs say why they cannot reach control.",
			Runbook: types.RunbookNodeDown,
		})
	}
}
