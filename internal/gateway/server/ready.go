package server

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// A node that answers heartbeats may still count in no quorum, so the gateway asks each for its condition.
// Only a node's own recent word counts against it: a slow answer must not take a gateway out of a load balancer.

const (
	// sampledGroups stand for a fleet of any size, as groups are placed at random.
	sampledGroups = 512
	// The nodes are asked at most once in askGap, or in promptGap for /readyz?all. In a fleet, it is gapPerNode for each.
	askGap, promptGap, gapPerNode = time.Second, 100 * time.Millisecond, 20 * time.Millisecond
	// Their answers are believed for so many gaps.
	believedGaps = 5
	// askTimeout is for each node, of which parallelAsks are asked at once.
	askTimeout, parallelAsks = time.Second, 32
	// probePatience is well within a load balancer's timeout.
	probePatience = 250 * time.Millisecond
)

// counts reports whether a member counts towards a group's quorum.
type counts func(group uint32, m *pb.Member) bool

// conditions has the last round of questions that has ended, and the latest, which may be the same.
type conditions struct {
	mu           sync.Mutex
	last, latest *round
}

type round struct {
	began time.Time
	// gap is the least time until the next round, in a fleet of this size.
	gap  time.Duration
	done chan struct{}
	// said is complete once done is closed.
	said map[string]inspect.Condition
}

// unready returns why a push would find no quorum: to any repository if all is set, or else to most.
func (g *parts) unready(all bool) error {
	if err := g.cutOff(all); err != nil {
		return err
	}
	const why = types.NodesCannotServe + ": see `quorate status`"
	if !all { // Full disks serve reads, which need the gateways.
		return g.requireQuorums(all, g.serves(g.recentConditions(probePatience)), why)
	}
	_, r := g.askAfter(promptGap)
	<-r.done
	serves := g.serves(r.said)
	writes := func(group uint32, m *pb.Member) bool { return serves(group, m) && !r.said[m.Node].ReadOnly }
	return g.requireQuorums(all, writes, why)
}

// cutOff is the part of unready that differs between gateways. It asks no node anything.
func (o *options) cutOff(all bool) error {
	return o.requireQuorums(all, o.answers, "have too few nodes answering")
}

// requireQuorums fails unless most groups, or all, have a majority of members that count.
func (o *options) requireQuorums(all bool, member counts, otherwise string) error {
	most := uint32(sampledGroups)
	if all {
		most = math.MaxUint32
	}
	if down, groups := o.outage(most, member); 2*down >= groups || all && down > 0 {
		return fmt.Errorf("%w: %d of %d groups %s", router.ErrNoQuorum, down, groups, otherwise)
	}
	return nil
}

// outage looks at no more than most groups, and counts those without a majority of members that count.
func (o *options) outage(most uint32, member counts) (down, groups uint32) {
	groups = min(o.Map.Groups(), most)
	for group := range groups {
		if !protocol.HasMajority(o.Map.Config(group), func(m *pb.Member) bool { return member(group, m) }) {
			down++
		}
	}
	return down, groups
}

func (o *options) answers(_ uint32, m *pb.Member) bool { return o.Up(m.Node) }

// serves counts the members that answer, unless they have said that they have another disk, or wait in the group.
func (o *options) serves(said map[string]inspect.Condition) counts {
	return func(group uint32, m *pb.Member) bool {
		c, known := said[m.Node]
		_, waits := slices.BinarySearch(c.HeldGroups, group)
		return o.Up(m.Node) && (!known || c.Disk == m.Disk && (!waits || c.Doublings != o.Map.Doublings()))
	}
}

// recentConditions returns what the nodes have said lately. If they have said nothing, it gives them until patience after they were asked.
func (g *parts) recentConditions(patience time.Duration) map[string]inspect.Condition {
	last, latest := g.askAfter(askGap)
	if last != nil && time.Since(last.began) < believedGaps*max(askGap, last.gap) {
		return last.said
	}
	select {
	case <-latest.done:
		return latest.said
	case <-time.After(patience - time.Since(latest.began)):
		return nil
	}
}

// askAfter begins a round, unless one is under way or began within gap.
func (g *parts) askAfter(gap time.Duration) (last, latest *round) {
	c := &g.conditions
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil || c.latest == c.last && time.Since(c.last.began) >= max(gap, c.last.gap) {
		r := &round{began: time.Now(), done: make(chan struct{}), said: map[string]inspect.Condition{}}
		c.latest = r
		go func() {
			g.ask(r)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.last = r
			close(r.done)
		}()
	}
	return c.last, c.latest
}

func (o *options) ask(r *round) {
	nodes := map[string]bool{}
	for group := range o.Map.Groups() {
		for _, m := range protocol.Voters(o.Map.Config(group)) {
			nodes[m.Node] = true
		}
	}
	r.gap = time.Duration(len(nodes)) * gapPerNode
	var mu sync.Mutex
	var asking sync.WaitGroup
	turns := make(wake.Turns, parallelAsks)
	for node := range nodes {
		if !o.Up(node) {
			continue
		}
		endTurn := turns.Take(probePatience)
		asking.Go(func() {
			defer endTurn()
			ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
			defer cancel()
			if condition, err := o.Condition(ctx, node); err == nil {
				mu.Lock()
				defer mu.Unlock()
				r.said[node] = condition
			}
		})
	}
	asking.Wait()
}
