package apiclient

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api"
)

// Verify has every replica of a repository check itself.
func (c *Client) Verify(ctx context.Context, repo string) (api.Verification, error) {
	return fetch[api.Verification](ctx, c, http.MethodPost, path(repo, "verify"), nil)
}

// Report is the result of VerifyAll.
type Report struct {
	OK      bool      `json:"ok"`
	Checked int       `json:"checked"`
	Failed  []Failure `json:"failed"`
}

// Failure is a repository that is not known to be sound. Error is set if it could not be checked.
type Failure struct {
	api.Verification
	Error string `json:"error,omitempty"`
}

// VerifyAll verifies the named repositories or, with no names, all that exist or were deleted.
func (c *Client) VerifyAll(ctx context.Context, names []string, parallel int) (Report, error) {
	report := Report{Failed: []Failure{}}
	var mu sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(parallel)
	err := c.eachRepo(ctx, names, func(name string) {
		checks.Go(func() error {
			v, err := c.Verify(ctx, name)
			mu.Lock()
			defer mu.Unlock()
			if report.Checked++; err != nil {
				report.Failed = append(report.Failed, Failure{api.Verification{Name: name}, err.Error()})
			} else if !v.OK {
				report.Failed = append(report.Failed, Failure{Verification: v})
			}
			return nil
		})
	})
	_ = checks.Wait()
	report.OK = err == nil && len(report.Failed) == 0
	return report, err
}

func (c *Client) eachRepo(ctx context.Context, names []string, each func(string)) error {
	for _, name := range names {
		each(name)
	}
	if len(names) > 0 {
		return nil
	}
	for _, deleted := range []bool{false, true} {
		for repo, err := range c.Repos(ctx, "", deleted) {
			if err != nil {
				return err
			}
			each(repo.Name)
		}
	}
	return nil
}
