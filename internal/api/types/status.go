package types

import (
	"cmp"
	"fmt"
	"slices"
)

// RefusingPushes counts the repositories that refuse pushes, whether or not they refuse reads too.
func (r Repositories) RefusingPushes() int { return r.Unavailable + r.Unwritable }

// Omission says what the counts leave out. It is for when there are UncountedGroups.
func (r Repositories) Omission() string {
	return fmt.Sprintf("these numbers leave out the repositories of %d groups that have no copy to count them in", r.UncountedGroups)
}

// NodesCannotServe is in the refusal of /readyz if enough nodes answer. What is left may need an operator.
const NodesCannotServe = "are closed, wait for a node or cannot write"

// RightsInDoubt is in the refusals of a gateway that may have missed a revocation. That too may need an operator.
const RightsInDoubt = "cannot tell who has access"

// CannotReach begins the fault of a gateway that has just refused a repository, whose name follows.
const CannotReach = "cannot reach a majority of the nodes of "

// Drained reports whether the node's drain is finished, so that its disk has nothing that is not elsewhere.
func (n NodeStatus) Drained() bool {
	return n.Drain != nil && n.Groups+n.LeftoverGroups+n.OverruledCount == 0
}

// Waiting reports whether the node is up, but does not count in all its groups since its start.
func (n NodeStatus) Waiting() bool { return n.WaitingGroups+len(n.Awaited) > 0 }

// Version is one version, and the processes that run it.
type Version struct {
	Name      string
	Processes []string
}

// Versions sorts the processes that are up by their versions, the commonest first.
func (s *Status) Versions() (versions []Version) {
	add := func(up bool, process, version string) {
		if !up {
			return
		}
		version = cmp.Or(version, "unknown")
		i := slices.IndexFunc(versions, func(v Version) bool { return v.Name == version })
		if i < 0 {
			i, versions = len(versions), append(versions, Version{Name: version})
		}
		versions[i].Processes = append(versions[i].Processes, process)
	}
	for _, p := range s.Processes {
		add(p.Up && s.ControlUp, p.Name, p.Version)
	}
	for _, n := range s.Nodes {
		add(n.Up, n.Name, n.Version)
	}
	slices.SortStableFunc(versions, func(a, b Version) int { return len(b.Processes) - len(a.Processes) })
	return versions
}

// Drained names the nodes whose drain is finished.
func (s *Status) Drained() (names []string) {
	for _, n := range s.Nodes {
		if n.Drained() {
			names = append(names, n.Name)
		}
	}
	return names
}

// NewestLevel returns the highest level that any process has, and the processes that lacked it when they last ran.
func (s *Status) NewestLevel() (level uint32, lacking []string) {
	all := slices.Clone(s.Processes)
	for _, n := range s.Nodes {
		all = append(all, Presence{Process: Process{Name: n.Name, Level: n.Level}})
	}
	level = s.Level
	for _, p := range all {
		level = max(level, p.Level)
	}
	for _, p := range all {
		if p.Level < level {
			lacking = append(lacking, p.Name)
		}
	}
	return level, lacking
}
