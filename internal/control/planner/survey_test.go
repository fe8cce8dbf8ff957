package planner

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
)

// stubFleet answers surveys for nodes that have all reported that they are well.
type stubFleet struct {
	nodes   []*clustermap.Node
	reports map[string]*clustermap.Report
	// answer is what a node says if it is asked.
	answer             func(node string) (router.Survey, error)
	comparing, knowing atomic.Int64
}

func newStubFleet(size int) *stubFleet {
	f := &stubFleet{reports: map[string]*clustermap.Report{}, answer: func(string) (router.Survey, error) { return router.Survey{}, nil }}
	for i := range size {
		name := fmt.Sprint("node", i)
		f.nodes = append(f.nodes, &clustermap.Node{Info: &clustermap.Info{Name: name}})
		f.reports[name] = &clustermap.Report{Usage: &clustermap.Usage{}}
	}
	return f
}

func (f *stubFleet) survey(t *testing.T) map[string]router.Survey {
	a := &Admin{Survey: func(_ context.Context, node string, question *pb.Survey) (router.Survey, error) {
		if question.KnownOnly {
			f.knowing.Add(1)
		} else {
			f.comparing.Add(1)
		}
		return f.answer(node)
	}}
	return a.survey(t.Context(), f.nodes, f.reports)
}

func TestAHealthyFleetOfAnySizeIsAskedAsMuch(t *testing.T) {
	for _, size := range []int{3, 1100, 10_000} {
		f := newStubFleet(size)
		require.Len(t, f.survey(t), size)
		require.EqualValues(t, min(size, sampledNodes), f.comparing.Load())
		require.Zero(t, f.knowing.Load())
	}
}

func TestEveryNodeInDoubtIsAskedAndNoOther(t *testing.T) {
	f := newStubFleet(10_000)
	delete(f.reports, "node1") // It has been dead for long, as a thousand peers say.
	for i := range 1000 {
		f.reports[fmt.Sprint("node", 100+i)].Usage.DoubtedPeers = []string{"node1"}
	}
	f.reports["node2"].Usage.Unsettled = true
	f.reports["node3"].Usage.Unsettled = true // It has caught up since.
	f.reports["node4"].Usage.DoubtedPeers = []string{"node5"}
	f.answer = func(node string) (router.Survey, error) {
		switch node {
		case "node1", "node5", "node6":
			return router.Survey{}, router.ErrNoAnswer
		case "node2":
			return router.Survey{Stale: 7}, nil
		}
		return router.Survey{Unchecked: []string{"node6"}}, nil // No report has noticed its death yet.
	}
	surveys := f.survey(t)
	require.Len(t, surveys, 10_000-3)
	require.Equal(t, 7, surveys["node2"].Stale)
	require.Zero(t, surveys["node3"].Stale)
	require.LessOrEqual(t, f.knowing.Load(), int64(6))
}

func TestWithoutReportsEveryNodeIsAsked(t *testing.T) {
	f := newStubFleet(200)
	f.reports = nil
	require.Len(t, f.survey(t), 200)
	require.EqualValues(t, 200-sampledNodes, f.knowing.Load())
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
