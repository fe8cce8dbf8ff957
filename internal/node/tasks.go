package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/roles"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier"
	"quorate/internal/services/inspect"
	"quorate/internal/services/streams"
	"quorate/internal/services/tenants"
)

const (
	expireGap = time.Hour
	// After asking about orphans the node rests for orphanGap, and orphanRest times as long as that took.
	orphanGap  = 5 * time.Second
	orphanRest = 50
	// movedTimeout covers a batch of thousands of groups.
	movedTimeout = 30 * time.Second
	// movedGap gathers finished moves, as control sends each change of the map to every process.
	movedGap = 500 * time.Millisecond
)

// doTasks does the node's background work until ctx ends.
func (n *node) doTasks(ctx context.Context, set *roles.Set, moved *batch[*pb.Config]) {
	for group := range set.Map.Groups() {
		n.mapChanged.add(group)
	}
	cluster := router.Block(n.clientLoop, set.Client)
	peers := streams.NewClient(streams.ClientOptions{TLS: n.tls, Address: n.control.Address})
	defer peers.Close()
	copier.MendGaps(peers, n.store, n.otherReplicas)
	var tasks sync.WaitGroup
	tasks.Go(func() { n.mapChanged.drain(ctx, set.MapChanged) })
	tasks.Go(func() { n.keepTelling(ctx, moved) })
	tasks.Go(func() { n.cluster.readMap(ctx) })
	tasks.Go(func() { n.cluster.renewNotes(ctx) })
	tasks.Go(func() { n.cluster.keepRecordingWaivers(ctx) })
	tasks.Go(func() { n.cluster.keepVoiding(ctx) })
	tasks.Go(func() { n.clock.Follow(ctx, n.control, n.cfg.Name, inspect.NewClient(peers).Tables) })
	tasks.Go(func() {
		n.control.CompleteTables(ctx, n.voter().Peer)
		if n.control.CompareTables(ctx, n.voter(), inspect.NewClient(peers).Tables); ctx.Err() == nil {
			n.notes.setRenewed(0)
		}
	})
	tasks.Go(func() { n.keepReporting(ctx) })
	tasks.Go(func() { n.keepMeasuring(ctx) })
	tasks.Go(func() { n.stall.watch(ctx, func() uint64 { return n.store.Watermark().Writes }, n.store.Touch) })
	tasks.Go(func() { n.deliverer.Run(ctx, cluster) })
	tasks.Go(func() {
		for wake.After(ctx, expireGap) == nil {
			n.expire(ctx, cluster)
		}
	})
	tasks.Go(func() {
		confirm := tenants.Client{Streams: peers}.Confirm
		n.tenants.Idle.Run(ctx, tenants.Peers{Self: n.cfg.Name, Map: set.Map, Confirm: confirm, Board: n.control})
	})
	tasks.Go(func() { n.purgeOrphans(ctx, cluster, inspect.NewClient(peers)) })
	tasks.Wait()
}

// purgeOrphans keeps asking after the repositories of which the node has only set-aside copies,
// and deletes the set-aside disks and copies that are no longer needed.
func (n *node) purgeOrphans(ctx context.Context, cluster router.Cluster, peers *inspect.Client) {
	current := func(repo string) *pb.State {
		state, _, _ := router.Current(ctx, cluster, repo) // The next round asks again.
		return state
	}
	// A check that lets a copy go is not repeated, so it earns no rest. A relative's copy may be waiting for the next round.
	var useful time.Duration
	soundElsewhere := func(repo string) bool {
		began, now := time.Now(), current(repo)
		sound := now != nil && slices.ContainsFunc(n.otherReplicas(repo), func(peer string) bool {
			found, err := peers.Verify(ctx, peer, []inspect.Target{{Repo: repo, Min: now.Position}})
			return err == nil && len(found) == 1 && found[0].Fault == "" && found[0].State.GetPosition() >= max(now.Position, 1)
		})
		if sound {
			useful += time.Since(began)
		}
		return sound
	}
	for gap := orphanGap; wake.After(ctx, wake.OnBeat(gap)) == nil; {
		if n.store.Quarantine().Empty() {
			gap = orphanGap
			continue
		}
		began := time.Now()
		err := n.store.Quarantine().PurgeOrphans(ctx, current)
		if view := n.control.View(); err == nil && !slices.ContainsFunc(view.Configs(), view.Closed) {
			err = errors.Join(n.store.Quarantine().ExpireDisks(ctx, current), n.store.Quarantine().MakeRoom(soundElsewhere))
		}
		if err == nil {
			began = began.Add(useful)
		}
		gap, useful = min(orphanGap+orphanRest*time.Since(began), expireGap), 0
		if err != nil && ctx.Err() == nil {
			n.log.Warn("could not check set-aside copies for purges", "error", err)
		}
	}
}

func (n *node) keepTelling(ctx context.Context, moves *batch[*pb.Config]) {
	moves.drain(ctx, func(configs []*pb.Config) {
		n.changeStage(ctx, configs)
		_ = wake.After(ctx, movedGap) // The drain ends with ctx.
	})
}

// changeStage may fail: the role that asked for it asks again until the map changes.
func (n *node) changeStage(ctx context.Context, configs []*pb.Config) {
	ctx, cancel := context.WithTimeout(ctx, movedTimeout)
	defer cancel()
	configs = slices.DeleteFunc(configs, func(c *pb.Config) bool { return n.control.Map().Config(c.Group).Version > c.Version })
	// This node may be the new member. Control is then the witness of its copies (rule 16).
	err := n.report(ctx, true)
	if err == nil {
		err = n.control.Moved(ctx, configs)
	}
	if err != nil {
		n.log.Debug("control has not changed the stage of some moves", "error", err)
	}
}

// expire asks to purge the stages, and the deleted repositories, whose time has
// passed by this node's clock. It happens once a majority of their replicas have asked.
func (n *node) expire(ctx context.Context, cluster router.Cluster) {
	before := func(name string) time.Time {
		if protocol.IsStage(name) {
			return time.Now().Add(-protocol.StageLifetime)
		}
		return time.Now().Add(-n.cfg.History.Duration)
	}
	expired, err := toExpire(n.store.Expired, n.control.View(), before)
	if err != nil {
		n.log.Error("could not list tombstones", "error", err)
	}
	for name, meta := range expired {
		if ctx.Err() != nil {
			return
		}
		_, replicas := n.turn(name)
		vote := protocol.ExpiryOf(meta)
		vote.Pusher, vote.Rules, vote.ExpiryQuorum = n.cfg.Name, &pb.Rules{Version: n.control.Level()}, uint32(replicas/2+1)
		cluster.Push(name, vote, nil)
	}
}

// cutoff is the time before which a name's contents must have begun to wait.
type cutoff = func(name string) time.Time

// toExpire leaves a follower's copies to its primary, whose history may be longer. A switch would carry an early end back there.
func toExpire(list func(cutoff) (map[string]*pb.Meta, error), view *clustermap.View, before cutoff) (map[string]*pb.Meta, error) {
	expired, err := list(before)
	maps.DeleteFunc(expired, func(name string, meta *pb.Meta) bool {
		_, isUnsent := protocol.CutUnsent(name)
		return !isUnsent && !protocol.IsStage(name) && view.IsAtFollower(&pb.State{Meta: meta})
	})
	return expired, err
}

// turn returns the node's place among a repository's replicas, and their number.
func (n *node) turn(repo string) (index, replicas int) {
	cluster := n.control.Map()
	nodes := protocol.NodesOf(cluster.Config(cluster.Group(repo)))
	return max(slices.Index(nodes, n.cfg.Name), 0), max(len(nodes), 1)
}

// otherReplicas returns the other nodes that hold a repository.
func (n *node) otherReplicas(repo string) []string {
	cluster := n.control.Map()
	return slices.DeleteFunc(protocol.NodesOf(cluster.Config(cluster.Group(repo))), func(node string) bool { return node == n.cfg.Name })
}

// memberDown reports whether a node that shares a group with this one is down.
func (n *node) memberDown() bool {
	peers := n.control.Peers(protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk})
	return slices.ContainsFunc(peers, func(node string) bool { return n.network.UpFor(node) == 0 })
}

// firstUp reports whether the node is the first of a repository's replicas that it knows to be up.
func (n *node) firstUp(repo string) bool {
	cluster := n.control.Map()
	for _, node := range protocol.NodesOf(cluster.Config(cluster.Group(repo))) {
		if node == n.cfg.Name || n.network.UpFor(node) > 0 {
			return node == n.cfg.Name
		}
	}
	return false
}

// batch gathers items from callers that must not block, for one goroutine that may.
type batch[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newBatch[T any]() *batch[T] { return &batch[T]{ready: make(chan struct{}, 1)} }

func (b *batch[T]) add(items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items = append(b.items, items...)
	if len(b.items) > 0 {
		wake.Signal(b.ready)
	}
}

func (b *batch[T]) drain(ctx context.Context, take func([]T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.ready:
		}
		b.mu.Lock()
		items := b.items
		b.items = nil
		b.mu.Unlock()
		take(items)
	}
}
