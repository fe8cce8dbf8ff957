// The model has one goroutine, and would take minutes under the race detector.

//go:build !race

package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/tenant"
)

const quick = 100 * time.Millisecond

func TestAnOverloadIsServedAtCapacityAndTheRestIsRefusedAtOnce(t *testing.T) {
	for _, load := range []crowd{
		{rate: 1.5 * capacity, repos: 5000}, {rate: 3 * capacity, repos: 1}, {rate: 10 * capacity, repos: 100, connections: 4096},
		{rate: 1.3 * capacity, repos: 100, connections: 2500}, // The excess waits in the client, and the line stops growing.
	} {
		t.Run(fmt.Sprint(load.rate), func(t *testing.T) {
			m := newModel(&load)
			m.run(2 * time.Second)
			require.Zero(t, load.wasted, "whoever has begun is served")
			m.run(time.Second)
			require.Zero(t, load.refusedLate, "once the overload is known, whoever is let in is served")
			m.run(2 * time.Second)
			require.InEpsilon(t, 2*capacity, load.served, 0.02)
			require.Zero(t, load.refusedLate)
			require.Less(t, load.slowest, quick)

			load.rate = 0.9 * capacity
			m.run(time.Second)
			load.due += 1000
			m.run(time.Second)
			require.Zero(t, load.failed(), "the overload is over")

			load.rate = 0
			m.run(2 * restAfter)
			require.Zero(t, len(m.usage.repos)+len(m.usage.tenants)+m.held.total()+m.unplaced+int(m.timerAt), "nothing is left, and nothing ticks")
		})
	}
}

func TestAnOverloadOfCostlyCallsIsFoundByItsWait(t *testing.T) {
	load := &crowd{rate: 150, repos: 1}
	m := newModel(load)
	m.perStep /= 100
	m.run(30 * time.Second)
	m.run(10 * time.Second)
	require.InEpsilon(t, 500, load.served, 0.1)
	require.Zero(t, load.refusedLate)
	require.Less(t, load.slowest, m.MaxWait)
}

func TestWhoeverAsksForLittlePassesAnOverload(t *testing.T) {
	for name, call := range map[string]Call{
		"another repository": {Repo: "t/quiet", Subject: "bots"},
		"another tenant":     {Repo: "u/r0", Subject: "bots"},
		"another subject":    {Repo: "t/r0", Subject: "ada"},
		"a push among reads": {Repo: "t/r0", Subject: "bots", Push: true},
	} {
		for _, repos := range []int{1, 50} {
			quiet := &crowd{Call: call, rate: 5}
			m := newModel(&crowd{Call: Call{Repo: "t/r", Subject: "bots"}, repos: repos, rate: 3 * capacity, connections: 4096}, quiet)
			m.run(3 * time.Second)
			require.Zero(t, quiet.failed(), name)
			m.run(2 * time.Second)
			require.True(t, m.detector.overloaded)
			require.Zero(t, quiet.failed(), name)
			require.Less(t, quiet.slowest, 30*time.Millisecond, name)
		}
	}
}

func TestQuietRepositoriesPassAnOverloadOfThousands(t *testing.T) {
	quiet := &crowd{Call: Call{Repo: "t/quiet"}, repos: 5000, rate: capacity / 20}
	m := newModel(&crowd{Call: Call{Repo: "t/r"}, repos: 5000, uneven: true, rate: 10 * capacity, connections: 8000}, quiet)
	m.run(2 * time.Second)
	m.run(2 * halfLife)
	require.Zero(t, quiet.failed())
	require.Less(t, quiet.slowest, 30*time.Millisecond)
}

func TestAHiccupInAnOverloadRefusesNobodyWhoIsQuiet(t *testing.T) {
	quiet := &crowd{Call: Call{Repo: "quiet"}, repos: 5000, rate: capacity / 5}
	m := newModel(&crowd{repos: 100, rate: 3 * capacity, connections: 4096}, quiet)
	m.run(3 * time.Second)
	m.perStep /= 100
	m.run(150 * time.Millisecond)
	require.True(t, m.Refusing())
	require.Zero(t, quiet.failed())
}

// Its connections make a line of four seconds, and the rest wait in the client.
func TestAClientWithFewConnectionsIsToldBusyBeforeItsRequestsTimeOut(t *testing.T) {
	load := &crowd{repos: 100, rate: 170, connections: 1000}
	m := newModel(load)
	m.perStep /= 40
	m.run(time.Minute)
	require.Positive(t, load.refused)
	require.Less(t, load.slowest, 10*time.Second)
}

func TestTheCallsOfARequestShareItsWait(t *testing.T) {
	for waited, refused := range map[time.Duration]bool{0: false, 10*time.Second - step: true} {
		call := Call{Repo: "r", Begun: true}
		m := newModel(&crowd{Call: call, due: 3000, closed: true})
		m.perStep /= 10
		m.run(2 * time.Second)
		call.Waited = waited
		ticket := &Ticket{Wake: func() {}}
		require.Equal(t, Waiting, m.Join(ticket, call))
		m.run(2 * lookGap)
		require.Equal(t, refused, ticket.State() == Refused)
	}
}

func TestAnOverloadEndsUnderALoadJustBelowTheCapacity(t *testing.T) {
	load, hot := &crowd{repos: 1000, rate: 2 * capacity}, &crowd{Call: Call{Repo: "hot"}, rate: capacity}
	m := newModel(load, hot)
	m.run(5 * time.Second)
	require.Less(t, m.line.len(), 2*shortLine, "no call is left in line while newcomers pass")
	load.rate, hot.rate = 0.66*capacity, 0.33*capacity
	m.run(time.Second)
	require.False(t, m.Refusing())
}

func TestAnOverloadOfSomeNodesHoldsBackNoCallToOthers(t *testing.T) {
	hot, elsewhere := &crowd{repos: 10, rate: 3 * capacity}, &crowd{Call: Call{Repo: "elsewhere"}, rate: 2 * capacity}
	m := newModel(hot, elsewhere)
	m.remote = elsewhere.Repo
	m.run(3 * time.Second)
	require.Positive(t, hot.refused)
	require.Zero(t, elsewhere.failed())
	require.Equal(t, step, elsewhere.slowest)
}

func TestABurstAndACrowdThatWaitsForItsAnswersAreServedWhole(t *testing.T) {
	for _, load := range []crowd{{due: 10_000, repos: 100}, {due: 10_000, repos: 1}, {due: 1400, repos: 1, closed: true}} {
		m := newModel(&load)
		m.perStep /= 5
		m.run(12 * time.Second)
		require.Zero(t, load.failed())
		require.GreaterOrEqual(t, load.served, 10_000)
	}
}

func TestWhatPilesUpInAStallIsServedWhole(t *testing.T) {
	for _, connections := range []int{0, 3000} {
		for _, paused := range []bool{true, false} {
			load := &crowd{Call: Call{Repo: "r"}, rate: 0.7 * capacity / 5, connections: connections}
			m := newModel(load)
			m.perStep /= 5
			m.run(time.Second)
			m.paused, m.stalled = paused, load.Repo
			m.run(8 * time.Second)
			require.Zero(t, load.failed())
			m.paused, m.stalled = false, ""
			m.run(20 * time.Second)
			require.Zero(t, load.failed(), "with %d connections, paused: %v", connections, paused)
			require.Less(t, load.open+len(load.unsent), 10)
		}
	}
}

func TestAFloodIsNotExcusedByTheStallsThatItCauses(t *testing.T) {
	load := &crowd{repos: 1000, rate: 4 * capacity, connections: 8000}
	m := newModel(load)
	m.run(idleTick)
	m.paused = true
	m.run(time.Second)
	m.paused = false
	m.run(time.Second)
	require.True(t, m.Refusing())
	require.Less(t, m.line.len(), largestCrowd)
}

func TestCallsThatWaitForNoProcessorTakeNobodysPlace(t *testing.T) {
	stuck, sound := &crowd{Call: Call{Repo: "stalled"}, rate: 1000}, &crowd{repos: 100, due: 300, closed: true}
	m := newModel(stuck, sound)
	m.stalled = stuck.Repo
	m.run(5 * time.Second)
	require.Zero(t, stuck.failed()+sound.failed())
	require.InEpsilon(t, 5*capacity, sound.served, 0.02)
}

func TestOnlyAProcessThatKeepsBeingStoppedIsStarved(t *testing.T) {
	load := &crowd{repos: 4, rate: capacity / 10}
	m := newModel(load)
	for stops := 1; stops <= 2*starvedLooks; stops++ {
		m.paused = true
		m.run(time.Second)
		m.paused = false
		m.run(150 * time.Millisecond)
		require.Zero(t, load.failed())
		require.False(t, stops < starvedLooks && m.Starved())
	}
	require.True(t, m.Starved())
	load.rate = 3 * capacity
	m.run(time.Second)
	require.False(t, m.Starved(), "an overload must not take every gateway out of use")
}

func TestTenantsShareAnOverloadByWeightHoweverManyRepositoriesTheyUse(t *testing.T) {
	tenant.Name(map[string]tenant.Named{"gold/": {Tenant: tenant.Tenant{Name: "gold/", Weight: 3}}})
	defer tenant.Name(nil)
	one, forks, gold := &crowd{Call: Call{Repo: "one/r"}}, &crowd{Call: Call{Repo: "forks/r~"}, repos: 50}, &crowd{Call: Call{Repo: "gold/r"}}
	one.rate, forks.rate, gold.rate = capacity, capacity, capacity
	m := newModel(one, forks, gold)
	m.run(2 * halfLife)
	m.run(2 * halfLife)
	require.InEpsilon(t, one.served, forks.served, 0.25)
	require.InEpsilon(t, 3*one.served, gold.served, 0.25)
}

func TestTheRepositoriesOfATenantShareAnOverloadEqually(t *testing.T) {
	busy, busier := &crowd{Call: Call{Repo: "t/a"}, rate: capacity}, &crowd{Call: Call{Repo: "t/b"}, rate: 4 * capacity}
	m := newModel(busy, busier)
	m.run(2 * halfLife)
	m.run(2 * halfLife)
	require.InEpsilon(t, busy.served, busier.served, 0.5)
}

func TestAFloodOfConnectionsIsRefusedBeforeItsHandshakes(t *testing.T) {
	for _, addresses := range []int{1, 200} {
		flood := &crowd{Call: Call{Address: "ci", Repo: "t/r"}, repos: addresses, rate: 3 * capacity}
		quiet := &crowd{Call: Call{Address: "desk", Repo: "t/quiet"}, repos: 1000, rate: 20}
		m := newModel(flood, quiet)
		m.run(3 * time.Second)
		require.Zero(t, quiet.failed()+flood.wasted)
		m.run(2 * time.Second)
		require.InEpsilon(t, 2*capacity, flood.served, 0.02)
		require.Zero(t, quiet.failed()+flood.refusedLate)
		require.Less(t, quiet.slowest, 30*time.Millisecond)
	}
}

// The line is never long or old, since its clients leave. But whoever is served has waited for nearly as long as they do.
func TestAnOverloadIsFoundByClientsThatGiveUp(t *testing.T) {
	load := &crowd{repos: 10, rate: 3 * capacity / 25, patience: 2 * time.Second}
	m := newModel(load)
	m.perStep /= 25
	m.run(5 * time.Second)
	require.True(t, m.Refusing())
}

func TestCheapRequestsDoNotWaitForTheCostlyOnesOfAFlood(t *testing.T) {
	m := newModel(&crowd{Call: Call{Repo: "hot"}, due: 1000, closed: true})
	m.run(time.Second)
	m.perStep = 0
	m.run(busyTick)
	for i := range 10 {
		require.Equal(t, Working, m.Join(&Ticket{Wake: func() {}}, Call{Repo: fmt.Sprint("quiet", i)}))
	}
}

func TestAGatewayWhoseEveryStepIsLateIsStarved(t *testing.T) {
	m := newModel(&crowd{repos: 4, rate: capacity / 10})
	for range 30 { // As under a quota of a twentieth of a core.
		m.paused = true
		m.run(190 * time.Millisecond)
		m.paused = false
		m.run(10 * time.Millisecond)
	}
	require.True(t, m.Starved())
}

// Requests rank far below any handshake, and must not make a modest address seem greedy.
func TestAnAddressThatAsksForLessThanItsShareIsRefusedNoHandshake(t *testing.T) {
	flood, modest := &crowd{Call: Call{Address: "ci", Repo: "t/r"}, rate: 3 * capacity}, &crowd{Call: Call{Address: "office", Repo: "u/r"}, rate: capacity / 10}
	m := newModel(flood, modest, &crowd{repos: 100, rate: capacity / 2})
	m.run(5 * time.Second)
	require.Zero(t, modest.failed())
	m.perStep /= 100
	m.run(100 * time.Millisecond)
	require.Positive(t, flood.refused)
	require.Zero(t, modest.failed())
}

func TestAGatewayThatItsOwnWorkMakesLateIsNotStarved(t *testing.T) {
	m := newModel(&crowd{repos: 4, rate: capacity / 10})
	m.GetsItsProcessors = func() bool { return true }
	for range 30 { // As when the goroutines of SSH keep the loop waiting.
		m.paused = true
		m.run(190 * time.Millisecond)
		m.paused = false
		m.run(10 * time.Millisecond)
	}
	require.False(t, m.Starved())
}
