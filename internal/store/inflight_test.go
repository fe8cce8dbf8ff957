package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
)

func TestAStagedPackThatGoesUnderItsCheckIsNoDamage(t *testing.T) {
	n, client := started(t, Options{})
	client.Commit("first")
	tip := client.Commit("second")
	p := n.stageHead(demo, client)
	n.orderPrune()
	require.NoError(t, n.purge())
	_, err := p.checks[0].Reaches(tip.Bytes(), client.ID("main~2").Bytes())
	require.ErrorIs(t, err, replica.ErrNoPack)
	require.NotErrorIs(t, err, git.ErrDamaged)
}

func TestAPurgeWaitsForAPushInFlightAndThenDeletesItsPack(t *testing.T) {
	const secret = "a secret in a push that is refused"
	n, client := started(t, Options{})
	plain(client)
	client.Commit("leak", "key", secret)
	push := n.stageHead(demo, client).push()
	release := n.Hold(demo, push, nil)
	n.orderPrune()
	require.NoError(t, n.purge())
	must(n.check(demo, push, nil))
	require.True(t, must(n.Remains(demo, n.row(demo).State, nil)).Purging)

	release()
	require.NoError(t, n.purge())
	require.False(t, must(n.Remains(demo, n.row(demo).State, nil)).Purging)
	require.Empty(t, n.filesWith(secret))
}
