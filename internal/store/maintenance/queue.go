// Package maintenance decides when a store's background work runs. It knows
// nothing of what the work is.
package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/wake"
)

type state int

const (
	absent state = iota
	// waiting is in the queue's order, and postponed will be after a delay.
	waiting
	postponed
	// running is with a worker, and runningAgain was added again meanwhile.
	running
	runningAgain
)

// Queue holds the repositories that wait for one task, in order. It has each
// once, and gives none to two workers at a time. It is safe for concurrent use.
type Queue struct {
	length prometheus.Gauge
	wake   chan struct{}

	mu     sync.Mutex
	order  []string
	states map[string]state
}

// NewQueue returns an empty queue, which keeps a gauge at the number of repositories that it has.
func NewQueue(length prometheus.Gauge) *Queue {
	length.Set(0)
	return &Queue{length: length, wake: make(chan struct{}, 1), states: map[string]state{}}
}

// Add has the task run for a repository at some time after this call.
func (q *Queue) Add(repo string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.states[repo] {
	case absent:
		q.push(repo)
	case running:
		q.states[repo] = runningAgain
	}
}

// Has reports whether a run that has not begun yet is due.
func (q *Queue) Has(repo string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.states[repo] != absent && q.states[repo] != running
}

// Len counts the repositories that wait or are being worked on.
func (q *Queue) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.states)
}

func (q *Queue) push(repo string) {
	q.states[repo], q.order = waiting, append(q.order, repo)
	q.length.Set(float64(len(q.states)))
	wake.Signal(q.wake)
}

// Serve is one worker, until ctx ends. Work returns zero, or how long to wait before it is tried again.
func (q *Queue) Serve(ctx context.Context, work func(repo string) time.Duration) {
	for ctx.Err() == nil {
		if repo, found := q.take(); found {
			q.finish(repo, work(repo))
			continue
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
}

func (q *Queue) take() (repo string, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.order) == 0 {
		return "", false
	}
	repo, q.order = q.order[0], q.order[1:]
	q.states[repo] = running
	if len(q.order) > 0 {
		wake.Signal(q.wake) // For another worker.
	}
	return repo, true
}

func (q *Queue) finish(repo string, retryAfter time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case retryAfter > 0:
		q.states[repo] = postponed
		time.AfterFunc(retryAfter, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.push(repo)
		})
	case q.states[repo] == runningAgain:
		q.push(repo)
	default:
		delete(q.states, repo)
		q.length.Set(float64(len(q.states)))
	}
}
