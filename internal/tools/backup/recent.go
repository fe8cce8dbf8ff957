package backup

// A run that follows the feed keeps the chains that Git has lately read, unbundled in $TMPDIR.
// So the check of a busy repository's next state reads only that state's bundle.

import (
	"container/list"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// recentFor also bounds how long a fork's chain keeps what a relative's prune has destroyed.
const recentFor, maxRecent = 10 * time.Minute, 1024

// unbundled is a scratch repository with the objects of some bundles, and no others. The zero value has no folder yet.
type unbundled struct {
	local
	bundles []bundle
}

func (u *unbundled) starts(m manifest) bool {
	same := func(a, b bundle) bool { return a.stored == b.stored && a.Verdict == b.Verdict }
	return len(u.bundles) > 0 && len(u.bundles) <= len(m.Bundles) && slices.EqualFunc(u.bundles, m.Bundles[:len(u.bundles)], same)
}

func (u *unbundled) remove() {
	os.RemoveAll(u.Dir)
	*u = unbundled{}
}

type recentChain struct {
	unbundled
	repo string
	used time.Time
}

// recentChains has at most one for each repository. They never take more room than they leave free.
type recentChains struct {
	mu     sync.Mutex
	byRepo map[string]*list.Element
	byAge  list.List
	bytes  int64
}

// take hands a repository's chain over to the caller, or the zero value.
func (r *recentChains) take(repo string) *unbundled {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byRepo[repo] == nil {
		return &unbundled{}
	}
	return r.unlink(r.byRepo[repo])
}

func (r *recentChains) unlink(e *list.Element) *unbundled {
	chain := r.byAge.Remove(e).(*recentChain)
	delete(r.byRepo, chain.repo)
	r.bytes -= weight(chain.bundles)
	return &chain.unbundled
}

// keep undoes take. The caller has held the repository's claim since.
func (r *recentChains) keep(repo string, u *unbundled) {
	r.mu.Lock()
	if r.byRepo == nil {
		r.byRepo = map[string]*list.Element{}
	}
	r.byRepo[repo] = r.byAge.PushBack(&recentChain{*u, repo, time.Now()})
	r.bytes += weight(u.bundles)
	r.mu.Unlock()
	r.trim(recentFor)
}

// trim removes the chains that have not been used for a time, and the oldest of any that are too many.
func (r *recentChains) trim(idle time.Duration) {
	var disk unix.Statfs_t
	_ = unix.Statfs(os.TempDir(), &disk) // Then nothing counts as free.
	free := int64(disk.Bavail) * disk.Bsize
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := r.byAge.Front(); e != nil; e = r.byAge.Front() {
		if time.Since(e.Value.(*recentChain).used) < idle && r.byAge.Len() <= maxRecent && r.bytes <= free {
			return
		}
		oldest := r.unlink(e)
		free += weight(oldest.bundles)
		oldest.remove()
	}
}
