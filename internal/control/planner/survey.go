package planner

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
)

// A survey's cost follows the trouble in a fleet, and not its size. A sample of the nodes compare themselves with their peers.
// Any other node is asked only if a report or one of those answers casts doubt on it, and then only for what it knows already.
// The rest are as well as their last reports say. So no node is called down or stale without having been asked.

const sampledNodes = 64

// lastReports returns the reports of the nodes that the planner still hears.
// It returns none if control is down, or if all nodes are asked anyway.
func (a *Admin) lastReports(ctx context.Context) map[string]*clustermap.Report {
	ctx, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
	defer cancel()
	var known knowledge
	if len(a.View().Nodes()) <= sampledNodes || a.readReports(ctx, &known) != nil {
		return nil
	}
	maps.DeleteFunc(known.reports, func(node string, _ *clustermap.Report) bool { _, silent := known.plan.Silent[node]; return silent })
	return known.reports
}

// survey says how each node that is up is doing.
func (a *Admin) survey(ctx context.Context, nodes []*clustermap.Node, reports map[string]*clustermap.Report) map[string]router.Survey {
	names := make([]string, len(nodes))
	for i, at := range rand.Perm(len(nodes)) {
		names[i] = nodes[at].Info.Name
	}
	sample := min(len(names), sampledNodes)
	surveys := a.askAll(ctx, names[:sample], &pb.Survey{})
	doubted := doubts(names, reports, surveys)
	var unsure []string
	for _, node := range names[sample:] {
		if doubted[node] {
			unsure = append(unsure, node)
		} else {
			surveys[node] = router.Survey{Disk: reports[node].GetWatermark().GetDisk()}
		}
	}
	maps.Copy(surveys, a.askAll(ctx, unsure, &pb.Survey{KnownOnly: true}))
	return surveys
}

// doubts returns the nodes that may not be as well as can be.
func doubts(nodes []string, reports map[string]*clustermap.Report, surveys map[string]router.Survey) map[string]bool {
	doubted := map[string]bool{}
	for _, node := range nodes {
		usage := reports[node].GetUsage()
		doubted[node] = doubted[node] || usage == nil || usage.Unsettled
		for _, peer := range slices.Concat(usage.GetDoubtedPeers(), surveys[node].Unchecked, surveys[node].SlowPeers) {
			// The fault may be at either end, unless control misses the peer too.
			doubted[peer], doubted[node] = true, doubted[node] || reports[peer] != nil
		}
	}
	return doubted
}

// askAll returns the answers of those nodes that give one.
func (a *Admin) askAll(ctx context.Context, nodes []string, question *pb.Survey) map[string]router.Survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	surveys := map[string]router.Survey{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			if survey, err := a.Survey(ctx, node, question); err == nil {
				mu.Lock()
				defer mu.Unlock()
				surveys[node] = survey
			}
		})
	}
	asking.Wait()
	return surveys
}
