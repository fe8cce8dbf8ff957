package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/placement"
)

const (
	defaultGrace        = 15 * time.Minute
	defaultMovesPerNode = 500
	// versionGap is more versions than a group could have had that no node remembers.
	versionGap = 1 << 20
)

// bootstrap makes the first placement, once the first nodes have reported.
func (p *planner) bootstrap(ctx context.Context) error {
	at, err := p.link.load(ctx)
	// In a recovery the placement is on its way back from the nodes.
	if err != nil || at.view.Cluster() != nil || at.view.recovery() != nil {
		return err
	}
	f := newFleet(at.view, p.condition)
	configs, obstacle := f.firstPlacement(p.config.Groups, p.config.Replicas, p.config.InitialNodes)
	if obstacle != p.unplaced && obstacle != "" && time.Since(p.began) > 2*time.Second {
		p.log.Warn("not ready", "reason", obstacle)
		p.unplaced = obstacle
	}
	if obstacle != "" {
		return nil
	}
	// No client takes in a group's row until the cluster's exists, so an earlier attempt's may be overwritten.
	if n, err := p.link.swap(ctx, at.view, configs, p.reigning(), holds(recoveryRow, nil)); err != nil || n < len(configs) {
		return err
	}
	row := revise(clusterRow, nil)
	row.Cluster = &Cluster{
		Format: format, Id: rand.Uint64(), Groups: p.config.Groups, Replicas: uint32(p.config.Replicas), Rules: f.rules(),
		GraceSeconds: uint32(defaultGrace.Seconds()), MovesPerNode: defaultMovesPerNode,
	}
	for {
		if at, err = p.link.load(ctx); err != nil || at.view.Cluster() != nil || at.view.recovery() != nil || at.term != p.term {
			return err
		}
		view, _ := at.view.with([]*Row{row})
		reply, err := p.link.txn(ctx, append(at.current(), p.reigning()), append(checkpoint(view), put(row), touchHead())...)
		if err != nil {
			return err
		}
		if reply.Succeeded {
			p.log.Info("placed every group", "groups", p.config.Groups, "nodes", len(f.nodes))
			return nil
		}
	}
}

// firstPlacement returns the groups' first rows, or what stands in their way.
func (f *fleet) firstPlacement(groups uint32, replicas, initialNodes int) (rows []*Row, obstacle string) {
	places := f.places()
	machines, up := map[string]bool{}, 0
	for i, c := range f.conditions {
		if c.usage.GetRepositories() > 0 {
			return nil, fmt.Sprintf("%s holds repositories, but control has no map of them: run `quorate control restore`, or start a process that has its saved map", f.nodes[i].Info.Name)
		}
		if f.takes(i) {
			machines[places[i].Machine] = true
			up++
		}
	}
	if up < initialNodes {
		return nil, fmt.Sprintf("%d of the first %d nodes have started (initial_nodes)", up, initialNodes)
	}
	if len(machines) < replicas {
		return nil, fmt.Sprintf("%d replicas need %d machines, and the nodes that have started are on %d: start more, or give each its own `machine`", replicas, replicas, len(machines))
	}
	for g, nodes := range placement.Plan(places, make([]placement.Group, groups), replicas) {
		c := &pb.Config{Group: uint32(g), Version: 1}
		for _, n := range nodes {
			c.Members = append(c.Members, f.member(n))
		}
		rows = append(rows, groupRow(c))
	}
	return rows, ""
}

// unheard returns the nodes that may know of rows that control has forgotten.
func (v *View) unheard(heard func(node string) bool) (names []string) {
	for _, n := range v.Nodes() {
		if n.Disk != 0 && !heard(n.Info.Name) {
			names = append(names, n.Info.Name)
		}
	}
	return names
}

// finishRecovery lets groups move again once every node has offered its rows.
func (p *planner) finishRecovery(ctx context.Context) error {
	heard := func(node string) bool { return p.condition(node).up }
	if len(p.View().unheard(heard)) > 0 {
		return nil
	}
	// What they offered may name further nodes.
	at, err := p.link.load(ctx)
	if err != nil || len(at.view.unheard(heard)) > 0 || !at.view.recovery().GetWaiting() {
		return err
	}
	highest := at.view.recovery().LeastVersion
	for _, c := range at.view.groups {
		highest = max(highest, c.GetVersion())
	}
	row := revise(recoveryRow, at.view.rows[recoveryRow])
	row.Recovery = &Recovery{LeastVersion: highest + versionGap}
	reply, err := p.link.txn(ctx, append(at.current(), p.reigning()), put(row), touchHead())
	if err == nil && reply.Succeeded {
		p.log.Info("recovered: every node has offered what it knows")
	}
	return err
}
