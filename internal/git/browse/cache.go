package browse

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"quorate/internal/base/cache"
	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/mailmap"
)

const (
	// lastCommitsShare is the part of a cache that holds folders' last commits, and mailmapsShare that for mailmaps.
	lastCommitsShare = 8
	mailmapsShare    = 32
	// bytesPerPermit is how much of a cache a process has for each holding permit. It stands for 1 GiB of the memory budget.
	bytesPerPermit = 40 << 20
	// A commit with more than usualParents counts toward MaxOctopusParents.
	usualParents = 64
	// MaxOctopusParents bounds the parents of all such commits in a history. A few bytes of a pack can give a commit a million.
	MaxOctopusParents = 250_000
	idBytes           = 33
)

// Cache keeps what is costly to work out again, for all repositories of a process. It is bounded and
// safe for concurrent use. Nothing in it is ever out of date, or shows by itself that an object may be served.
type Cache struct {
	indexes     *cache.Cache[string, *index]
	lastCommits *cache.Cache[folderAt, []git.ID]
	mailmaps    *cache.Cache[git.ID, mailmap.Map]
	// holding and loading are the permits for questions that take much memory.
	holding, loading *jobs.Permits
	// oversized is the last index that was larger than all of indexBytes. Keeping one
	// takes less memory than having each of a busy repository's requests load its own.
	oversized  atomic.Pointer[index]
	indexBytes int64
	serials    atomic.Uint64
}

// folderAt is a folder in a commit.
type folderAt struct {
	commit git.ID
	path   string
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int64) *Cache {
	indexBytes := bytes - bytes/lastCommitsShare - bytes/mailmapsShare
	return &Cache{
		indexBytes: indexBytes,
		holding:    jobs.NewPermits(max(1, bytes/bytesPerPermit)),
		loading:    jobs.NewPermits(max(2, 2*bytes/bytesPerPermit)),
		mailmaps: cache.New(cache.Options[git.ID, mailmap.Map]{
			Bytes: bytes / mailmapsShare,
			Size:  func(_ git.ID, m mailmap.Map) int64 { return m.MemoryBytes() },
		}),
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

// oversizedAges is how many calls of Age an unused oversized index outlives. It takes seconds to make again.
const oversizedAges = 15

// Age forgets what was not used since the last call.
func (c *Cache) Age() {
	if x := c.oversized.Load(); x != nil && x.idle.Add(1) > oversizedAges {
		c.oversized.CompareAndSwap(x, nil)
	}
	c.indexes.Age()
	c.lastCommits.Age()
	c.mailmaps.Age()
}

// index is what is kept about one repository.
type index struct {
	// History is set by load.
	*graph.History
	load           sync.Once
	name           string
	serial         uint64
	charged        atomic.Int64
	idle           atomic.Int32
	octopusParents atomic.Int64
	// adding lets one request read a long history while the others wait for it.
	adding jobs.Mutex
	// origin, unless nil, is the index from whose history this one was forked.
	origin   *index
	counters counters
	contents contents
}

func (x *index) memoryBytes() int64 {
	return x.MemoryBytes() + x.counters.memoryBytes() + x.contents.memoryBytes()
}

func (c *Cache) index(name string) *index {
	if x := c.oversized.Load(); x != nil && x.name == name {
		x.idle.Store(0)
		return x
	}
	return c.indexes.Update(name, func(x *index, found bool) *index {
		if !found {
			x = &index{name: name, serial: c.serials.Add(1)}
		}
		return x
	})
}

// history returns the repository's index.
func (r *reader) history() *index {
	if r.index == nil && r.repo.Origin != nil {
		r.repo.Origin(r.shareHistory)
	}
	if r.index == nil {
		r.index = r.repo.Cache.index(r.repo.Name)
		r.index.load.Do(func() { r.index.History = graph.NewHistory(r.Format(), r.repo.CommitGraph()) })
	}
	return r.index
}

// shareHistory gives a fork an index that starts from its origin's, so that a family of any size loads and reads its shared commits once.
// A fork never adds to the origin's, or one that pushed a million commits would delay and crowd out its relatives.
func (r *reader) shareHistory(origin *Repo) {
	theirs := origin.newReader(r.ctx)
	defer theirs.Close()
	defer theirs.chargeIndex()
	theirs.small, theirs.source.MaxBytes = r.small, r.source.MaxBytes
	base := theirs.history()
	r.index = r.repo.Cache.index(fmt.Sprint(r.repo.Name, " on ", base.serial)) // One on an evicted base is not used again, and so frees that.
	// An origin that is idle has yet to read the commits after its commit-graph. If it cannot, the fork reads those that it needs.
	if r.index.charged.Load() == 0 {
		if _, err := theirs.trunk(); errors.Is(err, git.ErrLarge) && r.small {
			r.index, r.reads = &index{History: base.Fork()}, smallReads // The question is asked again as a large one, whose index is kept.
			return
		}
	}
	r.index.load.Do(func() { r.index.History, r.index.origin = base.Fork(), base })
}

// chargeIndex tells the cache if the index has grown.
func (r *reader) chargeIndex() {
	if x := r.index; x != nil && x.name != "" {
		r.repo.Cache.charge(x)
		if x.origin != nil { // A fork adds to its origin's contents.
			r.repo.Cache.charge(x.origin)
		}
	}
}

func (c *Cache) charge(x *index) {
	if bytes := x.memoryBytes(); x.charged.Swap(bytes) != bytes {
		if bytes+int64(len(x.name))+cache.OverheadBytes > c.indexBytes {
			c.oversized.Store(x)
		}
		c.indexes.Add(x.name, x)
	}
}

// number returns a stored commit's number in the repository's history.
func (r *reader) number(id git.ID) (graph.Commit, error) {
	x := r.history()
	if c, found := x.Find(id); found {
		return c, nil
	}
	if !r.small {
		x.adding.Lock(r.ctx)
		defer x.adding.Unlock()
	}
	return x.Add(historySource{r}, id)
}

// historySource reads the commits that are added to a history.
type historySource struct{ *reader }

func (s historySource) Read(id git.ID) (git.Object, error) {
	object, err := s.reader.Read(id)
	lineBytes := len("parent \n") + 2*s.Format().Size()
	if len(object.Data) < usualParents*lineBytes {
		return object, err
	}
	header, _ := s.Format().ParseCommit(object.Data)
	parents := (len(object.Data)-len(header.Rest))/lineBytes - 1
	if parents > usualParents && s.index.octopusParents.Add(int64(parents)) > MaxOctopusParents {
		return git.Object{}, overLimit("the merges of more than %d parents in this history have more than %d in all",
			usualParents, MaxOctopusParents)
	}
	return object, err
}
