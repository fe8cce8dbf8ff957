package coordinator

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A learner's vote counts for nothing. It is sent ballots so that it has their packs when the entry comes.
// One that is far behind has dropped them long before it gets there, and pulls them again. Meanwhile a busy
// repository's ballots can take most of a slow node's time, which its copy needs. So it is sent none (rule 15).

// farBehind is more entries than a learner on the live stream lacks, however its answer to a listing is delayed.
const farBehind = 256

// farBehind returns the repositories in which every learner is far behind, or nil.
func (h holdings) farBehind(config *pb.Config) (repos map[string]bool) {
	if protocol.IsJoint(config) {
		return nil
	}
	learners := protocol.Additions(config)
	for repo, holders := range h {
		furthest := h.furthest(repo).Position
		isNear := func(held holding) bool {
			return held.Position+farBehind >= furthest && slices.ContainsFunc(learners, held.Is)
		}
		if furthest > farBehind && !slices.ContainsFunc(holders, isNear) {
			if repos == nil {
				repos = map[string]bool{}
			}
			repos[repo] = true
		}
	}
	return repos
}

// ballotNodes returns the nodes that are sent the repository's ballots. The caller must not change the result.
func (r *repo) ballotNodes() []string {
	if t := r.term; t.move.farBehind[r.name] {
		return t.nodes[:len(t.config.Members)] // The members come first.
	}
	return r.term.nodes
}
