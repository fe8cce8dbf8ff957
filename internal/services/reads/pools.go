package reads

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/jobs"
	"quorate/internal/base/tenant"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/protocol"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/streams"
)

const (
	// A pool is dropped keepPoolsFor after its last use. One that stays in use ends when the entries of old commits have filled it.
	keepPoolsFor = 30 * time.Minute
	// keepCheckoutsFor lets the gateways share a pack, which is cheap to make again. It is then freed before the kernel writes it back.
	// Kept like other packs, a busy merge queue's would be 300 MB a second on the disk that syncs the log.
	keepCheckoutsFor = 2 * time.Second
	// maxPools bounds the open files, and maxPooledBytes their sizes in all.
	maxPools, maxPooledBytes = 256, 4 << 30
)

var (
	pooledObjects                 = promauto.NewCounterVec(streams.Metric("checkout_objects_total", "Objects in checkouts, by whether their family's pool had them."), []string{"entry"})
	reusedEntries, encodedEntries = pooledObjects.WithLabelValues("reused"), pooledObjects.WithLabelValues("encoded")
)

// errUnpooled says that a checkout must be made in the ordinary way. Nothing of it has been written.
var errUnpooled = errors.New("the checkout cannot be made from a pool")

// errPoolFull is the errUnpooled of a checkout that may fit an empty pool.
var errPoolFull = fmt.Errorf("%w, as earlier ones have filled it", errUnpooled)

// pools keeps a fetch.Pool for each family that has lately been checked out. Losing one costs only time. It is safe for concurrent use.
//
// Invariant: once forget has returned, no pool that is kept has anything that was read from that repository before.
type pools struct {
	disk           scratchDisk
	maxMemoryBytes int64

	// mu guards the pools' fields too.
	mu       sync.Mutex
	ofFamily map[string]*pool
	// uses orders the pools by their last use.
	uses uint64
}

// scratchDisk is the part of a store.Store that holds the pools' files.
type scratchDisk interface {
	TempDir() string
	TakeSpare(bytes uint64) error
	WatchScratch(*os.File)
}

type pool struct {
	// Pool is nil if a checkout of the family has been too large for an empty one. So that work is not wasted again and again.
	*fetch.Pool
	family string
	file   *poolFile
	// users counts the packs that are being made of each repository. Givers are those from which the pool has learnt anything.
	users   map[string]int
	givers  map[string]bool
	lastUse uint64
	expiry  *time.Timer
}

// open returns the pool of a repository's family, which must be released.
// It comes before the view is opened, so that a purge which the view does not show yet finds the pool in use.
func (ps *pools) open(repo string) *pool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	family := protocol.FamilyOf(repo)
	p := ps.ofFamily[family]
	if p == nil {
		p = ps.begin(family)
		p.Pool = fetch.NewPool(p.file, ps.maxMemoryBytes)
	}
	p.users[repo]++
	return p
}

// release drops the pools that were used longest ago, until the rest fit.
func (ps *pools) release(p *pool, repo string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.users[repo]--; p.users[repo] == 0 {
		delete(p.users, repo)
	}
	if ps.ofFamily[p.family] != p || p.Pool != nil && len(p.users)+len(p.givers) == 0 {
		ps.drop(p)
		return
	}
	ps.uses++
	p.lastUse = ps.uses
	if p.Pool != nil {
		p.expiry.Reset(keepPoolsFor)
	}
	var memoryBytes, fileBytes int64
	for i, kept := range slices.SortedFunc(maps.Values(ps.ofFamily), func(a, b *pool) int { return int(b.lastUse - a.lastUse) }) {
		if kept.Pool != nil {
			memoryBytes, fileBytes = memoryBytes+kept.MemoryBytes(), fileBytes+kept.file.size.Load()
		}
		if len(kept.users) == 0 && (i >= maxPools || memoryBytes > ps.maxMemoryBytes || fileBytes > maxPooledBytes) {
			ps.drop(kept)
		}
	}
}

// write writes a checkout of a repository from its open pool.
func (ps *pools) write(ctx context.Context, out *spool.Writer, p *pool, repo string, checkout *fetch.Checkout) error {
	if p.Pool == nil {
		return errUnpooled
	}
	wasEmpty := p.MemoryBytes() == 0
	checkout.Tenant = tenant.Of(repo).Name
	plan, err := p.Plan(ctx, checkout, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		p.givers[repo] = true
	})
	if errors.Is(err, fetch.ErrPoolTaken) {
		return errUnpooled
	} else if err == nil {
		out.KeepFor = keepCheckoutsFor
		reusedEntries.Add(float64(max(plan.Objects()-plan.Encoded, 0)))
		encodedEntries.Add(float64(plan.Encoded))
		err = plan.Write(out, func() error { return jobs.Yield(ctx) })
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if wasKept := ps.drop(p); wasKept && wasEmpty && errors.Is(err, git.ErrLarge) {
		ps.begin(p.family)
	}
	switch {
	case plan != nil:
		return err
	case !wasEmpty && errors.Is(err, git.ErrLarge):
		return errPoolFull
	default: // If the replica is damaged, the ordinary way finds that too.
		return errUnpooled
	}
}

// forget drops the pool that may hold objects of a repository. The packs that are being made from it go on.
func (ps *pools) forget(repo string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.ofFamily[protocol.FamilyOf(repo)]; p != nil && (p.givers[repo] || p.users[repo] > 0) {
		ps.drop(p)
	}
}

func (ps *pools) close() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.ofFamily {
		ps.drop(p)
	}
}

// The methods below need mu.

func (ps *pools) begin(family string) *pool {
	p := &pool{family: family, file: &poolFile{disk: ps.disk}, users: map[string]int{}, givers: map[string]bool{}, lastUse: ps.uses}
	p.expiry = time.AfterFunc(keepPoolsFor, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.drop(p)
	})
	ps.ofFamily[family] = p
	return p
}

// drop keeps new users from a pool, and frees it if it has none.
func (ps *pools) drop(p *pool) (wasKept bool) {
	if wasKept = ps.ofFamily[p.family] == p; wasKept {
		delete(ps.ofFamily, p.family)
		p.expiry.Stop()
	}
	if len(p.users) == 0 {
		if file := p.file.file.Swap(nil); file != nil {
			go file.Close() // Freeing a large file takes a while.
		}
	}
	return wasKept
}

// poolFile is made at its first write, and has no name, so nothing is left behind. It has one writer at a time.
type poolFile struct {
	disk scratchDisk
	file atomic.Pointer[os.File]
	size atomic.Int64
}

func (f *poolFile) ReadAt(p []byte, at int64) (int, error) { return f.file.Load().ReadAt(p, at) }

func (f *poolFile) WriteAt(p []byte, at int64) (int, error) {
	end := at + int64(len(p))
	if end > maxPooledBytes {
		return 0, git.ErrLarge
	}
	if err := f.disk.TakeSpare(uint64(len(p))); err != nil {
		return 0, err
	}
	if f.file.Load() == nil {
		file, err := os.CreateTemp(f.disk.TempDir(), "pool-")
		if err != nil {
			return 0, err
		}
		f.file.Store(file)
		f.disk.WatchScratch(file)
		if err := os.Remove(file.Name()); err != nil {
			return 0, err
		}
	}
	f.size.Store(max(end, f.size.Load()))
	return f.file.Load().WriteAt(p, at)
}
