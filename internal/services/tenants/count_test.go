package tenants

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
)

func oneGroup() *protocol.Map {
	placement := protocol.NewMap(1)
	placement.Learn(&pb.Config{Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 1}, {Node: "c", Disk: 1}}})
	return placement
}

// countOf counts one group of three, whose nodes give these answers. One that has none hangs, unless it is listed as down.
func countOf(t *testing.T, answers map[string]*tenantspb.Census) (Holdings, bool) {
	held, whole := count(t.Context(), oneGroup(), []string{"a"}, func(ctx context.Context, node string, _ *tenantspb.CountRequest) *tenantspb.Census {
		if _, listed := answers[node]; !listed {
			<-ctx.Done()
		}
		return answers[node]
	})
	return held[0], whole
}

// saying returns an answer of release 0.8.0.
func saying(disk, progress, repos uint64) *tenantspb.Census {
	return &tenantspb.Census{Disk: disk, Groups: []uint32{0}, Tallies: []*tenantspb.Tally{{Progress: progress, Repos: repos}}}
}

func TestACountTakesTheFurthestMemberAndWaitsOnlyForAMajority(t *testing.T) {
	held, whole := countOf(t, map[string]*tenantspb.Census{"a": saying(1, 5, 5), "b": saying(1, 7, 3)})
	require.True(t, whole)
	require.EqualValues(t, 3, held.Repos, "the other has missed two deletes")

	held, whole = countOf(t, map[string]*tenantspb.Census{"a": saying(1, 5, 5), "b": saying(2, 9, 9), "c": nil})
	require.False(t, whole, "one is down, and one has a disk that is no member")
	require.EqualValues(t, 5, held.Repos)
}

// members is the ledgers of one group. Hangs says whether a node leaves a request unanswered.
type members struct {
	mu      sync.Mutex
	ledgers map[string]*ledger
	hangs   func(node string, _ *tenantspb.CountRequest) bool
}

func newMembers() *members {
	a, b, c := newLedger(), newLedger(), newLedger()
	return &members{ledgers: map[string]*ledger{"a": &a, "b": &b, "c": &c}}
}

func (m *members) ask(ctx context.Context, node string, request *tenantspb.CountRequest) *tenantspb.Census {
	m.mu.Lock()
	hangs, tally := m.hangs(node, request), m.ledgers[node].tally(0)
	for _, d := range request.Disputes {
		tally = m.ledgers[node].step(d)
	}
	if m.mu.Unlock(); hangs {
		<-ctx.Done()
		return nil
	}
	return &tenantspb.Census{Disk: 1, Groups: []uint32{0}, Merges: true, Tallies: []*tenantspb.Tally{tally}}
}

func TestAnyMajorityCountsEveryWriteThoughEachMemberHasMissedSome(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, m, truth := rand.New(rand.NewPCG(seed, 0)), newMembers(), newLedger()
			nodes, name := []string{"a", "b", "c"}, func() string { return fmt.Sprint("t/app~", random.IntN(40)) }
			for position := range uint64(200) {
				repo, missing := name(), nodes[random.IntN(3)]
				h := holding{position + 1, random.IntN(3) > 0, random.Uint64N(3) * 100, []string{name()}, []string{name()}, nil}
				if random.IntN(2) == 0 {
					h.files = []uploads{{uploader{"t/app", protocol.LFSUsageKey(name()), 1}, share{bytes: random.Uint64N(1000)}}}
				}
				truth.set(repo, 0, h)
				for node, l := range m.ledgers {
					if node != missing {
						l.set(repo, 0, h)
					}
				}
			}
			want := truth.tally(0)
			for _, away := range nodes {
				m.hangs = func(node string, _ *tenantspb.CountRequest) bool { return node == away }
				held, whole := count(t.Context(), oneGroup(), []string{"t/"}, m.ask)
				synctest.Wait()
				require.True(t, whole)
				require.Equal(t, Holdings{want.Repos, want.Bytes, want.DeletedBytes}, held[0], "seed %d, without %s", seed, away)
			}
		})
	}
}

func TestAMergeBeginsAgainIfItsBaseFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, failed := newMembers(), false
		for repo, nodes := range map[string][]string{"1": {"a", "b"}, "2": {"a", "c"}, "3": {"a", "c"}, "4": {"b", "c"}} {
			for _, node := range nodes {
				m.ledgers[node].set(repo, 0, holding{position: 1, exists: true})
			}
		}
		m.hangs = func(node string, request *tenantspb.CountRequest) bool {
			failed = failed || len(request.Disputes) > 0
			return node == "a" && failed || node == "c" && !failed
		}
		held, whole := count(t.Context(), oneGroup(), []string{""}, m.ask)
		require.True(t, whole)
		require.EqualValues(t, 4, held[0].Repos)
	})
}

func TestADeletedParentCountsUntilItsLastForkIsDeleted(t *testing.T) {
	l := newLedger()
	set := func(name string, position uint64, exists bool, bytes uint64, lenders ...string) [3]uint64 {
		l.set(name, 0, holding{position, exists, bytes, lenders, nil, nil})
		tally := l.tally(0)
		return [3]uint64{tally.Repos, tally.Bytes, tally.DeletedBytes}
	}
	set("a~2", 1, true, 1, "a", "a~1")
	set("a~1", 1, true, 10, "a")
	require.Equal(t, [3]uint64{3, 111, 0}, set("a", 1, true, 100))
	require.Equal(t, [3]uint64{2, 111, 0}, set("a", 2, false, 100))
	require.Equal(t, [3]uint64{1, 111, 0}, set("a~1", 2, false, 10, "a"))
	require.Equal(t, [3]uint64{0, 0, 111}, set("a~2", 2, false, 1, "a", "a~1"))
	for _, name := range []string{"a", "a~1", "a~2"} { // The group leaves the node.
		set(name, 0, false, 0)
	}
	require.Empty(t, l.repos)
	require.Empty(t, l.groups)
}
