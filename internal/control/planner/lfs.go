package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/report"
)

// diagnoseLFS names the gateways that lack the cluster's store of Git LFS. Before the first upload, it is not known which store that is.
func (s diagnosis) diagnoseLFS() {
	const do = "Give every gateway of every region the same lfs_store, and mount it if it is a folder. Git is not affected."
	byStore := map[string][]string{}
	for _, p := range s.Processes {
		if p.Up && p.LFSFault != "" {
			s.problem(fmt.Sprintf("gateway %s %s", p.Name, p.LFSFault), do)
		} else if p.Up && p.LFSStore != "" {
			byStore[p.LFSStore] = append(byStore[p.LFSStore], p.Name)
		}
	}
	if len(byStore) > 1 {
		var groups []string
		for _, mark := range slices.Sorted(maps.Keys(byStore)) {
			groups = append(groups, fmt.Sprintf("%s (%s)", report.Few(byStore[mark]), mark))
		}
		s.problem("gateways have different stores of Git LFS: "+strings.Join(groups, "; "), do)
	}
}
