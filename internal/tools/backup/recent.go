package backup

// A run that follows the feed keeps the chains that Git has lately read, unbundled in $TMPDIR.
// So the check of a busy repository's next state reads only that state's bundle.

import (
	"container/list"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/freespace"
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
	// home is their folder, which is locked for as long as the run lives.
	home *os.File

	mu     sync.Mutex
	byRepo map[string]*list.Element
	byAge  list.List
	bytes  int64
}

// open makes their folder, and removes those that killed runs have left. Without that folder, no chain is kept.
func (r *recentChains) open() {
	const prefix = "quorate-recent-"
	entries, _ := os.ReadDir(os.TempDir()) // What cannot be listed stays.
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		if left := lockFolder(filepath.Join(os.TempDir(), entry.Name()), unix.LOCK_NB); left != nil {
			if chains, _ := left.Readdirnames(1); len(chains) > 0 { // An empty one may be about to be locked.
				os.RemoveAll(left.Name())
			}
			left.Close()
		}
	}
	if dir, err := tempDir(prefix); err == nil {
		r.byRepo, r.home = map[string]*list.Element{}, lockFolder(dir, 0)
	}
}

// lockFolder returns nil if it cannot.
func lockFolder(dir string, flags int) *os.File {
	folder, err := os.Open(dir)
	if err != nil {
		return nil
	}
	if unix.Flock(int(folder.Fd()), unix.LOCK_EX|flags) != nil {
		folder.Close()
		return nil
	}
	return folder
}

func (r *recentChains) close() {
	if r.home != nil {
		os.RemoveAll(r.home.Name())
		r.home.Close()
	}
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
	if r.home == nil || len(u.bundles) == 0 {
		u.remove()
		return
	}
	dir := filepath.Join(r.home.Name(), filepath.Base(u.Dir))
	if dir != u.Dir && os.Rename(u.Dir, dir) != nil { // The next save unbundles it again.
		u.remove()
		return
	}
	u.Dir = dir
	r.mu.Lock()
	r.byRepo[repo] = r.byAge.PushBack(&recentChain{*u, repo, time.Now()})
	r.bytes += weight(u.bundles)
	r.mu.Unlock()
	r.trim()
}

// trim removes the chains that have not been used for recentFor, and the oldest of any that are too many.
func (r *recentChains) trim() {
	free, _ := freespace.In(os.TempDir()) // If that fails, nothing counts as free.
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := r.byAge.Front(); e != nil; e = r.byAge.Front() {
		if time.Since(e.Value.(*recentChain).used) < recentFor && r.byAge.Len() <= maxRecent && r.bytes <= free {
			return
		}
		oldest := r.unlink(e)
		free += weight(oldest.bundles)
		oldest.remove()
	}
}
