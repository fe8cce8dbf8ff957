package planner

import (
	"context"
	"log/slog"

	"quorate/internal/control/clustermap"
)

// versionGap is more versions than a group could have had that no node remembers.
const versionGap = 1 << 20

// unheard returns the nodes that may know of rows that control has forgotten.
func unheard(v *clustermap.View, heard func(node string) bool) (names []string) {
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
	if len(unheard(p.View(), heard)) > 0 {
		return nil
	}
	// What they offered may name further nodes.
	at, err := p.Link().Load(ctx)
	if err != nil || len(unheard(at.View, heard)) > 0 || !at.View.Recovery().GetWaiting() {
		return err
	}
	highest := at.View.Recovery().LeastVersion
	for _, c := range at.View.Configs() {
		highest = max(highest, c.GetVersion())
	}
	row := clustermap.Revise(clustermap.RecoveryRow, at.View.Row(clustermap.RecoveryRow))
	row.Recovery = &clustermap.Recovery{LeastVersion: highest + versionGap, NoticedMs: at.View.Recovery().NoticedMs}
	reply, err := p.Link().Txn(ctx, append(at.Current(), p.reigning()), clustermap.Put(row), clustermap.TouchHead())
	if err == nil && reply.Succeeded {
		slog.Info("recovered: every node has offered what it knows")
	}
	return err
}
