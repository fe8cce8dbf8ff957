package regions_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/bench"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// load is pushes and reads at the gateways of both regions, whose history is checked as one cluster's would be.
type load struct {
	t      *testing.T
	enough chan struct{}
	ended  errgroup.Group
	report *report.Report
}

func startLoad(t *testing.T, a, b *harness.Cluster) *load {
	harness.ReserveLoad(t)
	l, began := &load{t: t, enough: make(chan struct{})}, make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	target := bench.Target{URLs: slices.Concat(a.URLs, b.URLs), Token: a.Token, Enough: l.enough, Patient: true, Progress: func(phase string) {
		if phase == "warming up" {
			begin()
		}
	}}
	l.ended.Go(func() (err error) {
		defer begin()
		options := bench.Options{Duration: time.Hour, Timeout: time.Minute, Reads: 2, Seed: 1, Prefix: "load/"}
		l.report, err = bench.Run(t.Context(), target, options, &bench.Fleet{Repos: 8, Rate: 60, Clients: 1, Zipf: 1, Writers: 64})
		return err
	})
	<-began
	return l
}

// awaitPushes waits until a region has committed more pushes of the load's.
func (l *load) awaitPushes(primary *harness.Cluster) {
	accepted := func() float64 {
		return primary.Metric(`quorate_gateway_push_seconds_count{outcome="accepted"}`, "gateway1", "gateway2")
	}
	from := accepted()
	require.Eventually(l.t, func() bool { return accepted() >= from+30 }, harness.Timeout, 50*time.Millisecond)
}

func (l *load) finish() {
	close(l.enough)
	require.NoError(l.t, l.ended.Wait())
	pushes := l.report.Rows[0].Pushes
	l.t.Logf("%d pushes acknowledged, %d refused, %d unknown", pushes.OK, pushes.Refused, pushes.Unknown)
	require.Empty(l.t, l.report.Check.Breaches)
}

// promote repeats a planned switch that a slow machine has kept from beginning, as an operator would.
func promote(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		_, err := c.API.PromoteRegion(t.Context(), types.PromoteRequest{})
		return err
	})
}

func TestAHistoryHoldsThroughFaultsASwitchAndAFailback(t *testing.T) {
	t.Parallel()
	a, link := start(t), &relay.Link{Delay: 10 * time.Millisecond}
	b := follow(t, a, link)
	l := startLoad(t, a, b)
	l.awaitPushes(a)

	heal := link.Hold()
	defer heal()
	l.awaitPushes(a)
	link.Break()
	heal()
	a.Kill("node1", "gateway1")
	b.Kill("node2", "gateway2")
	a.Up()
	b.Up()
	l.awaitPushes(a)

	a.Kill("node3")
	promote(t, b)
	l.awaitPushes(b)
	a.Up()
	promote(t, a)
	l.awaitPushes(a)
	l.finish()
	awaitSameList(t, a, b, "")
	for _, c := range []*harness.Cluster{a, b} {
		c.Quorate("status", "--wait", harness.Timeout.String())
		c.Quorate("verify")
	}
}

func TestAForcedSwitchKeepsAndNamesEveryPushThatNeverCrossed(t *testing.T) {
	t.Parallel()
	a, link := start(t, "--gateways=1"), new(relay.Link)
	b, third := follow(t, a, link, small...), follow(t, a, link, small...)
	work := gittest.New(t, git.SHA1)
	// acknowledged has the repository of each commit that was pushed, each to a branch of its own.
	acknowledged := map[string]string{}
	push := func(c *harness.Cluster, repos ...string) {
		for _, repo := range repos {
			c.Quorate("repo", "create", repo)
			id := work.Commit("next", "file", noise(10)).String()
			work.Git("push", c.Remote(0, repo), id+":refs/heads/at-"+id)
			acknowledged[id] = repo
		}
	}
	push(a, "idle", "busy", "quiet", "later")
	awaitSameList(t, a, b, "")
	awaitSameList(t, a, third, "")

	heal := link.Hold()
	defer heal()
	push(a, "busy", "busy", "quiet", "new")
	shown := a.Show("busy").Position
	killAll(a)
	link.Break()
	heal()
	forced := b.Try("promote", "--accept-loss")
	require.Contains(t, forced.OK(t), "regions unsent")
	require.Contains(t, forced.Stderr, "behind")
	push(b, "busy", "later")
	require.Greater(t, b.Show("busy").Position, shown)

	a.Up("--follow", b.Dir)
	awaitSameList(t, b, a, "")
	awaitSameList(t, b, third, "")
	require.Greater(t, b.Show("quiet").Position, shown, "its loss is told, though it has had no write")
	b.Try("repo", "restore", "later", "--position=2").Fails(t, "does not reach back")
	push(a, "busy")
	push(third, "busy")
	require.Contains(t, a.Quorate("status", "--wait", harness.Timeout.String()), "regions unsent")

	promote(t, a)
	push(b, "busy", "quiet", "idle")
	list, err := a.API.ListUnsent(t.Context())
	require.NoError(t, err)
	reader := strings.TrimSpace(a.Quorate("token", "create", "--repo=*", "--scope=write"))
	require.NotContains(t, a.REST(reader, 0).Call("GET repos", "").Is(200).Body, "unsent")
	var named []string
	for _, unsent := range list.Unsent {
		kept := gittest.New(t, git.SHA1)
		gitFails(t, kept, "may not read", "ls-remote", a.RemoteAs(reader, 0, unsent.KeptIn))
		for _, e := range unsent.Events {
			for _, u := range e.Updates {
				kept.Git("fetch", a.Remote(0, unsent.KeptIn), u.Ref)
				require.Equal(t, unsent.Repository, acknowledged[kept.ID("FETCH_HEAD").String()])
				require.NotContains(t, work.Git("ls-remote", a.Remote(0, "busy")), *u.New)
				delete(acknowledged, *u.New)
				named = append(named, unsent.Repository)
			}
		}
		a.Quorate("verify", unsent.KeptIn)
		require.NoError(t, a.API.Purge(t.Context(), unsent.KeptIn))
	}
	require.Equal(t, []string{"busy", "busy", "new", "quiet"}, named)
	require.Len(t, list.Unsent, 3)
	for id, repo := range acknowledged {
		for _, c := range []*harness.Cluster{a, b, third} {
			require.Contains(t, work.Git("ls-remote", c.Remote(0, repo)), id)
		}
	}
	require.Empty(t, a.Quorate("regions", "unsent"))
	require.Empty(t, b.Quorate("regions", "unsent"))
}
