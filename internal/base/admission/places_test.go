// The model has one goroutine, and would take minutes under the race detector.

//go:build !race

package admission

import (
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func groupOf(repo string) int { return int(crc32.ChecksumIEEE([]byte(repo)) % 4096) }

func nodesInFleet(repo string) []string {
	group := groupOf(repo)
	return []string{"a" + strconv.Itoa(group%372), "b" + strconv.Itoa(group%371), "c" + strconv.Itoa(group%373)}
}

func TestAnOverloadOfAWholeFleetIsRefusedBeforeItsNodesAreFarBehind(t *testing.T) {
	load := &crowd{Call: Call{Repo: "t/r"}, repos: 100_000, uneven: true, rate: 3 * capacity, connections: 16_000}
	m := newModel(load)
	m.Nodes = nodesInFleet
	m.run(5 * time.Second)
	require.Positive(t, load.refused)
	require.Less(t, len(m.sent), fleetPlaces+calmPlaces)
	m.run(2 * time.Second)
	require.InEpsilon(t, 2*capacity, load.served, 0.1)
	require.Zero(t, load.wasted)
}

// A gateway with idle processors has a thousand nodes in three zones. One zone falls silent, so calls that meet it wait for a failover.
// The other nodes have a backlog, of declaring absences, which this gateway's few calls to each do not lengthen.
func TestCallsThatWaitForSilentNodesMakeTheGateRefuseNobody(t *testing.T) {
	const perStep, failover, backlog = 5, 2 * time.Second, 200 * time.Millisecond
	m, rng := newModel(), rand.New(rand.NewPCG(1, 2))
	m.Nodes = nodesInFleet
	m.Backlog = func(repo string) time.Duration {
		if repo == "" {
			return 0
		}
		return backlog
	}
	endsAt := map[time.Duration][]*Ticket{}
	var longest time.Duration
	var refused int
	for ; m.at < 10*time.Second; m.at += step {
		if m.timerAt != 0 && m.at >= m.timerAt {
			m.tick()
		}
		for _, ticket := range endsAt[m.at] {
			m.Leave(ticket)
		}
		for range perStep {
			repo, ticket := "t/r"+strconv.Itoa(rng.IntN(100_000)), new(Ticket)
			ticket.Wake = func() {
				if ticket.State() == Refused {
					refused++
					return
				}
				end := m.at + backlog
				if groupOf(repo)%3 == 0 {
					end += failover
				}
				endsAt[end], longest = append(endsAt[end], ticket), max(longest, ticket.Waited())
			}
			if m.Join(ticket, Call{Repo: repo}) != Waiting {
				ticket.Wake()
			}
		}
	}
	require.Zero(t, refused)
	require.LessOrEqual(t, longest, workTime+busyTick)
}

func TestACallDoesNotStayBehindOneThatWaitsForOtherNodes(t *testing.T) {
	m := newModel()
	m.remote, m.Backlog = "elsewhere", func(string) time.Duration { return time.Second }
	join := func(repo string) *Ticket {
		ticket := &Ticket{Wake: func() {}}
		m.Join(ticket, Call{Repo: repo, Subject: repo, Begun: true})
		return ticket
	}
	m.slowest, m.held.reserved = time.Second, mostPlaces
	m.contended.Store(true)
	for join("hot").State() == Working {
		m.contended.Store(true)
	}
	var elsewhere []*Ticket
	for range 10 {
		elsewhere = append(elsewhere, join(m.remote))
		require.Equal(t, Waiting, elsewhere[0].State(), "the gateway is full")
	}
	m.Backlog = func(repo string) time.Duration {
		if repo == "hot" {
			return time.Second
		}
		return 0
	}
	m.at += busyTick
	m.tick()
	for _, ticket := range elsewhere {
		require.Equal(t, Working, ticket.State())
	}
	require.Equal(t, 1, m.line.len())
}

// Three of nine nodes are saturated. A repository with one replica there has a majority that is merely busy.
func TestSaturatedNodesCostOnlyTheRepositoriesThatNeedThem(t *testing.T) {
	for _, cost := range []time.Duration{step, 50 * step} {
		saturateThreeOfNine(t, cost)
	}
}

func saturateThreeOfNine(t *testing.T, cost time.Duration) {
	const perStep, busy = 12, 5 * time.Millisecond
	m, rng := newModel(), rand.New(rand.NewPCG(1, 2))
	nodes, needsThem := map[string][]string{}, map[string]bool{}
	for i := range 2000 {
		repo, saturated := "t/r"+strconv.Itoa(i), 0
		for _, node := range rng.Perm(9)[:3] {
			nodes[repo], saturated = append(nodes[repo], strconv.Itoa(node)), saturated+1-min(node/3, 1)
		}
		needsThem[repo] = saturated >= 2
	}
	var queued []*Ticket
	m.Nodes = func(repo string) []string { return nodes[repo] }
	m.Backlog = func(repo string) time.Duration {
		if needsThem[repo] {
			return time.Duration(len(queued)) * cost
		}
		return busy * time.Duration(len(nodes[repo])/3)
	}
	endsAt, refused := map[time.Duration][]*Ticket{}, map[bool]int{}
	var longest time.Duration
	for ; m.at < 10*time.Second; m.at += step {
		if m.timerAt != 0 && m.at >= m.timerAt {
			m.tick()
		}
		switch m.at % time.Second { // The gateway itself is full for a moment.
		case 500 * step:
			m.held.atGateway += mostPlaces
		case 502 * step:
			m.held.atGateway -= mostPlaces
		}
		if m.at%cost == 0 && len(queued) > 0 {
			endsAt[m.at], queued = append(endsAt[m.at], queued[0]), queued[1:]
		}
		for _, ticket := range endsAt[m.at] {
			m.Leave(ticket)
		}
		for range perStep {
			repo, ticket := "t/r"+strconv.Itoa(rng.IntN(len(nodes))), new(Ticket)
			ticket.Wake = func() {
				switch {
				case ticket.State() == Refused:
					refused[needsThem[repo]]++
				case needsThem[repo]:
					queued = append(queued, ticket)
				default:
					endsAt[m.at+2*busy], longest = append(endsAt[m.at+2*busy], ticket), max(longest, ticket.Waited())
				}
			}
			if m.Join(ticket, Call{Repo: repo}) != Waiting {
				ticket.Wake()
			}
		}
	}
	require.Positive(t, refused[true])
	require.Zero(t, refused[false])
	require.LessOrEqual(t, longest, workTime+busyTick)
}
