package tenancy

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/base/tenant"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/request"
	"quorate/internal/services/tenants"
)

// cluster is the nodes and control of some gateways.
type cluster struct {
	repos, bytes, counts atomic.Uint64
	// gain is what an undelete would add.
	gain atomic.Uint64
	// outage hides every repository from the counts.
	outage   atomic.Bool
	gateways []*Limits

	mu    sync.Mutex
	posts map[string]clustermap.Post
}

func newCluster(t *testing.T, gateways int, limits ...types.TenantLimits) *cluster {
	c, byPrefix := &cluster{posts: map[string]clustermap.Post{}}, map[string]*tenants.Tenant{}
	for _, l := range limits {
		byPrefix[l.Prefix] = &tenants.Tenant{TenantLimits: l, ID: l.Prefix}
	}
	present := tenant.NewPrefixes(byPrefix)
	for i := range gateways {
		l := New(Options{Gateway: fmt.Sprint(i), Tenants: func() *tenant.Prefixes[*tenants.Tenant] { return present }, Count: c.count, Board: c.board})
		l.Gain = func(context.Context, []string, string) ([]tenants.Holdings, bool) {
			return []tenants.Holdings{{Repos: 1, Bytes: c.gain.Load()}}, true
		}
		c.gateways = append(c.gateways, l)
		go l.Run(t.Context())
	}
	return c
}

func (c *cluster) count(_ context.Context, prefixes []string) ([]tenants.Holdings, bool) {
	c.counts.Add(1)
	held := make([]tenants.Holdings, len(prefixes))
	for i := 0; i < len(held) && !c.outage.Load(); i++ {
		held[i].Repos, held[i].Bytes = c.repos.Load(), c.bytes.Load()
	}
	time.Sleep(time.Millisecond)
	return held, !c.outage.Load()
}

func (c *cluster) board(_ context.Context, _ string, posts map[string][]byte) (map[string]clustermap.Post, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, value := range posts {
		c.posts[name] = clustermap.Post{Value: value, Revision: c.posts[name].Revision + 1}
	}
	return maps.Clone(c.posts), nil
}

// create reports whether a gateway has made a repository.
func (c *cluster) create(t *testing.T, gateway int) bool {
	claim, err := c.gateways[gateway].Take(t.Context(), "a/b/c", Amount{Repos: 1})
	if err == nil {
		time.Sleep(time.Millisecond)
		c.repos.Add(1)
		time.Sleep(time.Millisecond)
		claim.End(true)
	}
	return err == nil
}

// fill has so many clients at each gateway create until they are refused.
func (c *cluster) fill(t *testing.T, clients int) {
	var all sync.WaitGroup
	for i := range clients * len(c.gateways) {
		all.Go(func() {
			for more := true; more; {
				more = c.create(t, i%len(c.gateways))
			}
		})
	}
	all.Wait()
}

func TestOneGatewayStopsExactlyAtTheLimitAndSeldomCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRepos: 20_000})
		c.fill(t, 32)
		require.EqualValues(t, 20_000, c.repos.Load())
		require.Less(t, c.counts.Load(), uint64(1000))

		c.repos.Add(^uint64(0))
		require.True(t, c.create(t, 0), "a delete makes room at once")
		c.outage.Store(true)
		require.False(t, c.create(t, 0), "an outage makes none")
	})
}

func TestOnlyAWholeCountSaysThatATenantIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRepos: 3})
		take := func() error {
			_, err := c.gateways[0].Take(t.Context(), "a/b", Amount{Repos: 1})
			return err
		}
		c.fill(t, 1)
		require.ErrorAs(t, take(), new(*Full))
		c.repos.Add(^uint64(0))
		c.outage.Store(true)
		require.ErrorIs(t, take(), router.ErrNoQuorum)
		c.outage.Store(false)
		require.NoError(t, take())
	})
}

func TestAWriteThatIsCountedAlreadyTakesItsRoomOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRepos: 2})
		take := func() (Claim, error) { return c.gateways[0].Take(t.Context(), "a/b", Amount{Repos: 1}) }
		transfer, err := take()
		require.NoError(t, err)
		c.repos.Add(1)
		time.AfterFunc(time.Second, func() { transfer.End(true) })
		_, err = take()
		require.NoError(t, err)
		_, err = take()
		require.ErrorIs(t, err, admission.ErrBusy, "the write in its way may yet fail")
	})
}

// The fork needs its parent's 900 bytes, which the tenant pays for anyway until the parent is deleted.
func TestADeleteMakesNoRoomThatAnUndeleteInFlightTakesBack(t *testing.T) {
	for _, applies := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxBytes: 1000})
			c.bytes.Store(900)
			c.gain.Store(10)
			undelete, err := c.gateways[0].Adopt(t.Context(), "a/b~fork", "a/b~fork")
			require.NoError(t, err)
			c.bytes.Store(0)
			time.AfterFunc(inFlightWait/2, func() {
				if applies {
					c.bytes.Add(910)
				}
				undelete.End(applies)
			})
			_, err = c.gateways[0].Take(t.Context(), "a/c", Amount{Bytes: 800})
			if applies {
				require.ErrorAs(t, err, new(*Full))
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// Some fork is in flight at every count, and each takes a second.
func TestADeleteMakesRoomForATenantThatForksAllTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxBytes: 1000})
		c.bytes.Store(900)
		ctx, stop := context.WithCancel(t.Context())
		var forking sync.WaitGroup
		defer forking.Wait()
		defer stop()
		for range 3 {
			forking.Go(func() {
				for ctx.Err() == nil {
					if end, err := c.gateways[0].Borrow(ctx, "a/b~fork"); err == nil {
						time.Sleep(time.Second)
						end()
					}
				}
			})
			time.Sleep(time.Second / 3)
		}
		c.bytes.Store(0)
		for range 10 {
			began := time.Now()
			claim, err := c.gateways[0].Take(t.Context(), "a/c", Amount{Bytes: 800})
			require.NoError(t, err)
			require.Less(t, time.Since(began), 2*time.Second, "it waits only for the forks that were in flight")
			claim.End(false)
			time.Sleep(time.Second)
		}
	})
}

func TestACountWaitsWhileTheGroupsAreDoubled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRepos: 1})
		c.gateways[0].AwaitsDoubling = func(context.Context) bool {
			time.Sleep(time.Second)
			return true
		}
		require.True(t, c.create(t, 0))
		c.repos.Store(0)
		c.outage.Store(true)
		time.AfterFunc(10*time.Second, func() { c.outage.Store(false) })
		require.True(t, c.create(t, 0))
	})
}

func TestEachOtherGatewayPassesTheLimitByAHundredthAndItsWritesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, gateways, clients = 5000, 4, 8
		c := newCluster(t, gateways, types.TenantLimits{Prefix: "a/", MaxRepos: limit})
		for gateway := range gateways { // The worst case: all have seen it empty, and then one fills it.
			require.True(t, c.create(t, gateway))
		}
		for more := true; more; {
			more = c.create(t, 0)
		}
		c.fill(t, clients)
		require.GreaterOrEqual(t, c.repos.Load(), uint64(limit))
		require.LessOrEqual(t, c.repos.Load(), uint64(limit+(gateways-1)*(limit/100+clients)))
	})
}

func TestARefusalByAnOuterTenantTakesNoRoomFromTheInner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRepos: 1}, types.TenantLimits{Prefix: "a/b/", MaxRepos: 3})
		require.True(t, c.create(t, 0))
		for range 5 {
			_, err := c.gateways[0].Take(t.Context(), "a/b/c", Amount{Repos: 1})
			require.ErrorContains(t, err, "a/ may have 1 repositories")
		}
	})
}

func TestGatewaysShareARateByTheirDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, types.TenantLimits{Prefix: "a/", MaxRate: 100})
		// run offers each gateway so many requests a second, for ten seconds after five, and returns the rate that they serve.
		run := func(offered ...int) float64 {
			var served atomic.Int64
			var all sync.WaitGroup
			for gateway, rate := range offered {
				all.Go(func() {
					for i := range 15 * rate {
						if time.Sleep(time.Second / time.Duration(rate)); c.ask(t, gateway, request.WholeCommand) && i >= 5*rate {
							served.Add(1)
						}
					}
				})
			}
			all.Wait()
			return float64(served.Load()) / 10
		}
		require.InDelta(t, 100, run(1000, 200, 10), 5)
		require.InDelta(t, 90, run(70, 10, 10), 0.01, "under the rate nothing is refused")
		require.InDelta(t, 100, run(500), 5, "the others' posts have lapsed")
		require.NoError(t, c.gateways[0].Admit(t.Context(), request.Asking{Repo: "b/a"}))
	})
}

// ask reports whether all the steps were let through. Each request goes to the gateway after that of the one before.
func (c *cluster) ask(t *testing.T, gateway int, steps ...request.Step) bool {
	for i, step := range steps {
		if i > 0 && step != request.ListRefs && step != request.SendPack { // Those are in the request of their round.
			gateway++
		}
		a := request.Asking{Repo: "a/b", Subject: "ada", Step: step, Files: request.FullBatch}
		if c.gateways[gateway%len(c.gateways)].Admit(t.Context(), a) != nil {
			return false
		}
	}
	return true
}

// offer begins so many of each command a second, and returns how many a second ended well in the last ten.
// The time before lets the gateways work off the queues that formed while each allowed the whole rate.
func (c *cluster) offer(t *testing.T, rate int, spread bool, commands ...[]request.Step) float64 {
	var served atomic.Int64
	var all sync.WaitGroup
	const settling, whole = 40 * time.Second, 50 * time.Second
	began := time.Now()
	for i := range int(whole.Seconds()) * rate {
		time.Sleep(time.Second / time.Duration(rate))
		for _, steps := range commands {
			all.Go(func() {
				gateway := 0
				if spread {
					gateway = i
				}
				if c.ask(t, gateway, steps...) && time.Since(began) > settling && time.Since(began) <= whole {
					served.Add(1)
				}
			})
		}
	}
	all.Wait()
	return float64(served.Load()) / 10
}

var (
	push  = []request.Step{request.OpenPush, request.PostPush}
	fetch = []request.Step{request.OpenFetch, request.Round, request.ListRefs, request.Round, request.Round, request.SendPack}
)

func TestNoCommandIsFreeForSkippingItsFirstRequest(t *testing.T) {
	for _, commands := range [][][]request.Step{{push[1:]}, {fetch[1:3]}, {fetch[4:]}, {push, push[1:], fetch[4:], {request.WholeCommand}}} {
		for gateways := 1; gateways <= 3; gateways++ {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, gateways, types.TenantLimits{Prefix: "a/", MaxRate: 20})
				require.InDelta(t, 20, c.offer(t, 60, true, commands...), 1, "%v through %d gateways", commands, gateways)
			})
		}
	}
}

func TestACommandCountsOnceThoughABalancerSpreadsItsRequests(t *testing.T) {
	for _, command := range [][]request.Step{push, fetch} {
		for _, spread := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 2, types.TenantLimits{Prefix: "a/", MaxRate: 100})
				require.InDelta(t, 80, c.offer(t, 80, spread, command), 1, "%v", command)
			})
		}
	}
}

func TestACommandThatHasBegunIsNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, types.TenantLimits{Prefix: "a/", MaxRate: 1})
		withLFS := func(refs int) (took time.Duration) {
			batch := append([]request.Step{request.LFSBatch}, slices.Repeat([]request.Step{request.LFSTransfer}, request.FullBatch)...)
			began := time.Now()
			require.True(t, c.ask(t, 0, slices.Concat(push[:1], slices.Repeat([]request.Step{request.LFSCall}, refs), slices.Repeat(batch, 15), push[1:])...))
			return time.Since(began)
		}
		require.Zero(t, withLFS(40))
		require.False(t, c.ask(t, 0, push...))
		time.Sleep(time.Second)
		require.Less(t, withLFS(pushedRefs+20), 11*time.Second, "what goes beyond a command's credit waits")
	})
}
