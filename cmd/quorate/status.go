package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/tools/provision"
)

// These keep the status on one screen.
const shownZones, shownBusiest = 8, 3

type statusCommand struct {
	clusterFlags
	Wait time.Duration `placeholder:"D" help:"Ask again until the cluster is healthy, for at most this long, such as 60s."`
}

func (c *statusCommand) Run(s *session) error {
	planned, err := provision.PlannedNodes(c.folder())
	if err != nil {
		return err
	}
	status, err := s.Status(s.ctx, c.Wait, planned...)
	if err != nil {
		return err
	}
	if err := output(s.json, status, func(w io.Writer) { printStatus(w, &status) }); err != nil || status.Healthy {
		return err
	}
	return errors.New("the cluster is not healthy")
}

// tally counts processes, and those that are up.
type tally struct{ up, all int }

func (t tally) with(up bool) tally {
	t.all++
	if up {
		t.up++
	}
	return t
}

func (t tally) String() string { return fmt.Sprintf("%d of %d up", t.up, t.all) }

func printStatus(w io.Writer, s *types.Status) {
	roles, zones := map[string]tally{}, map[string]tally{}
	for _, p := range s.Processes {
		roles[p.Role] = roles[p.Role].with(p.Up)
	}
	var replicas uint64
	var stale int
	var full, waiting []string
	for _, n := range s.Nodes {
		roles["node"], zones[n.Zone] = roles["node"].with(n.Up), zones[n.Zone].with(n.Up)
		replicas, stale = replicas+n.Repositories, stale+n.Stale
		if n.Waiting() {
			waiting = append(waiting, n.Name)
		}
		if n.NearlyFull {
			full = append(full, n.Name)
		}
	}
	if s.ControlUp {
		fmt.Fprintf(w, "Controls\t%v; %s plans\nGateways\t%v\n", roles["control"], s.Planner, roles["gateway"])
	} else {
		fmt.Fprintf(w, "Controls\t%v; control %s\nGateways\tunknown\n", roles["control"], cmp.Or(s.ControlFault, "could not be asked"))
	}
	fmt.Fprintf(w, "Nodes\t%v\n", roles["node"])
	if len(zones) > 1 && len(zones) <= shownZones {
		for _, zone := range slices.Sorted(maps.Keys(zones)) {
			fmt.Fprintf(w, "  zone %q\t%v\n", zone, zones[zone])
		}
	}
	if len(waiting) > 0 {
		fmt.Fprintf(w, "  waiting\t%s\n", report.Few(waiting))
	}
	if len(full) > 0 {
		fmt.Fprintf(w, "  nearly full\t%s\n", report.Few(full))
	}
	if drained := s.Drained(); len(drained) > 0 {
		fmt.Fprintf(w, "  drained\t%s\n", report.Few(drained))
	}
	printSlow(w, s.Nodes)
	printVersions(w, s)
	fmt.Fprintf(w, "Groups\t%d of %d replicas each; %d moving, %d waiting", s.Groups.Total, s.Settings.Replicas, s.Groups.Moving, s.Groups.Waiting)
	if s.Groups.Gathering > 0 {
		fmt.Fprintf(w, ", %d gathering", s.Groups.Gathering)
	}
	fmt.Fprintln(w)
	if trusted := s.Settings.TrustDisks; trusted != nil && *trusted {
		fmt.Fprintln(w, "Disks\ttrusted never to be put back to an older copy")
	}
	if s.ControlUp {
		fmt.Fprintf(w, "Replicas\t%d at the last report; %d stale\n", replicas, stale)
	}
	printStorage(w, s.Storage)
	printRepositories(w, s, stale)
	printRegions(w, s)
	if s.Healthy {
		fmt.Fprintln(w, "\nHealthy.")
	}
	for _, p := range s.Problems {
		fmt.Fprintf(w, "\n* %s\n  %s\n", p.What, p.Do)
	}
}

func printVersions(w io.Writer, s *types.Status) {
	for _, v := range s.Versions() {
		fmt.Fprintf(w, "Version\t%s: %s\n", v.Name, report.Few(v.Processes))
	}
	switch level, lacking := s.NewestLevel(); {
	case level == s.Level || !s.ControlUp:
	case len(lacking) > 0:
		fmt.Fprintf(w, "Upgrade\tfrom level %d to %d; not yet on %s\n", s.Level, level, report.Few(lacking))
	default:
		fmt.Fprintf(w, "Upgrade\tfrom level %d to %d; run `quorate control finalize` to finish it\n", s.Level, level)
	}
}

func printStorage(w io.Writer, s *types.Storage) {
	if s == nil || s.TotalBytes == 0 {
		return
	}
	fmt.Fprintf(w, "Storage\t%s of %s used, %d%%; the fullest disk is %s's, with %d%%\n",
		humanize.Bytes(s.UsedBytes), humanize.Bytes(s.TotalBytes), 100*s.UsedBytes/s.TotalBytes, s.Fullest, s.FullestPercent)
	if s.FullInDays != nil && s.GrowthBytesPerDay != nil {
		lasts := fmt.Sprintf("%g days", *s.FullInDays)
		if *s.FullInDays > 365 {
			lasts = "over a year"
		}
		fmt.Fprintf(w, "  growth\t%s a day, which fills it in %s\n", humanize.Bytes(uint64(*s.GrowthBytesPerDay)), lasts)
	}
}

func printRepositories(w io.Writer, s *types.Status, stale int) {
	r := s.Repositories
	if r == nil {
		fmt.Fprintln(w, "Repositories\tunknown")
		return
	}
	short := fmt.Sprint(r.Short)
	if stale > 0 {
		short = "at least " + short
	}
	refusing := fmt.Sprintf("%d refusing pushes, %d refusing reads too", r.RefusingPushes(), r.Unavailable)
	if s.RegionRefuses() == types.RefusesSome {
		refusing = "an unknown number refusing clients"
	}
	fmt.Fprintf(w, "Repositories\t%d; %s, %s served with too few copies\n", r.Total, refusing, short)
	if r.UncountedGroups > 0 {
		fmt.Fprintf(w, "  incomplete\t%s\n", r.Omission())
	}
	for _, busy := range s.Busiest[:min(len(s.Busiest), shownBusiest)] {
		fmt.Fprintf(w, "  busy\t%s: %d requests in the last 1 to 2 minutes\n", busy.Repo, busy.Requests)
	}
	for _, busy := range s.BusiestTenants[:min(len(s.BusiestTenants), shownBusiest)] {
		fmt.Fprintf(w, "  tenant\t%s: %d requests in the last 1 to 2 minutes\n", busy.Prefix, busy.Requests)
	}
}

// printSlow names the slow nodes, and the slow links between the others. The cluster works round both.
func printSlow(w io.Writer, nodes []types.NodeStatus) {
	byCause, isSlow := map[string][]string{}, map[string]bool{}
	for _, n := range nodes {
		isSlow[n.Name] = n.Slow != "" || n.Stale > 0 // Repair delays a node's answers, which is no fault of its links.
		if n.Slow != "" {
			byCause[n.Slow] = append(byCause[n.Slow], n.Name)
		}
	}
	for _, n := range nodes {
		for _, peer := range n.SlowPeers {
			if !isSlow[n.Name] && !isSlow[peer] {
				byCause["slow link"] = append(byCause["slow link"], n.Name+" to "+peer)
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(byCause)) {
		fmt.Fprintf(w, "  %s\t%s\n", cause, report.Few(byCause[cause]))
	}
}
