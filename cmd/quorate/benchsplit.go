package main

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/tools/bench/report"
)

type splitCommand struct {
	Waits    []string                 `arg:"" type:"existingfile" help:"Files that --waits wrote."`
	Period   map[string]report.Window `required:"" placeholder:"NAME=FROMs-TOs" help:"Report this period, in Unix time. It may be repeated."`
	Machines []string                 `and:"touched" placeholder:"NAME" help:"Report the repositories that had a replica on these machines apart."`
	Map      string                   `and:"touched" type:"existingfile" placeholder:"FILE" help:"What 'control snapshot' wrote before the fault."`
	Without  uint16                   `placeholder:"N" help:"Leave out this many of the busiest repositories."`
	Logs     []string                 `type:"existingfile" placeholder:"FILE" help:"Gateways' access logs, compressed with gzip. With them each row is split into the steps of its pushes."`
	JSON     bool                     `help:"Print JSON."`
}

func (c *splitCommand) Run() error {
	touched, err := c.touched()
	if err != nil {
		return err
	}
	waits, err := report.LoadWaits(c.Waits)
	if err != nil {
		return err
	}
	waits.DropBusiest(int(c.Without))
	var periods []report.Period
	for name, window := range c.Period {
		periods = append(periods, report.Period{Name: name, Window: window})
	}
	slices.SortFunc(periods, func(a, b report.Period) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	if len(c.Logs) > 0 {
		steps, err := waits.SplitSteps(periods, touched, c.Logs)
		if err != nil {
			return err
		}
		return output(c.JSON, steps, steps.WriteText)
	}
	rows := waits.Split(periods, touched)
	return output(c.JSON, rows, rows.WriteText)
}

// touched returns a test for having a replica on the machines, or nil if there are none.
func (c *splitCommand) touched() (func(repo string) bool, error) {
	if c.Map == "" {
		return nil, nil
	}
	view, err := clustermap.ReadCopy(c.Map)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Map, err)
	}
	for _, machine := range c.Machines {
		if !slices.ContainsFunc(view.Nodes(), func(n *clustermap.Node) bool { return n.Info.Machine == machine }) {
			return nil, fmt.Errorf("no node is on a machine named %q", machine)
		}
	}
	return func(repo string) bool {
		nodes := protocol.NodesOf(view.Config(protocol.GroupOf(repo, view.Cluster().Groups)))
		return slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(c.Machines, view.Node(node).GetInfo().GetMachine()) })
	}, nil
}
