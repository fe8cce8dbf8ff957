package admission

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/loop"
	"quorate/internal/base/minheap"
)

const (
	// A gateway may have calmCalls in progress, which is enough for the largest batches. In a heavy overload a command begins
	// only below overloadCalls, which shortens the waits, and goes on below twice that (journal/serving-an-overload.md).
	// Below a backlog of fullBacklog, all grow as that shrinks. But the backlog is known late, so they stop at maxCalls.
	calmCalls, overloadCalls, maxCalls = 512, 128, 1024
	fullBacklog                        = 10 * time.Millisecond
	// The first in line asks for its backlog again after backlogLasts.
	backlogLasts = time.Millisecond
	// In that time, a short backlog lets a crowded line add only crowdedGrowth calls. One idle moment would otherwise start maxCalls of a flood.
	crowdedGrowth = 8
	// A repository may have minRepoCalls in progress, or as many as make repoBacklog when multiplied by the backlog.
	minRepoCalls, repoBacklog = 8, 12 * time.Second
	// A call that has taken callTime and callBacklogs times the backlog waits for something other than a processor.
	callTime, callBacklogs = 20 * time.Millisecond, 4
	// In an overload, a new command of the usual usage is refused if shortLine calls would go before it.
	// A line that quiet commands keep longer than crowdedLine is crowded.
	shortLine, crowdedLine = 64, 128
	// The gate ticks each busyTick while calls wait, and otherwise each idleTick, until nobody has come for restAfter.
	busyTick, idleTick, restAfter = 10 * time.Millisecond, 100 * time.Millisecond, 15 * time.Second
)

// ErrOverloaded is a Gate's refusal.
var ErrOverloaded = fmt.Errorf("%w: there are more requests than can be served now; try again shortly", ErrBusy)

var (
	callsWaiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_waiting", Help: "Calls that wait at the gateway because their repository's nodes, or the gateway, have a backlog.",
	})
	secondsWaited = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_waited_seconds_total", Help: "Time that calls have waited at the gateway.",
	})

	sparePermits = sync.Pool{New: func() any { return new(Permit) }}
	spareRepos   = sync.Pool{New: func() any { return new(repoCalls) }}
)

// Gate bounds a gateway's calls to the cluster, so that the rest wait where they cost nothing.
// A call passes its repository's line, and then the gateway's.
//
// Invariants:
//   - Only calls that wait for a processor count. Those that wait for a stalled disk, a long route or a quorum soon stop counting.
//   - Nothing is refused outside an overload.
//   - A command is refused before it has begun, unless an overload keeps it waiting for twice MaxWait.
type Gate struct {
	GateOptions
	clock func() time.Duration
	timer interface{ Reset(time.Duration) }
	// These need no lock. Overloaded follows the detector's, and full says that calmCalls count.
	overloaded, full atomic.Bool

	mu sync.Mutex
	// repos is by the hash of the name.
	repos map[uint64]*repoCalls
	line  line
	// held has the repositories whose own lines have calls.
	held map[*repoCalls]struct{}
	// waiting has the calls of all lines, and working those in progress that still count. Both are by the time that they came there.
	waiting, working minheap.Heap[*Permit]
	inProgress       int
	arrivals         int64
	usage            usage
	detector         detector
	// decided has the calls that unlock is to wake.
	decided []*Permit
	// tickGap is what the timer was set to, or zero while the gate rests. TickAt is when it is due, by clock.
	tickGap, tickAt time.Duration
	// usedAt is when somebody last came, and briskAt when no call had waited for half of MaxWait.
	usedAt, briskAt time.Duration
	// crowded is as of the last look. Ceiling is how many calls a short backlog then allows those that wait, as of ceilingAt.
	crowded   bool
	ceiling   int
	ceilingAt time.Duration
}

// GateOptions is what a Gate is made from.
type GateOptions struct {
	// Backlog returns how long a repository's work waits for a thread, here or on its nodes. It must not block.
	Backlog func(repo string) time.Duration
	// MaxWaiting is how many calls the gateway has the connections and the memory to keep waiting.
	MaxWaiting int
	// MaxWait is how long a new command may wait in an overload.
	MaxWait  time.Duration
	Refusals prometheus.Counter
}

// Call says whom a call is for.
type Call struct {
	Repo, Subject string
	// Push says that it is a step of a write.
	Push bool
	// Admin says that it administers the repository, which may be what ends a flood there.
	Admin bool
	// Begun says that its command has already cost something, which a refusal would waste.
	Begun bool
	// Waited is how long the earlier calls of its request have waited, which counts toward its own limit.
	Waited time.Duration
}

// repoCalls exists while a repository has calls that wait or count.
type repoCalls struct {
	key uint64
	// passed counts those that are past its line.
	passed int
	line   line
}

// Permit is a call in progress, or one that waits to be.
type Permit struct {
	call Call
	gate *Gate
	// repo is nil once the call no longer counts.
	repo *repoCalls
	// backlog is its repository's, as of when that last mattered. BacklogAt is that time, by the gate's clock, while it waits.
	backlog, backlogAt time.Duration
	// since and place are its key and place in the gate's waiting or working.
	since time.Duration
	place minheap.Place

	// line is nil unless it waits. Number is its place among all arrivals, and used its usage as it came.
	line                      *line
	number                    int64
	used                      float64
	rank                      int
	quiet                     bool
	byAge, byRank, amongBegun minheap.Place
	refusal                   error
	decided                   loop.Signal
}

// NewGate returns a gate that is safe for concurrent use.
func NewGate(o GateOptions) *Gate {
	began := time.Now()
	g := &Gate{GateOptions: o, repos: map[uint64]*repoCalls{}, held: map[*repoCalls]struct{}{}, usage: usage{counts: map[uint64]float64{}}}
	g.clock, g.timer = func() time.Duration { return time.Since(began) }, loop.NewTimer(g.tick)
	return g
}

// Overloaded reports whether the gate may refuse anything now.
func (g *Gate) Overloaded() bool { return g.overloaded.Load() }

// Refuses reports whether Enter would refuse a call now, which the caller must then do. It spares a request all its other costs.
func (g *Gate) Refuses(c Call) bool {
	backlog := g.Backlog(c.Repo)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.refuses(c, backlog)
}

// Enter waits until a call may start. It fails with ErrOverloaded, or as ctx ends.
func (g *Gate) Enter(ctx context.Context, c Call) (*Permit, error) {
	var backlog time.Duration
	if g.overloaded.Load() || g.full.Load() { // Otherwise there is room whatever it is.
		backlog = g.Backlog(c.Repo)
	}
	g.mu.Lock()
	defer g.unlock()
	if g.refuses(c, backlog) {
		return nil, ErrOverloaded
	}
	p := g.arrive(c, backlog)
	for p.line != nil && ctx.Err() == nil {
		g.unlock()
		p.decided.WaitContext(ctx)
		g.mu.Lock()
	}
	if p.line != nil {
		g.dismiss(p, context.Cause(ctx))
	}
	if p.refusal != nil {
		return nil, p.refusal
	}
	return p, nil
}

// Release ends the call. The permit must not be used again.
func (p *Permit) Release() {
	g := p.gate
	g.mu.Lock()
	defer g.unlock()
	g.inProgress--
	g.detector.ended++
	if g.working.Remove(&p.place) {
		g.leaveRepo(p)
		g.startWaiters()
	}
	p.call, p.gate = Call{}, nil
	sparePermits.Put(p)
}

// isLate reports whether a call in progress has taken longer than its backlog explains.
func (p *Permit) isLate(now time.Duration) bool { return now-p.since > callTime+callBacklogs*p.backlog }

// Starved reports whether the process has kept losing its processors for the last few seconds.
func (g *Gate) Starved() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.usedAt = g.now()
	return g.detector.starving >= starvedLooks
}

func (g *Gate) tick() {
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	g.detector.late = g.detector.late || g.clock()-g.tickAt > lookGap
	if now-g.detector.lookedAt >= lookGap {
		g.look(now)
	}
	for _, p := range slices.Collect(g.working.All) {
		if !p.isLate(now) {
			continue
		}
		if p.backlog = g.Backlog(p.call.Repo); p.isLate(now) {
			g.working.Remove(&p.place)
			g.leaveRepo(p)
		}
	}
	for r := range g.held {
		g.advance(r)
	}
	g.startWaiters()
	callsWaiting.Set(float64(g.waiting.Len()))
	switch {
	case g.waiting.Len() > 0:
		g.tickAfter(busyTick)
	case now-g.usedAt < restAfter:
		g.tickAfter(idleTick)
	default:
		g.tickGap, g.detector.starving = 0, 0
		g.usage = usage{counts: map[uint64]float64{}}
	}
}

// The methods below need mu.

// unlock releases mu, and then wakes the calls that were decided. Waking one takes the loop's lock, and may make a system call.
func (g *Gate) unlock() {
	decided := append(make([]*Permit, 0, 8), g.decided...)
	g.decided = g.decided[:0]
	g.full.Store(g.working.Len() >= calmCalls)
	g.mu.Unlock()
	for _, p := range decided {
		p.decided.Set() // If its permit has been reused by now, that waiter only looks again.
	}
}

// now returns the running time, and sees to the ticks that this needs.
func (g *Gate) now() time.Duration {
	at := g.clock()
	if g.tickGap == 0 {
		g.detector.awakeAt = at
		g.tickAfter(idleTick)
	}
	return g.detector.runningTime(at)
}

func (g *Gate) tickAfter(gap time.Duration) {
	g.tickGap, g.tickAt = gap, g.clock()+gap
	g.timer.Reset(gap)
}

func (g *Gate) look(now time.Duration) {
	s := sight{waiting: g.waiting.Len(), full: g.inProgress >= calmCalls}
	var longestWait time.Duration
	if s.waiting > 0 {
		_, since := g.waiting.Min()
		longestWait = now - since
	}
	if longestWait < g.MaxWait/2 {
		g.briskAt = now
	}
	s.long = s.waiting >= min(largestCrowd, g.MaxWaiting/2+1) || now-g.briskAt > g.MaxWait/2
	fed := g.detector.isFed()
	g.detector.look(now, s)
	g.overloaded.Store(g.detector.overloaded)
	g.usage.fade(now)
	g.crowded = g.detector.overloaded && fed && g.line.len() > crowdedLine
	if g.detector.overloaded {
		g.shed(now, s.long && fed || g.crowded)
	}
}

// shed refuses the calls that have waited for too long. It may also cut a long line, which is left from before the overload was known,
// or has commands that only seemed quiet. Serving that would keep everybody waiting for seconds more.
func (g *Gate) shed(now time.Duration, cut bool) {
	waiting := slices.Collect(g.waiting.All)
	for _, p := range waiting { // A flood's first command in a repository seems quiet, until its next ones come.
		p.used = g.usage.besides(p.call, 1+callsToCome(p.call))
		p.quiet = g.usage.isQuiet(p.call, p.used)
		p.line.rerank(p, rankOf(p.call, p.used))
	}
	for _, p := range waiting {
		waited := now - p.since + p.call.Waited
		if waited >= 2*g.MaxWait || !p.call.Begun && (waited >= g.MaxWait || cut && g.isInExcess(p.call, p.used, p.backlog)) {
			g.countRefusal()
			g.dismiss(p, ErrOverloaded)
		}
	}
}

func (g *Gate) refuses(c Call, backlog time.Duration) bool {
	if !g.detector.overloaded {
		return false
	}
	used := g.usage.of(c)
	refused := g.isInExcess(c, used, backlog)
	if refused {
		g.usage.chargeRefused(c, used)
		g.countRefusal()
	}
	return refused
}

// isInExcess reports whether more calls would go before c than an overload allows it.
func (g *Gate) isInExcess(c Call, used float64, backlog time.Duration) bool {
	rank, ahead := rankOf(c, used), 0
	if r := g.repos[maphash.String(seed, c.Repo)]; r != nil {
		ahead = r.line.ahead(rank)
	}
	if !g.hasRoom(c, backlog) {
		ahead += g.line.ahead(rank)
	}
	spared := c.Begun || ahead < g.MaxWaiting/2 && g.usage.isQuiet(c, used)
	return ahead > g.MaxWaiting+maxCalls || !spared && float64(ahead) >= g.usage.longestLine(used)
}

func (g *Gate) countRefusal() {
	g.detector.refused++
	g.Refusals.Inc()
}

// hasRoom goes by the repository's own backlog, so that calls to idle nodes pass those that wait for busy ones.
func (g *Gate) hasRoom(c Call, backlog time.Duration) bool {
	calls, most := time.Duration(g.working.Len()), time.Duration(calmCalls)
	if g.detector.overloaded {
		most -= time.Duration(g.detector.severity * (calmCalls - overloadCalls))
	}
	if c.Begun {
		most = min(2*most, calmCalls)
	}
	return calls < most || calls < maxCalls && calls*backlog < most*fullBacklog
}

// hasRoomNow is hasRoom for a call that has waited. By the backlog that it came with, it could hold up the line for good while newcomers passed.
func (g *Gate) hasRoomNow(p *Permit) bool {
	now := g.detector.awakeAt
	if now-p.backlogAt >= backlogLasts {
		p.backlog, p.backlogAt = g.Backlog(p.call.Repo), now
	}
	if now-g.ceilingAt >= backlogLasts {
		g.ceiling, g.ceilingAt = g.working.Len()+crowdedGrowth, now
	}
	if g.crowded && g.working.Len() >= g.ceiling {
		return g.hasRoom(p.call, fullBacklog)
	}
	return g.hasRoom(p.call, p.backlog)
}

func (g *Gate) repoHasRoom(p *Permit) bool {
	calls := time.Duration(p.repo.passed)
	return calls < minRepoCalls || calls < maxCalls && calls*g.Backlog(p.call.Repo) < repoBacklog
}

// arrive starts a call, or puts it in a line.
func (g *Gate) arrive(c Call, backlog time.Duration) *Permit {
	g.usedAt = g.now()
	g.startWaiters() // Any room is theirs first.
	if !c.Begun {
		g.detector.admitted++
	}
	p := sparePermits.Get().(*Permit)
	p.call, p.gate, p.repo, p.backlog, p.backlogAt = c, g, g.repo(c.Repo), backlog, g.detector.awakeAt
	switch {
	case p.repo.line.len() > 0 || !g.repoHasRoom(p):
		g.held[p.repo] = struct{}{}
		g.wait(p, &p.repo.line)
	case g.hasRoom(c, backlog):
		p.repo.passed++
		g.start(p, g.usedAt)
	default:
		p.repo.passed++
		g.wait(p, &g.line)
	}
	if g.waiting.Len() > 0 || g.detector.overloaded { // With time to spare, nobody's usage matters.
		g.usage.charge(c)
	}
	if p.line != nil {
		g.usage.chargeWait(c)
	}
	return p
}

func (g *Gate) repo(name string) *repoCalls {
	key := maphash.String(seed, name)
	r := g.repos[key]
	if r == nil {
		r = spareRepos.Get().(*repoCalls)
		r.key, g.repos[key] = key, r
		r.line.oldestIsNext = false // Or the order of its calls would depend on which spare the pool gave.
	}
	return r
}

func (g *Gate) wait(p *Permit, in *line) {
	g.arrivals++
	p.used = g.usage.of(p.call)
	p.number, p.rank, p.since = g.arrivals, rankOf(p.call, p.used), g.usedAt
	p.quiet = g.detector.overloaded && g.usage.isQuiet(p.call, p.used)
	in.add(p)
	g.waiting.Set(&p.place, p, p.since)
	if g.waiting.Len() >= g.MaxWaiting {
		g.detector.overloaded = true
		g.overloaded.Store(true)
	}
	if g.tickGap != busyTick && g.tickAt > g.clock()+busyTick {
		g.tickAfter(busyTick)
	}
}

func (g *Gate) endWait(p *Permit, now time.Duration) {
	g.waiting.Remove(&p.place)
	secondsWaited.Add((now - p.since).Seconds())
	g.decided = append(g.decided, p)
}

func (g *Gate) start(p *Permit, now time.Duration) {
	p.since = now
	g.working.Set(&p.place, p, now)
	g.inProgress++
}

func (g *Gate) startWaiters() {
	for g.line.len() > 0 && g.hasRoomNow(g.line.first()) {
		p, now := g.line.takeFirst(), g.now()
		g.endWait(p, now)
		g.usage.refundWait(p.call)
		g.start(p, now)
	}
}

// dismiss ends a call that waits.
func (g *Gate) dismiss(p *Permit, why error) {
	if p.line != &g.line {
		p.repo.passed++ // It leaves as if it had.
	}
	p.line.remove(p)
	p.refusal = why
	g.endWait(p, g.now())
	g.leaveRepo(p)
}

func (g *Gate) leaveRepo(p *Permit) {
	p.repo.passed--
	g.advance(p.repo)
	p.repo = nil
}

// advance moves calls from a repository's line to the gateway's, and drops a repository that has none left.
func (g *Gate) advance(r *repoCalls) {
	for r.line.len() > 0 {
		if !g.repoHasRoom(r.line.first()) {
			return
		}
		r.passed++
		g.line.add(r.line.takeFirst())
	}
	delete(g.held, r)
	if r.passed == 0 {
		delete(g.repos, r.key)
		spareRepos.Put(r)
	}
}
