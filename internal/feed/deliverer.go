// Package feed tells the outside what has changed. A Reader serves the feed of the whole cluster,
// and a Deliverer calls the post-receive webhooks of single repositories.
//
// A webhook's queue is the repository's history, and the cursor is Meta.Delivered, so
// both are replicated and a node holds only a note for each repository that
// is behind. Every replica keeps that note. The first that is up acts on it.
package feed

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/webhook"
)

const (
	// maxCalls bounds the calls in progress in each pool.
	maxCalls = 256
	// maxCallsPerURL keeps one URL, shared by many repositories, from filling a pool.
	maxCallsPerURL = 32
)

// Deliverer delivers the events of one node's repositories.
type Deliverer struct {
	hooks *webhook.Client
	first func(repo string) bool
	log   *slog.Logger

	mu sync.Mutex
	// turn is nil unless the deliverer is running.
	turn     func(*backlog, *pb.State) pause
	backlogs map[string]*backlog
	// A repository whose last call failed waits in a pool apart from the others.
	sound, failing pool
	workers        sync.WaitGroup
}

// backlog is a repository with undelivered events. It is always in one place:
// waiting in a pool, taking a turn, or pausing.
type backlog struct {
	repo string
	// state is the newest that this node has published.
	state *pb.State
	// timer is set during a pause, which a push may cut short if it is light.
	timer *time.Timer
	light bool
	// progress belongs to the turn.
	progress
}

// pause is how long to wait after a turn.
type pause struct {
	time.Duration
	light bool
}

type pool struct {
	workers int
	ready   []*backlog
	urls    map[string]*endpoint
}

// endpoint counts the calls to one URL, and holds the backlogs that wait for one to end.
type endpoint struct {
	calls   int
	waiting []*backlog
}

// New returns a deliverer that only takes notes until it runs. First says whether it is this node's job to deliver.
func New(hooks *webhook.Client, first func(repo string) bool, log *slog.Logger) *Deliverer {
	return &Deliverer{
		hooks: hooks, first: first, log: log, backlogs: map[string]*backlog{},
		sound: pool{urls: map[string]*endpoint{}}, failing: pool{urls: map[string]*endpoint{}},
	}
}

// Note takes a state that this node has published. It does not block.
func (c *Deliverer) Note(repo string, state *pb.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.backlogs[repo]
	if b == nil {
		if protocol.HasUndelivered(state) {
			b = &backlog{repo: repo, state: state}
			c.backlogs[repo] = b
			behind.Set(float64(len(c.backlogs)))
			c.enqueue(b)
		}
		return
	}
	wake := b.light || !protocol.HasUndelivered(state) || !hookOf(state).EqualVT(hookOf(b.state))
	b.state = state
	if wake && b.timer != nil && b.timer.Stop() {
		c.enqueue(b)
	}
}

func hookOf(state *pb.State) *pb.Webhook {
	return state.GetMeta().GetSettings().GetPostReceive()
}

// Run delivers until ctx ends.
func (c *Deliverer) Run(ctx context.Context, cluster router.Cluster) {
	c.mu.Lock()
	c.turn = (&deliverer{c, ctx, cluster}).turn
	for range min(len(c.sound.ready), maxCalls) {
		c.addWorker(&c.sound)
	}
	c.mu.Unlock()

	<-ctx.Done()
	c.mu.Lock()
	c.turn = nil
	c.mu.Unlock()
	c.workers.Wait()
}

func (c *Deliverer) enqueue(b *backlog) {
	b.timer = nil
	if !protocol.HasUndelivered(b.state) {
		delete(c.backlogs, b.repo)
		behind.Set(float64(len(c.backlogs)))
		return
	}
	l := &c.sound
	if b.retries != nil {
		l = &c.failing
	}
	l.ready = append(l.ready, b)
	c.addWorker(l)
}

func (c *Deliverer) addWorker(l *pool) {
	if c.turn != nil && l.workers < maxCalls {
		l.workers++
		c.workers.Go(func() { c.work(l) })
	}
}

// work gives turns until the pool has none ready.
func (c *Deliverer) work(l *pool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.turn != nil && len(l.ready) > 0 {
		b := shift(&l.ready)
		url := hookOf(b.state).GetUrl()
		e := l.urls[url]
		if e == nil {
			e = &endpoint{}
			l.urls[url] = e
		}
		e.waiting = append(e.waiting, b)
		if e.calls == maxCallsPerURL {
			continue
		}
		e.calls++
		for c.turn != nil && len(e.waiting) > 0 {
			c.serve(shift(&e.waiting))
		}
		e.calls--
		if e.calls == 0 {
			delete(l.urls, url)
		}
	}
	l.workers--
}

// serve gives b a turn, during which it lets go of the lock.
func (c *Deliverer) serve(b *backlog) {
	turn, state := c.turn, b.state
	c.mu.Unlock()
	p := turn(b, state)
	c.mu.Lock()
	if p.Duration <= 0 || b.state != state && (p.light || !protocol.HasUndelivered(b.state)) {
		c.enqueue(b)
		return
	}
	b.light, b.timer = p.light, time.AfterFunc(p.Duration, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.enqueue(b)
	})
}

func shift(queue *[]*backlog) (first *backlog) {
	first, (*queue)[0] = (*queue)[0], nil
	*queue = (*queue)[1:]
	return first
}
