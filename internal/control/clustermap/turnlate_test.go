package clustermap

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/knownissue"
)

func TestANodeEndsItsWaitInTimeWhenAPeerFallsSilentMeanwhile(t *testing.T) {
	t.Parallel()
	// A read has three seconds, and it takes one of them to see that a peer is silent.
	const inTime = 2 * time.Second
	c := startEtcd(t)()
	_, err := c.link.Txn(t.Context(), nil, PutAwaited(nil))
	require.NoError(t, err)
	var silentAt time.Time
	require.False(t, c.AwaitTurn(t.Context(), "node1", time.Hour, func() bool {
		if silentAt.IsZero() {
			silentAt = time.Now()
			return false
		}
		return true
	}))
	require.NotZero(t, silentAt)
	var broken error
	if took := time.Since(silentAt); took > inTime {
		broken = fmt.Errorf("a group lacked its majority for %v before the node looked again", took)
	}
	knownissue.Expect(t, "overload-returning-zone-waits-beside-silent-node", "lacked its majority", broken)
}
