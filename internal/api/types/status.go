package types

// RefusingPushes counts the repositories that refuse pushes, whether or not they refuse reads too.
func (r Repositories) RefusingPushes() int { return r.Unavailable + r.Unwritable }

// CannotReach begins the fault of a gateway that has just refused a repository, whose name follows.
const CannotReach = "cannot reach a majority of the nodes of "

// Drained reports whether the node's drain is finished, so that its disk has nothing that is not elsewhere.
func (n NodeStatus) Drained() bool {
	return n.Drain != nil && n.Groups+n.LeftoverGroups+n.OverruledCount == 0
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
