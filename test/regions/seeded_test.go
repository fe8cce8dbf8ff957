package regions_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

var (
	seed   = flag.Uint64("seed", 1, "chooses the steps of TestThreeRegionsLoseNothingThroughSeededSwitches")
	rounds = flag.Int("rounds", 1, "how often that test takes each kind of step")
)

// reopen gives a small cluster's node, which is down, another disk. Its groups go on from what that has.
func reopen(t *testing.T, c *harness.Cluster, disk string) {
	data := filepath.Join(c.Dir, "node1")
	require.NoError(t, exec.Command("sh", "-ec", `find "$1" -mindepth 1 -delete; cp -a --sparse=always "$0/." "$1"`, disk, data).Run())
	c.Start("node1")
	harness.Eventually(t, func() error {
		shown, err := c.API.ReopenGroups(t.Context(), types.ReopenRequest{})
		if err == nil && len(shown.Closed) > 0 {
			shown, err = c.API.ReopenGroups(t.Context(), types.ReopenRequest{AcceptLoss: true, Listing: shown.Listing, Others: types.Discard})
		}
		if err == nil && (!shown.Done || len(shown.Closed) == 0) {
			err = fmt.Errorf("nothing is reopened: %+v", shown)
		}
		return err
	})
}

// Only a purge, a forced switch or a reopening takes a write off its branch. After the last two it is in an unsent fork.
// No read misses any other write or shows a purged one, and the cluster's webhook ends with the true references.
func TestThreeRegionsLoseNothingThroughSeededSwitches(t *testing.T) {
	t.Parallel()
	first, link := start(t, small...), &relay.Link{Delay: 5 * time.Millisecond}
	regions := []*harness.Cluster{first, follow(t, first, link, small...), follow(t, first, link, small...)}
	for _, repo := range ledgerRepos {
		first.Quorate("repo", "create", repo)
	}
	l := &ledger{
		acknowledged: map[branch]receipt{}, rescued: map[branch]bool{}, purged: map[branch]bool{}, missed: map[branch]int{}, revived: map[branch]int{},
	}
	for _, c := range regions {
		allowWebhooks(t, c)
		l.apis = append(l.apis, c.API)
	}
	m := &mirror{handled: map[string]uint64{}, generations: map[string]uint64{}, branches: map[branch]bool{}}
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

	primary, random := 0, rand.New(rand.NewPCG(*seed, 0))
	anyRepo := func() string { return ledgerRepos[random.IntN(len(ledgerRepos))] }
	// loseDisk leaves one follower with the only copy that counts. It compares only after every name is in use again.
	loseDisk := func(other int, replacement string) {
		func() {
			l.writing.Lock()
			defer l.writing.Unlock()
			require.Empty(t, l.lacking(t, other))
			regions[other].Kill("gateway1")
			regions[primary].Kill("node1")
		}()
		reopen(t, regions[primary], replacement)
		for _, repo := range ledgerRepos {
			harness.Eventually(t, func() error {
				_, err := l.apis[primary].Create(t.Context(), repo, types.CreateRequest{})
				return err
			})
		}
		regions[other].Up()
		lost := l.lacking(t, other)
		require.NotEmpty(t, lost)
		l.rescue(t, other, lost)
	}
	steps := map[string]func(other int){
		"switch": func(other int) {
			promote(t, regions[other])
			primary = other
		},
		"force": func(other int) {
			awaitStatus(t, regions[other], "Healthy.") // A repository whose first copy is unfinished would stay blocked.
			crossed := l.owed()
			require.Empty(t, l.lacking(t, other))
			l.toggleDeposed(other)
			defer l.toggleDeposed(other)
			heal := link.Hold()
			defer heal()
			l.awaitWrites(t, primary)
			destroyed := l.remake(t, anyRepo(), primary) // Those of them that have crossed come back.
			destroyed = slices.DeleteFunc(destroyed, func(b branch) bool { _, has := crossed[b]; return has })
			m.primary.Store(l.apis[other])
			regions[other].Quorate("promote", "--accept-loss")
			link.Break()
			heal()
			awaitStatus(t, regions[primary], "this cluster, a follower", "Healthy.")
			l.mark(l.purged, slices.DeleteFunc(l.lacking(t, other), func(b branch) bool { return !slices.Contains(destroyed, b) }))
			lost := l.lacking(t, other)
			require.NotEmpty(t, lost)
			l.rescue(t, primary, lost)
			primary = other
		},
		"purge":        func(other int) { l.mark(l.purged, l.remake(t, anyRepo(), other, (other+1)%3, (other+2)%3)) },
		"reopen empty": func(other int) { loseDisk(other, t.TempDir()) },
		"reopen earlier": func(other int) {
			earlier := t.TempDir()
			regions[primary].Kill("node1")
			require.NoError(t, exec.Command("cp", "-a", "--sparse=always", filepath.Join(regions[primary].Dir, "node1")+"/.", earlier).Run())
			regions[primary].Up()
			l.awaitWrites(t, 0, 1, 2)
			loseDisk(other, earlier)
		},
		"restart": func(other int) {
			link.Break()
			regions[primary].Kill("gateway1")
			regions[other].Kill("gateway1")
			regions[other].Up()
			regions[primary].Up()
		},
	}
	names := slices.Sorted(maps.Keys(steps))
	for range *rounds {
		for _, i := range random.Perm(len(names)) {
			l.awaitWrites(t, 0, 1, 2)
			l.requireTrueReads(t)
			other := (primary + 1 + random.IntN(2)) % len(regions)
			t.Logf("%s %s: the primary is region %d, and the other %d", time.Now().Format(time.TimeOnly), names[i], primary, other)
			steps[names[i]](other)
			for region := range regions {
				require.Empty(t, l.lacking(t, region))
				if needless := l.rescue(t, region, nil); names[i] != "force" && !strings.HasPrefix(names[i], "reopen") {
					require.Zero(t, needless, "region %d has unsent forks, though nothing was lost", region)
				}
			}
			l.awaitWrites(t, primary) // A webhook hears of a new repository with its first push.
			func() {
				l.writing.Lock()
				defer l.writing.Unlock()
				m.awaitTruth(t)
			}()
		}
	}
	l.awaitWrites(t, 0, 1, 2)
	stop()
	clients.Wait()
	for region := range regions {
		require.Empty(t, l.lacking(t, region))
	}
	l.requireTrueReads(t)
	for _, c := range regions {
		c.Quorate("verify")
	}
	m.awaitTruth(t)
	t.Logf("%d writes acknowledged, %d of them in unsent forks", len(l.acknowledged), len(l.rescued))
}
