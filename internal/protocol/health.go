package protocol

import (
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// Health is how well a node has been answering this process, worst first. It
// decides who is asked to coordinate or to serve, and never what counts toward a majority.
type Health int

const (
	// Down means that the node is not serving, or has been silent for long.
	Down Health = iota
	// Overdue means that its answer to a ping, or a write to its disk, is late right now, or that it reaches none of its peers.
	Overdue
	// SlowNetwork means that round trips to it, or from it to its peers, take far longer than other nodes'.
	SlowNetwork
	// SlowDisk means that its durable writes do.
	SlowDisk
	// Recovering means that it has just returned, or has many replicas to repair.
	Recovering
	// Relapsed means that it is well, but has been slow again and again. It is as good as steady, except that it does not yet get its groups back.
	Relapsed
	// Steady means none of those.
	Steady
)

func (h Health) String() string {
	return [...]string{"down", "overdue", "slow network", "slow disk", "recovering", "relapsed", "steady"}[h]
}

// IsSlow reports whether the node is up, but should give up what it coordinates.
func (h Health) IsSlow() bool { return h > Down && h < Recovering }

// IsLastinglySlow is IsSlow for more than a moment.
func (h Health) IsLastinglySlow() bool { return h == SlowNetwork || h == SlowDisk }

// Candidates returns the group's nodes that are up, the healthiest first. Among
// equals the group's home leads, so that all processes tend to choose alike.
func Candidates(c *pb.Config, env Env) []string {
	nodes := slices.DeleteFunc(NodesOf(c), func(node string) bool { return env.UpFor(node) == 0 })
	SortByHealth(nodes, c, env)
	return nodes
}

// SortByHealth puts the healthiest of a group's nodes first, and keeps the order of equals.
func SortByHealth(nodes []string, c *pb.Config, env Env) {
	healths := make([]Health, 0, 8) // Each is asked for once.
	for i, node := range nodes {
		for healths = append(healths, HealthIn(c, env, node)); i > 0 && healths[i] > healths[i-1]; i-- {
			nodes[i-1], nodes[i], healths[i-1], healths[i] = nodes[i], nodes[i-1], healths[i], healths[i-1]
		}
	}
}

// HealthIn is a node's health as a member of a group. One whose disk the group has yet to fill is recovering, and none is relapsed.
func HealthIn(c *pb.Config, env Env, node string) Health {
	health := env.Health(node)
	if IsAdded(c, node) || IsStranger(c, env, node) {
		return min(health, Recovering)
	}
	if health == Relapsed {
		return Steady
	}
	return health
}

// Avoids reports whether a group is better off without node as its coordinator. It is if the
// node is down. It is too if the node is slow, a majority answers without it, and one of those is not slow.
func Avoids(c *pb.Config, env Env, node string) bool {
	if health := env.Health(node); !health.IsSlow() {
		return health == Down
	}
	answers := func(m *pb.Member) bool { return m.Node != node && env.Health(m.Node) > Overdue }
	isWell := func(m *pb.Member) bool { return env.Health(m.Node) >= Recovering }
	return HasMajority(c, answers) && slices.ContainsFunc(c.Members, isWell)
}

// Load is the part of an Env that says how nodes are keeping up.
type Load interface {
	Backlog(node string) time.Duration
	Health(node string) Health
}

// BacklogOf returns the backlog that no majority of nodes is under. One node's holds nothing up while the others answer.
// A node that does not answer counts as having the longest, since a majority must do without it.
func BacklogOf(nodes []string, load Load) time.Duration {
	backlogs, longest := make([]time.Duration, 0, 8), time.Duration(0)
	for _, node := range nodes {
		backlog := load.Backlog(node)
		backlogs, longest = append(backlogs, backlog), max(longest, backlog)
	}
	if longest == 0 {
		return 0
	}
	for i, node := range nodes {
		if load.Health(node) <= Overdue {
			backlogs[i] = longest
		}
	}
	slices.Sort(backlogs)
	return backlogs[len(backlogs)/2]
}

// MaxCatchUp is how much longer a request waits for a replica that a majority needs, while that gets further in catching up.
const MaxCatchUp = time.Minute
