package node

import (
	"maps"
	"slices"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/services/feed"
	"quorate/internal/services/streams"
)

// newFeed returns the node's part in the cluster's feed, and a function that ends it once its calls have ended.
func (n *node) newFeed() (_ *feed.Service, stop func()) {
	nodes := streams.NewClient(streams.ClientOptions{TLS: n.tls, Address: n.control.Address, MaxRedial: feed.MaxRedial, KeepAlive: true})
	service := feed.NewService(feed.Options{
		Self: protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}, Log: n.store.ChangeLog(),
		Cluster: router.Block(n.clientLoop, n.roles.Load().Client), Map: n.control.Map(), Nodes: feed.Remote(nodes),
		ClusterID: n.control.View().Cluster().GetId(), Disks: func() []protocol.Peer { return n.control.View().Disks() },
		Reopenings: func() (uint64, uint32) { view := n.control.View(); return view.ReopeningRanks(), view.Doublings() }, EveryDisk: n.everyDisk,
		Unsettled: func() (repos []string) {
			roles := n.roles.Load()
			roles.ReplicaLoop.Do(func() { repos = slices.Collect(maps.Keys(roles.Replica.Unsettled())) })
			return repos
		},
	})
	return service, func() {
		service.Close()
		nodes.Close()
	}
}

func (n *node) everyDisk() (disks []uint64) {
	for _, node := range n.control.View().AllNodes() {
		disks = append(append(disks, node.Dead...), node.Disk)
	}
	return disks
}
