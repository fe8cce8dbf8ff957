package clustermap

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
)

// clockNodes is how many clocks a node compares, with its own.
const clockNodes = 5

// NodeClock bounds the time by several machines' clocks, so that no one wrong clock makes a node delete anything early.
// Its zero value has compared nothing.
type NodeClock struct{ last atomic.Pointer[medians] }

// medians are the two middle times of some clocks, at a moment of this process's monotonic clock.
type medians struct{ at, lower, upper time.Time }

// Bounds returns a time that has come, and one that has not passed. Until there was a comparison the first is zero.
func (c *NodeClock) Bounds() (earliest, latest time.Time) {
	now, last := time.Now(), c.last.Load()
	own := now.Round(0) // Without its monotonic reading, it is compared as a date.
	if last == nil {
		return time.Time{}, own
	}
	since := now.Sub(last.at)
	times := []time.Time{own, last.lower.Add(since), last.upper.Add(since)}
	return slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
}

// askTables calls Tables on a node.
type askTables func(ctx context.Context, node string, digest uint64, offered []byte) ([]byte, error)

// Follow keeps the clock of the node self compared with those of other nodes, until ctx ends.
func (c *NodeClock) Follow(ctx context.Context, client *Client, self string, ask askTables) {
	for {
		gap := 10 * relayEvery
		if earliest, latest := c.Bounds(); latest.Sub(earliest) > clockTolerance || time.Since(c.last.Load().at) > compareEvery {
			c.compare(ctx, client.View(), self, ask)
		}
		if c.last.Load() == nil {
			gap = relayEvery
		}
		if wake.After(ctx, wake.OnBeat(gap)) != nil {
			return
		}
	}
}

func (c *NodeClock) compare(ctx context.Context, view *View, self string, ask askTables) {
	ctx, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	others := view.otherClocks(self)
	times := make([]time.Time, len(others))
	question := frame([]*Row{view.sumsOfValues()})
	var asking sync.WaitGroup
	for i := range times {
		asking.Go(func() {
			data, failure := ask(ctx, others[i].Info.Name, view.values.digest, question)
			if theirs, err := parseSnapshot(data); failure == nil && err == nil && theirs.Row(clockRow) != nil {
				times[i] = time.UnixMilli(int64(theirs.Row(clockRow).Version))
			}
		})
	}
	asking.Wait()
	if times = slices.DeleteFunc(times, time.Time.IsZero); len(times) > 0 || len(others) == 0 {
		at := time.Now()
		times = append(times, at.Round(0))
		slices.SortFunc(times, time.Time.Compare)
		c.last.Store(&medians{at, times[(len(times)-1)/2], times[len(times)/2]})
	}
}

// otherClocks returns a node of each of the next few machines, as the nodes of one machine have one clock.
// Each machine is then asked by few.
func (v *View) otherClocks(self string) (others []*Node) {
	nodes := v.Nodes()
	next := slices.IndexFunc(nodes, func(n *Node) bool { return n.Info.Name == self }) + 1
	machines := []string{v.Node(self).GetInfo().GetMachine()}
	for _, n := range slices.Concat(nodes[next:], nodes[:next]) {
		if len(machines) < clockNodes && !slices.Contains(machines, n.Info.Machine) {
			others, machines = append(others, n), append(machines, n.Info.Machine)
		}
	}
	return others
}
