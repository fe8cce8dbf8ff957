package faults_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	seed   = flag.Uint64("seed", 1, "fixes the traffic, and the faults of TestRandomFaults")
	length = flag.Duration("length", 8*time.Second, "how long TestRandomFaults goes on drawing faults")
)

// Faults come one to three at a time, so the quorum is often lost. Only then, or while a gateway is dead, may a request fail.
func TestRandomFaults(t *testing.T) {
	c := newTrial(t)
	n := c.interpose()
	loads := []*load{c.startLoad("fleet/", fleet()), c.startLoad("storm/", storm(true))}
	rng := rand.New(rand.NewPCG(*seed, 0))
	processes, cuts := slices.Concat(nodes, everyone, []string{"control1"}), slices.Sorted(maps.Keys(partitions))

	// Only one node ever loses its disk, because losing two may lose data.
	const unlucky = "node3"
	disks := []string{t.TempDir()}

	// A node is hurt from its fault until the whole cluster is seen to be healthy.
	hurt, quorumBack := map[string]bool{}, func() {}

	for end := time.Now().Add(*length); time.Now().Before(end); {
		var hit, paused []string
		var gatewaysBack []func()
		for range 1 + rng.IntN(3) {
			name := processes[rng.IntN(len(processes))]
			if slices.Contains(hit, name) {
				continue
			}
			hit = append(hit, name)
			if slices.Contains(nodes, name) && !hurt[name] {
				if hurt[name] = true; len(hurt) == 2 {
					quorumBack = c.failures.excuse(noQuorum)
				}
			}
			switch kind := rng.IntN(6); {
			case kind == 0:
				t.Log("pause", name)
				c.Pause(name)
				paused = append(paused, name)
			case kind <= 2 && slices.Contains(nodes, name):
				cut := cuts[rng.IntN(len(cuts))]
				t.Log("cut off", name, cut)
				partitions[cut](n, []string{name})
			case kind == 3 && name == unlucky:
				t.Log("an old or empty disk for", name)
				c.Kill(name)
				earlier := disks[rng.IntN(len(disks))]
				disks = []string{disks[0], c.copyDisk(name)}
				c.replaceDisk(name, earlier)
			default:
				t.Log("kill", name)
				if slices.Contains(gateways, name) {
					gatewaysBack = append(gatewaysBack, c.failures.excuse(gatewayGone))
				}
				c.Kill(name)
			}
			time.Sleep(time.Duration(rng.Int64N(int64(time.Second))))
		}
		n.heal()
		c.Resume(paused...)
		c.Up()
		for _, back := range gatewaysBack {
			back()
		}
		if len(hurt) > 0 && c.Try("status").Code == 0 {
			quorumBack()
			hurt, quorumBack = map[string]bool{}, func() {}
		}
	}
	c.awaitHealth()
	quorumBack()
	for _, l := range loads {
		l.finish()
	}
	c.requireIdenticalDisks(c.repos("")...)
}
