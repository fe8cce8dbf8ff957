package jobs

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/base/tenant"
)

// Class is a kind of work. Each gets the processor time that the earlier ones leave, and at least its floor.
type Class int

const (
	// Staging is taking in and checking a push's large pack.
	Staging Class = iota
	// Request is other work that a client waits for, such as a clone, an archive or a purge.
	Request
	// Repair is copying for a stale replica.
	Repair
	// Cleaning is what has to keep pace with pushes, such as emptying old parts of the log.
	Cleaning
	// Maintenance is merging, repacking, scrubbing and verifying.
	Maintenance
	classes
)

func (c Class) String() string {
	return [classes]string{"staging", "request", "repair", "cleaning", "maintenance"}[c]
}

// Spec describes a job.
type Spec struct {
	Class Class
	// Repo's tenant, then Repo, Subject and Kind say whose share of the class the job uses. Jobs that are equal in those go in order
	// of arrival, so work that may take minutes must not be of one kind with work that takes a moment.
	Repo, Subject, Kind string
	// MemoryBytes is about the most that the job and its children hold. It counts as at least leastMemoryBytes.
	MemoryBytes int64
	// DiskPart is about how much of the disk's spare room the job fills, from 0 to 1.
	DiskPart float64
	// MayRefuse says that a client waits for the job, who should rather be told busy than join a queue that only grows.
	MayRefuse bool
	// unbilled is from the context of Run.
	unbilled bool
}

const (
	leastMemoryBytes = 16 << 20
	// A tenant starts no job while it holds heldPerLeft times the memory that would be left.
	heldPerLeft = 4
	// A class saves up at most maxCredit of processor time, and owes at most as much.
	maxCredit = 50 * time.Millisecond
)

// class is the jobs of one Class. The scheduler's lock guards it.
type class struct {
	memoryBytes int64
	metrics     classMetrics

	jobs     []*job
	accounts account
	// cores is how many the class may use, and credit the processor time that it may still use at that rate.
	cores  float64
	credit time.Duration
	// wanting says that the last plan left a job waiting.
	wanting bool
	// reservedBytes and reservedDisk are the sums for the started jobs, apart from extra.
	reservedBytes int64
	reservedDisk  float64
	// extra is the one job that started although it did not fit.
	extra *job
}

func newClass(kind Class, o Options) class {
	return class{cores: kind.floor(float64(o.Cores), float64(o.Cores)), memoryBytes: o.MemoryBytes, metrics: metricsOf(kind)}
}

func (c *class) add(j *job) {
	j.path = c.accounts.openPath(j.Spec, j.arrived)
	c.jobs = append(c.jobs, j)
}

// isStanding reports whether the jobs that would go before a new one, in order of arrival, are too many and too late.
// Those that have started count too, as on a crowded machine many run at once, and each runs slowly.
func (c *class) isStanding(spec Spec, now time.Time) bool {
	ahead, first, anyWaits := 0, now, false
	for _, j := range c.jobs {
		if j.Repo == spec.Repo && j.Subject == spec.Subject && j.Kind == spec.Kind {
			if ahead, anyWaits = ahead+1, anyWaits || !j.started; j.arrived.Before(first) {
				first = j.arrived
			}
		}
	}
	return anyWaits && admission.IsStanding(ahead, now.Sub(first))
}

func (c *class) remove(j *job) {
	c.collect(j)
	c.unreserve(j)
	c.accounts.closePath(&j.path)
	c.jobs = slices.DeleteFunc(c.jobs, func(other *job) bool { return other == j })
}

// collect charges a job's accounts with the processor time that it has used since the last call, and returns that.
func (c *class) collect(j *job) time.Duration {
	used := j.takeUsed()
	c.credit = max(c.credit-used, -maxCredit)
	c.accounts.used += used
	for _, step := range j.path {
		step.used += used
	}
	c.metrics.seconds.Add(used.Seconds())
	if j.Class <= Request && !j.unbilled { // No client has asked for the others.
		tenant.Spend(j.Repo, used)
	}
	return used
}

// charge ends a tick that has lasted so long.
func (c *class) charge(elapsed time.Duration) {
	c.credit += time.Duration(c.cores * float64(min(elapsed, remembered)))
	for _, j := range c.jobs {
		if !j.started {
			continue
		}
		if used := c.collect(j); j.running() && elapsed > 0 {
			j.cores += (float64(used)/float64(elapsed) - j.cores) / 2
		}
	}
	c.credit = min(c.credit, maxCredit)
	c.accounts.settle()
}

// plan runs the first jobs in the fair order that fit in so many cores, and pauses the rest. It returns the cores that it expects in use.
// If the class is held, it runs only those that others wait for.
func (c *class) plan(now time.Time, cores float64, held bool) (busy float64) {
	c.cores = cores
	slices.SortFunc(c.jobs, func(a, b *job) int {
		return cmp.Or(a.path.compare(&b.path), a.arrived.Compare(b.arrived))
	})
	for _, j := range c.jobs {
		if j.mustRun() {
			busy += j.cores
		}
	}
	running := 0
	for _, j := range c.jobs {
		// Half a core is room for another job. Below one core, the credit makes a single job run part of the time.
		room := !held && c.credit > 0 && busy+0.5 <= max(c.cores, 1)
		switch {
		case j.mustRun():
		case room && c.start(j):
			busy += j.cores
		default:
			j.pause(now)
			continue
		}
		j.resume(now)
		running++
	}
	c.wanting = running < len(c.jobs)
	c.metrics.running.Set(float64(running))
	c.metrics.waiting.Set(float64(len(c.jobs) - running))
	return min(busy, c.cores)
}

// start reports whether a job has started, or has room to start now.
func (c *class) start(j *job) bool {
	switch {
	case j.started:
		return true
	case c.hasMemoryFor(j) && c.reservedDisk+j.DiskPart <= 1:
		j.reserved = true
		j.path.tenant().reservedBytes += j.MemoryBytes
		c.reservedBytes += j.MemoryBytes
		c.reservedDisk += j.DiskPart
	case c.extra == nil:
		c.extra = j
	default:
		return false
	}
	j.started = true
	return true
}

// hasMemoryFor has each tenant leave some for the others. Its forks start a job each, which keep their memory while they are paused.
// Jobs whose clients are slow keep it for any length of time, so what a tenant leaves must be enough for a whole job.
func (c *class) hasMemoryFor(j *job) bool {
	left, held := c.memoryBytes-c.reservedBytes-j.MemoryBytes, j.path.tenant().reservedBytes
	return left >= max(held/heldPerLeft, min(held, j.MemoryBytes))
}

func (c *class) unreserve(j *job) {
	if c.extra == j {
		c.extra = nil
	} else if j.reserved {
		j.reserved = false
		j.path.tenant().reservedBytes -= j.MemoryBytes
		c.reservedBytes -= j.MemoryBytes
		c.reservedDisk -= j.DiskPart
	}
}
