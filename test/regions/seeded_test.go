package regions_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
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
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

var (
	seed   = flag.Uint64("seed", 1, "chooses the steps of TestThreeRegionsLoseNothingThroughSeededSwitches")
	rounds = flag.Int("rounds", 1, "how often that test takes each kind of step")
)

// branch is one write of a ledger's. Each makes a branch of its own.
type branch struct{ repo, ref string }

// ledger has what clients were told at all regions.
type ledger struct {
	apis []*client.Client

	mu sync.Mutex
	// acknowledged has each write's region, and rescued those writes that were then found in an unsent fork.
	acknowledged map[branch]int
	rescued      map[branch]bool
	// missed has the writes that a later read did not show, and that read's region.
	missed map[branch]int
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
		_, err := l.apis[region].CreateCommit(ctx, b.repo, types.CommitRequest{
			Branch: strings.TrimPrefix(b.ref, "refs/heads/"), Old: new(strings.Repeat("0", 40)), Orphan: true,
			Message: b.ref, Changes: []types.Change{{Path: "file", Content: &b.ref}},
		})
		l.mu.Lock()
		if err == nil {
			l.acknowledged[b] = region
		}
		owed, deposed := maps.Clone(l.acknowledged), l.deposed[region]
		l.mu.Unlock()

		shown := map[branch]bool{}
		err = branchesOf(ctx, l.apis[region], b.repo, b.repo, shown)
		l.mu.Lock()
		for earlier := range owed {
			if err == nil && earlier.repo == b.repo && !shown[earlier] && deposed%2 == 0 && deposed == l.deposed[region] {
				l.missed[earlier] = region
			}
		}
		l.mu.Unlock()
	}
}

// owed returns the acknowledged writes that have not been rescued.
func (l *ledger) owed() map[branch]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := maps.Clone(l.acknowledged)
	maps.DeleteFunc(owed, func(b branch, _ int) bool { return l.rescued[b] })
	return owed
}

// awaitWrites waits until each of some regions has acknowledged two more. The second began after the call.
func (l *ledger) awaitWrites(t *testing.T, regions ...int) {
	before := l.owed()
	harness.Eventually(t, func() error {
		var more [3]int
		for b, region := range l.owed() {
			if _, had := before[b]; !had {
				more[region]++
			}
		}
		if i := slices.IndexFunc(regions, func(region int) bool { return more[region] < 2 }); i >= 0 {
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

// rescue requires that a region's unsent forks have some writes.
func (l *ledger) rescue(t *testing.T, region int, lost []branch) {
	list, err := l.apis[region].ListUnsent(t.Context())
	require.NoError(t, err)
	kept := map[branch]bool{}
	for _, unsent := range list.Unsent {
		require.NoError(t, branchesOf(t.Context(), l.apis[region], unsent.KeptIn, unsent.Repository, kept))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range lost {
		require.True(t, kept[b], "%v was acknowledged, and is neither at the primary nor in an unsent fork of a healthy region", b)
		l.rescued[b] = true
	}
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

	mu       sync.Mutex
	handled  map[string]uint64
	branches map[branch]bool
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	var d feed.Delivery
	err := json.NewDecoder(call.Body).Decode(&d)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && d.LostThrough > m.handled[d.Repository] {
		maps.DeleteFunc(m.branches, func(b branch, _ bool) bool { return b.repo == d.Repository })
		err = branchesOf(call.Context(), m.primary.Load(), d.Repository, d.Repository, m.branches)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	last := max(m.handled[d.Repository], d.LostThrough)
	m.handled[d.Repository] = last
	for _, e := range d.Events {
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

// Only a forced switch takes a write off its branch, and that write is then in an unsent fork. No read misses any other,
// and the cluster's webhook ends with the true references.
func TestThreeRegionsLoseNothingThroughSeededSwitches(t *testing.T) {
	t.Parallel()
	first, link := start(t, small...), &relay.Link{Delay: 5 * time.Millisecond}
	regions := []*harness.Cluster{first, follow(t, first, link, small...), follow(t, first, link, small...)}
	for _, repo := range ledgerRepos {
		first.Quorate("repo", "create", repo)
	}
	l := &ledger{acknowledged: map[branch]int{}, rescued: map[branch]bool{}, missed: map[branch]int{}}
	for _, c := range regions {
		allowWebhooks(t, c)
		l.apis = append(l.apis, c.API)
	}
	m := &mirror{handled: map[string]uint64{}, branches: map[branch]bool{}}
	m.primary.Store(first.API)
	hook := httptest.NewServer(m)
	defer hook.Close()
	first.REST(first.Token, 0).Call("PATCH webhooks", `{"post_receive": {"url": "`+hook.URL+`", "secret": "0123456789abcdef"}}`).Is(200)
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for region := range regions {
		clients.Go(func() { l.drive(ctx, region) })
	}

	primary := 0
	steps := map[string]func(other int){
		"switch": func(other int) {
			promote(t, regions[other])
			primary = other
		},
		"force": func(other int) {
			awaitStatus(t, regions[other], "Healthy.") // A repository whose first copy is unfinished would stay blocked.
			l.toggleDeposed(other)
			defer l.toggleDeposed(other)
			heal := link.Hold()
			defer heal()
			l.awaitWrites(t, primary)
			m.primary.Store(l.apis[other])
			regions[other].Quorate("promote", "--accept-loss")
			link.Break()
			heal()
			awaitStatus(t, regions[primary], "this cluster, a follower", "Healthy.")
			lost := l.lacking(t, other)
			require.NotEmpty(t, lost)
			l.rescue(t, primary, lost)
			primary = other
		},
		"restart": func(other int) {
			link.Break()
			regions[primary].Kill("gateway1")
			regions[other].Kill("gateway1")
			regions[other].Up()
			regions[primary].Up()
		},
	}
	random, names := rand.New(rand.NewPCG(*seed, 0)), slices.Sorted(maps.Keys(steps))
	for range *rounds {
		for _, i := range random.Perm(len(names)) {
			l.awaitWrites(t, 0, 1, 2)
			other := (primary + 1 + random.IntN(2)) % len(regions)
			t.Logf("%s: the primary is region %d, and the other %d", names[i], primary, other)
			steps[names[i]](other)
			require.Empty(t, l.lacking(t, primary))
		}
	}
	l.awaitWrites(t, 0, 1, 2)
	stop()
	clients.Wait()
	for region := range regions {
		require.Empty(t, l.lacking(t, region))
	}
	maps.DeleteFunc(l.missed, func(b branch, _ int) bool { return l.rescued[b] })
	require.Empty(t, l.missed, "reads missed acknowledged writes")
	m.awaitTruth(t)
	t.Logf("%d writes acknowledged, %d of them in unsent forks", len(l.acknowledged), len(l.rescued))
}
