package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
)

func TestTheClientsOfAFailedMemberGoToAllTheOthers(t *testing.T) {
	after := map[string]bool{}
	for range 1000 {
		l, err := newLink([]string{"a", "b", "c"}, nil)
		require.NoError(t, err)
		after[l.choices[0]+l.choices[1]] = true
	}
	require.Len(t, after, 6)
}

func TestALinkReturnsToItsFirstChoiceOnlyIfThatAnswers(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	// The member is named twice. Nothing can listen on port 0.
	up, down := c.link.endpoints[0], "127.0.0.1:0"
	l, err := newLink([]string{up, up}, c.options.TLS)
	require.NoError(t, err)
	defer l.close()
	answers := func() bool {
		_, _, err := l.Get(t.Context(), etcd.OpGet(TermKey))
		return err == nil
	}
	l.choices[0] = down
	eventually(t, "failed over", answers)
	require.Len(t, l.left, 1)
	away := l.conn
	require.False(t, l.returnToFirstChoice(t.Context()))
	require.Same(t, away, l.conn)

	l.choices[0] = up
	eventually(t, "returned", func() bool { return l.returnToFirstChoice(t.Context()) })
	require.Zero(t, l.at)
	require.NotSame(t, away, l.conn)
	eventually(t, "answering", answers)
}
