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

// Faults come one to three at a time, so the quorum is often lost.
func TestRandomFaults(t *testing.T) {
	c := newTrial(t)
	n := c.interpose()
	loads := []*load{c.startLoad("fleet/", fleet()), c.startLoad("storm/", storm(true))}
	rng := rand.New(rand.NewPCG(*seed, 0))
	processes, cuts := slices.Concat(nodes, everyone, []string{"control1"}), slices.Sorted(maps.Keys(partitions))

	// Only one node ever loses its disk, because losing two may lose data.
	const unlucky = "node3"
	disks := []string{t.TempDir()}

	for end := time.Now().Add(*length); time.Now().Before(end); {
		var hit, paused []string
		for range 1 + rng.IntN(3) {
			name := processes[rng.IntN(len(processes))]
			if slices.Contains(hit, name) {
				continue
			}
			hit = append(hit, name)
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
				c.Kill(name)
			}
			time.Sleep(time.Duration(rng.Int64N(int64(time.Second))))
		}
		n.heal()
		c.Resume(paused...)
		c.Up()
	}
	for _, l := range loads {
		l.finish(noQuorum, gatewayGone)
	}
	c.requireIdenticalDisks(c.repos("")...)
}
