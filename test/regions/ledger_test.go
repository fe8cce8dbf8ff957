package regions_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/services/feed"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

// branch is one write of a ledger's. Each makes a branch of its own.
type branch struct{ repo, ref string }

// receipt is the region that acknowledged a write, and the position that it gave.
type receipt struct {
	region   int
	position uint64
}

// ledger has what clients were told at all regions.
type ledger struct {
	apis []*client.Client
	// writing is held for reading by each write.
	writing sync.RWMutex

	mu           sync.Mutex
	acknowledged map[branch]receipt
	// rescued has the writes that were found in an unsent fork, and purged those that a purge has destroyed.
	rescued, purged map[branch]bool
	// missed has the writes that a later read did not show, and revived those that a read showed after their purge. Each has that read's region.
	missed, revived map[branch]int
	// deposed counts up as another region's forced promotion begins and as it ends. Reads in between may be the old primary's.
	deposed [3]int
}

var ledgerRepos = []string{"one", "two", "three"}

func branchesOf(ctx context.Context, api *client.Client, stored, repo string, into map[branch]bool) error {
	refs, err := client.Collect(api.Refs(ctx, stored, ""))
	for _, ref := range refs {
		into[branch{repo, ref.Ref}] = true
	}
	return err
}

// drive writes and reads at one region until ctx ends.
func (l *ledger) drive(ctx context.Context, region int) {
	for i := 0; wake.After(ctx, 50*time.Millisecond) == nil; i++ {
		b := branch{ledgerRepos[i%len(ledgerRepos)], fmt.Sprint("refs/heads/w", region, "-", i)}
		l.writing.RLock()
		committed, err := l.apis[region].CreateCommit(ctx, b.repo, types.CommitRequest{
			Branch: strings.TrimPrefix(b.ref, "refs/heads/"), Old: new(strings.Repeat("0", 40)), Orphan: true,
			Message: b.ref, Changes: []types.Change{{Path: "file", Content: &b.ref}},
		})
		l.mu.Lock()
		if err == nil {
			l.acknowledged[b] = receipt{region, committed.Position}
		}
		owed, purged, deposed := maps.Clone(l.acknowledged), maps.Clone(l.purged), l.deposed[region]
		l.mu.Unlock()
		l.writing.RUnlock()

		shown := map[branch]bool{}
		err = branchesOf(ctx, l.apis[region], b.repo, b.repo, shown)
		l.mu.Lock()
		for earlier := range owed {
			switch {
			case err != nil || earlier.repo != b.repo || deposed%2 == 1 || deposed != l.deposed[region]:
			case !shown[earlier]:
				l.missed[earlier] = region
			case purged[earlier]:
				l.revived[earlier] = region
			}
		}
		l.mu.Unlock()
	}
}

// owed returns the acknowledged writes that have been neither rescued nor purged.
func (l *ledger) owed() map[branch]receipt {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := maps.Clone(l.acknowledged)
	maps.DeleteFunc(owed, func(b branch, _ receipt) bool { return l.rescued[b] || l.purged[b] })
	return owed
}

// requireTrueReads is called before each step, as a later one may take away the write that a read has missed.
func (l *ledger) requireTrueReads(t *testing.T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.missed, func(b branch, _ int) bool { return l.rescued[b] || l.purged[b] })
	require.Empty(t, l.missed, "reads missed acknowledged writes")
	require.Empty(t, l.revived, "reads showed purged writes")
}

// awaitWrites waits until each of some regions has acknowledged one more in every repository. All but its first began after the call.
func (l *ledger) awaitWrites(t *testing.T, regions ...int) {
	before := l.owed()
	harness.Eventually(t, func() error {
		more := [3]map[string]bool{{}, {}, {}}
		for b, got := range l.owed() {
			if _, had := before[b]; !had {
				more[got.region][b.repo] = true
			}
		}
		if i := slices.IndexFunc(regions, func(region int) bool { return len(more[region]) < len(ledgerRepos) }); i >= 0 {
			return fmt.Errorf("region %d takes no writes", regions[i])
		}
		return nil
	})
}

// lacking returns the owed writes that a region does not show.
func (l *ledger) lacking(t *testing.T, region int) []branch {
	owed, shown := slices.Collect(maps.Keys(l.owed())), map[branch]bool{}
	for _, repo := range ledgerRepos {
		harness.Eventually(t, func() error { return branchesOf(t.Context(), l.apis[region], repo, repo, shown) })
	}
	return slices.DeleteFunc(owed, func(b branch) bool { return shown[b] })
}

// rescue requires that a region's unsent forks have and list some writes, and list no event that has crossed. It then purges them.
// It counts those that have only owed or purged writes. Even a planned switch may leave one with a write that was never acknowledged.
func (l *ledger) rescue(t *testing.T, region int, lost []branch) (needless int) {
	list, err := l.apis[region].ListUnsent(t.Context())
	require.NoError(t, err)
	l.mark(l.rescued, lost)
	owed, kept, listed := l.owed(), map[branch]bool{}, map[branch]bool{}
	for _, unsent := range list.Unsent {
		has := map[branch]bool{}
		require.NoError(t, branchesOf(t.Context(), l.apis[region], unsent.KeptIn, unsent.Repository, has))
		maps.Copy(kept, has)
		if maps.DeleteFunc(has, func(b branch, _ bool) bool { return owed[b].position != 0 || l.purged[b] }); len(has) == 0 {
			needless++
		}
		for _, e := range unsent.Events {
			crossed := len(e.Updates) > 0
			for _, u := range e.Updates { // A copy may sum up writes of both kinds.
				b := branch{unsent.Repository, u.Ref}
				_, isOwed := owed[b]
				listed[b], crossed = true, crossed && isOwed
			}
			require.False(t, crossed, "%+v has crossed, and is listed as unsent", e)
		}
		harness.Eventually(t, func() error { return purge(t.Context(), l.apis[region], unsent.KeptIn) })
	}
	for _, b := range lost {
		require.True(t, kept[b], "%v was acknowledged, and is neither at the primary nor in an unsent fork of a healthy region", b)
		require.True(t, listed[b], "%v is lost, and not listed as unsent", b)
	}
	return needless
}

func (l *ledger) mark(as map[branch]bool, writes []branch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range writes {
		as[b] = true
	}
}

// purge may be repeated after a failure.
func purge(ctx context.Context, api *client.Client, repo string) error {
	if err := api.Purge(ctx, repo); client.Status(err) != http.StatusNotFound {
		return err
	}
	return nil
}

// remake purges a repository and creates it again. It returns the writes that went before, of the regions that can still write.
func (l *ledger) remake(t *testing.T, repo string, regions ...int) (destroyed []branch) {
	api, key := l.apis[regions[0]], client.IdempotencyKey(fmt.Sprint(rand.Uint64()))
	harness.Eventually(t, func() error { return purge(t.Context(), api, repo) })
	var created types.Summary
	harness.Eventually(t, func() (err error) {
		created, err = api.Create(t.Context(), repo, types.CreateRequest{}, key)
		return err
	})
	l.awaitWrites(t, regions...)
	for b, got := range l.owed() {
		if b.repo == repo && got.position < created.Position {
			destroyed = append(destroyed, b)
		}
	}
	return destroyed
}

func (l *ledger) toggleDeposed(by int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deposed[(by+1)%3]++
	l.deposed[(by+2)%3]++
}

// mirror is a post-receive webhook that does as docs/events.md says.
type mirror struct {
	// primary is where it lists references: a region that is not being replaced by force.
	primary atomic.Pointer[client.Client]

	mu sync.Mutex
	// handled has each repository's last position, and generations that position's generation.
	handled, generations map[string]uint64
	branches             map[branch]bool
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	var d feed.Delivery
	err := json.NewDecoder(call.Body).Decode(&d)
	m.mu.Lock()
	defer m.mu.Unlock()
	forget := func() {
		maps.DeleteFunc(m.branches, func(b branch, _ bool) bool { return b.repo == d.Repository })
		m.generations[d.Repository] = d.Generation
	}
	if err == nil && d.LostThrough > m.handled[d.Repository] {
		forget()
		err = branchesOf(call.Context(), m.primary.Load(), d.Repository, d.Repository, m.branches)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	last := max(m.handled[d.Repository], d.LostThrough)
	m.handled[d.Repository] = last
	for _, e := range d.Events {
		if e.Position > last && d.Generation != m.generations[d.Repository] { // Nothing is undeleted here, so it is a new repository.
			forget()
		}
		for _, u := range e.Updates {
			if e.Position > last {
				m.branches[branch{d.Repository, u.Ref}], m.handled[d.Repository] = true, e.Position
			}
		}
	}
}

func (m *mirror) awaitTruth(t *testing.T) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		truth := map[branch]bool{}
		for _, repo := range ledgerRepos {
			require.NoError(c, branchesOf(t.Context(), m.primary.Load(), repo, repo, truth))
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		require.Equal(c, truth, m.branches)
	}, harness.Timeout, 100*time.Millisecond)
}
