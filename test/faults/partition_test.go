package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCuttingOffTheCoordinatorFailsNothing(t *testing.T) {
	for name, cut := range partitions {
		t.Run(name, func(t *testing.T) {
			c := newTrial(t)
			n := c.interpose()
			l := c.startLoad("fleet/", fleet())
			cut(n, []string{l.coordinator()})
			l.awaitProgress()
			n.heal()
			l.finish()
			c.requireIdenticalDisks(l.repos...)
		})
	}
}

func TestMinoritySideNeitherAcceptsNorServes(t *testing.T) {
	c := newTrial(t)
	n := c.interpose()
	work := c.NewRepo("split")
	work.Commit("first")
	work.Git("push", "origin", "main")
	work.Git("ls-remote", c.Remote(1, "split"))
	deposed := c.Converge("split").Coordinator

	n.split([]string{deposed, "gateway2"}, append(except(nodes, deposed), "gateway1"))
	tip := work.Commit("second").String()
	work.Git("push", "origin", "main")
	for _, command := range []string{"ls-remote", "push"} {
		_, err := work.Try(nil, command, c.Remote(1, "split"), "main:refs/heads/minority")
		require.ErrorContains(t, err, "no quorum")
	}

	n.heal()
	c.awaitHealth()
	require.Equal(t, tip+"\trefs/heads/main", work.Git("ls-remote", "--refs", c.Remote(1, "split")))
	c.requireIdenticalDisks("split")
}
