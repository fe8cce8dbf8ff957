// Package repair finds a node's stale replicas, and decides which to mend
// first and how many at once (rule 14 of docs/protocol.md). The replica does the mending.
package repair

import (
	"maps"
	"slices"

	"quorate/internal/consensus/protocol"
)

// Urgency orders repairs, the most urgent first.
type Urgency int

const (
	// Awaited means that a push cannot be decided without this replica.
	Awaited Urgency = iota
	// Scarce means that only one good copy may be left.
	Scarce
	// Busy means that the repository is being pushed to.
	Busy
	// Rest is all others.
	Rest
	running
)

// maxAwaited bounds the repairs in progress when pushes wait for them.
const maxAwaited = 256

// Queue starts repairs in order of urgency, within the gauge's budget.
type Queue struct {
	env   protocol.Env
	gauge *Gauge
	start func(repo string)
	state map[string]Urgency
	// waiting may hold names whose state has changed since. They are skipped.
	waiting  [running][]string
	running  int
	starting bool
}

// NewQueue returns a queue that calls start for each repair whose turn has
// come. That repair runs until the repository is added again or removed.
func NewQueue(env protocol.Env, gauge *Gauge, start func(repo string)) *Queue {
	return &Queue{env: env, gauge: gauge, start: start, state: map[string]Urgency{}}
}

// Add queues a repository, or moves it up.
func (q *Queue) Add(repo string, urgency Urgency) {
	if was, ok := q.state[repo]; was == running {
		q.running--
	} else if ok && was <= urgency {
		return
	}
	q.state[repo] = urgency
	q.waiting[urgency] = append(q.waiting[urgency], repo)
	q.fill()
}

// Remove ends a repository's repair or its wait.
func (q *Queue) Remove(repo string) {
	was := q.state[repo]
	if delete(q.state, repo); was == running {
		q.running--
	}
	q.fill()
}

// Has reports whether a repository is waiting or being repaired.
func (q *Queue) Has(repo string) bool {
	_, ok := q.state[repo]
	return ok
}

// Running reports whether a repository is being repaired.
func (q *Queue) Running(repo string) bool { return q.state[repo] == running }

// Len returns the number of repositories waiting or being repaired.
func (q *Queue) Len() int { return len(q.state) }

// Names returns those repositories, in no order.
func (q *Queue) Names() []string { return slices.Collect(maps.Keys(q.state)) }

func (q *Queue) fill() {
	if q.starting {
		return
	}
	q.starting = true
	for repo, ok := q.next(); ok; repo, ok = q.next() {
		q.state[repo] = running
		q.running++
		q.start(repo)
	}
	q.starting = false
	q.gauge.backlog.Store(int64(len(q.state)))
	backlog.Set(float64(len(q.state)))
}

func (q *Queue) next() (string, bool) {
	for urgency := range running {
		limit := maxAwaited
		if urgency == Scarce {
			limit = q.gauge.Budget(q.env.Now())
		} else if urgency != Awaited {
			limit = q.gauge.gentle(q.env.Now())
		}
		for names := &q.waiting[urgency]; len(*names) > 0 && q.running < limit; {
			repo := (*names)[0]
			*names = (*names)[1:]
			if state, ok := q.state[repo]; ok && state == urgency {
				return repo, true
			}
		}
	}
	return "", false
}
