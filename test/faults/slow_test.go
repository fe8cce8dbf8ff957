package faults_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// A slowFault befalls a node until the function that it returns is called.
type slowFault func(c *trial, n *network, node string) (end func())

func slowLinks(others []string, slow slowness) slowFault {
	return func(_ *trial, n *network, node string) func() {
		n.slowDown([]string{node}, others, slow)
		return n.heal
	}
}

// stutter lets a node run for a fifth of the time, in turns too short to count as silence.
func stutter(c *trial, _ *network, node string) func() {
	stop := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for {
			c.Pause(node)
			time.Sleep(80 * time.Millisecond)
			c.Resume(node)
			select {
			case <-stop:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	end := sync.OnceFunc(func() {
		close(stop)
		running.Wait()
	})
	c.t.Cleanup(end)
	return end
}

// A busy machine is slow too, so only these are sure to stand out from it.
var glaringFaults = map[string]slowFault{
	"500 ms on a node":            slowLinks(everyone, slowness{delay: 250 * time.Millisecond}),
	"500 ms from it to its peers": slowLinks(nodes, slowness{delay: 250 * time.Millisecond}),
}

var subtleFaults = map[string]slowFault{
	"100 ms on a node":               slowLinks(everyone, slowness{delay: 50 * time.Millisecond}),
	"500 ms from it to the gateways": slowLinks(gateways, slowness{delay: 250 * time.Millisecond}),
	"a throttled node":               slowLinks(everyone, slowness{bytesPerSecond: 64 << 10}),
	"a lossy node":                   slowLinks(everyone, slowness{loss: 0.05}),
	"paused for 80 ms in 100":        stutter,
	"200 ms on a node, with 30 ms between all zones": func(c *trial, n *network, node string) func() {
		n.slowDown(everyone, everyone, slowness{delay: 15 * time.Millisecond})
		return slowLinks(everyone, slowness{delay: 115 * time.Millisecond})(c, n, node)
	},
}

func TestASlowNodeIsNamedAndLosesItsGroupsUntilItRecovers(t *testing.T) {
	for name, fault := range glaringFaults {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			n := c.interpose()
			l := c.startLoad("fleet/", fleet())
			victim := l.coordinator()
			end := fault(c, n, victim)
			l.awaitShown(l.repos[0], func(shown types.Repo) bool { return shown.Coordinator != victim })
			c.awaitNode(victim, func(node types.NodeStatus) bool { return node.Slow != "" })
			require.Regexp(t, `slow.*`+victim, c.Try("status").Stdout)
			require.Positive(t, c.count("quorate_transport_slow_peer", except(nodes, victim)...))
			l.awaitProgress()

			end()
			l.finish()
			c.awaitNode(victim, func(node types.NodeStatus) bool { return node.Slow == "" })
			c.requireIdenticalDisks(l.repos...)
		})
	}
}

func TestASlowNodeOrLinkFailsNothing(t *testing.T) {
	for name, fault := range subtleFaults {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			n := c.interpose()
			l := c.startLoad("fleet/", fleet())
			end := fault(c, n, l.coordinator())
			for range 10 {
				l.awaitProgress()
			}
			end()
			l.finish()
			c.requireIdenticalDisks(l.repos...)
		})
	}
}

func (c *trial) awaitNode(name string, wanted func(types.NodeStatus) bool) {
	c.t.Helper()
	harness.Eventually(c.t, func() error {
		status, err := c.API.Status(c.t.Context(), 0)
		if !slices.ContainsFunc(status.Nodes, func(n types.NodeStatus) bool { return n.Name == name && wanted(n) }) {
			return errors.Join(err, fmt.Errorf("still %+v", status.Nodes))
		}
		return nil
	})
}

func TestAGatewayThatWakesFromAPauseFailsNothing(t *testing.T) {
	c := newTrial(t)
	l := c.startLoad("fleet/", fleet())
	for range 2 {
		c.Pause("gateway2")
		time.Sleep(6 * time.Second) // Longer than it waits for a quorum.
		c.Resume("gateway2")
		l.awaitProgress()
	}
	l.finish()
}
