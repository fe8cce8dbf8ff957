package planner

import (
	"context"
	"sync"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
)

const (
	// Beyond fewNodes, a survey of the digests alone comes first. Comparing every pair of 1,100 nodes takes 200,000 messages.
	fewNodes       = 32
	digestsTimeout = time.Second
)

// survey returns the answers of those nodes that give one.
func (a *Admin) survey(ctx context.Context, nodes []*clustermap.Node) map[string]router.Survey {
	var sums map[string]router.Survey
	if len(nodes) > fewNodes {
		sums = a.askAll(ctx, nodes, digestsTimeout, func(string) *pb.Survey { return &pb.Survey{DigestsOnly: true} })
	}
	return a.askAll(ctx, nodes, surveyTimeout, func(node string) *pb.Survey {
		survey := &pb.Survey{}
		for peer, digest := range sums[node].Digests {
			if theirs, ok := sums[peer].Digests[node]; ok && theirs == digest {
				survey.Alike = append(survey.Alike, peer)
			}
		}
		return survey
	})
}

func (a *Admin) askAll(ctx context.Context, nodes []*clustermap.Node, timeout time.Duration, question func(node string) *pb.Survey) map[string]router.Survey {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	surveys := map[string]router.Survey{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, n := range nodes {
		asking.Go(func() {
			if survey, err := a.Survey(ctx, n.Info.Name, question(n.Info.Name)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				surveys[n.Info.Name] = survey
			}
		})
	}
	asking.Wait()
	return surveys
}
