package loop

import "time"

// The queue shares the threads between tenants and their repositories, by the time that their tasks take.
//
//   - Tasks without an account carry messages, write the log, and finish what has begun. They wait at most maxUrgentWait.
//     So a process with a long queue still answers its peers at once, and is not taken for dead.
//   - Then come the tasks of repositories, in the order of account.go.
//   - The tasks of quiet repositories pass both, but take only every other turn. So a flood that seems quiet starves nobody.
//
// An account is charged only for time in which others waited, so a process with time to spare keeps no accounts.

const (
	// maxUrgentWait lets other tasks run between two rounds of messages, which then make larger batches.
	maxUrgentWait = 1500 * time.Microsecond
	// shareSamples is about how many tasks make up the light accounts' share.
	shareSamples = 256
	// Time is charged in ticks, as a profiler counts it: the task during which one passes pays for all of it.
	// That is fair on average, and spares most short tasks two searches under the scheduler's lock.
	chargeTick = heavyUse / 20
)

type queue struct {
	urgent, quiet ring
	accounts      account
	// quietWasLast says that the last task was a quiet one.
	quietWasLast bool
	// inFlood is what InFlood reports.
	inFlood bool
	// lightShare is the light repositories' part of the recent tasks that had an account. The last of theirs ran at lightAt.
	lightShare float64
	lightAt    time.Duration
	size       int
	// uncharged is the time since the last tick.
	uncharged time.Duration
}

func (q *queue) len() int { return q.size }

func (q *queue) push(t *task) {
	q.size++
	switch {
	case t.account == "":
		q.urgent.push(t)
	case IsQuiet(t.account):
		q.quiet.push(t)
	default:
		q.accounts.push(t)
	}
}

// pop returns the task that is to run next. There must be one.
func (q *queue) pop(at time.Duration) *task {
	q.quietWasLast = q.quiet.size == q.size || q.quiet.size > 0 && !q.quietWasLast
	if q.size--; q.quietWasLast {
		return q.quiet.pop()
	}
	a := q.accounts.next()
	from := &a.light
	if q.urgent.size > 0 && (from.size == 0 || q.urgent.peek().readyAt <= max(from.peek().readyAt, at-q.urgentWait(at))) {
		return q.urgent.pop()
	}
	q.lightShare -= q.lightShare / shareSamples
	if a.level != ofRepo {
		q.lightShare, q.lightAt = q.lightShare+1.0/shareSamples, at
	}
	return q.accounts.pop(a)
}

// urgentWait trades the size of batches against the wait of light accounts, whose pushes each pass a dozen urgent tasks.
// Batches save up to a fifth of the time. That is given up only for light accounts that are a minority among heavy ones.
// In a flood the messages wait instead, as the transport can tell the quiet ones from the rest.
func (q *queue) urgentWait(at time.Duration) time.Duration {
	if q.inFlood {
		return 0
	}
	if at-q.lightAt > halfLife {
		return maxUrgentWait
	}
	part := min(2*q.lightShare, 1)
	return time.Duration(part * part * float64(maxUrgentWait))
}

func (q *queue) charge(name string, took time.Duration) {
	if name == "" {
		return
	}
	if q.uncharged += took; q.uncharged >= chargeTick {
		q.accounts.charge(name, q.uncharged.Truncate(chargeTick))
		q.uncharged %= chargeTick
	}
}

// oldest returns since when a task has been queued, or at if none is.
func (q *queue) oldest(at time.Duration) time.Duration {
	return min(at, q.urgent.since(), q.quiet.since(), q.accounts.since())
}

// ring holds tasks, first in, first out.
type ring struct {
	tasks       []*task
	first, size int
}

func (r *ring) push(t *task) {
	if r.size == len(r.tasks) {
		grown := make([]*task, max(2*r.size, 16))
		copy(grown[copy(grown, r.tasks[r.first:]):], r.tasks[:r.first])
		r.tasks, r.first = grown, 0
	}
	r.tasks[(r.first+r.size)%len(r.tasks)] = t
	r.size++
}

func (r *ring) peek() *task { return r.tasks[r.first] }

func (r *ring) pop() *task {
	t := r.peek()
	r.tasks[r.first], r.first, r.size = nil, (r.first+1)%len(r.tasks), r.size-1
	return t
}

func (r *ring) since() time.Duration {
	if r.size == 0 {
		return never
	}
	return r.peek().readyAt
}
