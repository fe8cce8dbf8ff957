package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/base/wake"
	"quorate/internal/control/planner"
)

type nodesCommand struct {
	clusterFlags
	List    nodesList    `cmd:"" help:"List the nodes and what they hold."`
	Drain   nodesDrain   `cmd:"" help:"Move every group off nodes, and say when they are safe to stop."`
	Undrain nodesUndrain `cmd:"" help:"Let nodes that were drained or removed take groups again."`
	Remove  nodesRemove  `cmd:"" help:"Take out nodes that are empty or down."`
	Trust   nodesTrust   `cmd:"" help:"Vouch for the disks of restarted nodes, so that they stop waiting for peers that are away."`
	Pin     nodesPin     `cmd:"" help:"Keep a repository, and the others of its group, on chosen machines."`
	Unpin   nodesUnpin   `cmd:"" help:"Lift a pin."`
}

type nodesList struct{}

func (*nodesList) Run(s *session) error {
	status, err := s.Status(s.ctx, 0)
	if err != nil {
		return err
	}
	list := struct {
		Nodes []types.NodeStatus `json:"nodes"`
		Pins  []types.PinStatus  `json:"pins,omitempty"`
		Hot   []types.HotStatus  `json:"hot,omitempty"`
	}{status.Nodes, status.Pins, status.Hot}
	return output(s.json, list, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tSTATE\tZONE\tMACHINE\tADDRESS\tWEIGHT\tGROUPS\tHOMES\tREPOS\tSTALE\tFREE")
		for _, n := range list.Nodes {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%g\t%d\t%d\t%d\t%d\t%.1f GB\n", n.Name, nodeState(n), cmp.Or(n.Zone, "-"), n.Machine,
				n.Address, n.Weight, n.Groups, n.Homes, n.Repositories, n.Stale, float64(n.FreeBytes)/1e9)
		}
		for _, pin := range list.Pins {
			fmt.Fprintf(w, "%s is pinned to %s\n", pin.Repo, strings.Join(pin.Machines, ", "))
		}
		for _, hot := range list.Hot {
			fmt.Fprintf(w, "%s is hot, on %s\n", hot.Repo, strings.Join(hot.Nodes, ", "))
		}
	})
}

func nodeState(n types.NodeStatus) string {
	state := "down"
	if n.Up {
		state = "up"
	}
	switch {
	case n.Incompatible:
		return state + ",other-version"
	case n.Drained():
		return state + ",drained"
	case n.Drain != nil:
		return state + ",draining"
	case n.Waiting():
		return state + ",waiting"
	case n.ReadOnly:
		return state + ",read-only"
	case n.NearlyFull:
		return state + ",full"
	}
	return state
}

type nodesDrain struct {
	Nodes  []string `arg:"" optional:"" name:"node"`
	Down   bool     `help:"Also drain every node that is down, which replaces them now."`
	NoWait bool     `help:"Start the drain, and return."`
}

func (c *nodesDrain) Run(s *session) error {
	if c.Down {
		down, err := downNodes(s)
		if err != nil {
			return err
		}
		if c.Nodes = append(c.Nodes, down...); len(c.Nodes) == 0 {
			return errors.New("no node is down")
		}
	}
	if err := s.DrainNodes(s.ctx, types.NodesRequest{Nodes: c.Nodes}); err != nil || c.NoWait {
		return s.done(err, "Draining. `quorate nodes list` shows \"drained\" when it is safe to stop.")
	}
	return c.follow(s)
}

// downNodes returns those that neither the gateway nor control hears. It waits for control to miss one that has just died.
func downNodes(s *session) ([]string, error) {
	for began := time.Now(); ; {
		asked := time.Now()
		status, err := s.Status(s.ctx, 0)
		if err != nil {
			return nil, err
		}
		if !status.ControlUp {
			return nil, errors.New("control could not be asked; `quorate status` says what to do")
		}
		down, unclear := planner.Down(&status)
		switch {
		case len(unclear) == 0:
			return down, nil
		case asked.Sub(began) > planner.MissedWithin(len(status.Nodes)+len(status.Removed)):
			return nil, planner.OutOfReach(unclear)
		}
		if err := wake.After(s.ctx, time.Second); err != nil {
			return nil, err
		}
	}
}

// follow prints progress until the nodes are empty.
func (c *nodesDrain) follow(s *session) error {
	const stuckAfter, obstacleGap = 30 * time.Second, 5 * time.Second
	var told types.Problem
	c.Nodes = slices.Compact(slices.Sorted(slices.Values(c.Nodes)))
	for last, changed := -1, time.Now(); ; {
		list, err := s.ListDrains(s.ctx)
		if err != nil {
			return fmt.Errorf("the drain goes on, and this command follows it again: %w", err)
		}
		list.Drains = slices.DeleteFunc(list.Drains, func(d types.Drain) bool { return !slices.Contains(c.Nodes, d.Node) })
		if len(list.Drains) < len(c.Nodes) {
			return errors.New("one of these nodes has been undrained or removed")
		}
		var left, total, seconds int
		var keepers []string
		var obstacle *types.Problem
		for _, d := range list.Drains {
			if d.OverruledCount > 0 {
				keepers = append(keepers, d.Node)
			}
			obstacle = cmp.Or(obstacle, d.Obstacle)
			left, total, seconds = left+d.GroupsLeft, total+d.GroupsAtStart, max(seconds, d.SecondsLeft)
		}
		switch {
		case left == 0 && len(keepers) > 0:
			return fmt.Errorf("the groups have moved, but copies of pushes that the cluster went on without are still on %s; `quorate status` says what to do", report.Few(keepers))
		case left == 0:
			return output(s.json, list, func(w io.Writer) { fmt.Fprintf(w, "Drained, and safe to stop: %s\n", report.Few(c.Nodes)) })
		case obstacle != nil && (told.What == "" || time.Since(changed) > obstacleGap && *obstacle != told):
			fmt.Fprintln(os.Stderr, obstacle.What)
			if obstacle.Do != told.Do {
				fmt.Fprintln(os.Stderr, "  "+obstacle.Do)
			}
			told, changed = *obstacle, time.Now()
		case left != last && seconds == 0:
			fmt.Fprintf(os.Stderr, "%d groups to move\n", left)
		case left != last:
			fmt.Fprintf(os.Stderr, "%d of %d groups moved, about %v left\n", total-left, total, time.Duration(seconds)*time.Second)
		case time.Since(changed) > stuckAfter:
			fmt.Fprintf(os.Stderr, "no group has finished in %v; `quorate status` shows what is moving, and what a node keeps\n", stuckAfter)
			changed = time.Now()
		}
		if left != last {
			last, changed = left, time.Now()
		}
		if wake.After(s.ctx, time.Second) != nil {
			return errors.New("interrupted; the drain goes on")
		}
	}
}

type nodeNames struct {
	Nodes []string `arg:"" name:"node"`
}

type nodesUndrain struct{ nodeNames }

func (c *nodesUndrain) Run(s *session) error {
	return s.done(s.UndrainNodes(s.ctx, types.NodesRequest{Nodes: c.Nodes}), "Taking groups again: "+report.Few(c.Nodes))
}

type nodesRemove struct {
	nodeNames
	Wiped bool `help:"Say that their disks have been wiped or destroyed, now or since an earlier removal. Until then repo erase names them."`
}

func (c *nodesRemove) Run(s *session) error {
	return s.done(s.RemoveNodes(s.ctx, types.RemoveRequest{Nodes: c.Nodes, Wiped: c.Wiped}), "Removed: "+report.Few(c.Nodes))
}

type nodesTrust struct {
	Nodes      []string `arg:"" optional:"" name:"node"`
	Waiting    bool     `help:"Vouch for every node that waits, in place of those named."`
	AcceptLoss bool     `help:"Do it. Without this the command only says what may be lost."`
}

func (c *nodesTrust) Run(s *session) error {
	if c.Waiting == (len(c.Nodes) > 0) {
		return errors.New("name the nodes that wait, or give --waiting")
	}
	if c.Waiting {
		status, err := s.Status(s.ctx, 0)
		if err != nil {
			return err
		}
		for _, n := range status.Nodes {
			if n.Up && len(n.Awaited) > 0 {
				c.Nodes = append(c.Nodes, n.Name)
			}
		}
		if c.Nodes == nil {
			return s.done(nil, "No node waits for a peer.")
		}
	}
	return s.done(s.TrustNodes(s.ctx, types.TrustRequest{Nodes: c.Nodes, AcceptLoss: c.AcceptLoss}), "Trusted until their next start: "+report.Few(c.Nodes))
}

type nodesPin struct {
	Repo     string   `arg:""`
	Machines []string `arg:"" name:"machine" help:"At least as many as there are replicas."`
}

func (c *nodesPin) Run(s *session) error {
	return s.done(s.PinRepo(s.ctx, types.PinRequest{Repo: c.Repo, Machines: c.Machines}), "Pinned")
}

type nodesUnpin struct {
	Repo string `arg:""`
}

func (c *nodesUnpin) Run(s *session) error {
	return s.done(s.PinRepo(s.ctx, types.PinRequest{Repo: c.Repo}), "Unpinned")
}
