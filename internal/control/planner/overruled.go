package planner

import (
	"fmt"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/protocol/pb"
)

func asideCopies(copies []*pb.AsideCopy) (shown []types.AsideCopy) {
	for _, c := range copies[:min(len(copies), report.ShownNames)] {
		shown = append(shown, types.AsideCopy{Repo: c.Repo, Path: c.Path})
	}
	return shown
}

// diagnoseOverruled keeps the cluster from being healthy until an operator has dealt with pushes that it may have lost.
func (s diagnosis) diagnoseOverruled() {
	s.runbook = types.RunbookPushSetAside
	var count int
	var places []string
	for _, n := range s.Nodes {
		count += n.OverruledCount
		for _, c := range n.Overruled {
			places = append(places, fmt.Sprintf("%s on %s, in %s", c.Repo, n.Name, c.Path))
		}
	}
	if count > 0 {
		s.problem(fmt.Sprintf("copies of pushes that the cluster went on without, and that may have been acknowledged: %d, such as %s",
			count, strings.Join(places[:min(len(places), report.ShownNames)], " and ")),
			"Each is a bare repository. Fetch from it what is missing, push that again, and then delete the folder.")
	}
}
