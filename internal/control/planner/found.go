package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	pb "quorate/internal/protocol/pb"
)

const (
	defaultGrace        = 15 * time.Minute
	defaultMovesPerNode = 500
	// foundingGap is the least time between two looks at the nodes that have reported.
	foundingGap = 20 * time.Millisecond
)

// ErrFounded says that Found changed nothing.
var ErrFounded = errors.New("this cluster has its map already")

// Found makes a new cluster's first map, once the first nodes have reported. Nothing else makes one: processes
// on empty folders cannot tell a new cluster from one whose volumes are all late. When ctx ends it says what it waited for.
func Found(ctx context.Context, cfg *config.Control) error {
	link, err := clustermap.Dial(&cfg.Process)
	if err != nil {
		return err
	}
	defer link.Close()
	f := &founder{link: link, config: cfg, id: rand.Uint64(), heard: map[string]heard{}}
	defer f.withdraw(context.WithoutCancel(ctx))
	var obstacle error
	for began := time.Now(); ; {
		err := f.try(ctx)
		if err == nil || errors.Is(err, ErrFounded) {
			return err
		}
		if ctx.Err() == nil || obstacle == nil {
			obstacle = err
		}
		if wake.After(ctx, min(foundingGap+time.Since(began)/20, beatEvery)) != nil {
			return fmt.Errorf("no map was made: %w", obstacle)
		}
	}
}

// founder is one run of Found.
type founder struct {
	link   *clustermap.Link
	config *config.Control
	id     uint64
	// asked is the revision up to which reports have been taken into heard. It is zero until the nodes have been asked.
	asked int64
	heard map[string]heard
}

// try makes the map, or says what stands in its way.
func (f *founder) try(ctx context.Context) error {
	at, err := f.link.Load(ctx)
	switch {
	case err != nil:
		return err
	case at.View.Cluster() != nil && at.View.Cluster().Id == f.id: // The answer to an earlier try was lost.
		return nil
	case at.View.Cluster() != nil || at.View.Recovery() != nil: // In a recovery the map is on its way back from the nodes.
		return ErrFounded
	}
	if err := f.listen(ctx); err != nil {
		return err
	}
	nodes := newFleet(at.View, func(node string) condition {
		h := f.heard[node]
		return condition{up: time.Since(h.at) < quietFor && h.watermark.GetDisk() == at.View.Node(node).Disk, usage: h.usage}
	})
	configs, obstacle := nodes.firstPlacement(f.config.Groups, f.config.Replicas, f.config.InitialNodes)
	if obstacle != "" {
		return errors.New(obstacle)
	}
	// No client takes in a group's row until the cluster's exists, so an earlier attempt's may be overwritten.
	mapless := []etcd.Cmp{clustermap.Holds(clustermap.ClusterRow, nil), clustermap.Holds(clustermap.RecoveryRow, nil)}
	if n, err := f.link.Swap(ctx, at.View, configs, mapless...); err != nil || n < len(configs) {
		return cmp.Or(err, errOvertaken)
	}
	if at, err = f.link.Load(ctx); err != nil {
		return err
	}
	row := clustermap.Revise(clustermap.ClusterRow, nil)
	row.Cluster = &clustermap.Cluster{
		Format: clustermap.Format, Id: f.id, Groups: f.config.Groups, Replicas: uint32(f.config.Replicas), Level: levelOfNodes(at.View),
		GraceSeconds: uint32(defaultGrace.Seconds()), MovesPerNode: defaultMovesPerNode, TrustDisks: f.config.TrustDisks,
	}
	voters := at.View.FirstVoters()
	view, _ := at.View.With([]*clustermap.Row{row, voters})
	writes := append(checkpoint(f.config, view), clustermap.Put(row), clustermap.Put(voters), clustermap.TouchHead())
	if reply, err := f.link.Txn(ctx, append(at.Current(), mapless...), writes...); err != nil || !reply.Succeeded {
		return cmp.Or(err, errOvertaken)
	}
	return nil
}

var errOvertaken = errors.New("another process is writing to control")

// listen asks the nodes to report, and notes those that have since it first did.
func (f *founder) listen(ctx context.Context) error {
	reply, err := f.link.Txn(ctx, nil, etcd.OpPut(clustermap.FoundingKey, ""),
		etcd.OpGet(clustermap.ReportKeys, etcd.WithPrefix(), etcd.WithMinModRev(f.asked+1)))
	if err != nil {
		return err
	}
	reports, err := clustermap.ParseReports(reply.Responses[1].GetResponseRange())
	for name, report := range reports {
		if f.asked != 0 {
			f.heard[name] = heard{at: time.Now(), usage: report.Usage, watermark: report.Watermark}
		}
	}
	f.asked = reply.Header.Revision
	return err
}

// withdraw ends the nodes' reports. If it fails they go on, and still make no map.
func (f *founder) withdraw(ctx context.Context) {
	if f.asked != 0 {
		ctx, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
		defer cancel()
		_, _ = f.link.Txn(ctx, nil, etcd.OpDelete(clustermap.FoundingKey))
	}
}

// firstPlacement returns the groups' first rows, or what stands in their way.
func (f *fleet) firstPlacement(groups uint32, replicas, initialNodes int) (rows []*clustermap.Row, obstacle string) {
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
		rows = append(rows, clustermap.GroupRow(c))
	}
	return rows, ""
}
