package hooks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

const (
	// maxMirrors bounds the reads that ask whether each may still be kept, which are made every confirmGap,
	// confirmsAtOnce at a time.
	maxMirrors, confirmGap, confirmsAtOnce = 1000, 10 * time.Second, 8
	// unconfirmedTime is how long a mirror is kept while the cluster does not say that it may be.
	unconfirmedTime = 10 * time.Minute
	// fillTimeout bounds one update of a mirror, which may be its first.
	fillTimeout = 2 * time.Hour
	// graphBytes is the size from which a mirror gains by a commit-graph.
	graphBytes = 8 << 20

	serverFolders = "server-"
)

// mirrors is the cache of mirrors. It is safe for concurrent use.
type mirrors struct {
	// base may be shared with other servers, as with one that is finishing its scripts. Dir, inside it, is this server's.
	base, dir string
	lock      *os.File
	maxBytes  int64
	own       reader
	log       *slog.Logger
	// copying bounds the first copies, which go on after their callers have left.
	copying *semaphore.Weighted
	// ctx ends the work that outlasts a call.
	ctx context.Context

	mu   sync.Mutex
	kept map[mirrorKey]*cached
}

// mirrorKey has the name because a mirror's folder does.
type mirrorKey struct{ name, contents string }

// cached is a mirror with its use. It is deleted once it has been dropped and has no users.
type cached struct {
	*mirror
	key   mirrorKey
	index string
	// These need mirrors.mu.
	users           int
	used, confirmed time.Time
	tidying         bool
	hasGraph        bool
}

// openMirrors takes a folder in base, and deletes those of servers that have died.
func openMirrors(ctx context.Context, o Options) (*mirrors, error) {
	ms := &mirrors{
		base: o.Cache, maxBytes: o.CacheBytes, own: reader{api: o.Cluster, token: o.Cluster.Token}, log: o.Log,
		copying: semaphore.NewWeighted(int64(o.Parallel)), ctx: ctx, kept: map[mirrorKey]*cached{},
	}
	err := ms.makeBase()
	if err != nil {
		return nil, err
	}
	ms.removeAbandoned()
	if ms.dir, err = os.MkdirTemp(ms.base, serverFolders); err != nil {
		return nil, err
	}
	if ms.lock, err = lockFolder(ms.dir); err != nil {
		return nil, err
	}
	go func() {
		for wake.After(ctx, confirmGap) == nil {
			ms.removeAbandoned()
			ms.confirmAll()
		}
	}()
	return ms, nil
}

// makeBase refuses a folder that another user has made, as anyone can in /tmp.
func (ms *mirrors) makeBase() error {
	if err := os.MkdirAll(ms.base, 0o700); err != nil {
		return err
	}
	var info syscall.Stat_t
	if err := syscall.Lstat(ms.base, &info); err != nil {
		return err
	} else if int(info.Uid) != os.Getuid() {
		return fmt.Errorf("%s belongs to another user: give --cache a folder of this one's", ms.base)
	}
	return nil
}

func lockFolder(dir string) (*os.File, error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeAbandoned deletes the folders that no server has locked.
func (ms *mirrors) removeAbandoned() {
	entries, _ := os.ReadDir(ms.base) // It is made again when it is needed.
	for _, entry := range entries {
		dir := filepath.Join(ms.base, entry.Name())
		if isServers, _ := filepath.Match(serverFolders+"[0-9]*", entry.Name()); !isServers || dir == ms.dir {
			continue
		}
		if lock, err := lockFolder(dir); err == nil {
			ms.remove(dir)
			_ = lock.Close() // It was only read.
		}
	}
}

func (ms *mirrors) remove(dir string) {
	if err := os.RemoveAll(dir); err != nil {
		ms.log.Error("could not delete a copy of a repository", "error", err)
	}
}

func (ms *mirrors) close() {
	ms.remove(ms.dir)
	_ = ms.lock.Close() // It was only read.
}

// makeFolder returns a new one. It first makes the server's own again, if that has been deleted. The caller holds ms.mu.
func (ms *mirrors) makeFolder() (string, error) {
	if _, err := os.Stat(ms.dir); err != nil {
		if err := errors.Join(ms.makeBase(), os.Mkdir(ms.dir, 0o700)); err != nil {
			return "", err
		}
		lock, err := lockFolder(ms.dir)
		if err != nil {
			return "", err
		}
		_, ms.lock = ms.lock.Close(), lock
	}
	return os.MkdirTemp(ms.dir, "")
}

// open returns the mirror of a repository, which may be empty or behind. The caller must release it.
func (ms *mirrors) open(source types.ExcerptSource) (*cached, error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	key := mirrorKey{source.Name, source.Contents}
	c := ms.kept[key]
	if c != nil && c.check() != nil {
		ms.log.Warn("a mirror was damaged, and is made anew", "repo", key.name)
		ms.drop(c)
		c = nil
	}
	if c == nil {
		top, err := ms.makeFolder()
		if err != nil {
			return nil, err
		}
		m, err := newMirror(top, source)
		if err != nil {
			return nil, errors.Join(err, os.RemoveAll(top))
		}
		c = &cached{mirror: m, key: key, index: indexOf(ms.base, source)}
		ms.kept[key] = c
	}
	c.users, c.used, c.confirmed = c.users+1, time.Now(), time.Now()
	return c, nil
}

// retain keeps a mirror that is open until one more release.
func (ms *mirrors) retain(c *cached) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	c.users++
}

func (ms *mirrors) release(c *cached) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if c.users--; c.users == 0 && ms.kept[c.key] != c {
		go ms.remove(c.top)
	}
	ms.evict()
}

// drop has no later call use a mirror. The caller holds ms.mu.
func (ms *mirrors) drop(c *cached) {
	if ms.kept[c.key] == c {
		if delete(ms.kept, c.key); c.users == 0 {
			go ms.remove(c.top)
		}
	}
}

// evict drops the mirrors that have been idle longest, until the cache is within its limits. It keeps the last to be used,
// whatever its size, or a push that was refused while it was filled could never pass. The caller holds ms.mu.
func (ms *mirrors) evict() {
	total := int64(0)
	for _, c := range ms.kept {
		total += c.bytes()
	}
	fits := func() bool { return total <= ms.maxBytes && len(ms.kept) <= maxMirrors }
	if len(ms.kept) == 0 || fits() {
		return
	}
	byUse := slices.SortedFunc(maps.Values(ms.kept), func(a, b *cached) int { return a.used.Compare(b.used) })
	for _, c := range byUse[:len(byUse)-1] {
		if c.users == 0 && !fits() {
			total -= c.bytes()
			ms.drop(c)
		}
	}
}

// confirmAll drops the mirrors of repositories that have been pruned, purged or renamed.
func (ms *mirrors) confirmAll() {
	ms.mu.Lock()
	all := slices.Collect(maps.Values(ms.kept))
	ms.mu.Unlock()
	ctx, cancel := context.WithTimeout(ms.ctx, unconfirmedTime/2)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(confirmsAtOnce)
	for _, c := range all {
		group.Go(func() error {
			source, err := ms.own.describe(ctx, c.key.name, types.ShowExcerptSourceParams{}) // It is refused for a stage.
			if isGone(err) {
				ms.remove(c.index)
			}
			ms.mu.Lock()
			defer ms.mu.Unlock()
			if err == nil && c.key == (mirrorKey{source.Name, source.Contents}) {
				c.confirmed = time.Now()
			} else if err == nil || isGone(err) || c.users == 0 && time.Since(c.confirmed) > unconfirmedTime {
				ms.drop(c)
			}
			return nil
		})
	}
	_ = group.Wait() // None fails.
}

var errChanged = errors.New("the repository was pruned, renamed or replaced just now: try again")

// update brings a mirror up to date, and adds some objects. It returns those of them that the cluster does not serve.
// It reads with the server's own token or, if that will not do, with fallback. If ctx ends first the work goes on, for
// the next caller.
func (ms *mirrors) update(ctx context.Context, c *cached, fallback string, ids []string) (gone []string, _ error) {
	asked := time.Now()
	if err := c.updating.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	type result struct {
		gone []string
		err  error
	}
	done := make(chan result, 1)
	ms.retain(c)
	go func() {
		defer ms.release(c)
		defer c.updating.Release(1)
		gone, err := ms.fill(c, fallback, asked, ids)
		if err != nil {
			ms.log.Warn("could not bring a mirror up to date", "repo", c.key.name, "error", err)
		}
		done <- result{gone, err}
		ms.startTidying(c)
	}()
	select {
	case r := <-done:
		return r.gone, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fill is the work of update. A listing that began after asked has all that the caller must see, so pushes that wait
// together share one.
func (ms *mirrors) fill(c *cached, fallback string, asked time.Time, ids []string) (gone []string, err error) {
	ctx, cancel := context.WithTimeout(ms.ctx, fillTimeout)
	defer cancel()
	if c.listed.After(asked) {
		if ids, err = c.lacking(ctx, ids); err != nil || len(ids) == 0 {
			return nil, err
		}
	}
	if c.listed.IsZero() {
		if err := ms.copying.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer ms.copying.Release(1)
	}
	from := ms.own
	source, err := from.describeAgain(ctx, c)
	if (isRefusal(err) || errors.Is(err, errChanged)) && fallback != "" { // The server's token may have expired, and it never sees a stage.
		from.token = fallback
		source, err = from.describeAgain(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	from.operator = source.Operator
	size := c.bytes()
	err = from.try(ctx, func(ctx context.Context) (err error) {
		if !c.listed.After(asked) {
			err = c.update(ctx, from, source)
		}
		if err == nil {
			gone, err = c.fetchServed(ctx, from, source, ids)
		}
		return err
	})
	if err == nil && c.bytes() != size { // The name may have led to another repository by the time of the fetch.
		if _, err = from.describeAgain(ctx, c); errors.Is(err, errChanged) {
			ms.mu.Lock()
			defer ms.mu.Unlock()
			ms.drop(c)
		}
	}
	return gone, err
}

// describeAgain is describe for a repository that must still be that of a mirror.
func (r reader) describeAgain(ctx context.Context, c *cached) (types.ExcerptSource, error) {
	source, err := r.describe(ctx, targetOf(c.key.name), types.ShowExcerptSourceParams{})
	if err == nil && c.key != (mirrorKey{source.Name, source.Contents}) {
		err = errChanged
	}
	return source, err
}

// startTidying joins a mirror's packs and writes its commit-graph in the background, if either is due.
func (ms *mirrors) startTidying(c *cached) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	large := c.bytes() >= graphBytes
	if c.tidying || c.packCount() <= maxPacks && (c.hasGraph || !large) {
		return
	}
	c.users, c.tidying, c.hasGraph = c.users+1, true, large
	go func() {
		defer ms.release(c)
		err := c.joinPacks(ms.ctx)
		if err == nil && large {
			err = c.writeGraph(ms.ctx)
		}
		ms.mu.Lock()
		defer ms.mu.Unlock()
		if c.tidying = false; err != nil && ms.ctx.Err() == nil {
			ms.log.Warn("could not tidy a mirror, which will be made anew", "repo", c.key.name, "error", err)
			ms.drop(c)
		}
	}()
}
