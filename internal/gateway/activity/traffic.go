package activity

import (
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
)

// AddFetch counts a fetch that was served, or that the cluster failed at any of its requests.
func (t *Tally) AddFetch(now time.Time, failed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.minute(now.Unix() / 60)
	m.fetches++
	if failed {
		m.failedFetches++
	}
}

// AddFailure counts a request of any kind that the cluster failed.
func (t *Tally) AddFailure(now time.Time, repo string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.minute(now.Unix() / 60).failing.add(reference{repo: repo})
	if now.Sub(t.lastFailed) > failureLife {
		t.firstFailed = now
	}
	t.lastFailed = now
}

// Traffic sums up this minute and the last.
func (t *Tally) Traffic(now time.Time) (sum types.Traffic) {
	for _, hot := range t.most(now, report.ShownNames, func(m *minute) counts { return m.failing }) {
		sum.Failing = append(sum.Failing, types.Busy{Repo: hot.Repo, Requests: hot.Count})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range []*minute{t.minute(now.Unix() / 60), t.minute(now.Unix()/60 - 1)} {
		sum.Pushes, sum.FailedPushes = sum.Pushes+m.pushes, sum.FailedPushes+m.failedPushes
		sum.Fetches, sum.FailedFetches = sum.Fetches+m.fetches, sum.FailedFetches+m.failedFetches
	}
	if now.Sub(t.lastFailed) <= failureLife {
		sum.FailingSeconds = int(now.Sub(t.firstFailed)/time.Second) + 1 // Zero says that none are failing.
	}
	return sum
}
