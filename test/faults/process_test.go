package faults_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestLossOfAnyOneNodeFailsNothing(t *testing.T) {
	for name, fault := range map[string]struct{ do, undo func(c *trial, node string) }{
		"kill":            {func(c *trial, node string) { c.Kill(node) }, func(c *trial, _ string) { c.Up() }},
		"pause":           {func(c *trial, node string) { c.Pause(node) }, func(c *trial, node string) { c.Resume(node) }},
		"rolling restart": {func(c *trial, node string) { c.Stop(node) }, func(c *trial, _ string) { c.Up() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			l := c.startLoad("fleet/", fleet())
			for _, node := range nodes {
				fault.do(c, node)
				l.awaitProgress()
				fault.undo(c, node)
				c.awaitHealth()
			}
			l.finish()
			c.requireIdenticalDisks(l.repos...)
		})
	}
}

func TestPushWithoutQuorumIsRefusedAndNeverAppears(t *testing.T) {
	c := newTrial(t)
	work := c.NewRepo("quiet")
	first := work.Commit("first").String()
	work.Git("push", "origin", "main")
	before := work.Git("ls-remote", "origin")
	work.Commit("second")
	l := c.startLoad("fleet/", fleet())

	// The coordinator that survives is the one that could keep a push for later.
	survivor := c.Show("quiet").Coordinator
	over := c.failures.excuse(noQuorum)
	c.Kill(except(nodes, survivor)...)
	_, err := c.API.UpdateRefs(t.Context(), "quiet", "", types.Update{Ref: "refs/heads/refused", New: &first})
	var refusal *types.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Status, err)
	_, err = work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")

	c.Up()
	over()
	l.finish()
	require.Equal(t, before, work.Git("ls-remote", "origin"))
	work.Git("push", "origin", "main")
	require.NotContains(t, work.Git("ls-remote", "origin"), "refused")
	c.requireIdenticalDisks(append(l.repos, "quiet")...)
}

func TestCrashOfAllNodesNeverLooksLikeAnOldDisk(t *testing.T) {
	c := newTrial(t)
	l := c.startLoad("fleet/", fleet())
	for _, others := range [][]string{nil, nil, {"control1"}} {
		over := c.failures.excuse(noQuorum)
		c.Kill(slices.Concat(nodes, others)...)
		c.Up()
		over()
		l.awaitProgress()
	}
	l.finish()
	c.requireIdenticalDisks(l.repos...)
	for _, node := range nodes {
		require.Zero(t, c.rejoins(node), node)
	}
}

func TestKilledGatewayLosesNothingThatItAcknowledged(t *testing.T) {
	c := newTrial(t)
	l := c.startLoad("fleet/", fleet())
	for _, gateway := range gateways {
		over := c.failures.excuse(gatewayGone)
		c.Kill(gateway)
		l.awaitProgress()
		c.Up()
		over()
	}
	l.finish()
	c.requireIdenticalDisks(l.repos...)
}

func TestPushesReadsAndFailoverGoOnWithoutControl(t *testing.T) {
	c := newTrial(t, "--controls=3")
	l := c.startLoad("fleet/", fleet())
	c.Kill("control1", "control2", "control3")
	l.awaitProgress()
	c.Kill(l.coordinator())
	l.finish()
	c.Up()
	c.requireIdenticalDisks(l.repos...)
}
