package copying

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

// Control has how far a follower has copied, and its nodes have the copies. If the nodes are put back to a snapshot that is a second older
// than control's, nothing in the cluster can tell, and the checkpoints claim pushes that are gone. So a checkpoint counts only within one
// epoch: a time in which every group has had a majority of nodes that ran without a break. After that, all is compared again.
// One node that restarts at a time ends no epoch, as its peers would notice an old disk.

const (
	runsBoard, runsKey = "runs", "last"
	// The nodes are asked every runsEvery or, in a fleet, after runsPerNode for each.
	runsEvery, runsPerNode = time.Second, 20 * time.Millisecond
)

// Nodes is this region's own.
type Nodes struct {
	// Runs asks each for the number that its process drew at its start, and leaves out those that are silent.
	Runs func() map[string]uint64
	// WithoutMajority counts the groups in which no majority of the nodes has a property.
	WithoutMajority func(has func(node string) bool) uint32
}

// epoch is what control stores.
type epoch struct {
	// ID is zero in the first.
	ID uint64 `json:"id"`
	// Runs has each node's, as it was last seen.
	Runs map[string]uint64 `json:"runs"`
}

// after returns the epoch that follows from what the nodes say now, and whether a majority of every group has spoken.
// Without that nothing is noted, or nodes that all stopped together and return one by one would each pass for a lone restart.
func (e epoch) after(now map[string]uint64, nodes Nodes) (_ epoch, whole bool) {
	silent := nodes.WithoutMajority(func(node string) bool { _, spoke := now[node]; return spoke })
	broken := nodes.WithoutMajority(func(node string) bool { run, spoke := now[node]; return spoke && run == e.Runs[node] })
	next := epoch{ID: e.ID, Runs: map[string]uint64{}}
	if e.Runs != nil && broken > silent {
		next.ID++
		for _, run := range now { // Every gateway comes to the same id.
			next.ID += run
		}
	} else if e.Runs != nil && silent > 0 {
		return e, false
	}
	maps.Copy(next.Runs, e.Runs)
	maps.Copy(next.Runs, now)
	return next, silent == 0
}

// epochs is a gateway's watch on that.
type epochs struct {
	// asking is held for a whole look, and mu guards the rest.
	asking, mu sync.Mutex
	last       epoch
	// confirmed is when the last look began that had a majority of every group.
	confirmed time.Time
}

func (w *epochs) present() (id uint64, confirmed time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last.ID, w.confirmed
}

// lookAtNodes brings the epoch up to date, and returns the pause that is due before the next look.
// While control is down, the gateway goes on from the epoch that it has.
func (cp *Copier) lookAtNodes(ctx context.Context) (pause time.Duration) {
	w := &cp.epochs
	w.asking.Lock()
	defer w.asking.Unlock()
	began, stored, next, whole := time.Now(), w.last, epoch{}, true
	if cp.level() >= protocol.Level14 { // A gateway of 0.8.0 knows no epoch, and so would refuse this one's checkpoints.
		var posted epoch
		data, err := cp.control.ReadPost(ctx, runsBoard, runsKey)
		if err == nil && (data == nil || json.Unmarshal(data, &posted) == nil) {
			stored = posted
		}
		next, whole = stored.after(cp.Nodes.Runs(), cp.Nodes)
		if whole = whole && (err == nil || stored.Runs != nil); err != nil && stored.Runs == nil {
			next = stored
		} else if next.ID != stored.ID || !maps.Equal(next.Runs, stored.Runs) {
			data, _ = json.Marshal(next)                       // Strings and numbers always encode.
			_ = cp.control.Post(ctx, runsBoard, runsKey, data) // The next look tries again.
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last = next; whole {
		w.confirmed = began
	}
	return max(runsEvery, time.Duration(len(next.Runs))*runsPerNode)
}

// watchNodes keeps looking until ctx ends, and does so at once when asked.
func (cp *Copier) watchNodes(ctx context.Context, pause time.Duration, asked <-chan struct{}) {
	for {
		select {
		case <-time.After(pause):
		case <-asked:
		case <-ctx.Done():
			return
		}
		pause = cp.lookAtNodes(ctx)
		wake.Signal(cp.claimed)
	}
}
