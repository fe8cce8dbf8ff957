package faults_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/test/faults/trial"
)

// Faults come one to three at a time, so the quorum is often lost. Only then, or while a gateway is dead, may a request fail.
func TestRandomFaults(t *testing.T) {
	c := trial.New(t)
	n := c.Interpose()
	loads := []*trial.Load{c.StartLoad("fleet/", trial.Fleet()), c.StartLoad("storm/", trial.Storm(true))}
	rng := rand.New(rand.NewPCG(*trial.Seed, 0))
	processes, cuts := slices.Concat(trial.Nodes, trial.Everyone, []string{"control1"}), slices.Sorted(maps.Keys(trial.Partitions))

	// Only one node ever loses its disk, because losing two may lose data.
	const unlucky = "node3"
	disks := []string{t.TempDir()}

	// A node is hurt from its fault until the whole cluster is seen to be healthy.
	hurt, quorumBack := map[string]bool{}, func() {}

	for end := time.Now().Add(*trial.Length); time.Now().Before(end); {
		var hit, paused []string
		var gatewaysBack []func()
		for range 1 + rng.IntN(3) {
			name := processes[rng.IntN(len(processes))]
			if slices.Contains(hit, name) {
				continue
			}
			hit = append(hit, name)
			if slices.Contains(trial.Nodes, name) && !hurt[name] {
				if hurt[name] = true; len(hurt) == 2 {
					quorumBack = c.Failures.Excuse(trial.NoQuorum)
				}
			}
			switch kind := rng.IntN(6); {
			case kind == 0:
				t.Log("pause", name)
				c.Pause(name)
				paused = append(paused, name)
			case kind <= 2 && slices.Contains(trial.Nodes, name):
				cut := cuts[rng.IntN(len(cuts))]
				t.Log("cut off", name, cut)
				trial.Partitions[cut](n, []string{name})
			case kind == 3 && name == unlucky:
				t.Log("an old or empty disk for", name)
				c.Kill(name)
				earlier := disks[rng.IntN(len(disks))]
				disks = []string{disks[0], c.CopyDisk(name)}
				c.ReplaceDisk(name, earlier)
			default:
				t.Log("kill", name)
				if slices.Contains(trial.Gateways, name) {
					gatewaysBack = append(gatewaysBack, c.Failures.Excuse(trial.GatewayGone))
				}
				c.Kill(name)
			}
			time.Sleep(time.Duration(rng.Int64N(int64(time.Second))))
		}
		n.Heal()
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
	c.AwaitHealth()
	quorumBack()
	for _, l := range loads {
		l.Finish()
	}
	c.RequireIdenticalDisks(c.Repos("")...)
}
