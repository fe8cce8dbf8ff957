package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/dev/bench"
	"quorate/test/harness"
)

func TestRacersGetOneWinnerAndCauseNoRepair(t *testing.T) {
	const racers, rounds = 300, 5
	c := newTrial(t)
	c.awaitHealth()
	for _, pair := range []bool{false, true} {
		options := bench.Options{Duration: harness.Timeout, Timeout: harness.Timeout, Reads: 1, Prefix: "race/"}
		result, err := bench.Run(t.Context(), bench.Target{URLs: c.URLs, Token: c.Token, Failed: c.failures.add}, options, &bench.Race{Racers: racers, Rounds: rounds, Pair: pair})
		requireKept(c, result, err)
		require.Equal(t, rounds, result.Rows[0].Pushes.OK)
		require.Equal(t, rounds*(racers-1), result.Rows[0].Pushes.Lost)
	}
	for _, metric := range []string{"quorate_coordinator_outvoted_total", "quorate_replica_wrong_total", "quorate_replica_repairs_total"} {
		require.Zero(t, c.count(metric, nodes...), metric)
	}
	c.requireIdenticalDisks(c.repos("race/")...)
}

func TestReplicaRejoinsWhileTheStormGoesOn(t *testing.T) {
	for name, land := range map[string]bool{"racing": false, "landing": true} {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			l := c.startLoad("storm/", storm(land))
			for _, node := range nodes {
				c.Kill(node)
				l.awaitProgress()
				c.Up()
				c.awaitReplica(l.repos[0], node, types.Current)
			}
			for _, node := range nodes {
				c.Pause(node)
				l.awaitProgress()
				c.Resume(node)
				c.awaitReplica(l.repos[0], node, types.Current)
			}
			l.finish()
			c.requireIdenticalDisks(l.repos...)
		})
	}
}
