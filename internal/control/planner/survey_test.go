package planner

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	pb "quorate/internal/protocol/pb"
)

func TestNoNodeOfALargeFleetIsCalledWellWithoutAnswering(t *testing.T) {
	var nodes []*clustermap.Node
	for i := range 10_000 {
		nodes = append(nodes, &clustermap.Node{Info: &clustermap.Info{Name: fmt.Sprint("node", i)}})
	}
	a := &Admin{Survey: func(_ context.Context, node string, _ *pb.Survey) (router.Survey, error) {
		switch node {
		case "node1":
			return router.Survey{}, router.ErrNoAnswer
		case "node2":
			return router.Survey{Stale: 7}, nil
		}
		return router.Survey{}, nil
	}}
	surveys := a.survey(t.Context(), nodes)
	require.Len(t, surveys, len(nodes)-1)
	require.NotContains(t, surveys, "node1")
	require.Equal(t, 7, surveys["node2"].Stale)
}

func TestStatusOfOverAHundredNodesMissesNoDeath(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 130, testGroups)
	a := tc.admin()
	tc.settle(a, tc.nodes[0])
	ask := a.Survey
	for i := range 12 {
		dead := fmt.Sprint("node", i+1) // Control still has its report.
		a.Survey = func(ctx context.Context, node string, question *pb.Survey) (router.Survey, error) {
			if node == dead {
				return router.Survey{}, router.ErrNoAnswer
			}
			return ask(ctx, node, question)
		}
		require.Regexp(t, "nodes down.*: "+dead+`\b`, problems(a.Status(t.Context())))
	}
}

func TestARepairIsNotBlamedOnThePeersThatItKeepsWaiting(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	a := tc.admin()
	tc.settle(a, tc.nodes[0])
	ask, stale := a.Survey, 5000
	a.Survey = func(ctx context.Context, node string, question *pb.Survey) (router.Survey, error) {
		survey, err := ask(ctx, node, question)
		if node == "node3" {
			survey.Stale = stale
		} else {
			survey.Unchecked = []string{"node3"}
		}
		return survey, err
	}
	s := a.Status(t.Context())
	require.Len(t, s.Problems, 1)
	require.Contains(t, problems(s), "stale replicas: 5000")
	stale = 0
	require.Contains(t, problems(a.Status(t.Context())), "could not compare themselves with a peer that is up: node1, node2")
}

func TestADrainIsNamedWhileItLastsAndAfterwards(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 4, testGroups)
	a := tc.admin()
	tc.settle(a, tc.nodes[0])
	require.NoError(t, a.Drain(t.Context(), []string{"node4"}))
	require.Contains(t, problems(a.Status(t.Context())), "nodes being drained: node4")
	require.Equal(t, []string{"node4"}, tc.settle(a, tc.nodes[0]).Drained())
}

func TestANodeThatKeepsGroupsIsNeitherDrainedNorRemoved(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 4, testGroups)
	ctx, a, names := tc.context(), tc.admin(), []string{"node4"}
	require.NoError(t, a.Drain(ctx, names))
	tc.settle(a, tc.nodes[0])
	left := func() int {
		drains, err := a.Drains(ctx)
		require.NoError(t, err)
		return drains[0].GroupsLeft
	}
	ask, leftovers := a.Survey, 2
	a.Survey = func(ctx context.Context, node string, question *pb.Survey) (router.Survey, error) {
		survey, err := ask(ctx, node, question)
		if node == "node4" {
			survey.LeftoverGroups = leftovers
		}
		return survey, err
	}
	require.Equal(t, 2, left())
	require.Empty(t, a.Status(ctx).Drained())
	require.ErrorContains(t, a.Remove(ctx, names), "node4 keeps 2 groups")

	// A node whose map lags knows of no leftovers, and only its report tells.
	leftovers = 0
	tc.nodes[3].groups.Store(&[]uint32{1, 2, 3})
	tc.eventually("reported", func() bool { return left() == 3 })
	tc.nodes[3].groups.Store(nil)
	tc.eventually("deleted", func() bool { return left() == 0 })
	require.NoError(t, a.Remove(ctx, names))
}

func TestPeersAreComparedIfBothAnsweredAndTheirDigestsDiffer(t *testing.T) {
	digests := map[string]router.Survey{
		"a":      {Peers: []string{"b", "behind", "left", "silent"}, SharedDigests: []uint64{1, 2, 0, 0}},
		"b":      {Peers: []string{"a"}, SharedDigests: []uint64{1}},
		"behind": {Peers: []string{"a", "b"}, SharedDigests: []uint64{3, 2}},
		"left":   {Peers: []string{"b"}, SharedDigests: []uint64{0}},
	}
	require.Equal(t, []string{"b", "silent"}, equalPeers("a", digests))
	require.Empty(t, equalPeers("silent", digests))
}
