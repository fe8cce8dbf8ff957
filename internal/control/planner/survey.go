package planner

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	pb "quorate/internal/protocol/pb"
)

const (
	// parallelSurveys keeps the handshakes of a large fleet from using up each other's time. A silent node counts for surveyTurn.
	parallelSurveys, surveyTurn = 512, 500 * time.Millisecond
	// Among more than fewNodes, a message for each pair of peers would be a burst that holds up pushes.
	fewNodes = 16
)

// survey has every node compare itself with its peers, and returns the answers of those that give one.
// A report to control is no answer: the node may have died or fallen behind since.
func (a *Admin) survey(ctx context.Context, nodes []*clustermap.Node) map[string]router.Survey {
	var digests map[string]router.Survey
	if len(nodes) > fewNodes {
		digests = a.ask(ctx, nodes, func(string) *pb.Survey { return &pb.Survey{OnlyDigests: true} })
		// The others count as down. If they are only short of time, comparing each with all its peers would keep them so.
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *clustermap.Node) bool {
			_, answered := digests[n.Info.Name]
			return !answered
		})
	}
	return a.ask(ctx, nodes, func(node string) *pb.Survey { return &pb.Survey{Equal: equalPeers(node, digests)} })
}

// equalPeers returns the peers that gave the same digest as a node did of the groups that they share, or gave none.
func equalPeers(node string, digests map[string]router.Survey) (equal []string) {
	own := digests[node]
	for i, peer := range own.Peers {
		theirs, answered := digests[peer]
		if j, found := slices.BinarySearch(theirs.Peers, node); !answered || found && theirs.SharedDigests[j] == own.SharedDigests[i] {
			equal = append(equal, peer)
		}
	}
	return equal
}

func (a *Admin) ask(ctx context.Context, nodes []*clustermap.Node, question func(node string) *pb.Survey) map[string]router.Survey {
	surveys := map[string]router.Survey{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	turns := make(wake.Turns, parallelSurveys)
	for _, node := range nodes {
		endTurn := turns.Take(surveyTurn)
		asking.Go(func() {
			defer endTurn()
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			if survey, err := a.Survey(ctx, node.Info.Name, question(node.Info.Name)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				surveys[node.Info.Name] = survey
			}
		})
	}
	asking.Wait()
	return surveys
}
