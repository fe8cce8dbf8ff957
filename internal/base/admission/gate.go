package admission

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/loop"
)

const (
	// In an overload, a new command of the usual rank is refused if shortLine requests would go before it.
	shortLine = 64
	// The gate ticks each busyTick while requests wait, and otherwise each idleTick, until nobody has come for restAfter.
	busyTick, idleTick, restAfter = 10 * time.Millisecond, 100 * time.Millisecond, 15 * time.Second
)

// ErrOverloaded is a Gate's refusal.
var ErrOverloaded = fmt.Errorf("%w: there are more requests than can be served now; try again shortly", ErrBusy)

var (
	requestsWaiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_waiting", Help: "Requests and handshakes that wait in the gateway's line.",
	})
	secondsWaited = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_gateway_waited_seconds_total", Help: "Time that requests and handshakes have waited in the gateway's line.",
	})
)

// Gate bounds the work that a gateway has in hand, so that the rest waits in one line, where it costs nothing.
//
// Invariants:
//   - Only work that waits for a processor holds a place. Work that waits for a stalled disk, a long route or a quorum soon loses it.
//   - Nothing is refused outside an overload, unless the line is full.
//   - A command is refused before it has begun, unless the line is full or an overload keeps it waiting for twice MaxWait.
type Gate struct {
	GateOptions
	clock func() time.Duration
	timer interface{ Reset(time.Duration) }
	// These follow the fields below, and need no lock. Contended says that a newcomer's place depends on who it is.
	contended, refusing atomic.Bool

	mu   sync.Mutex
	line line
	held places
	// unplaced counts the work that has lost its place, and has yet to end.
	unplaced int
	// slowest is the longest backlog of the slow work in hand. It fades over a few ticks.
	slowest time.Duration
	// ownBacklog is the gateway's, as of ownBacklogAt.
	ownBacklog, ownBacklogAt time.Duration
	backlogs                 [backlogSlots]knownBacklog
	// firstBacklog is that of the first in line, and fullNodes are the last that it had to wait for.
	firstBacklog time.Duration
	fullNodes    nodeSet
	usage        usage
	detector     detector
	lateness     lateness
	// decided has the tickets that unlock is to wake.
	decided []*Ticket
	// tickGap is what the timer was set to, or zero while the gate rests. TickAt is when it is due, by clock.
	tickGap, tickAt time.Duration
	// usedAt is when somebody last came, and briskAt when no request had waited for half of MaxWait.
	usedAt, briskAt time.Duration
}

// GateOptions is what a Gate is made from.
type GateOptions struct {
	// Backlog returns how long a repository's work waits for a thread, here or on its nodes. With no name it is the wait here. It must not block.
	Backlog func(repo string) time.Duration
	// Nodes returns the nodes that hold a repository. It must not block.
	Nodes func(repo string) []string
	// HasIdleProcessors reports whether the gateway's machine has time to spare. It must not block.
	HasIdleProcessors func() bool
	// GetsItsProcessors, unless nil, reports whether the process has had much of its processors since the last call. It must not block.
	GetsItsProcessors func() bool
	// MaxWaiting is how many requests the gateway has the connections and the memory to keep waiting.
	MaxWaiting int
	// MaxWait is how long a new command may wait in an overload.
	MaxWait  time.Duration
	Refusals prometheus.Counter
}

// NewGate returns a gate that is safe for concurrent use.
func NewGate(o GateOptions) *Gate {
	began := time.Now()
	g := &Gate{GateOptions: o, usage: newUsage(0), ownBacklogAt: -backlogLasts}
	g.clock, g.timer = func() time.Duration { return time.Since(began) }, loop.NewTimer(g.tick)
	return g
}

// Take gives an idle ticket a place if there is one for anybody, which spares the caller finding out whom it is for.
func (g *Gate) Take(t *Ticket) bool { return g.take(t, &Call{}) }

func (g *Gate) take(t *Ticket, c *Call) bool {
	if g.contended.Load() {
		return false
	}
	g.mu.Lock()
	defer g.unlock()
	g.usedAt = g.now()
	t.call, t.route, t.waited, t.standing = *c, route{}, 0, standing{}
	g.start(t, g.usedAt, false)
	return true
}

// Join gives an idle ticket a place, puts it in line, or refuses it. It returns the ticket's new state.
func (g *Gate) Join(t *Ticket, c Call) State {
	if g.take(t, &c) {
		return Working
	}
	nodes, a := g.nodesOf(&c), accountOf(&c)
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	g.usedAt = now
	r := g.routeOf(&c, nodes, now)
	t.call, t.route, t.since, t.waited, t.standing = c, r, now, 0, standing{}
	passes := g.passes(r)
	// With room to spare, nobody's usage matters. In an overload there is none, though up to half of the requests find the line empty.
	if !passes || g.line.len() > 0 || g.detector.overloaded {
		t.standing = g.usage.standing(&a, 1, c.Begun)
		if !passes && g.refuses(&c, r, &a, t.standing) {
			t.set(Refused)
			return Refused
		}
		g.usage.charge(&a, t.standing, c.Begun)
	}
	if !c.Begun {
		g.detector.admitted++
	}
	if passes {
		g.start(t, now, false)
		return Working
	}
	t.set(Waiting)
	t.forGateway = g.needsOnlyGateway(r)
	g.line.add(t)
	g.startWaiters(now, 1)
	if i := slices.Index(g.decided, t); i >= 0 { // Its caller needs no waking.
		g.decided = slices.Delete(g.decided, i, i+1)
	}
	if g.tickGap != busyTick && g.tickAt > g.detector.awakeAt+busyTick {
		g.tickAfter(busyTick)
	}
	return t.State()
}

// Load returns how many tickets hold places, and how many wait.
func (g *Gate) Load() (inHand, waiting int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.held.working.Len(), g.line.len()
}

// Refusing reports whether the gate may refuse anything now.
func (g *Gate) Refusing() bool { return g.refusing.Load() }

// Refuses reports whether Join would refuse a call now, which the caller must then do. It spares a request all its other costs.
func (g *Gate) Refuses(c Call) bool {
	if !g.Refusing() {
		return false
	}
	nodes, a := g.nodesOf(&c), accountOf(&c)
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.routeOf(&c, nodes, g.now())
	return !g.passes(r) && g.refuses(&c, r, &a, g.usage.standing(&a, 1, c.Begun))
}

// Holds reports whether a ticket still has its place, as its request makes a call about a repository.
func (g *Gate) Holds(t *Ticket, repo string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.State() != Working {
		return false
	}
	if repo != t.call.Repo && t.nodes != (nodeSet{}) {
		g.held.move(t, t.atGateway, nodeSet{})
	}
	t.call.Repo, t.since = repo, g.now()
	return true
}

// Leave gives up a ticket's place, if it has one, and makes it idle. It must not be waiting.
func (g *Gate) Leave(t *Ticket) {
	g.mu.Lock()
	defer g.unlock()
	if t.State() != Refused {
		g.detector.ended++
	}
	if t.unplaced {
		t.unplaced = false
		g.unplaced--
	}
	if t.State() == Working {
		g.held.giveUp(t)
		if g.line.len() > 0 {
			// The backlog is known late, so one idle moment would start mostPlaces of a flood. Instead each end allows one more.
			g.startWaiters(g.now(), 2*t.call.places())
		}
	}
	t.call = Call{}
	t.set(Idle)
}

// Withdraw refuses a ticket whose client has left, if it is waiting.
func (g *Gate) Withdraw(t *Ticket) {
	if t.State() != Waiting {
		return
	}
	g.mu.Lock()
	defer g.unlock()
	if t.State() == Waiting {
		g.detector.abandoned++
		g.endWait(t, g.now())
		t.set(Refused)
	}
}

func (g *Gate) tick() {
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	g.lateness.add(g.detector.awakeAt - g.tickAt)
	if now-g.detector.lookedAt >= lookGap {
		g.look(now)
	}
	g.unplaceSlowWork(now)
	g.startWaiters(now, floodPlaces)
	if !g.isFull() {
		g.startPassers(now)
	}
	requestsWaiting.Set(float64(g.line.len()))
	switch {
	case g.line.len() > 0:
		g.tickAfter(busyTick)
	case now-g.usedAt < restAfter:
		g.tickAfter(idleTick)
	default:
		g.tickGap, g.slowest, g.lateness, g.usage = 0, 0, lateness{}, newUsage(now)
	}
}

// The methods below need mu.

// unlock releases mu, and then wakes the tickets that were decided. Waking one takes the loop's lock, and may make a system call.
func (g *Gate) unlock() {
	decided := append(make([]*Ticket, 0, 8), g.decided...)
	g.decided = g.decided[:0]
	follow(&g.contended, g.line.len() > 0 || g.detector.overloaded ||
		max(g.held.working.Len(), g.held.atGateway) >= g.placesAt(max(g.slowest, shortBacklog)))
	follow(&g.refusing, g.detector.overloaded || g.line.len() >= g.MaxWaiting)
	g.mu.Unlock()
	for _, t := range decided {
		t.Wake()
	}
}

// follow writes only a change, so that other processors keep the flag in their caches.
func follow(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// now returns the running time, and sees to the ticks that this needs.
func (g *Gate) now() time.Duration {
	at := g.clock()
	if g.tickGap == 0 {
		g.detector.awakeAt = at
		g.tickAfter(idleTick)
	}
	if at-g.ownBacklogAt >= backlogLasts {
		g.ownBacklog, g.ownBacklogAt = g.Backlog(""), at
	}
	return g.detector.runningTime(at)
}

func (g *Gate) tickAfter(gap time.Duration) {
	g.tickGap, g.tickAt = gap, g.clock()+gap
	g.timer.Reset(gap)
}

func (g *Gate) refuses(c *Call, r route, a *account, s standing) bool {
	refused := g.isInExcess(c, s, g.needsOnlyGateway(r))
	if refused {
		g.usage.chargeRefused(a, s)
		g.countRefusal()
	}
	return refused
}

// isInExcess reports whether more requests would go before c than it may wait for.
//
// In an overload that is shortLine for the usual command, and four times as many for one that is twice as modest. A quiet command may always wait.
// So the flood keeps the line short by itself, and a modest command is let in even while a hiccup has made it long.
func (g *Gate) isInExcess(c *Call, s standing, forGateway bool) bool {
	ahead, room := g.line.ofRank.upTo(s.rank), g.MaxWaiting
	switch {
	case c.Begun:
		return ahead >= room
	case g.line.len() >= room && ahead > room/2:
		return true
	}
	modesty, least := s.modesty(), 0.25
	switch {
	case forGateway:
		// The overload may be that of other nodes. Their line, and a hiccup here, are then no reason to refuse.
		ahead, least = g.line.forGateway.upTo(s.rank), 2
	case (c.Address == "" || c.Screened) && g.usage.handshakes.isRefused():
		// That keeps the line short already. Refusing a command after its handshake would waste half of what it costs.
		least = 2
	}
	return g.detector.overloaded && !s.quiet && float64(ahead) >= shortLine*max(modesty*modesty, least)
}

func (g *Gate) countRefusal() {
	g.detector.refused++
	g.Refusals.Inc()
}

func (g *Gate) start(t *Ticket, now time.Duration, reserved bool) {
	t.since, t.ownBacklog = now, g.ownBacklog
	loop.SetQuiet(t.call.Repo, g.detector.overloaded && t.isBystander())
	g.held.take(t, reserved)
	t.set(Working)
}

func (g *Gate) endWait(t *Ticket, now time.Duration) {
	g.line.remove(t)
	t.waited = now - t.since
	secondsWaited.Add(t.waited.Seconds())
	g.decided = append(g.decided, t)
}

// startWaiters gives out the free places, up to most, and the free reserved ones.
func (g *Gate) startWaiters(now time.Duration, most int) {
	for g.line.len() > 0 {
		t := g.line.first(g.detector.overloaded)
		t.route = g.routeOf(&t.call, t.nodes, now)
		if g.firstBacklog = t.backlog; g.nodesAreFull(t.route) {
			g.fullNodes = t.nodes
			break
		}
		if most <= 0 || g.isFull() {
			break
		}
		g.line.oldestIsNext, most = !g.line.oldestIsNext, most-t.call.places()
		g.endWait(t, now)
		g.start(t, now, false)
	}
	for g.line.len() > 0 && g.held.reserved < g.detector.places()/reservedPer && g.line.ofRank.upTo(g.line.lowest().rank+reservedLead-1) < g.line.len() {
		t := g.line.lowest()
		g.endWait(t, now)
		g.start(t, now, true)
	}
}

// startPassers starts those who joined the line while the gateway was full, and now wait only because the first does for its nodes.
func (g *Gate) startPassers(now time.Duration) {
	var passers []*Ticket
	for t := range g.line.byAge.All {
		if len(passers) < calmPlaces && (t.forGateway || g.held.isEmptier(t.nodes, g.fullNodes)) {
			passers = append(passers, t)
		}
	}
	for _, t := range passers {
		if t.route = g.routeOf(&t.call, t.nodes, now); g.passes(t.route) {
			g.endWait(t, now)
			g.start(t, now, false)
		}
	}
}

func (g *Gate) look(now time.Duration) {
	oldest := now
	for t := range g.line.byAge.All {
		oldest = min(oldest, t.since)
	}
	if now-oldest < g.MaxWait/2 {
		g.briskAt = now
	}
	long := g.line.len() >= min(largestCrowd, g.MaxWaiting/2+1) || now-g.briskAt > g.MaxWait/2
	g.detector.look(now, g.line.len(), long, g.held.working.Len()+g.unplaced)
	g.lateness.look(g.GetsItsProcessors != nil && g.GetsItsProcessors())
	g.usage.fade(now)
	if g.detector.overloaded {
		g.shed(now, long || g.line.len() > 4*shortLine)
	}
}

// shed refuses the requests that have waited for too long. It may also cut a long line, which is left from before the overload was known,
// or has commands that only seemed quiet: a flood's first command in a repository does, until its next ones come.
func (g *Gate) shed(now time.Duration, cut bool) {
	waiting := slices.Collect(g.line.byAge.All)
	for _, t := range waiting {
		a := accountOf(&t.call)
		g.line.rerank(t, g.usage.standing(&a, 0, t.call.Begun))
	}
	// From the back, so that the line keeps what it has room for.
	slices.SortFunc(waiting, func(a, b *Ticket) int { return b.rank - a.rank })
	for _, t := range waiting {
		waited := now - t.since + t.call.Waited
		if waited >= 2*g.MaxWait || !t.call.Begun && (waited >= g.MaxWait || cut && g.isInExcess(&t.call, t.standing, t.forGateway)) {
			g.countRefusal()
			g.endWait(t, now)
			t.set(Refused)
		}
	}
}
