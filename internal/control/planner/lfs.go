package planner

import (
	"fmt"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
)

// diagnoseLFS names the gateways that lack the cluster's store of Git LFS. Before the first upload, it is not known which store that is.
func (s diagnosis) diagnoseLFS() {
	const do = "Give every gateway of every region the same lfs_store, and mount it if it is a folder. Git is not affected."
	var first types.Presence
	var others []string
	for _, p := range s.Processes {
		switch {
		case !p.Up:
		case p.LFSFault != "":
			s.problem(fmt.Sprintf("gateway %s %s", p.Name, p.LFSFault), do)
		case len(first.LFSMarks) == 0:
			first = p
		case len(p.LFSMarks) > 0 && !p.SharesLFSMark(first.LFSMarks):
			others = append(others, p.Name)
		}
	}
	if len(others) > 0 {
		s.problem(fmt.Sprintf("gateways have different stores of Git LFS: that of %s is not that of %s", first.Name, report.Few(others)), do)
	}
}
