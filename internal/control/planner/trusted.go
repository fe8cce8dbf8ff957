package planner

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

const (
	// trustWorksWithin is several times what a node takes to read the word, and a gateway to ask the nodes again.
	trustWorksWithin = 15 * time.Second
	reportsWithin    = 5 * time.Second
	trustCheckGap    = 250 * time.Millisecond
)

// AwaitReports gives nodes that have just started time to report to control. Trust's word is for the start in the last report, and would miss them.
func (a *Admin) AwaitReports(ctx context.Context, names []string, heardOf func(node string) *pb.Watermark) {
	left := slices.Collect(maps.Keys(a.running(ctx, names)))
	ctx, cancel := context.WithTimeout(ctx, reportsWithin)
	defer cancel()
	for gap := time.Duration(0); len(left) > 0 && wake.After(ctx, gap) == nil; gap = trustCheckGap {
		reports, _ := a.ReportsOf(ctx, left) // Trust meets that failure too.
		left = slices.DeleteFunc(left, func(name string) bool {
			reported, heard := reports[name].GetWatermark(), heardOf(name)
			return reported != nil && (heard == nil || reported.Disk == heard.Disk && reported.Starts >= heard.Starts)
		})
	}
}

// AwaitTrusted returns nil once the word that Trust stored has done its job: the nodes count, and this gateway accepts tokens.
// A word makes up for no missing majority, so the error says what the operator has yet to do.
func (a *Admin) AwaitTrusted(ctx context.Context, names []string, rightsInDoubt func() bool) error {
	left := names
	for began := time.Now(); ; {
		var obstacles []string
		left, obstacles = a.notCounting(ctx, left)
		if rightsInDoubt() {
			obstacles = append(obstacles, "too few nodes count, so the gateway still "+types.RightsInDoubt)
		}
		if obstacles == nil {
			return nil
		}
		if time.Since(began) > trustWorksWithin {
			return fmt.Errorf("%w: the word for %s is stored, but it is not enough: %s. Start the nodes that are down, on the volumes that they had. "+
				"If `quorate status` names other nodes that wait, or one has just restarted, run this again for those. "+
				"If most of a group's disks are gone for good, run `quorate control reopen NODE...`, which first says what may be lost",
				clustermap.ErrRefused, report.Few(names), strings.Join(obstacles, "; "))
		}
		if err := wake.After(ctx, trustCheckGap); err != nil {
			return err
		}
	}
}

// notCounting returns those of names that a word has not yet helped, and why.
func (a *Admin) notCounting(ctx context.Context, names []string) (left, obstacles []string) {
	running := a.running(ctx, names)
	var down, old, waiting []string
	awaited := map[string]bool{}
	for _, name := range names {
		switch survey, up := running[name]; {
		case !up:
			down = append(down, name)
		case survey.OldDisk || isReplaced(a.View(), protocol.Peer{Node: name, Disk: survey.Disk}):
			old = append(old, name)
		case len(survey.Awaited) > 0:
			waiting = append(waiting, name)
			for _, peer := range survey.Awaited {
				awaited[peer] = true
			}
		}
	}
	if down != nil {
		obstacles = append(obstacles, "no answer comes from "+report.Few(down))
	}
	if old != nil {
		obstacles = append(obstacles, "the disk of "+report.Few(old)+" is empty or old, and counts only once a majority has filled it")
	}
	if waiting != nil {
		obstacles = append(obstacles, fmt.Sprintf("some groups of %s still wait for the disks that %s had",
			report.Few(waiting), report.Few(slices.SortedFunc(maps.Keys(awaited), clustermap.CompareNames))))
	}
	return slices.Concat(down, old, waiting), obstacles
}

// isReplaced reports whether some group knows a node only by another disk.
func isReplaced(v *clustermap.View, self protocol.Peer) bool {
	return slices.ContainsFunc(v.Configs(), func(c *pb.Config) bool {
		return !protocol.HasMember(c, self) && slices.Contains(protocol.NodesOf(c), self.Node)
	})
}
