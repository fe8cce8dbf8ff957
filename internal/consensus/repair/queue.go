// Package repair finds a node's stale replicas, and decides which to repair
// first and how many at once (rule 14 of docs/protocol.md). The replica does the repairing.
package repair

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A repair waits for the network and then for a processor, and only the second
// can hurt live pushes. So the two are bounded apart. Many repairs have started,
// and their first pulls share the connections to their sources. As few are
// running as the load allows. A repair that a push waits for skips both bounds.
// Those of repositories that nobody is pushing to also start no faster than the load allows.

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
	urgencies
)

// Cost is how many slots a running repair takes.
type Cost int

const (
	// Copying a snapshot mostly waits, for the network and the disk.
	Copying Cost = 1
	// Replaying entries keeps a processor busy. There are two slots for each, so replays get half of them at most.
	Replaying Cost = 4
)

const (
	// maxAwaited bounds the further repairs that start because pushes wait for them.
	maxAwaited = 256
	// manyStale is more than a node finds in passing, while it is on the live stream.
	manyStale = 32
)

var backlog = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "quorate_repair_backlog", Help: "Stale replicas on this node that are waiting or being repaired.",
})

// stage is how far a repair has come.
type stage int

const (
	// waiting: it is in Queue.waiting under its urgency.
	waiting stage = iota
	// started: it counts in Queue.started, and may be asking its source.
	started
	// ready: it has started, and is in Queue.ready with its work.
	ready
	// running: it has started, and counts in Queue.running.
	running
)

type job struct {
	repo    string
	urgency Urgency
	stage   stage
	work    func()
	cost    Cost
}

// Queue starts and runs repairs in order of urgency. It is not safe for concurrent use.
type Queue struct {
	slots      func() int
	maxStarted int
	start      func(repo string)
	// Pace calls allow once another of the repairs that can wait may start. By default that is at once.
	Pace func(allow func())
	// pacing is set until it has, and allowed from then until the start.
	pacing, allowed bool

	jobs map[string]*job
	// waiting may hold jobs that have since moved or ended. They are skipped.
	waiting [urgencies][]*job
	ready   []*job
	// started counts jobs, and running adds up their costs.
	started, running int
	filling          bool
	// refilling counts the replicas that Refills has.
	refilling int
	// length is len(jobs) and refilling, for other goroutines.
	length atomic.Int64
}

// NewQueue returns a queue that calls start for each repair whose turn has come, up to
// maxStarted at once. That repair lasts until the repository is added again or removed.
func NewQueue(slots func() int, maxStarted int, start func(repo string)) *Queue {
	return &Queue{slots: slots, maxStarted: maxStarted, start: start, Pace: func(allow func()) { allow() }, jobs: map[string]*job{}}
}

// Add queues a repository, or moves it up.
func (q *Queue) Add(repo string, urgency Urgency) {
	if j := q.jobs[repo]; j != nil && j.stage == waiting && j.urgency <= urgency {
		return
	}
	q.end(repo)
	j := &job{repo: repo, urgency: urgency}
	q.jobs[repo], q.waiting[urgency] = j, append(q.waiting[urgency], j)
	q.fill()
}

// Raise makes a repair that has started more urgent, if it is less so.
func (q *Queue) Raise(repo string, urgency Urgency) {
	if j := q.jobs[repo]; j != nil && j.stage != waiting && urgency < j.urgency {
		j.urgency = urgency
		q.fill()
	}
}

// Run calls work once the load allows, unless the repair ends first. It calls it at once if the repair is running or has not started.
func (q *Queue) Run(repo string, cost Cost, work func()) {
	j := q.jobs[repo]
	if j == nil || j.stage != started {
		work()
		return
	}
	j.stage, j.work, j.cost, q.ready = ready, work, cost, append(q.ready, j)
	q.fill()
}

// Remove ends a repository's repair or its wait.
func (q *Queue) Remove(repo string) {
	q.end(repo)
	q.fill()
}

func (q *Queue) end(repo string) {
	j := q.jobs[repo]
	delete(q.jobs, repo)
	if j == nil || j.stage == waiting {
		return
	}
	q.started--
	switch j.stage {
	case ready:
		q.ready = slices.DeleteFunc(q.ready, func(other *job) bool { return other == j })
	case running:
		q.running -= int(j.cost)
	}
}

// Has reports whether a repository is waiting or being repaired.
func (q *Queue) Has(repo string) bool { return q.jobs[repo] != nil }

// Started reports whether a repository is being repaired.
func (q *Queue) Started(repo string) bool { return q.Has(repo) && q.jobs[repo].stage != waiting }

// Len returns the number of repositories waiting or being repaired.
func (q *Queue) Len() int { return len(q.jobs) }

// IsLong reports whether so many replicas are stale that other nodes should coordinate and serve. Any goroutine may call it.
func (q *Queue) IsLong() bool { return q.length.Load() >= manyStale }

// Names returns those repositories, in no order.
func (q *Queue) Names() []string { return slices.Collect(maps.Keys(q.jobs)) }

func (q *Queue) fill() {
	if q.filling {
		return
	}
	q.filling = true
	for more := true; more; {
		more = q.runNext() || q.startNext()
	}
	q.filling = false
	q.publishLength()
}

func (q *Queue) publishLength() {
	q.length.Store(int64(len(q.jobs) + q.refilling))
	backlog.Set(float64(len(q.jobs) + q.refilling))
}

func (q *Queue) runNext() bool {
	if len(q.ready) == 0 {
		return false
	}
	first := 0
	for i, j := range q.ready {
		if j.urgency < q.ready[first].urgency {
			first = i
		}
	}
	j := q.ready[first]
	if j.urgency != Awaited && q.running > 0 && q.running+int(j.cost) > q.slots() {
		return false
	}
	work := j.work
	j.stage, j.work, q.ready = running, nil, slices.Delete(q.ready, first, first+1)
	q.running += int(j.cost)
	work()
	return true
}

func (q *Queue) takeAllowance() bool {
	if !q.allowed && !q.pacing {
		q.pacing = true
		q.Pace(func() {
			q.pacing, q.allowed = false, true
			q.fill()
		})
	}
	allowed := q.allowed
	q.allowed = false
	return allowed
}

func (q *Queue) startNext() bool {
	for urgency := range urgencies {
		most := q.maxStarted
		if urgency == Awaited {
			most += maxAwaited
		}
		for line := &q.waiting[urgency]; len(*line) > 0 && q.started < most; {
			j := (*line)[0]
			if q.jobs[j.repo] == j && (urgency == Scarce || urgency == Rest) && !q.takeAllowance() {
				break
			}
			*line = (*line)[1:]
			if q.jobs[j.repo] == j {
				j.stage = started
				q.started++
				q.start(j.repo)
				return true
			}
		}
	}
	return false
}
