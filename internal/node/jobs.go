package node

import (
	"math"
	"runtime"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

// syncsPerDelay scales a write of the log, which takes that many times longer than a wait for a core before it shows a queue.
const syncsPerDelay = 10

// pushDelay says how long pushes wait for the loop or for the disk. Jobs give way while it is long.
func (n *node) pushDelay() time.Duration {
	if n.roles.Load() == nil { // The store may still be opening.
		return 0
	}
	return max(loop.Delay(), n.store.SyncDelay()/syncsPerDelay)
}

// repairSlots gives repairs two slots for each core that long work may use. They run on the loop, so they are not jobs.
func (n *node) repairSlots() int {
	return max(2, int(n.jobs.Spare()*float64(max(8, 2*runtime.GOMAXPROCS(0)))))
}

// Moves, and repairs that can wait, each begin with leastRate repositories a second for each of the node's cores.
// That rises by up to spareFactor while pushes need not wait, but by no more than risePerSecond times that rate in each second.
// When a zone returns, all of its nodes begin together, and none has yet seen a push that it could give way to. By the time
// that one waited they would have filled their machines, and those of their sources.
// After a few seconds the rate doubles in each, or a machine with few cores would take long over a large backlog.
const leastRate, spareFactor, risePerSecond = 25, 200, 3

// A node that has had no push to give way to for unhinderedAfter need not go on slowly.
const unhinderedAfter = time.Second

// backgroundGap returns a function for the time between those. The machine's nodes share its cores.
func (n *node) backgroundGap() protocol.Gap {
	nodes := 1
	for name, row := range n.control.View().Under(clustermap.NodeRows) {
		if name != n.cfg.Name && row.Node.Info.Machine == n.cfg.Machine && row.Node.State != clustermap.State_REMOVED {
			nodes++
		}
	}
	longest := float64(time.Second) * float64(nodes) / float64(leastRate*runtime.NumCPU())
	return func(heldBack time.Duration) time.Duration {
		return time.Duration(longest / speedUp(n.jobs.Spare(), heldBack))
	}
}

// speedUp returns the present rate as a multiple of the least.
func speedUp(spare float64, heldBack time.Duration) float64 {
	if spare == 1 && heldBack >= unhinderedAfter {
		return spareFactor
	}
	seconds := heldBack.Seconds()
	return min(math.Pow(spareFactor, spare), max(1+risePerSecond*seconds, math.Exp2(seconds)))
}
