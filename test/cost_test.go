package test

import (
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/dev/bench/content"
	"quorate/internal/dev/bench/smart"
	"quorate/test/harness"
)

// cost is what the nodes and gateways together do.
type cost struct{ allocations, messages, detachments float64 }

// rarely bounds the times that a task leaves the event loop for an operation that waits for nothing.
const rarely = 0.5

// The bounds are 10 to 15% above what was measured. Lower them when a change makes that possible.
func TestAPushAndAReadStayWithinTheirAllocationsAndMessages(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.Quorate("status", "--wait=60s")
	user := newCostUser(t, c)
	for _, operation := range []struct {
		name string
		do   func(*smart.Session)
		most cost
	}{
		{"a push", user.push, cost{allocations: 860, messages: 13.8, detachments: rarely}},
		{"a listing", user.list, cost{allocations: 160, messages: 4.6, detachments: rarely}},
		{"a fetch", user.fetch, cost{allocations: 360, messages: 6.9, detachments: rarely}},
	} {
		least := leastCost(c, operation.most, func() { user.run(operation.do) })
		t.Logf("%s: %.0f allocations, %.1f messages, %.2f detachments", operation.name, least.allocations, least.messages, least.detachments)
		assert.LessOrEqual(t, least.allocations, operation.most.allocations, "allocations for %s", operation.name)
		assert.LessOrEqual(t, least.messages, operation.most.messages, "messages for %s", operation.name)
		assert.LessOrEqual(t, least.detachments, operation.most.detachments, "tasks that left the loop for %s", operation.name)
		assert.Positive(t, min(least.allocations, least.messages), "the metrics did not count %s", operation.name)
	}
}

// leastCost returns the cost of one call in the cheapest round. It makes rounds until that is low enough, or its time is up.
// A busy machine only adds to a round, by hedges, pings and the chores of the time that it takes.
func leastCost(c *harness.Cluster, enough cost, do func()) cost {
	// A reading of the metrics varies by a few thousand allocations, which must be little beside those of a round.
	calls := math.Ceil(100_000 / enough.allocations)
	least := cost{math.Inf(1), math.Inf(1), math.Inf(1)}
	for end := time.Now().Add(harness.Timeout); time.Now().Before(end) && least.exceeds(enough); {
		// Reading the metrics allocates too, which readings in a row show. A chore between two of them only adds to that.
		before, reading := spent(c), math.Inf(1)
		for range 3 {
			earlier := before
			before = spent(c)
			reading = min(reading, before.allocations-earlier.allocations)
		}
		for range int(calls) {
			do()
		}
		after := spent(c)
		least.allocations = min(least.allocations, (after.allocations-before.allocations-reading)/calls)
		least.messages = min(least.messages, (after.messages-before.messages)/calls)
		least.detachments = min(least.detachments, (after.detachments-before.detachments)/calls)
	}
	return least
}

func (c cost) exceeds(most cost) bool {
	return c.allocations > most.allocations || c.messages > most.messages || c.detachments > most.detachments
}

func spent(c *harness.Cluster) cost {
	sums := c.Metrics([]string{"go_memstats_mallocs_total", "quorate_transport_sent_messages_total", "quorate_loop_detached_total"}, "node1", "node2", "node3", "gateway1")
	return cost{allocations: sums[0], messages: sums[1], detachments: sums[2]}
}

// costUser makes Git's requests on kept connections, for one branch of one repository.
type costUser struct {
	t      *testing.T
	client *smart.Client
	rng    *rand.Rand
	pushes int
	last   *content.Change
}

const costRepo, costBranch = "cost", "refs/heads/main"

var costShape = content.Shape{2, 4}

func newCostUser(t *testing.T, c *harness.Cluster) *costUser {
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

func (u *costUser) fetch(s *smart.Session) {
	u.list(s)
	pack, err := s.Fetch(costRepo, u.last.Commit.ID, u.last.Parent.Haves(), "thin-pack")
	require.NoError(u.t, err)
	require.NotEmpty(u.t, pack)
}
