package clustermap

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// A node that has no news rests between reports. Its writes are no news, so control's load does not follow the pushes:
// the peers and gateways that took part in a write are its witnesses (rule 16). Invariants:
//   - A node skips a report only if control knows of its present start, and the node has followed control without a break since.
//   - The last report says how long the rest may be, and the planner counts silence from its end.
//   - No node rests while one of its groups is moving, as a move needs its members' reports and a quick notice of their failure.

const (
	// The longest rest grows by a second for every nodesPerRestSecond nodes, which keeps control's load level, up to maxRestSeconds.
	nodesPerRestSecond = 40
	maxRestSeconds     = 90
	// Free space is news once it has changed by one part in this many of the disk.
	freeSpaceParts = 200
	// A group's heat is news once it has changed by this share of the processors.
	heatStep = 0.1
)

// LongestRest is that of a cluster that has ever had so many nodes. It is zero in a small one.
func LongestRest(nodes int) time.Duration {
	return time.Duration(min(nodes/nodesPerRestSecond, maxRestSeconds)) * time.Second
}

func (v *View) longestRest() time.Duration { return LongestRest(v.nodes) }

// restAfter returns the seconds of rest that a report announces. They vary, so that a fleet does not stay in step.
func (v *View) restAfter(previous, report *Report) uint32 {
	longest := uint32(v.longestRest().Seconds())
	if !previous.says(report.Watermark, report.Usage) {
		return 0
	}
	return longest - rand.Uint32N(longest/2+1)
}

// Rest returns how much later than usual the node's next report may come.
func (r *Report) Rest() time.Duration { return time.Duration(r.GetRestSeconds()) * time.Second }

// says reports whether a watermark and a usage have no news beside r.
func (r *Report) says(watermark *pb.Watermark, usage *Usage) bool {
	old := r.GetUsage().CloneVT()
	if old == nil || r.Watermark.GetDisk() != watermark.Disk || r.Watermark.GetStarts() != watermark.Starts {
		return false
	}
	near := func(a, b uint64) bool { return max(a, b)-min(a, b) <= old.TotalBytes/freeSpaceParts }
	if !near(old.FreeBytes, usage.FreeBytes) || !near(old.TotalBytes, usage.TotalBytes) || heatDiffers(old.Heat, usage.Heat) {
		return false
	}
	old.FreeBytes, old.TotalBytes, old.Heat = usage.FreeBytes, usage.TotalBytes, usage.Heat
	old.Repositories, old.GroupSizes, old.Footprint = usage.Repositories, usage.GroupSizes, usage.Footprint
	return old.EqualVT(usage)
}

func heatDiffers(before, now []*Heat) bool {
	change := map[uint32]float64{}
	for _, h := range before {
		change[h.Group] = -h.Share
	}
	for _, h := range now {
		change[h.Group] += h.Share
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(change)), func(share float64) bool { return math.Abs(share) >= heatStep })
}

// helpsToMove reports whether one of a node's groups is moving.
func (c *Client) helpsToMove(node string) bool {
	groups := c.Map()
	return groups != nil && groups.HelpsToMove(node)
}

// rest is a report that control has taken, and what it was based on.
type rest struct {
	report *Report
	until  time.Time
	synced *Loaded
	// row is the node's own. A change to it may end the node's run, which the node learns by reporting.
	row *Row
}

// resting returns the rest in progress, or nil.
func (c *Client) resting() *rest {
	r, view := c.rest.Load(), c.View()
	if r == nil || !time.Now().Before(r.until) || r.synced != c.synced.Load() ||
		view.Like(r.row).GetVersion() != r.row.Version || c.helpsToMove(r.row.Node.Info.Name) {
		return nil
	}
	return r
}

// MaySkipReport reports whether a node may leave out a periodic report.
func (c *Client) MaySkipReport(watermark *pb.Watermark, usage *Usage) bool {
	r := c.resting()
	return r != nil && r.report.says(watermark, usage)
}
