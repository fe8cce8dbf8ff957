// Package report holds the documents in which control describes the cluster to an operator.
package report

import (
	"fmt"
	"strings"
)

// ShownNames bounds the names that a document lists.
const ShownNames = 10

// Status says whether the cluster is healthy and, if not, what to do.
type Status struct {
	// Healthy is set if there are no problems: every process is up, and no replica is stale or moving.
	Healthy  bool      `json:"healthy"`
	Problems []Problem `json:"problems"`
	// ControlUp is false if control has no majority. Then Processes lists only
	// control's addresses, and the rest comes from the gateway's saved map.
	ControlUp bool         `json:"control_up"`
	Planner   string       `json:"planner,omitempty"`
	Processes []Presence   `json:"processes"`
	Nodes     []NodeStatus `json:"nodes"`
	Groups    Groups       `json:"groups"`
	// Repositories is nil if control is down, as it has the nodes' reports.
	Repositories *Repositories `json:"repositories,omitempty"`
	// Busiest has the repositories with the most requests, over all gateways that answered.
	Busiest []Busy `json:"busiest,omitempty"`
	// Closed lists the first few closed groups.
	Closed   []ClosedGroup `json:"closed,omitempty"`
	Pins     []PinStatus   `json:"pins,omitempty"`
	Settings Settings      `json:"settings"`
}

// Problem is one thing that is wrong.
type Problem struct {
	What string `json:"what"`
	Do   string `json:"do"`
}

// NodeStatus describes a node that has not been removed.
type NodeStatus struct {
	Name    string  `json:"name"`
	Address string  `json:"address"`
	Zone    string  `json:"zone"`
	Machine string  `json:"machine"`
	Weight  float64 `json:"weight"`
	Up      bool    `json:"up"`
	// SilentSeconds is how long the planner has missed its reports.
	SilentSeconds int `json:"silent_seconds,omitempty"`
	// WrongDisk is set if it answers from another disk than the map's.
	WrongDisk bool   `json:"wrong_disk,omitempty"`
	Drain     *Drain `json:"drain,omitempty"`
	Groups    int    `json:"groups"`
	Homes     int    `json:"homes"`
	// These are from its last report.
	Repositories uint64 `json:"repositories"`
	FreeBytes    uint64 `json:"free_bytes"`
	TotalBytes   uint64 `json:"total_bytes"`
	NearlyFull   bool   `json:"nearly_full,omitempty"`
	ReadOnly     bool   `json:"read_only,omitempty"`
	// Stale counts its stale replicas, and StaleNames has a few.
	Stale      int      `json:"stale"`
	StaleNames []string `json:"stale_names,omitempty"`
	// Unchecked has a few of the peers that are up, but that it could not compare itself with.
	Unchecked []string `json:"unchecked,omitempty"`
	// Slow is "slow network" or "slow disk" if the gateway finds it so. Other nodes then coordinate and serve in its place.
	Slow string `json:"slow,omitempty"`
	// SlowPeers has a few of the peers that it finds slow.
	SlowPeers []string `json:"slow_peers,omitempty"`
}

// Groups counts the groups that are not at rest.
type Groups struct {
	Total   int `json:"total"`
	Moving  int `json:"moving"`
	Waiting int `json:"waiting"`
	// Short groups have fewer sound members than the cluster's replicas.
	Short int `json:"short"`
	// Unavailable groups have no majority up. Closed ones have lost it for good.
	Unavailable int `json:"unavailable"`
	Closed      int `json:"closed"`
	// Unwritable groups have a majority up, but too few of those can write.
	Unwritable int `json:"unwritable"`
}

// Repositories counts repositories by the worst that is true of them, from the nodes' last reports.
type Repositories struct {
	Total int `json:"total"`
	// Unavailable ones refuse pushes and reads, and Unwritable ones only pushes.
	Unavailable int `json:"unavailable"`
	Unwritable  int `json:"unwritable"`
	// Short ones are served, but have fewer copies that are up and can write than the cluster's replicas.
	Short int `json:"short"`
}

// Busy is a repository, and the least number of Git requests that it had in this minute and the last.
type Busy struct {
	Repo     string `json:"repo"`
	Requests int    `json:"requests"`
}

// ClosedGroup is a group that has lost a majority of its members for good.
type ClosedGroup struct {
	Group     uint32   `json:"group"`
	Survivors []string `json:"survivors"`
	// Repos has the repositories that a survivor holds, if one could be asked.
	Repos []string `json:"repos"`
}

// PinStatus is a repository that is kept on chosen machines.
type PinStatus struct {
	Repo     string   `json:"repo"`
	Group    uint32   `json:"group"`
	Machines []string `json:"machines"`
}

// Process is a gateway or a member of control.
type Process struct {
	Name string `json:"name"`
	// Role is "gateway" or "control".
	Role    string `json:"role"`
	Address string `json:"address,omitempty"`
}

// Presence says whether a process answered just now.
type Presence struct {
	Process
	Up bool `json:"up"`
	// Busiest is a gateway's part of Status.Busiest.
	Busiest []Busy `json:"-"`
}

// Drain is the progress of emptying a node.
type Drain struct {
	Node string `json:"node"`
	// The node is safe to stop once no groups are left.
	GroupsLeft    int `json:"groups_left"`
	GroupsAtStart int `json:"groups_at_start"`
	// SecondsLeft is zero until there is progress to judge by.
	SecondsLeft int `json:"seconds_left,omitempty"`
}

// Settings are what an operator may change while the cluster runs.
type Settings struct {
	Replicas     uint32 `json:"replicas"`
	GraceSeconds uint32 `json:"grace_seconds"`
	MovesPerNode uint32 `json:"moves_per_node"`
}

// Reopening says what reopening the closed groups means.
type Reopening struct {
	// Lost lists the nodes whose disks become dead for good.
	Lost []string `json:"lost"`
	// Returnable lists the nodes that now run on other disks. Until the groups are
	// reopened, their former disks would be members again if they came back intact.
	Returnable []string `json:"returnable,omitempty"`
	// Groups counts the groups, Emptied those of them with no survivor, and Closed lists them.
	Groups  int           `json:"groups"`
	Emptied int           `json:"emptied"`
	Closed  []ClosedGroup `json:"closed"`
	Done    bool          `json:"done"`
}

// Few joins the first few of names, and says how many it left out.
func Few(names []string) string {
	if len(names) <= ShownNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:ShownNames], ", "), len(names)-ShownNames)
}
