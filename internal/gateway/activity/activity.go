// Package activity tallies a gateway's recent requests, in bounded memory, for people to look at.
package activity

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/tenant"
)

const (
	// Step is the time that one Sample covers.
	Step = 5 * time.Second
	// steps makes ten minutes.
	steps = 120
	// Latencies are counted in bands, four to a doubling, from leastLatency to over a minute.
	leastLatency = 100 * time.Microsecond
	bands        = 80
	// Any reference with more than one in maxCounted of a minute's pushes is counted.
	maxCounted = 512
)

// Tally is safe for concurrent use. Its zero value is empty.
type Tally struct {
	// Since is when the gateway started.
	Since time.Time

	mu    sync.Mutex
	steps [steps]step
	// minutes holds the present minute and the one before.
	minutes [2]minute
	// Requests have failed from firstFailed to lastFailed, without a pause of failureLife.
	firstFailed, lastFailed time.Time
}

type step struct {
	number                   int64
	pushes, accepted, failed int
	latencies                [bands]uint32
}

type minute struct {
	number int64
	// refs counts pushes. The others count requests of every kind.
	refs, repos, tenants counts
	// failing counts the requests that the cluster failed, by repository.
	failing                                      counts
	pushes, failedPushes, fetches, failedFetches int
}

type reference struct{ repo, ref string }

type counts map[reference]int

// Result is how a push ended.
type Result int

// A push that has lost a race is Rejected. Only the cluster's own failures are Failed.
const (
	Accepted Result = iota
	Rejected
	Failed
)

// Sample is one Step of pushes. Its latencies are at most a fifth too high.
type Sample struct {
	Start    time.Time     `json:"start"`
	Pushes   int           `json:"pushes"`
	Accepted int           `json:"accepted"`
	Failed   int           `json:"failed"`
	Median   time.Duration `json:"median_ns"`
	P99      time.Duration `json:"p99_ns"`
	// Unwatched says that the step ended before the gateway started, so nothing is known of it.
	Unwatched bool `json:"-"`
}

// Hot is a reference and its pushes, or a repository and its requests. It had at least that many in this minute and the last.
type Hot struct {
	Repo  string `json:"repo"`
	Ref   string `json:"ref"`
	Count int    `json:"count"`
}

// AddPush counts a push. Ref is empty for one that names none.
func (t *Tally) AddPush(now time.Time, repo, ref string, result Result, took time.Duration) {
	band := min(int(math.Ceil(4*math.Log2(float64(max(took, leastLatency))/float64(leastLatency)))), bands-1)
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.step(now.UnixNano() / int64(Step))
	m := t.minute(now.Unix() / 60)
	s.pushes++
	m.pushes++
	s.latencies[band]++
	switch result {
	case Accepted:
		s.accepted++
	case Failed:
		s.failed++
		m.failedPushes++
	}
	if ref != "" {
		m.refs.add(reference{repo, ref})
	}
}

// AddRequest counts a request of any kind.
func (t *Tally) AddRequest(now time.Time, repo string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.minute(now.Unix() / 60)
	m.repos.add(reference{repo: repo})
	m.tenants.add(reference{repo: tenant.Of(repo).Name})
}

func (t *Tally) step(number int64) *step {
	s := &t.steps[number%steps]
	if s.number != number {
		*s = step{number: number}
	}
	return s
}

func (t *Tally) minute(number int64) *minute {
	m := &t.minutes[number%2]
	if m.number != number {
		*m = minute{number: number, refs: counts{}, repos: counts{}, tenants: counts{}, failing: counts{}}
	}
	return m
}

// add is the Misra-Gries summary: with no room, every count pays one.
func (c counts) add(r reference) {
	if c[r] > 0 || len(c) < maxCounted {
		c[r]++
		return
	}
	for other := range c {
		c[other]--
		if c[other] == 0 {
			delete(c, other)
		}
	}
}

// Samples returns the finished steps of the last ten minutes, oldest first.
func (t *Tally) Samples(now time.Time) []Sample {
	t.mu.Lock()
	defer t.mu.Unlock()
	present := now.UnixNano() / int64(Step)
	samples := make([]Sample, 0, steps)
	for number := present - steps + 2; number < present; number++ {
		s, start := t.step(number), time.Unix(0, number*int64(Step))
		samples = append(samples, Sample{start, s.pushes, s.accepted, s.failed, s.quantile(0.5), s.quantile(0.99), start.Add(Step).Before(t.Since)})
	}
	return samples
}

func (s *step) quantile(q float64) time.Duration {
	left := int(math.Ceil(q * float64(s.pushes)))
	for band, count := range s.latencies {
		left -= int(count)
		if left <= 0 && count > 0 {
			return time.Duration(float64(leastLatency) * math.Exp2(float64(band)/4))
		}
	}
	return 0
}

// Hottest returns up to limit references, the busiest first.
func (t *Tally) Hottest(now time.Time, limit int) []Hot {
	return t.most(now, limit, func(m *minute) counts { return m.refs })
}

// Busiest returns up to limit repositories, the busiest first.
func (t *Tally) Busiest(now time.Time, limit int) []Hot {
	return t.most(now, limit, func(m *minute) counts { return m.repos })
}

// BusiestTenants is Busiest for tenants, whose prefixes it gives as Repo.
func (t *Tally) BusiestTenants(now time.Time, limit int) []Hot {
	return t.most(now, limit, func(m *minute) counts { return m.tenants })
}

func (t *Tally) most(now time.Time, limit int, of func(*minute) counts) []Hot {
	t.mu.Lock()
	counts := maps.Clone(of(t.minute(now.Unix() / 60)))
	for r, n := range of(t.minute(now.Unix()/60 - 1)) {
		counts[r] += n
	}
	t.mu.Unlock()
	hot := make([]Hot, 0, len(counts))
	for r, n := range counts {
		hot = append(hot, Hot{r.repo, r.ref, n})
	}
	slices.SortFunc(hot, func(a, b Hot) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Repo, b.Repo), cmp.Compare(a.Ref, b.Ref))
	})
	return hot[:min(len(hot), limit)]
}
