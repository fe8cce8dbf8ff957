package store

import (
	"container/list"
	"quorate/internal/store/db"
	"sync"
	"sync/atomic"
	"time"
)

// repo is a repository in memory. While it is pinned there is no other for its name.
type repo struct {
	name string
	keys db.Contents
	// head is nil until it is loaded.
	head    atomic.Pointer[head]
	loading sync.Mutex

	// The locks, in the order in which they are taken. Whoever removes packs or
	// recent objects holds one of the first three, unless it starts a new era.
	repacking, merging, folding, writing sync.Mutex
	// foldedAt is when it was last folded for its size. Folding guards it.
	foldedAt time.Time
	// claimed is the packs that a repack is rewriting. Merging guards it.
	claimed []packFile
	// pruning is set while a prune is under way. Writing guards it.
	pruning *pruning

	pins atomic.Int32
	// written is the log address after its last write. Until that is applied, only the head has it.
	written atomic.Uint64

	// The cache's lock guards these.
	element *list.Element
	weight  int
	used    bool
}

func (r *repo) unpin() { r.pins.Add(-1) }

// repoCache keeps the repositories last used, within a budget of memory.
type repoCache struct {
	mu             sync.Mutex
	byName         map[string]*repo
	order          list.List
	weight, budget int
}

// idleLifetime is how long an unused repository stays in memory, at least.
const idleLifetime = 2 * time.Minute

func (c *repoCache) init(budget int) { c.byName, c.budget = map[string]*repo{}, budget }

// pin returns a repository with its head loaded. The caller unpins it.
func (s *Store) pin(name string) (*repo, error) {
	c := &s.repos
	c.mu.Lock()
	r := c.byName[name]
	if r == nil {
		r = &repo{name: name, keys: db.ContentsOf(s.group(name), name)}
		c.byName[name], r.element = r, c.order.PushFront(r)
	} else {
		c.order.MoveToFront(r.element)
	}
	r.used = true
	r.pins.Add(1)
	c.mu.Unlock()
	if r.head.Load() != nil {
		return r, nil
	}

	r.loading.Lock()
	defer r.loading.Unlock()
	if r.head.Load() == nil {
		h, err := s.loadHead(r)
		if err != nil {
			r.unpin()
			return nil, err
		}
		s.setHead(r, h)
	}
	return r, nil
}

// peek returns a repository's head if that is in memory. If not, the database is up to date.
func (c *repoCache) peek(name string) *head {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.byName[name]; r != nil {
		return r.head.Load()
	}
	return nil
}

// setHead replaces a pinned repository's head, and makes room for it.
func (s *Store) setHead(r *repo, h *head) {
	r.head.Store(h)
	c := &s.repos
	// One huge repository must not push out all the others, and then itself.
	weight := min(h.weight(), c.budget/8)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.weight, r.weight = c.weight+weight-r.weight, weight
	for tries := 0; c.weight > c.budget && tries < 32; tries++ {
		if oldest := c.order.Back(); !c.evict(oldest.Value.(*repo), s.log.Applied().Address) {
			c.order.MoveToFront(oldest)
		}
	}
}

func (c *repoCache) evict(r *repo, applied uint64) bool {
	if r.pins.Load() > 0 || r.written.Load() > applied {
		return false
	}
	delete(c.byName, r.name)
	c.order.Remove(r.element)
	c.weight -= r.weight
	return true
}

// forgetIdle evicts the repositories and objects that were not used since the last call.
func (s *Store) forgetIdle() error {
	c := &s.repos
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.byName {
		if !r.used {
			c.evict(r, s.log.Applied().Address)
		}
		r.used = false
	}
	s.objects.Age()
	return nil
}
