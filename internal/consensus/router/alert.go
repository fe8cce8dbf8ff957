package router

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/protocol"
)

// In a fleet two nodes may exchange nothing for many seconds, while a gateway hears
// from each node all the time. So a group's members learn late that its coordinator is
// slow or gone, and each group's next push would wait for them to find out. A gateway
// that knows asks them for a new coordinator at once. They do not take its word: their
// pre-vote has them ping the old one, and they go by their own measurements.

const (
	// alertAfter lets a short delay pass.
	alertAfter = 100 * time.Millisecond
	// alertGap is the least time between two alerts about one node.
	alertGap = 10 * time.Second
	// At most maxAlerts are sent in a second, which is enough for a machine.
	maxAlerts = 512
	// None is sent while more than maxFailed nodes have failed in a second. Every node notices a zone's loss by itself, and
	// the claims that pushes wait for must go first.
	maxFailed = 64
)

// alerts is what a client has told, and is about to tell, of nodes that are down or slow.
type alerts struct {
	due    []string
	lastAt map[string]time.Time
	// sent counts the alerts since countedFrom, and failed the nodes that were due for one.
	sent, failed int
	countedFrom  time.Time
}

func (c *Client) alertLater(node string) {
	a := &c.alerts
	if c.env.Now().Sub(a.lastAt[node]) < alertGap || slices.Contains(a.due, node) {
		return
	}
	a.due = append(a.due, node)
	if len(a.due) == 1 {
		c.env.After(alertAfter, c.alert)
	}
}

// alert tells each set of nodes once, however many groups they share.
func (c *Client) alert() {
	a, now := &c.alerts, c.env.Now()
	unwell := slices.DeleteFunc(a.due, func(node string) bool { return c.env.Health(node) >= protocol.Recovering })
	a.due = nil
	if now.Sub(a.countedFrom) >= time.Second {
		a.sent, a.failed, a.countedFrom = 0, 0, now
	}
	if a.failed += len(unwell); a.failed > maxFailed {
		return
	}
	told := map[string]bool{}
	for id := uint32(0); id < c.cluster.Groups() && len(unwell) > 0 && a.sent < maxAlerts; id++ {
		g := c.groups[id]
		if g == nil || !slices.Contains(unwell, g.epoch.GetNode()) {
			continue
		}
		config := c.cluster.Config(id)
		members := strings.Join(slices.Sorted(slices.Values(protocol.NodesOf(config))), " ")
		if told[members] {
			continue
		}
		told[members] = true
		if heirs := protocol.Candidates(config, c.env); len(heirs) > 0 && heirs[0] != g.epoch.Node {
			a.lastAt[g.epoch.Node] = now
			a.sent++
			c.env.Send(heirs[0], g.leadRequest(config))
		}
	}
}
