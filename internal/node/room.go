package node

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// A copy that does not fit is deleted at once, so the disk hardly ever looks full, and the planner knows no group's size.
// The node therefore declines a group that it could not store. Only another attempt can tell whether it fits later.
// The pause before that doubles, so that it comes to outlast the attempts of other nodes that are too small as well.
const firstDecline, longestDecline = 30 * time.Second, 24 * time.Hour

// declines has the groups that did not fit. It is safe for concurrent use.
type declines struct {
	mu     sync.Mutex
	groups map[uint32]decline
}

type decline struct {
	until time.Time
	pause time.Duration
}

// add reports whether the group was not declined already.
func (d *declines) add(group uint32, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.groups[group]
	if now.Before(last.until) {
		return false
	}
	if d.groups == nil {
		d.groups = map[uint32]decline{}
	}
	pause := min(max(2*last.pause, firstDecline), longestDecline)
	d.groups[group] = decline{now.Add(pause), pause}
	return true
}

// at returns, in order, the groups that are declined at a time.
func (d *declines) at(now time.Time) (groups []uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for group, last := range d.groups {
		if now.Before(last.until) {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// copied declines the group of a repository that found no room, if the node is only joining it. It returns err.
func (n *node) copied(repo string, err error) error {
	if !errors.Is(err, store.ErrFull) {
		return err
	}
	cluster, self := n.control.Map(), protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}
	group := cluster.Group(repo)
	if slices.ContainsFunc(protocol.Additions(cluster.Config(group)), self.Is) && n.declines.add(group, time.Now()) {
		n.log.Warn("declining a group that does not fit on this disk", "group", group, "repo", repo, "error", err)
	}
	return err
}

// watchedPeers shows copied how each copy ended.
type watchedPeers struct {
	peers  replica.Peers
	copied func(repo string, err error) error
}

func (w watchedPeers) CopyPack(node, repo string, push *pb.Push) error {
	return w.copied(repo, w.peers.CopyPack(node, repo, push))
}

func (w watchedPeers) CopyObjects(node, repo string, storageID uint64, ids [][]byte) error {
	return w.copied(repo, w.peers.CopyObjects(node, repo, storageID, ids))
}

func (w watchedPeers) Inherit(nodes []string, repo string, meta *pb.Meta, ids [][]byte) error {
	return w.copied(repo, w.peers.Inherit(nodes, repo, meta, ids))
}

func (w watchedPeers) Adopt(nodes []string, repo string, meta *pb.Meta, stage *pb.Staging, ids [][]byte, working *atomic.Bool) error {
	return w.copied(repo, w.peers.Adopt(nodes, repo, meta, stage, ids, working))
}

func (w watchedPeers) Small(node string, repos []string) ([]*pb.Snapshot, error) {
	return w.peers.Small(node, repos) // It stores nothing. What does not fit is then copied by itself.
}

func (w watchedPeers) Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error) {
	snapshot, err := w.peers.Snapshot(node, repo, mine)
	return snapshot, w.copied(repo, err)
}
