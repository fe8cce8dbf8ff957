package admission

import (
	"container/heap"
	"container/list"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	// fillable is the part of a pool's turns that repositories may take if they already hold one.
	fillable = 0.75
	// usageHalfLife is how fast a repository's past turns are forgotten.
	usageHalfLife = time.Second
	// A repository is quiet if it has had fewer than quietTurns of late. Beside
	// one that has had quietFactor times as many, it is also treated as quiet.
	quietTurns, quietFactor = 32, 3
	// In a storm, a repository with fewer than stormTurns calls in progress is no part of it, however many it makes.
	stormTurns = 16
	// maxFloorRise is the most by which one reading widens a limit so as to shorten the wait.
	maxFloorRise = 1.25
	// reviewGap is how often a pool with waiters looks for room that no release has announced.
	reviewGap = 5 * time.Millisecond
	// A live turn stops counting after lapseFactor times the usual time, and minLapse. Its work
	// is then waiting for something, such as a lost quorum or a stalled disk, and not computing.
	lapseFactor = 8
	minLapse    = 25 * time.Millisecond
	// A full queue compares this many repositories, picked at random, to find a long line.
	evictionSample = 8
)

var (
	errQueueFull = fmt.Errorf("%w: too many requests are waiting; try again shortly", ErrBusy)
	errLongWait  = fmt.Errorf("%w: this repository has more requests than can be served now; try again shortly", ErrBusy)
)

// pool is the turns of one Policy, and the work that waits for them.
type pool struct {
	policy Policy
	load   *Load
	live   bool
	gauges poolGauges

	mu       sync.Mutex
	limit    *Limit
	detector detector
	// reading is the number of the last one that the detector has seen.
	reading  uint64
	accounts map[string]*account
	backlog  backlog
	waiting  int
	// held is the turns that count, oldest first.
	held list.List
	// recent is the sum of the accounts' recent turns, and busiest the most.
	recent, busiest float64
	// halved is when past turns were last discounted.
	halved time.Time
	// widenedAt is when the limit was last widened, which lasts for the policy's MaxWait.
	widenedAt time.Time
	// reviewing says that a call of review is due.
	reviewing bool
}

func newPool(name string, policy Policy, load *Load) *pool {
	return &pool{
		policy: policy, load: load, live: name == "live", gauges: newPoolGauges(name),
		limit: NewLimit(load, policy), accounts: map[string]*account{},
		detector: detector{load: load},
	}
}

// enter leaves t held, exempt, refused or, if it may wait, waiting.
func (p *pool) enter(t *Turn, mayWait bool) turnState {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.forgetUsage(now)
	a := p.accounts[t.work.Repo]
	if a == nil {
		a = &account{name: strings.Clone(t.work.Repo)}
		p.accounts[a.name] = a
	}
	alone := a.inProgress() == 0
	quiet := a.waiting() == 0 && a.recent < max(quietTurns, p.busiest/quietFactor)
	t.account, t.arrived = a, now
	t.typical = alone && (quiet || p.held.Len()+p.waiting < crowdTurns)
	p.countArrival(a)
	// Whoever waits does not fit. So if t does, it holds fewer than they do, and is ahead of them.
	slots := p.dispatch(now)
	switch {
	case p.spares(a, quiet):
		t.state, t.granted = exempt, now
		a.exempt++
		p.detector.counted.spared++
		p.charge(a)
	case p.fits(a, slots):
		p.grant(t, now)
	case !mayWait:
		t.state = ended
	case p.hopeless(t, now) && !p.widen(now):
		t.refuse(errLongWait)
	default:
		p.enqueue(t, now)
	}
	return t.state
}

// spares reports whether the present limit leaves a repository alone.
func (p *pool) spares(a *account, quiet bool) bool {
	switch d := &p.detector; {
	case d.regime == unlimited, d.regime == broadOverload:
		return false
	case d.stormed:
		return a.inProgress() < stormTurns
	}
	return quiet
}

func (p *pool) countArrival(a *account) {
	counted := &p.detector.counted
	counted.arrived++
	if a.recent < quietTurns && a.waiting() == 0 {
		counted.quiet++
	} else if a.recent > stormShare*p.recent {
		counted.storming++
	}
}

func (p *pool) fits(a *account, slots int) bool {
	if a.holding > 0 {
		slots -= int(float64(slots) * (1 - fillable))
	}
	return p.held.Len() < slots
}

// hopeless reports whether, at the pace that its repository is being served, t would wait too long.
func (p *pool) hopeless(t *Turn, now time.Time) bool {
	if p.policy.MaxWait == 0 || t.work.begun() || p.detector.regime == storm {
		return false
	}
	ahead, oldest := t.account.fresh.ahead(t.work.Subject)
	if ahead == 0 || now.Sub(oldest) < p.policy.MaxWait/2 { // The pace of a younger line may be that of a passing stall.
		return false
	}
	// At a steady pace, recent is the turns of one half-life and of the time since it was halved.
	span := min(usageHalfLife+now.Sub(p.halved), now.Sub(oldest))
	return float64(ahead)*span.Seconds() > max(t.account.recent, 1)*p.policy.MaxWait.Seconds()
}

// widen is for work that risks a refusal. A limit that has sunk to almost nothing, or that covers under half
// of the work, is not what keeps the cluster quick, and may leave it idle. So it is set to crowdTurns for a while.
// Widen reports whether a refusal must wait until the new pace shows.
func (p *pool) widen(now time.Time) (tooEarly bool) {
	d := &p.detector
	needless := int(p.limit.slots) <= 2*p.policy.Least || d.rate.spared > d.rate.finished/2
	if needless && now.Sub(d.changed) >= futileTime && now.Sub(p.widenedAt) > p.policy.MaxWait {
		p.widenedAt = now
	}
	return now.Sub(p.widenedAt) < usageHalfLife
}

func (p *pool) enqueue(t *Turn, now time.Time) {
	a := t.account
	t.state, t.decided = waiting, make(chan struct{})
	a.lineFor(t.work).add(t)
	p.waiting++
	if a.waiting() == 1 {
		a.since = now
		heap.Push(&p.backlog, a)
	}
	if p.waiting > p.policy.MaxWaiting {
		victim := p.victim(t)
		p.dequeue(victim)
		victim.refuse(errQueueFull)
	}
	p.reviewSoon()
}

func (p *pool) reviewSoon() {
	if !p.reviewing {
		p.reviewing = true
		time.AfterFunc(reviewGap, p.review)
	}
}

// victim returns the waiter to refuse so that the newcomer, or somebody else, has room.
func (p *pool) victim(newcomer *Turn) *Turn {
	longest := newcomer.account
	for i, from := 0, rand.N(len(p.backlog)); i < min(evictionSample, len(p.backlog)); i++ {
		if a := p.backlog[(from+i)%len(p.backlog)]; a.fresh.length > longest.fresh.length {
			longest = a
		}
	}
	if longest.fresh.length == 0 {
		return newcomer
	}
	return longest.fresh.newestOfLongest()
}

func (p *pool) dequeue(t *Turn) {
	a := t.account
	a.lineFor(t.work).remove(t)
	p.waiting--
	if a.waiting() == 0 {
		heap.Remove(&p.backlog, a.index)
	}
}

func (p *pool) grant(t *Turn, now time.Time) {
	t.state, t.granted, t.place = held, now, p.held.PushBack(t)
	t.account.holding++
	p.charge(t.account)
	t.account.since = now
	p.reorder(t.account)
}

func (p *pool) charge(a *account) {
	a.recent++
	p.recent++
	p.busiest = max(p.busiest, a.recent)
}

func (p *pool) takeBack(t *Turn) {
	p.held.Remove(t.place)
	t.state = ended
	t.account.holding--
	p.reorder(t.account)
}

func (p *pool) reorder(a *account) {
	if a.waiting() > 0 {
		heap.Fix(&p.backlog, a.index)
	}
}

// dispatch gives out every turn that is free, and returns the present limit.
func (p *pool) dispatch(now time.Time) (slots int) {
	if p.live && (p.fixed() || p.detector.regime != unlimited) {
		p.endLapsedTurns(now)
	}
	slots = p.slots(now)
	for len(p.backlog) > 0 && p.fits(p.backlog[0], slots) {
		t := p.backlog[0].next()
		p.dequeue(t)
		p.detector.counted.dequeued++
		if p.policy.MaxWait > 0 && now.Sub(t.arrived) > p.policy.MaxWait/2 {
			p.widen(now)
		}
		p.grant(t, now)
		close(t.decided)
	}
	p.gauges.set(slots, p.waiting)
	return slots
}

func (p *pool) fixed() bool { return p.policy.Least == p.policy.Most }

func (p *pool) slots(now time.Time) int {
	if !p.live || p.fixed() {
		return p.limit.Slots(now, p.held.Len())
	}
	if r := p.load.read(now); r.number != p.reading {
		p.reading = r.number
		p.detect(now, r.slowdown)
	}
	if p.detector.regime == unlimited {
		return p.policy.Most
	}
	slots := p.limit.Slots(now, p.held.Len())
	if now.Before(p.widenedAt.Add(p.policy.MaxWait)) {
		return max(slots, crowdTurns)
	}
	return slots
}

// detect shows the detector a reading.
func (p *pool) detect(now time.Time, slowdown float64) {
	before := p.detector.regime
	p.detector.review(now, slowdown, occupancy{
		held: p.held.Len(), waiting: p.waiting, flooded: p.waiting > p.policy.MaxWaiting/4,
		atLeast: before != unlimited && max(int(p.limit.slots), p.held.Len()) <= p.policy.Least,
	})
	p.detector.export()
	if p.detector.regime != before {
		p.startLimit(now)
		p.reviewSoon()
	} else if p.held.Len() <= int(p.limit.slots) { // Otherwise the wait is for work that began before the limit fell.
		p.limit.floor = p.limit.slots * min(p.detector.starvation(p.waiting), maxFloorRise)
	}
}

func (p *pool) startLimit(now time.Time) {
	policy := p.policy
	if p.detector.regime == broadOverload {
		policy.Tolerance = broadTolerance
	}
	// By Little's law, this many turns keep up the present rate at the tolerated delay.
	turns := p.detector.rate.finished * p.load.calmTime().Seconds() * policy.Tolerance
	p.limit = NewLimit(p.load, policy)
	p.limit.startAt(now, turns)
}

func (p *pool) endLapsedTurns(now time.Time) {
	for p.held.Len() > 0 {
		t := p.held.Front().Value.(*Turn)
		if age := now.Sub(t.granted); age < minLapse || age < lapseFactor*p.load.usual() {
			return
		}
		p.takeBack(t)
		t.state = exempt
		t.account.exempt++
	}
}

func (p *pool) review() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.forgetUsage(now)
	p.dispatch(now)
	p.reviewing = p.waiting > 0 || p.detector.regime != unlimited // A limit must end even if no more work comes.
	if p.reviewing {
		time.AfterFunc(reviewGap, p.review)
	}
}

// leave ends t, whether it waits or is held.
func (p *pool) leave(t *Turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch t.state {
	case waiting:
		p.dequeue(t)
		t.state = ended
	case exempt:
		t.state = ended
		t.account.exempt--
		p.detector.counted.finished++
	case held:
		p.detector.counted.finished++
		p.takeBack(t)
		p.dispatch(time.Now())
	}
}

// forgetUsage halves each repository's past turns when that is due, and drops those with none left.
func (p *pool) forgetUsage(now time.Time) {
	if now.Sub(p.halved) < usageHalfLife {
		return
	}
	p.halved, p.recent, p.busiest = now, p.recent/2, p.busiest/2
	for name, a := range p.accounts {
		a.recent /= 2
		if a.recent < 0.25 {
			a.recent = 0
		}
		if a.recent == 0 && a.inProgress() == 0 {
			delete(p.accounts, name)
		}
	}
	heap.Init(&p.backlog)
}
