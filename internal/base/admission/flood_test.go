// The model has one goroutine, and would take minutes under the race detector.

//go:build !race

package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/loop"
)

// newCostlyModel is slower times as slow as the plain model, and pays for refusals and small batches about as a real cluster does.
// It also returns how many commands a calm gateway then serves in a second.
func newCostlyModel(slower float64, crowds ...*crowd) (_ *model, perSecond float64) {
	m := newModel(crowds...)
	m.perStep, m.refusalCost, m.roundCost = m.perStep/slower, 2.0/14, 64
	return m, capacity / slower * calmPlaces / (calmPlaces + m.roundCost)
}

func TestAnOverloadEndsUnderAnyLoadThatWasServedBeforeIt(t *testing.T) {
	for _, share := range []float64{0.85, 0.98} {
		for _, repos := range []int{1, 2000} {
			load := &crowd{repos: repos, uneven: true, connections: 8000}
			m, perSecond := newCostlyModel(2, load)
			load.rate = share * perSecond
			m.run(5 * time.Second)
			require.Zero(t, load.failed())
			load.rate = 3 * perSecond
			m.run(5 * time.Second)
			require.True(t, m.Refusing())
			load.rate = share * perSecond
			m.run(2 * time.Second)
			m.run(5 * time.Second)
			require.Zero(t, load.failed(), "at %v of the capacity, in %d repositories", share, repos)
		}
	}
}

// floodBeside runs ten times the capacity over 2,000 repositories, beside a thirtieth of it by others.
func floodBeside(others *crowd, slower float64) {
	flood := &crowd{Call: Call{Repo: "t/r", Subject: "bots"}, repos: 2000, uneven: true, connections: 16_000}
	m, perSecond := newCostlyModel(slower, flood, others)
	flood.rate, others.rate = 10*perSecond, perSecond/30
	m.run(10 * time.Second)
}

func TestQuietCommandsPassAFloodFromItsStart(t *testing.T) {
	for name, c := range map[string]struct {
		quiet  crowd
		slower float64
	}{
		"of the flood's subject": {crowd{Call: Call{Repo: "t/quiet", Subject: "bots"}, repos: 5000}, 2},
		"of other subjects":      {crowd{Call: Call{Repo: "t/quiet"}, repos: 5000, subjects: 300}, 10},
		"of an admin":            {crowd{Call: Call{Repo: "t/r1", Subject: "bots", Admin: true}}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			floodBeside(&c.quiet, c.slower)
			require.Positive(t, c.quiet.served)
			require.Zero(t, c.quiet.failed())
		})
	}
}

// This is one gateway's part of the row past-capacity. The flood's first read and first push in each repository seem quiet, and make a line for some seconds.
func TestQuietCommandsDoNotWaitBehindAWideFloodOfTheirOwnSubject(t *testing.T) {
	reads := &crowd{Call: Call{Repo: "t/r"}, repos: 5000, uneven: true, connections: 6700}
	pushes := &crowd{Call: Call{Repo: "t/r", Push: true}, repos: 5000, uneven: true, connections: 4000}
	quietReads := &crowd{Call: Call{Repo: "t/quiet"}, repos: 5000, rate: 250}
	quietPushes := &crowd{Call: Call{Repo: "t/quiet", Push: true}, repos: 5000, rate: 50}
	m, perSecond := newCostlyModel(0.5, reads, pushes, quietReads, quietPushes)
	reads.rate, pushes.rate = 10*perSecond*5/6, 10*perSecond/6
	m.run(3 * time.Second)
	require.Zero(t, quietReads.failed()+quietPushes.failed())
	m.run(2 * time.Second)
	require.Zero(t, quietReads.failed()+quietPushes.failed())
	early := max(quietReads.medianWait(), quietPushes.medianWait())
	m.run(8 * time.Second)
	require.Less(t, early, 3*quietReads.medianWait())
}

// crowdedModel has a line of over a thousand of a flood's first commands.
func crowdedModel(t *testing.T) *model {
	flood := &crowd{Call: Call{Repo: "t/r"}, repos: 5000, uneven: true, connections: 16_000}
	m, perSecond := newCostlyModel(2, flood)
	flood.rate = 10 * perSecond
	m.run(2 * time.Second)
	require.Greater(t, m.line.len(), 1024)
	return m
}

func TestAnIdleMomentDoesNotStartAFloodThatWaits(t *testing.T) {
	m := crowdedModel(t)
	m.Backlog = func(string) time.Duration { return 0 }
	m.at += 2 * backlogLasts
	before := m.held.working.Len()
	m.tick()
	require.LessOrEqual(t, m.held.working.Len(), before+floodPlaces)
}

func TestNoCommandOfAFloodPassesAQuietOneForItsAge(t *testing.T) {
	m := crowdedModel(t)
	m.held.reserved = mostPlaces
	for i := range 10 {
		quiet := &Ticket{Wake: func() {}}
		require.Equal(t, Waiting, m.Join(quiet, Call{Repo: "t/quiet" + strconv.Itoa(i), Subject: "ada"}))
		for next := (*Ticket)(nil); next != quiet; m.line.oldestIsNext = !m.line.oldestIsNext {
			next = m.line.first(true)
			require.True(t, next == quiet || next.call.Begun)
			m.line.remove(next)
		}
	}
}

func TestAFloodOfAnAdminsCallsIsRefusedLikeAnyOther(t *testing.T) {
	flood := &crowd{Call: Call{Subject: "forge", Admin: true}, repos: 100_000, rate: 3 * capacity, connections: 4096}
	quiet := &crowd{Call: Call{Repo: "t/quiet", Subject: "forge"}, repos: 5000, rate: capacity / 30}
	m := newModel(flood, quiet)
	m.run(3 * time.Second)
	require.Positive(t, flood.refused)
	require.Zero(t, quiet.failed())
	require.Less(t, m.line.len(), 2*shortLine)
}

// The flood's first commands in its many repositories are nearly more than the refusals leave time for.
func TestQuietCommandsPassAWideFloodOfTheirOwnSubjectInASmallCluster(t *testing.T) {
	quiet := &crowd{Call: Call{Repo: "t/quiet", Subject: "bots"}, repos: 5000}
	floodBeside(quiet, 10)
	require.Positive(t, quiet.served)
	require.Zero(t, quiet.failed())
}

// Behind a proxy or a NAT, the flood and everybody else have one address.
func TestClientsAtTheAddressOfAFloodGetTheirHandshakes(t *testing.T) {
	for name, c := range map[string]struct {
		floodAddress string
		idle         bool
	}{
		"if the flood keeps its connections": {"", false},
		"if the gateway has idle processors": {"proxy", true},
	} {
		flood := &crowd{Call: Call{Address: c.floodAddress, Repo: "t/r"}, rate: 3 * capacity}
		quiet := &crowd{Call: Call{Address: "proxy", Repo: "u/quiet"}, rate: 100}
		m := newModel(flood, quiet)
		m.idle, m.handshakesApart = c.idle, true
		m.run(5 * time.Second)
		require.Positive(t, flood.failed(), name)
		require.Positive(t, quiet.served, name)
		require.Zero(t, quiet.failed(), name)
	}
}

func TestABusyMachineMakesNoHandshakeForACommandThatItThenRefuses(t *testing.T) {
	flood := &crowd{Call: Call{Address: "ci", Repo: "t/r"}, repos: 2000, uneven: true, rate: 3 * capacity}
	m := newModel(flood)
	m.handshakesApart = true
	m.run(3 * time.Second)
	before := flood.shaken
	m.run(2 * time.Second)
	require.InEpsilon(t, 2*capacity, flood.served, 0.02)
	require.InEpsilon(t, flood.served, flood.shaken-before, 0.02)
}

func TestTheLoopIsToldWhichOfAFloodsRepositoriesAreQuiet(t *testing.T) {
	m := crowdedModel(t)
	isQuiet := func(repo string) bool {
		ticket := &Ticket{Wake: func() {}}
		m.Join(ticket, Call{Repo: repo, Begun: true})
		for ticket.State() == Waiting {
			m.run(step)
		}
		require.Equal(t, Working, ticket.State())
		defer m.Leave(ticket)
		return loop.IsQuiet(repo)
	}
	require.False(t, isQuiet("t/r1"))
	// The loop may forget one for another, or if the process is stopped.
	require.True(t, isQuiet("u/a") || isQuiet("u/b") || isQuiet("u/c") || isQuiet("u/d"))
}
