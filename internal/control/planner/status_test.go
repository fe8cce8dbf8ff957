package planner

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// statusWith returns the status of a settled cluster of three nodes, whose answers have been changed.
func statusWith(t *testing.T, change func(node string, s *router.Survey)) *types.Status {
	tc := newCluster(t, 1, 3, testGroups)
	a := tc.admin()
	tc.settle(a, tc.nodes[0])
	ask := a.Survey
	a.Survey = func(ctx context.Context, node string, question *pb.Survey) (router.Survey, error) {
		survey, err := ask(ctx, node, question)
		change(node, &survey)
		return survey, err
	}
	return a.Status(t.Context())
}

func TestARepositoryWithAStaleReplicaHasTooFewCopies(t *testing.T) {
	t.Parallel()
	s := statusWith(t, func(node string, s *router.Survey) { s.Stale = map[string]int{"node2": 1789, "node3": 10}[node] })
	require.Equal(t, 1789, s.Repositories.Short)
}

func TestTheNetworkOfANodeThatHasJustReturnedIsNotCalledSlow(t *testing.T) {
	t.Parallel()
	for upFor, slow := range map[time.Duration]string{2 * time.Second: "", time.Minute: "slow network"} {
		s := statusWith(t, func(node string, s *router.Survey) {
			if node == "node2" {
				s.UpFor, s.Health = upFor, protocol.SlowNetwork
			} else {
				s.UpFor, s.SlowPeers = time.Hour, []string{"node2"}
			}
		})
		require.Equal(t, slow, s.Nodes[1].Slow)
		require.Equal(t, slow == "", len(s.Nodes[0].SlowPeers) == 0)
	}
}

func TestAGatewayIsBlamedOnlyForNodesThatAreUp(t *testing.T) {
	p := newPaper(t, 3, 4)
	faults := func() []string {
		gateways := []types.Presence{{Up: true, Fault: types.CannotReach + "app"}, {Up: true, Fault: "cannot store"}}
		p.fleet().availability().acquitGateways(gateways)
		return []string{gateways[0].Fault, gateways[1].Fault}
	}
	p.conditions["node2"] = condition{}
	require.Equal(t, []string{types.CannotReach + "app", "cannot store"}, faults())
	p.conditions["node3"] = condition{}
	require.Equal(t, []string{"", "cannot store"}, faults())
}

func TestNoAdviceSaysThatPushesGoOnWhileSomeAreRefused(t *testing.T) {
	f := newPaper(t, 3, 4).fleet()
	advice := func(groups types.Groups) (all string) {
		s := &types.Status{Groups: groups}
		diagnosis{Status: s}.diagnose(f, knowledge{view: f.view}, availability{})
		for _, p := range s.Problems {
			all += p.Do
		}
		return all
	}
	require.Equal(t, 2, strings.Count(advice(types.Groups{Moving: 1}), "go on"), "beside a move, and without control")
	for _, groups := range []types.Groups{{Moving: 1, Closed: 1}, {Moving: 1, Unavailable: 1}, {Waiting: 1, Unwritable: 1}} {
		require.NotContains(t, advice(groups), "go on")
	}
}

func TestANodeOfAnotherVersionIsNeitherDownNorToBeGivenUp(t *testing.T) {
	t.Parallel()
	s := statusWith(t, func(node string, s *router.Survey) {
		if *s = (router.Survey{Incompatible: true}); node == "node1" {
			*s = router.Survey{Disk: 100, WaitingGroups: 1, Awaited: []string{"node2", "node3"}}
		}
	})
	require.Equal(t, s.Groups.Total, s.Groups.Unavailable)
	require.Len(t, s.Problems, 1)
	require.Contains(t, problems(s), "cannot talk to the gateway that was asked: node2, node3")
	down, unclear := Down(s)
	require.Empty(t, append(down, unclear...))
}

func TestANodeOnANewDiskIsNamed(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	a := tc.admin()
	tc.settle(a, tc.nodes[0])
	tc.nodes[1].newDisk()
	tc.eventually("named", func() bool { return strings.Contains(problems(a.Status(t.Context())), "are being refilled: node2") })
	require.Zero(t, tc.settle(a, tc.nodes[0]).Nodes[1].RefillingGroups)
}

func TestAGroupIsUnavailableIfTooFewOfItsMembersCount(t *testing.T) {
	for name, c := range map[string]condition{
		"waits":     {up: true, heldGroups: []uint32{0}},
		"forgotten": {up: true, usage: &clustermap.Usage{Promised: []*clustermap.Promised{{Version: 1 << 40}}}},
	} {
		p := newPaper(t, 3, 1)
		p.conditions["node1"] = c
		require.Equal(t, []service{short}, p.fleet().availability().ofGroup, name)
		p.conditions["node2"] = c
		require.Equal(t, []service{held}, p.fleet().availability().ofGroup, name)
		require.Equal(t, 1, p.fleet().availability().groups.Unavailable, name)
	}
}

func TestControlIsSaidToHaveNoMajorityOnlyIfHalfOfItIsDown(t *testing.T) {
	members := func(up ...bool) (all []types.Presence) {
		for _, isUp := range up {
			all = append(all, types.Presence{Process: types.Process{Role: "control"}, Up: isUp})
		}
		return all
	}
	full := fmt.Errorf("%w: %w", clustermap.ErrUnavailable, rpctypes.ErrNoSpace)
	require.Equal(t, controlIsFull, controlFault(full, members(true, true, true)))
	require.Equal(t, controlHasNoMajority, controlFault(clustermap.ErrUnavailable, members(true, false, false)))
	require.Contains(t, controlFault(clustermap.ErrUnavailable, members(true, true, false)), "most of its members run")
}
