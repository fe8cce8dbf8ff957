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
	// reviewGap is how often a pool with waiters looks for room that no release has announced.
	reviewGap = 5 * time.Millisecond
	// A live turn stops counting after lapseFactor times the usual time, and minLapse. Its work
	// is then waiting for something, such as a lost quorum or a stalled disk, and not computing.
	lapseFactor = 8
	minLapse    = 25 * time.Millisecond
	// A wait is predicted only for a line that has stood this long, which shows its pace.
	standingTime = 200 * time.Millisecond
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
	demand   demand
	accounts map[string]*account
	backlog  backlog
	waiting  int
	// held is the turns that count, oldest first.
	held list.List
	// halved is when past turns were last discounted.
	halved time.Time
	// reviewing says that a call of review is due.
	reviewing bool
}

func newPool(name string, policy Policy, load *Load) *pool {
	p := &pool{
		policy: policy, load: load, live: name == "live", gauges: newPoolGauges(name),
		limit: NewLimit(load, policy), accounts: map[string]*account{},
		demand: demand{load: load, policy: policy},
	}
	if p.live {
		p.limit.demand = &p.demand
	}
	return p
}

// enter leaves t held, refused or, if it may wait, waiting.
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
	t.account, t.arrived, t.alone = a, now, a.holding+a.waiting() == 0
	// Whoever waits does not fit. So if t does, it holds fewer than they do, and is ahead of them.
	slots := p.dispatch(now)
	p.demand.arrivals++
	p.demand.waited = p.demand.waited || !p.fits(a, slots)
	switch {
	case p.fits(a, slots):
		p.grant(t, now)
	case !mayWait:
		t.state = ended
	case p.hopeless(t, now):
		t.refuse(errLongWait)
	default:
		p.enqueue(t, now)
	}
	return t.state
}

func (p *pool) fits(a *account, slots int) bool {
	if a.holding > 0 {
		slots -= int(float64(slots) * (1 - fillable))
	}
	return p.held.Len() < slots
}

// hopeless reports whether, at the pace that its repository is being served, t would wait too long.
func (p *pool) hopeless(t *Turn, now time.Time) bool {
	if p.policy.MaxWait == 0 || t.work.begun() {
		return false
	}
	ahead, oldest := t.account.fresh.ahead(t.work.Subject)
	if ahead == 0 || now.Sub(oldest) < standingTime {
		return false
	}
	// At a steady pace, recent is the turns of one half-life and of the time since it was halved.
	span := min(usageHalfLife+now.Sub(p.halved), now.Sub(oldest))
	return float64(ahead)*span.Seconds() > max(t.account.recent, 1)*p.policy.MaxWait.Seconds()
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
	p.demand.count(t.account.recent)
	t.account.recent++
	t.account.since = now
	p.reorder(t.account)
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
	if p.live {
		p.endLapsedTurns(now)
	}
	slots = p.limit.Slots(now, p.held.Len())
	for len(p.backlog) > 0 && p.fits(p.backlog[0], slots) {
		t := p.backlog[0].next()
		p.dequeue(t)
		p.grant(t, now)
		close(t.decided)
	}
	p.gauges.set(slots, p.waiting)
	return slots
}

func (p *pool) endLapsedTurns(now time.Time) {
	for p.held.Len() > 0 {
		t := p.held.Front().Value.(*Turn)
		if age := now.Sub(t.granted); age < minLapse || age < lapseFactor*p.load.usual() {
			return
		}
		p.takeBack(t)
	}
}

func (p *pool) review() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.forgetUsage(now)
	p.dispatch(now)
	p.reviewing = p.waiting > 0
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
	case held:
		p.takeBack(t)
		p.dispatch(time.Now())
	}
}

// forgetUsage halves each repository's past turns when that is due, and drops those with none left.
func (p *pool) forgetUsage(now time.Time) {
	if now.Sub(p.halved) < usageHalfLife {
		return
	}
	p.halved = now
	p.demand.turns /= 2
	p.demand.lightTurns /= 2
	for name, a := range p.accounts {
		a.recent /= 2
		if a.recent < 0.25 {
			a.recent = 0
		}
		if a.recent == 0 && a.holding+a.waiting() == 0 {
			delete(p.accounts, name)
		}
	}
	heap.Init(&p.backlog)
}
