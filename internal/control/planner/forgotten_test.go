package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

func TestAGroupWithForgottenMovesGoesOnlyToThoseThatHoldIt(t *testing.T) {
	type promises = map[string]*clustermap.Promised
	left, holds := &clustermap.Promised{Version: 9, Left: true}, &clustermap.Promised{Version: 8, Digest: 1}
	behind, recorded := &clustermap.Promised{Version: 5, Digest: 2}, &clustermap.Promised{Version: 8, Digest: 1, Recorded: true}
	for name, c := range map[string]struct {
		promises promises
		down     string
		want     []string
		// doubted has no word of an operator, and restarted has one for an earlier start.
		doubted, restarted string
	}{
		"all agree":             {promises: promises{"node1": left, "node2": left, "node3": holds, "node4": holds, "node5": recorded}, want: []string{"node3", "node4", "node5"}},
		"no move took effect":   {promises: promises{"node1": holds, "node4": behind}, want: []string{"node1", "node2", "node3"}},
		"the holders are away":  {promises: promises{"node1": left, "node2": left, "node3": left}, doubted: "node2"},
		"the group is empty":    {promises: promises{"node1": left, "node2": left, "node3": left, "node4": {Version: 8}}, want: []string{"node1", "node2", "node3"}},
		"all but one are away":  {promises: promises{"node1": left, "node2": left, "node3": holds}},
		"one has no word":       {promises: promises{"node1": left, "node2": holds, "node3": holds}, doubted: "node2"},
		"a word is old":         {promises: promises{"node1": left, "node2": holds, "node3": holds}, restarted: "node2"},
		"a node is down":        {promises: promises{"node1": left, "node2": left, "node3": holds, "node4": holds}, down: "node5"},
		"the copies differ":     {promises: promises{"node1": left, "node2": behind, "node3": holds, "node4": holds}},
		"two of five have more": {promises: promises{"node1": recorded, "node2": recorded, "node3": holds, "node4": holds, "node5": holds}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPaper(t, 3, 1)
			p.write(p.view.Finalize(protocol.NewestLevel))
			p.add()
			p.add()
			p.edit(t, "node1", func(n *clustermap.Node) { n.State = clustermap.State_DRAINING })
			for node, promised := range c.promises {
				word, now := &pb.Watermark{Disk: 1, Starts: 1}, &pb.Watermark{Disk: 1, Starts: 1}
				if node == c.restarted {
					now.Starts++
				}
				if node != c.doubted {
					p.edit(t, node, func(n *clustermap.Node) { n.Trusted = word })
				}
				p.conditions[node] = condition{up: true, watermark: now, usage: &clustermap.Usage{Promised: []*clustermap.Promised{promised}}}
			}
			delete(p.conditions, c.down)
			rows := p.plan()
			if c.want == nil {
				require.Empty(t, rows)
				return
			}
			require.Len(t, rows, 1)
			require.ElementsMatch(t, c.want, protocol.NodesOf(rows[0].Config))
			require.Greater(t, rows[0].Version, left.Version)
			require.Equal(t, c.promises["node5"] == recorded, protocol.ResetAfter(rows[0].Config, &pb.State{Position: 1}).GetAfterDoubt())
			p.settle()
			require.Zero(t, p.held("node1"), "the group moves again")
		})
	}
}
