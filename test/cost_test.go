package test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/smart"
	"quorate/test/harness"
)

var costed = []string{"node1", "node2", "node3", "gateway1"}

// The watchdog detaches a task that is kept from its processor, so this waits for an operation that nothing has disturbed.
func TestAPushAndAReadStayOnTheEventLoop(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	user := newCostUser(t, c)
	for _, operation := range user.operations() {
		for began, detached := time.Now(), 1.0; detached > 0; {
			require.Less(t, time.Since(began), harness.Timeout, "each %s has a task that leaves the loop", operation.name)
			before := c.Metric("quorate_loop_detached_total", costed...)
			user.run(operation.do)
			detached = c.Metric("quorate_loop_detached_total", costed...) - before
		}
	}
}

// BenchmarkCost reports what the nodes and the gateway together do for one operation. A busy machine adds hedges and pings.
// The bounds are held where load changes nothing: in the cost tests of the simulator, the gateway, the transport and the store.
func BenchmarkCost(b *testing.B) {
	c := harness.Start(b, "--gateways=1")
	c.Quorate("status", "--wait=60s")
	user := newCostUser(b, c)
	metrics := []string{"go_memstats_mallocs_total", "quorate_transport_sent_messages_total", "quorate_loop_detached_total"}
	for _, operation := range user.operations() {
		b.Run(operation.name, func(b *testing.B) {
			before := c.Metrics(metrics, costed...)
			for b.Loop() {
				user.run(operation.do)
			}
			after := c.Metrics(metrics, costed...)
			for i, unit := range []string{"allocations/op", "messages/op", "detachments/op"} {
				b.ReportMetric((after[i]-before[i])/float64(b.N), unit)
			}
		})
	}
}

type operation struct {
	name string
	do   func(*smart.Session)
}

func (u *costUser) operations() []operation {
	return []operation{{"push", u.push}, {"listing", u.list}, {"fetch", u.fetch}}
}

// costUser makes Git's requests on kept connections, for one branch of one repository.
type costUser struct {
	t      testing.TB
	client *smart.Client
	rng    *rand.Rand
	pushes int
	last   *content.Change
}

const costRepo, costBranch = "cost", "refs/heads/main"

var costShape = content.Shape{2, 4}

func newCostUser(t testing.TB, c *harness.Cluster) *costUser {
	client, err := smart.New(c.URLs, c.Token, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	u := &costUser{t: t, client: client, rng: rand.New(rand.NewPCG(1, 1)), last: content.Root(costShape, costRepo).First(costRepo)}
	u.run(func(s *smart.Session) {
		_, err := s.Call(http.MethodPut, "repos/"+costRepo, "{}")
		require.NoError(t, err)
		u.last.PackAll(&s.Pack)
		u.update(s, content.ID{})
	})
	return u
}

func (u *costUser) run(command func(*smart.Session)) {
	s := u.client.Begin(time.Now().Add(harness.Timeout))
	defer s.End()
	command(s)
}

func (u *costUser) update(s *smart.Session, old content.ID) {
	answer := s.Push(costRepo, []smart.Update{{Ref: costBranch, Old: old, New: u.last.Commit.ID}})
	require.Equal(u.t, smart.Acknowledged, answer.Outcome, answer.Reason)
}

func (u *costUser) push(s *smart.Session) {
	const packBytes = 1500
	listing, err := s.Advertise(costRepo, nil)
	require.NoError(u.t, err)
	u.pushes++
	u.last = u.last.Commit.Edit(u.rng, u.rng.IntN(costShape.Files()), packBytes, strconv.Itoa(u.pushes))
	u.last.Pack(&s.Pack)
	u.update(s, listing.Value(costBranch))
}

func (u *costUser) list(s *smart.Session) {
	listing, err := s.List(costRepo, nil)
	require.NoError(u.t, err)
	require.Equal(u.t, u.last.Commit.ID, listing.Value(costBranch))
}

// fetch also names a new commit of the user's own, so that no earlier pack will do and a node must make one.
func (u *costUser) fetch(s *smart.Session) {
	u.list(s)
	pack, err := s.Fetch(costRepo, u.last.Commit.ID, u.last.Parent.Haves(), "thin-pack", fmt.Sprintf("have %040x", u.rng.Uint64()))
	require.NoError(u.t, err)
	require.NotEmpty(u.t, pack)
}
