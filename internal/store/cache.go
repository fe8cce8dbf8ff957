package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"quorate/internal/base/cache"
	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
)

const (
	// idleLifetime is how long an unused repository stays in memory, at least, if there is room.
	idleLifetime = 2 * time.Minute
	// flightTime is how long a push that was checked keeps its repository in memory, unless it is published first.
	flightTime = 5 * time.Second
	// repoShards is the number of locks on the cache of repositories.
	repoShards = 4
)

// repo is a repository in memory. While it is pinned there is no other for its name.
type repo struct {
	store  *Store
	name   string
	keys   db.Contents
	rowKey []byte
	folder objects.Folder
	// state is nil until it is loaded.
	state   stateCell
	loading sync.Mutex

	// The locks, in the order in which they are taken. Whoever removes packs or
	// recent objects holds one of the first four, unless it starts a new era.
	repacking           sync.Mutex
	merging, completion jobs.Mutex
	folding, writing    sync.Mutex
	// claimed is the packs that a repack is rewriting, and completing the thin ones that
	// are being completed. No fold appends to either. They change only under folding, and claimed also under merging.
	claimed, completing []objects.Pack
	// pruning is set while a prune is under way. Writing guards it.
	pruning *pruning
	// pruneLost says that the last prune was dropped, as a push relied on what it left out. Repacking guards it.
	pruneLost bool
	landed    landedBranches
	// syncedDrops is how many deletions of the landings' index the database is known to have applied.
	syncedDrops atomic.Uint32
	// prunedAheadMs is the Meta.PurgedMs of the last snapshot for which pruneAhead has made room.
	prunedAheadMs atomic.Int64

	pins atomic.Int32
	// use is one of the constants of resting.go.
	use atomic.Int32
	// linePlace is guarded by awakeRepos.mu.
	linePlace uint64
	// written is the log address after its last write. Until that is applied, only the state has it.
	written atomic.Uint64
	// inFlightUntil, in Unix nanoseconds, is set by a push's check and cleared by the next publication.
	inFlightUntil atomic.Int64
	// catchingUpUntil, in Unix nanoseconds, is set by each write of a replica that is far behind.
	catchingUpUntil atomic.Int64
	// unfinishedSearches counts the small reads that have given up a search since one was last resumed.
	unfinishedSearches atomic.Int32
	// charged is the size for which the cache has counted it.
	charged atomic.Int64
}

func (s *Store) newRepoCache() *cache.Cache[string, *repo] {
	return cache.New(cache.Options[string, *repo]{
		Bytes: s.options.cacheBytes, Shards: repoShards, Dropped: s.awake.leave,
		Size: func(_ string, r *repo) int64 { return r.charged.Load() },
		Pinned: func(r *repo) bool {
			return r.pins.Load() > 0 || r.written.Load() > s.log.Applied().Address || r.inFlightUntil.Load() > time.Now().UnixNano()
		},
	})
}

// Durable implements replica.Store. A repository stays in memory until its writes are durable.
func (s *Store) Durable(name string) bool {
	var written uint64
	if name == "" {
		written = s.log.End()
	} else if r, found := s.repos.Peek(name); found {
		written = r.written.Load()
	}
	return written <= s.log.Durable().Address
}

// pin returns a repository with its state loaded. The caller unpins it.
func (s *Store) pin(name string) (*repo, error) {
	r, found := s.repos.Pin(name, func(r *repo) { r.pins.Add(1) })
	if !found {
		r = s.pinNew(name)
	}
	r.noteUse()
	if st := r.state.Load(); st != nil {
		if st.updates > newestUpdates {
			r.shed()
		}
		return r, nil
	}
	loop.Lock(&r.loading)
	defer r.loading.Unlock()
	if r.state.Load() == nil {
		st, err := s.loadState(r)
		if err != nil {
			r.pins.Add(-1)
			return nil, err
		}
		st.prefetchHead()
		r.state.Store(st)
		if st.takesLandings() {
			s.keeper.queues[landingsTask].Add(name)
		}
	}
	return r, nil
}

// pinNew pins a repository that was not in memory a moment ago.
func (s *Store) pinNew(name string) *repo {
	if s.repos.Bytes() > s.options.cacheBytes { // Repositories stay until the database has their writes.
		_ = s.log.CatchUp() // The database has reported its damage.
	}
	fresh := s.newRepo(name)
	return s.repos.Update(fresh.name, func(r *repo, _ bool) *repo {
		r = cmp.Or(r, fresh)
		r.pins.Add(1)
		return r
	})
}

// newRepo gives the repository's names and keys one allocation, as each collection visits those of every repository.
func (s *Store) newRepo(name string) *repo {
	keys, rowKey, path := s.contentsOf(name), s.rowKey(name), s.folderOf(name)
	all := make([]byte, 0, len(name)+len(keys)+len(rowKey)+len(path))
	own := func(text string) []byte {
		all = append(all, text...)
		return slices.Clip(all[len(all)-len(text):])
	}
	fixed := func(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
	r := &repo{store: s, name: fixed(own(name)), keys: own(string(keys)), rowKey: own(string(rowKey))}
	r.folder.Init(s.objects, fixed(own(path)))
	return r
}

// shed lets go of a large last entry and of the references that it set, once the database has them. The next write would come too late:
// if that is large too, it is checked while all of this is still in memory.
func (r *repo) shed() {
	if !r.writing.TryLock() {
		return
	}
	defer r.writing.Unlock()
	if r.written.Load() <= r.store.log.Applied().Address {
		st := *r.state.Load()
		st.tables.Applied()
		st.forget(func(loggedEntry) bool { return true })
		r.state.Store(&st)
	}
}

// expectPublication keeps the repository in memory for a push that is being checked.
func (r *repo) expectPublication() { r.inFlightUntil.Store(time.Now().Add(flightTime).UnixNano()) }

// unpin also has the cache count what the repository's use has added to its memory.
func (r *repo) unpin() {
	const sizeStep = 16 // Smaller changes than one part in this many are not worth the cache's lock.
	size, charged := r.state.Load().memoryBytes(), r.charged.Load()
	if max(size-charged, charged-size) <= charged/sizeStep {
		r.pins.Add(-1)
		return
	}
	r.charged.Store(size)
	r.store.repos.Update(r.name, func(*repo, bool) *repo {
		r.pins.Add(-1)
		return r
	})
}

// forgetIdle lets go of the repositories, objects and files that were not used since the last call.
func (s *Store) forgetIdle() error {
	s.repos.Age()
	s.objects.Cache.Age()
	s.browsing.Age()
	s.disk.Age()
	return nil
}
