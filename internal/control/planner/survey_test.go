package planner

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
)

func TestInALargeClusterOnlyPairsThatDifferCompareThemselves(t *testing.T) {
	digests := map[string]map[string]uint64{
		"node0": {"node1": 5, "node2": 6, "node3": 0},
		"node1": {"node0": 5},
		"node2": {"node0": 7},
		"node3": nil, // It gives no digests.
	}
	a := &Admin{Survey: func(_ context.Context, node string, survey *pb.Survey) (router.Survey, error) {
		if survey.DigestsOnly {
			return router.Survey{Digests: digests[node]}, nil
		}
		return router.Survey{Names: survey.Alike}, nil
	}}
	var nodes []*clustermap.Node
	for i := range fewNodes + 1 {
		nodes = append(nodes, &clustermap.Node{Info: &clustermap.Info{Name: fmt.Sprint("node", i)}})
	}
	skipped := a.survey(t.Context(), nodes)
	require.Equal(t, []string{"node1"}, skipped["node0"].Names)
	require.Equal(t, []string{"node0"}, skipped["node1"].Names)
	require.Empty(t, skipped["node2"].Names)
	require.Empty(t, a.survey(t.Context(), nodes[:fewNodes])["node0"].Names, "a small cluster's links are checked too")
}
