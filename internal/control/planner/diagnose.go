package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
)

// diagnosis adds problems to a status.
type diagnosis struct {
	*types.Status
	// runbook is that of the problems which are added next. Each method has its own copy, so setting it there changes no caller's.
	runbook string
}

func (s diagnosis) problem(what, do string) {
	s.Problems = append(s.Problems, types.Problem{What: what, Do: do, Runbook: s.runbook})
}

// nodesProblem adds a problem that names the nodes which have it, if any do.
func (s diagnosis) nodesProblem(has func(types.NodeStatus) bool, what, do string) {
	var names []string
	for _, n := range s.Nodes {
		if has(n) {
			names = append(names, n.Name)
		}
	}
	if len(names) > 0 {
		s.problem(what+": "+report.Few(names), do)
	}
}

// ifServing returns a reassurance only if no group refuses.
func (s diagnosis) ifServing(text string) string {
	if s.Groups.Closed+s.Groups.Unavailable+s.Groups.Unwritable > 0 {
		return ""
	}
	return text
}

// diagnose lists the problems, the worst first.
func (s diagnosis) diagnose(f *fleet, known knowledge, served availability) {
	s.runbook = types.RunbookQuorumLost
	if r := s.Repositories; r != nil && (r.Unavailable > 0 || served.refusesUncounted) {
		what := fmt.Sprintf("repositories that refuse pushes and reads: %d of %d", r.Unavailable, r.Total)
		if r.UncountedGroups > 0 {
			what += "; " + r.Omission()
		}
		s.problem(what, "Their groups have no majority, as follows.")
	}
	s.runbook = types.RunbookVersions
	incompatible := func(n types.NodeStatus) bool { return n.Incompatible }
	s.nodesProblem(incompatible, "nodes that run a version which cannot talk to the gateway that was asked",
		"Finish the upgrade, so that every process runs the same version. Until then, gateways of their own version may still use them.")
	s.runbook = types.RunbookCopiesGone
	if names, displaced := f.returnable(f.closedGroups()); len(displaced) > 0 {
		s.problem("nodes that went back to an earlier data folder, while closed groups are in the one that it replaced: "+report.Few(displaced),
			"Stop them, put that folder back or unmount what covers it, and start them again. Nothing is lost then.")
	} else if len(names) > 0 {
		s.problem("nodes that started on an empty or old disk, while closed groups need the one they had: "+report.Few(names),
			"If their volumes were not mounted, stop these nodes, mount the volumes and start them again. Nothing is lost then.")
	}
	if s.Groups.Closed > 0 {
		s.problem(fmt.Sprintf("closed groups, which have lost most of their disks: %d%s", s.Groups.Closed, closedRepos(s.Closed)),
			"Bring the disks back. Only if they are gone for good, run `quorate control reopen`, which first says what may be lost.")
	}
	s.diagnoseForgotten(f)
	s.diagnoseLeftovers()
	s.diagnoseOverruled()
	if !slices.ContainsFunc(s.Nodes, incompatible) { // Nobody should be advised to give up on nodes that only need an upgrade.
		s.diagnoseRestarts()
		s.diagnoseMajorities(served)
	}
	s.runbook = types.RunbookDisk
	if s.Groups.Unwritable > 0 && s.Repositories != nil {
		s.problem(fmt.Sprintf("repositories that refuse pushes, as too few of their copies can write: %d, in %d groups", s.Repositories.Unwritable, s.Groups.Unwritable),
			"Bring back their nodes that are down, or free space on those that cannot write.")
	}
	s.diagnoseProcesses(known)
	s.diagnoseLags(f)
	s.diagnoseNodes(f)
	s.diagnoseMaintenance(f)
	s.runbook = types.RunbookCopiesBehind
	draining := func(n types.NodeStatus) bool { return n.Drain != nil && n.Groups > 0 }
	switch busy := s.Groups.Moving + s.Groups.Waiting; {
	case busy > 0:
		s.nodesProblem(draining, "nodes being drained",
			"Wait. `quorate nodes drain NAME` shows the progress, and says when a node is safe to stop.")
		s.nodesProblem(func(n types.NodeStatus) bool { return n.RefillingGroups > 0 }, "nodes that started on an empty or old disk, and are being refilled",
			"Wait, and stop no other node: their groups are short of a copy until then.")
		s.problem(fmt.Sprintf("groups moving: %d, and waiting to move: %d", s.Groups.Moving, s.Groups.Waiting),
			"Wait."+s.ifServing(" Pushes and reads go on meanwhile."))
	case s.Groups.Short > s.Groups.Closed:
		s.problem(fmt.Sprintf("groups with fewer than %d copies: %d", s.Settings.Replicas, s.Groups.Short-s.Groups.Closed),
			"Start a node on another machine, or free some space, so that they have somewhere to go.")
		fallthrough
	default:
		s.nodesProblem(draining, "draining, with nowhere for their groups to go",
			"Start or add a node, free some space, or run `quorate nodes undrain NAME`.")
	}
}

func (s diagnosis) diagnoseMajorities(served availability) {
	s.runbook = types.RunbookQuorumLost
	if count := len(slices.DeleteFunc(slices.Clone(served.ofGroup), func(s service) bool { return s != down })); count > 0 {
		s.problem(fmt.Sprintf("groups without a majority up, which refuse pushes and reads: %d", count),
			"Bring their nodes back. If they are running, the gateway that was asked is cut off from them. "+
				"If they are gone for good, run `quorate control reopen NODE...`.")
	}
}

func (s diagnosis) diagnoseForgotten(f *fleet) {
	s.runbook = types.RunbookControl
	forgotten, holders := f.forgotten(), map[string]bool{}
	for _, promisers := range forgotten {
		for _, p := range promisers {
			if !p.Left {
				holders[f.nodes[p.node].Info.Name] = true
			}
		}
	}
	if len(forgotten) == 0 {
		return
	}
	what := fmt.Sprint("groups that have moved since control's map of them: ", len(forgotten))
	if len(holders) > 0 {
		what += "; they are held by " + report.Few(slices.SortedFunc(maps.Keys(holders), clustermap.CompareNames))
	}
	s.problem(what, "Start every node, also those that were added since. If this lasts, run `quorate control restore` with a later snapshot or `map`. "+
		"If there is none, and no node is missing, run `quorate nodes trust NAME...` for every node, which first says what may be lost. "+
		"If it lasts even then, the copies differ: stop the node that is behind and run `quorate nodes remove NAME`.")
}

// diagnoseLeftovers names the repositories that a disk holds and the cluster may not serve (rule 15).
func (s diagnosis) diagnoseLeftovers() {
	s.runbook = types.RunbookCopiesBehind
	cutOff := func(n types.NodeStatus) bool { return n.LeftoverGroups > 0 && (!n.Up || len(n.Unchecked) > 0) }
	s.nodesProblem(cutOff, "nodes that keep groups which have left them, and seem cut off from the cluster",
		"Mend their network. They then check that the members hold as much, and a drain ends. "+
			"If you stop such a node instead, its drain ends without that check, so keep its disk.")
	var names []string
	for _, n := range slices.DeleteFunc(slices.Clone(s.Nodes), cutOff) {
		for _, repo := range n.LeftoverNames {
			names = append(names, repo+" on "+n.Name)
		}
	}
	what := "nodes that keep groups which have left them, as the members have not shown that they hold as much"
	if len(names) > 0 {
		what += " (such as " + report.Few(names) + ")"
	}
	s.nodesProblem(func(n types.NodeStatus) bool { return n.LeftoverGroups > 0 && !cutOff(n) }, what,
		"Keep these disks, and start the nodes that are down. If it lasts, the members lack pushes: undrain the node, and run "+
			"`quorate nodes pin REPO MACHINE...` with its machine among them, so that they copy from it.")
}

// diagnoseRestarts explains why a node that is up does not count yet (rule 20).
func (s diagnosis) diagnoseRestarts() {
	s.runbook = types.RunbookNodeWaits
	var awaited []string
	for _, n := range s.Nodes {
		awaited = append(awaited, n.Awaited...)
	}
	awaited = slices.Compact(slices.SortedFunc(slices.Values(awaited), clustermap.CompareNames))
	s.nodesProblem(func(n types.NodeStatus) bool { return len(n.Awaited) > 0 && n.WaitingGroups > 0 },
		fmt.Sprintf("restarted nodes that wait for %s, which may have the only other copy of their last writes", report.Few(awaited)),
		"Start the nodes that they wait for, on the volumes that those had. If that cannot be done in time, and you are sure that no waiting node's "+
			"data was put back from a snapshot or a backup, run `quorate nodes trust --waiting --accept-loss`.")
	s.nodesProblem(func(n types.NodeStatus) bool { return len(n.Awaited) > 0 && n.WaitingGroups == 0 },
		fmt.Sprintf("nodes that wait for %s, without which a push or a revocation would not survive a disk that is put back", report.Few(awaited)),
		"Start the nodes that they wait for, and every control. If that cannot be done in time, "+
			"run `quorate nodes trust --waiting --accept-loss`.")
	s.nodesProblem(func(n types.NodeStatus) bool { return len(n.Awaited) == 0 && n.WaitingGroups > 0 },
		"restarted nodes that are still asking their peers what they may have lost", "Wait. If it lasts, check the network between them.")
}

func closedRepos(closed []types.ClosedGroup) string {
	var names []string
	for _, group := range closed {
		names = append(names, group.Repos...)
	}
	if len(names) == 0 {
		return ""
	}
	return "; among their repositories are " + report.Few(names)
}

func (s diagnosis) diagnoseProcesses(known knowledge) {
	down := map[string][]string{}
	for _, p := range s.Processes {
		if !p.Up {
			down[p.Role] = append(down[p.Role], p.Name)
		}
	}
	s.runbook = types.RunbookControl
	if !s.ControlUp {
		do := "See that they reach each other and have the gateway's version, and read their logs."
		switch s.ControlFault {
		case controlHasNoMajority:
			do = "Start its members."
		case controlIsFull:
			do = "Quorate's own control frees space by itself. If the etcd is yours, run `etcdctl compact`, `etcdctl defrag` and `etcdctl alarm disarm`."
		}
		s.problem("control "+s.ControlFault+", so nothing moves and gateways cannot be counted",
			do+s.ifServing(" Pushes, reads and failover go on without it."))
	}
	if names := down["control"]; len(names) > 0 {
		s.problem("controls down: "+report.Few(names), "Start them. One that lost its data rejoins by itself from an empty folder.")
	}
	s.runbook = types.RunbookGateway
	if names := down["gateway"]; len(names) > 0 {
		s.problem("gateways down: "+report.Few(names), "Start them, or run `quorate control forget NAME` for one that is retired.")
	}
	for _, p := range s.Processes {
		if p.Up && p.Fault != "" {
			s.problem(fmt.Sprintf("gateway %s %s", p.Name, p.Fault),
				"Read its log. If the cause is on its own machine, send its clients to other gateways meanwhile.")
		}
	}
	s.diagnoseLFS()
	s.runbook = types.RunbookControl
	if s.ControlUp && known.view.Recovery().GetWaiting() {
		what := "control lost data and is taking it back from the nodes, so nothing moves"
		if names := unheard(known.view, func(node string) bool { return known.reports[node].GetTerm() == known.term }); len(names) > 0 {
			what += "; it has not heard from " + report.Few(names)
		}
		s.problem(what, "Start every node, or run `quorate nodes remove NAME` for one that is gone.")
	}
}

func (s diagnosis) diagnoseNodes(f *fleet) {
	s.runbook = types.RunbookNodeDown
	do := fmt.Sprintf("Start them. The groups of a node that is silent for %v move elsewhere if they can; `quorate nodes drain NAME` moves them now.",
		time.Duration(s.Settings.GraceSeconds)*time.Second)
	if f.tooManyMissing() {
		do = "Start them. So many are down that control replaces none unasked; `quorate nodes drain --down` tells it to."
	}
	s.nodesProblem(func(n types.NodeStatus) bool { return !n.Up && n.Groups > 0 }, "nodes down", do)
	s.nodesProblem(func(n types.NodeStatus) bool { return !n.Up && n.Groups+n.LeftoverGroups == 0 }, "nodes down that hold nothing",
		"Start them, or run `quorate nodes remove NAME`.")
	s.nodesProblem(func(n types.NodeStatus) bool { return n.Up && !n.Incompatible && missed(n.SilentSeconds) }, "nodes that run, and do not report to control",
		"They follow no change of the map. Check their network to control and the disks of their state folders, and read their logs.")
	s.nodesProblem(func(n types.NodeStatus) bool { return n.WrongDisk }, "nodes whose disk is not the one in the map",
		"Wait. If it lasts, see in their logs why they cannot report to control.")
	s.runbook = types.RunbookDisk
	s.nodesProblem(func(n types.NodeStatus) bool { return n.Up && n.ReadOnly }, "nodes that cannot write",
		"Free space on their disks or repair them, or run `quorate nodes drain NAME`.")
	s.runbook = types.RunbookCopiesBehind
	// A long backlog holds comparisons back, and is reported as such below.
	s.nodesProblem(func(n types.NodeStatus) bool { return len(n.Unchecked) > 0 && n.Stale == 0 }, "nodes that could not compare themselves with a peer that is up",
		"Ask again. If it lasts, check the network between them; --json names the peers.")
	var stale int
	var names []string
	for _, n := range s.Nodes {
		stale += n.Stale
		for _, repo := range n.StaleNames[:min(len(n.StaleNames), 3-len(names))] {
			names = append(names, repo+" on "+n.Name)
		}
	}
	if what := fmt.Sprint("stale replicas: ", stale); stale > 0 {
		if len(names) > 0 {
			what += ", such as " + report.Few(names)
		}
		s.problem(what, "Wait for repair. If the number does not fall, read those nodes' logs.")
	}
}

// overdue counts the late maintenance of the nodes that are up, and names some.
func (f *fleet) overdue() (count uint32, names []string) {
	for i, c := range f.conditions {
		if c.up {
			count += c.usage.GetOverdue()
			for _, name := range c.usage.GetOverdueNames() {
				names = append(names, name+" on "+f.nodes[i].Info.Name)
			}
		}
	}
	return count, names
}

func (s diagnosis) diagnoseMaintenance(f *fleet) {
	s.runbook = types.RunbookCopiesBehind
	if count, names := f.overdue(); count > 0 {
		s.problem(fmt.Sprintf("overdue maintenance: %d, such as %s", count, strings.Join(names[:min(len(names), report.ShownNames)], ", ")),
			`Look for "maintenance failed" and "repair keeps failing" in those nodes' logs. Erased objects stay on a node until its purge has ended.`)
	}
}
