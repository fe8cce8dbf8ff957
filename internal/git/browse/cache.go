package browse

import (
	"sync"
	"sync/atomic"

	"quorate/internal/cache"
	"quorate/internal/git"
	"quorate/internal/git/graph"
)

const (
	// lastCommitsShare is the part of a cache that holds folders' last commits.
	lastCommitsShare = 8
	maxHints         = 1024
	hintBytes        = 96
	idBytes          = 33
)

// Cache keeps what is costly to work out again, for all repositories of a process. It is bounded and
// safe for concurrent use. Nothing in it is ever out of date, or shows by itself that an object may be served.
type Cache struct {
	indexes     *cache.Cache[string, *index]
	lastCommits *cache.Cache[folderAt, []git.ID]
	// oversized is the last index that was larger than all of indexBytes. Keeping one
	// takes less memory than having each of a busy repository's requests load its own.
	oversized  atomic.Pointer[index]
	indexBytes int64
}

// folderAt is a folder in a commit.
type folderAt struct {
	commit git.ID
	path   string
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int64) *Cache {
	indexBytes := bytes - bytes/lastCommitsShare
	return &Cache{
		indexBytes: indexBytes,
		indexes: cache.New(cache.Options[string, *index]{
			Bytes: indexBytes,
			Size:  func(name string, x *index) int64 { return int64(len(name)) + x.charged.Load() },
		}),
		lastCommits: cache.New(cache.Options[folderAt, []git.ID]{
			Bytes: bytes / lastCommitsShare,
			Size:  func(at folderAt, ids []git.ID) int64 { return int64(len(at.path) + idBytes*(len(ids)+1)) },
		}),
	}
}

// Age forgets what was not used since the last call.
func (c *Cache) Age() {
	if x := c.oversized.Load(); x != nil && x.idle.Swap(true) {
		c.oversized.CompareAndSwap(x, nil)
	}
	c.indexes.Age()
	c.lastCommits.Age()
}

// index is what is kept about one repository.
type index struct {
	// History is set by load.
	*graph.History
	load    sync.Once
	name    string
	charged atomic.Int64
	idle    atomic.Bool
	// adding lets one request read a long history while the others wait for it.
	adding sync.Mutex

	mu sync.Mutex
	// hints names, for a commit off the default branch, a reference that once reached it.
	hints map[graph.Commit]string
}

func (x *index) hint(c graph.Commit) string {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.hints[c]
}

func (x *index) setHint(c graph.Commit, ref string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.hints == nil || len(x.hints) == maxHints {
		x.hints = map[graph.Commit]string{}
	}
	x.hints[c] = ref
}

func (x *index) memoryBytes() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.MemoryBytes() + int64(len(x.hints)*hintBytes)
}

func (c *Cache) index(name string) *index {
	if x := c.oversized.Load(); x != nil && x.name == name {
		x.idle.Store(false)
		return x
	}
	return c.indexes.Update(name, func(x *index, found bool) *index {
		if !found {
			x = &index{name: name}
		}
		return x
	})
}

// history returns the repository's index.
func (r *reader) history() *index {
	if r.index == nil {
		r.index = r.repo.Cache.index(r.repo.Name)
		r.index.load.Do(func() { r.index.History = graph.NewHistory(r.Format(), r.repo.CommitGraph()) })
	}
	return r.index
}

// chargeIndex tells the cache if the index has grown.
func (r *reader) chargeIndex() {
	if r.index == nil {
		return
	}
	if bytes := r.index.memoryBytes(); r.index.charged.Swap(bytes) != bytes {
		if bytes+int64(len(r.repo.Name))+cache.OverheadBytes > r.repo.Cache.indexBytes {
			r.repo.Cache.oversized.Store(r.index)
		}
		r.repo.Cache.indexes.Add(r.repo.Name, r.index)
	}
}

// number returns a stored commit's number in the repository's history.
func (r *reader) number(id git.ID) (graph.Commit, error) {
	x := r.history()
	if c, found := x.Find(id); found {
		return c, nil
	}
	if !r.small {
		x.adding.Lock()
		defer x.adding.Unlock()
	}
	return x.Add(r, id)
}
